/** Microseconds. */
export type Duration = number;
/** Microseconds on a monotonic clock. */
export type Time = number;

export const millisecond: Duration = 1000;
export const second: Duration = 1000 * millisecond;

/** The due time of something that is not scheduled. */
export const distantFuture: Time = Infinity;
/** The time of something that has not happened. */
export const distantPast: Time = -Infinity;

/** Returns initial, doubled count times up to limit. */
export function getBackoff(initial: Duration, count: number, limit: Duration): Duration {
  return Math.min(initial * 2 ** Math.min(count, 16), limit);
}

/** Returns how long a stream stays silent before its publisher sends a Heartbeat. */
export function getHeartbeatInterval(epochLength: Duration): Duration {
  return Math.max(epochLength / 20, 2 * second);
}

/** Returns how long relays keep a batch for repairs. */
export function getRetentionTime(epochLength: Duration): Duration {
  return Math.max(2 * epochLength, 300 * second);
}
