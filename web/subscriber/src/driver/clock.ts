import { distantFuture, distantPast, type Duration, millisecond, type Time } from "../time.js";
import { platform } from "./platform.js";

/** setTimeout fires at once for a longer delay. */
const maxTimeoutMs = 2 ** 31 - 1;

/** Reads the monotonic clock, which no step of the wall clock affects. */
export function getTime(): Time {
  return Math.round(performance.now() * millisecond);
}

/** Runs callback outside the chain of nested timeouts, which a hidden tab wakes only once a minute. */
function postTask(callback: () => void): void {
  if (!platform.isBrowser) return callback();
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    port1.close();
    callback();
  };
  port2.postMessage(undefined);
}

/** Calls back once for each schedule, and never early. */
export class Timer {
  dueAt = distantFuture;
  private handle: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly callback: () => void) {}

  schedule(dueAt: Time): void {
    clearTimeout(this.handle);
    this.dueAt = dueAt;
    if (dueAt === distantFuture) return;
    const delayMs = Math.ceil((dueAt - getTime()) / millisecond);
    this.handle = setTimeout(() => postTask(() => this.handleTimeout()), Math.min(Math.max(delayMs, 0), maxTimeoutMs));
  }

  cancel(): void {
    this.schedule(distantFuture);
  }

  private handleTimeout(): void {
    if (getTime() < this.dueAt) return this.schedule(this.dueAt);
    this.dueAt = distantFuture;
    this.callback();
  }
}

/** Rejects with createError's result unless promise settles within timeout of the call, or of a later getStartTime(). */
export function applyTimeout<Result>(promise: Result | Promise<Result>, timeout: Duration, createError: () => Error, getStartTime = () => distantPast): Promise<Result> {
  return new Promise((resolve, reject) => {
    const timer: Timer = new Timer(() => (getTime() < getStartTime() + timeout ? timer.schedule(getStartTime() + timeout) : reject(createError())));
    timer.schedule(getTime() + timeout);
    void Promise.resolve(promise).then(resolve, reject).finally(() => timer.cancel());
  });
}
