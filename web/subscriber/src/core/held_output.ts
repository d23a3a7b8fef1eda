import { getHead } from "../wire/header.js";
import { getGeneration, getHigher, type Sequence } from "../wire/sequence.js";
import { getGenerationEnd, reportBranch } from "./branch.js";
import { needsResumeDate } from "./branch_poll.js";
import { type Action, ActionKind } from "./event.js";
import { getQueuedSize, maxBufferedBytes } from "./order.js";
import type { Core } from "./state.js";

/** The network time that one generation spans. */
const generationMicros = 62_500;

/**
 * The deliveries and gaps that wait for the date of a resumed subscription's start. A consumer that took one of those messages and
 * exited would resume after it, and no later subscription could tell that a branch was owed.
 */
export class HeldOutput {
  actions: Action[] = [];
  byteCount = 0;
}

/** Returns the last message of the highest branch that a backup's answer may still show to be owed, or 0. */
function findUndatedBranch(core: Core): Sequence {
  if (!needsResumeDate(core) || (!core.end && core.branchPoll.isFirstRoundComplete)) return 0n;
  const runStartMicros = Number(getGeneration(core.config.mode.after!)) * generationMicros;
  return core.relays
    .flatMap(({ earlyBranches }) => earlyBranches)
    .filter((branch) => getHead(branch).sequence > core.order.branches.reportedUntil && branch.publishedAtMicros >= runStartMicros)
    .reduce((last, branch) => getHigher(last, getHead(branch).sequence), 0n);
}

/** Reports whether action waits for releaseOutput. */
export function holdAction(core: Core, action: Action): boolean {
  const held = core.heldOutput;
  if ((action.kind !== ActionKind.Deliver && action.kind !== ActionKind.Gap) || (held.actions.length === 0 && findUndatedBranch(core) === 0n)) return false;
  held.actions.push(action);
  held.byteCount += getQueuedSize(action.kind === ActionKind.Deliver ? action.frame : new Uint8Array());
  return true;
}

/** Reports the branch without its date once the output exceeds maxBufferedBytes. */
export function maintainHeldOutput(core: Core): void {
  if (core.heldOutput.actions.length === 0) return;
  const last = findUndatedBranch(core);
  if (last !== 0n && core.heldOutput.byteCount <= maxBufferedBytes) return;
  if (last !== 0n) reportBranch(core, getGenerationEnd(last));
  releaseOutput(core);
}

export function releaseOutput(core: Core): void {
  for (const action of core.heldOutput.actions) core.appendAction(action);
  core.heldOutput = new HeldOutput();
}
