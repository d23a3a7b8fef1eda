// The tolerances of internal/protocol/rules that a subscriber needs.

export const allowedLossPercent = 1;
export const ejectedLossPercent = 10;
export const windowEpochs = 3;
