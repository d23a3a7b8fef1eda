import { AccessError, type SubscribeOptions, type WatchEvent, type WatchOptions } from "./api.js";
import { getTime } from "./driver/clock.js";
import { Condition } from "./driver/condition.js";
import { Driver } from "./driver/driver.js";
import { convertToError } from "./driver/errors.js";
import { checkOption, isText, parseOptions, type Settings } from "./driver/options.js";
import { StreamLister } from "./driver/stream_lister.js";
import { getBackoff } from "./time.js";
import { SubscriberKey } from "./wire/identity.js";
import { getHigher, oldestCursor } from "./wire/sequence.js";

/** A failed subscription or listing is retried after a delay that doubles between these. */
const minRetryDelayMs = 1000;
const maxRetryDelayMs = 10_000;
/** Bounds the subscriptions that are being opened, so that each has its whole timeout. */
const maxPendingSubscriptions = 64;
/** Bounds the cursors of forgotten streams, which a lagging issuer may list again. */
const maxClosedCursors = 1 << 14;

const isWildcard = (pattern: string) => pattern.endsWith("*");
/** Names an error that the same request would get again, and is otherwise empty. */
const getRefusal = (error: Error) => (error instanceof AccessError ? error.reason : error instanceof RangeError ? error.name : "");

/** One stream of a watchlist. It outlasts its subscriptions. */
interface Follower {
  readonly streamName: string;
  /** The wildcard that selects the stream, unless the options name it. */
  readonly lister: StreamLister | undefined;
  /** The options' start applies until the stream has a cursor. Every retry is a resume, except that last values replace the messages before them. */
  isOriginal: boolean;
  /** Follows the last event that the application has taken. */
  cursor: bigint;
  driver?: Driver;
}

/** Many streams, each verified and in order. One that fails, or has a backlog, delays no other. Leaving the `for await` loop closes it. */
export class Watchlist implements AsyncIterable<WatchEvent> {
  private readonly followers = new Map<string, Follower>();
  private readonly closedCursors = new Map<string, bigint>();
  /** Has at most one event of each stream, which waits until it is taken. */
  private readonly offers: { event: WatchEvent; accept: () => void }[] = [];
  private readonly offered = new Condition();
  private readonly waitingAttempts: (() => void)[] = [];
  private attemptCount = 0;
  private readonly lifetime = new AbortController();
  private readonly sleepers = new Set<() => void>();
  private readonly events = this.readEvents();
  private closed: Promise<void> | undefined;

  private constructor(
    private readonly options: WatchOptions,
    private readonly settings: Settings,
  ) {}

  /**
   * Resolves after the first attempt at each stream. It fails with the first listing of a wildcard, or the first attempt at
   * a named stream without a cursor. In a page, each stream counts toward the limit of 240 subscriptions, and a further one is an event.
   */
  static async open(options: WatchOptions): Promise<Watchlist> {
    const { streamNames, cursors = new Map<string, bigint>(), signal } = options;
    checkOption(Array.isArray(streamNames) && streamNames.length > 0 && streamNames.every(isText), "streamNames", streamNames, "an array of names");
    checkOption(cursors instanceof Map && [...cursors.values()].every((cursor) => typeof cursor === "bigint"), "cursors", cursors, "a Map of names to bigints");
    const watchlist = new Watchlist(options, parseOptions({ ...options, streamName: "*", onStatus: undefined }));
    signal?.throwIfAborted();
    signal?.addEventListener("abort", () => void watchlist.close(), { signal: watchlist.lifetime.signal });
    const named = watchlist.addFollowers(streamNames.filter((name) => !isWildcard(name)), undefined, true);
    const wildcards = streamNames.filter(isWildcard).map((pattern) => {
      const lister = new StreamLister(watchlist.settings, pattern);
      // A listing would omit a stream that was closed meanwhile.
      const resumed = watchlist.addFollowers([...cursors.keys()].filter((name) => name.startsWith(pattern.slice(0, -1))), lister, true);
      return Promise.all([resumed, new Promise<void>((resolve, reject) => void watchlist.followListing(lister, resolve, reject))]);
    });
    try {
      await Promise.all([named, ...wildcards]);
      signal?.throwIfAborted();
    } catch (error) {
      void watchlist.close();
      throw error;
    }
    return watchlist;
  }

  /** The cursors with which a later watchlist gets exactly the events that the loop has not had. */
  get cursors(): Map<string, bigint> {
    const cursors = new Map([...(this.options.cursors ?? [])].filter(([name]) => !this.closedCursors.has(name)));
    for (const { streamName, cursor, driver } of this.followers.values()) {
      const latest = getHigher(cursor, driver?.idleCursor ?? 0n);
      if (latest > 0n) cursors.set(streamName, latest);
    }
    return cursors;
  }

  /** Ends the iteration at once. The promise resolves after the release of the tickets, and never rejects. */
  close(): Promise<void> {
    this.lifetime.abort();
    this.offered.notifyAll();
    for (const wake of this.sleepers) wake();
    return (this.closed ??= Promise.all([...this.followers.values()].map(({ driver }) => driver?.close())).then(() => {}));
  }

  [Symbol.asyncIterator](): AsyncGenerator<WatchEvent, void> {
    return this.events;
  }

  private get isClosed(): boolean {
    return this.lifetime.signal.aborted;
  }

  private async *readEvents(): AsyncGenerator<WatchEvent, void> {
    try {
      while (!this.isClosed) {
        const offer = this.offers.shift();
        if (!offer) {
          await this.offered.wait();
          continue;
        }
        offer.accept();
        yield offer.event;
      }
    } finally {
      void this.close();
    }
  }

  /** Resolves once the application has taken event, at which time it calls commit. */
  private offerEvent(event: WatchEvent, commit?: () => void): Promise<void> {
    return new Promise((resolve) => {
      this.offers.push({ event, accept: () => resolve(commit?.()) });
      this.offered.notifyAll();
    });
  }

  private sleep(delayMs: number): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(handle);
        this.sleepers.delete(wake);
        resolve();
      };
      const handle = setTimeout(wake, this.isClosed ? 0 : delayMs);
      this.sleepers.add(wake);
    });
  }

  private sleepAfterFailure(failureCount: number): Promise<void> {
    return this.sleep(getBackoff(minRetryDelayMs, failureCount, maxRetryDelayMs) * (1 - Math.random() / 2));
  }

  /**
   * Waits for no subscription and no consumer, so that each stream which outlasts the interval between two listings is found.
   * Only a stream's closure removes it, so a lagging issuer does no harm.
   */
  private async followListing(lister: StreamLister, resolveFirst: () => void, rejectFirst: (error: Error) => void): Promise<void> {
    let [isFirst, failureCount, failingSince, lastError] = [true, 0, getTime(), ""];
    let [isErrorWaiting, wasStale] = [false, false];
    const reportError = (error: Error): void => {
      isErrorWaiting = true;
      void this.offerEvent({ kind: "error", streamName: lister.pattern, error }, () => (isErrorWaiting = false));
    };
    while (!this.isClosed) {
      try {
        const { names, delayMs, isStale } = await lister.listNames(this.lifetime.signal);
        const attempts = this.addFollowers(names, lister, isFirst);
        if (isFirst) void attempts.then(resolveFirst);
        if (isStale && !wasStale && !isErrorWaiting) {
          reportError(new Error(`list the streams of ${JSON.stringify(lister.pattern)}: no issuer has contact with the ledger, so new streams are not found`));
        }
        wasStale = isStale;
        await this.sleep(delayMs);
        [isFirst, failureCount, failingSince, lastError] = [false, 0, getTime(), ""];
      } catch (thrown) {
        const error = convertToError(thrown);
        if (!isErrorWaiting && (getRefusal(error) ? getRefusal(error) !== lastError : !lastError && getTime() - failingSince >= this.settings.openTimeout)) {
          if (isFirst) return rejectFirst(error);
          lastError = getRefusal(error) || "timeout";
          reportError(error);
        }
        await this.sleepAfterFailure(failureCount++);
      }
    }
    resolveFirst();
  }

  /** Resolves after the first attempt at each of names that has no follower. */
  private addFollowers(names: string[], lister: StreamLister | undefined, isFirst: boolean): Promise<unknown> {
    const { cursors, startAtLatest = false } = this.options;
    const attempts: Promise<unknown>[] = [];
    for (const streamName of names) {
      if (this.followers.has(streamName)) continue;
      const cursor = this.closedCursors.get(streamName) ?? cursors?.get(streamName) ?? 0n;
      const follower = { streamName, lister, cursor, isOriginal: isFirst && (!cursors || startAtLatest) };
      const attempt = this.subscribe(follower);
      this.followers.set(streamName, follower);
      attempts.push(attempt.catch((error) => (lister || cursor > 0n || error instanceof RangeError ? undefined : Promise.reject(error))));
      void this.followStream(follower, attempt);
    }
    return Promise.all(attempts);
  }

  private async subscribe(follower: Follower): Promise<Driver> {
    if (++this.attemptCount > maxPendingSubscriptions) await new Promise<void>((resolve) => this.waitingAttempts.push(resolve));
    try {
      const { streamName, cursor, isOriginal } = follower;
      const { onStatus } = this.options;
      const options: SubscribeOptions = { ...this.options, streamName, signal: undefined, onStatus: onStatus && ((status) => onStatus(status, streamName)) };
      if (cursor > 0n || !isOriginal) Object.assign(options, { afterSequence: getHigher(cursor, oldestCursor), startAtLatest: false });
      const driver = new Driver(parseOptions(options), await SubscriberKey.generate());
      this.lifetime.signal.throwIfAborted();
      await (follower.driver = driver).start();
      follower.cursor = driver.reader.cursor;
      return driver;
    } finally {
      this.attemptCount--;
      this.waitingAttempts.shift()?.();
    }
  }

  private async followStream(follower: Follower, attempt: Promise<Driver>): Promise<void> {
    const { streamName, lister } = follower;
    for (let [failureCount, lastError] = [0, ""]; ; attempt = this.subscribe(follower)) {
      try {
        const driver = await attempt;
        [failureCount, lastError] = [0, ""];
        await this.offerEvent({ kind: "subscribed", streamName });
        for await (const delivery of driver.readDeliveries(true)) {
          await this.offerEvent({ ...delivery, streamName }, () => (follower.cursor = driver.reader.cursor));
        }
        return;
      } catch (thrown) {
        const error = convertToError(thrown);
        follower.cursor = getHigher(follower.cursor, follower.driver?.idleCursor ?? 0n);
        follower.isOriginal &&= this.options.startAtLatest ?? false;
        const isForgotten = lister !== undefined && error instanceof AccessError && error.reason === "unknown-stream";
        if (failureCount === 0 || (getRefusal(error) || lastError) !== lastError) await this.offerEvent({ kind: "error", streamName, error });
        if (isForgotten) return this.forgetStream(follower, lister);
        lastError = getRefusal(error) || lastError;
        await this.sleepAfterFailure(failureCount++);
        if (this.isClosed) return;
      }
    }
  }

  private forgetStream({ streamName, cursor }: Follower, lister: StreamLister): void {
    this.followers.delete(streamName);
    this.closedCursors.set(streamName, cursor);
    if (this.closedCursors.size > maxClosedCursors) this.closedCursors.delete(this.closedCursors.keys().next().value!);
    lister.isOutdated = true; // A new stream may have the name.
  }
}
