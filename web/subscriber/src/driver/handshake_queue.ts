import { minResponseTimeout } from "../core/link.js";
import { type Duration, getBackoff, second, type Time } from "../time.js";
import { getTime, Timer } from "./clock.js";
import { platform } from "./platform.js";

const maxTurnDuration = 5 * second;
/** Chromium's greatest delay of a handshake is random, from this to maxTurnDuration. */
const minThrottledDuration = second;
/** A probe may take one round trip on an open connection. A handshake takes one each for DNS, TCP, TLS and the upgrade. */
const handshakeToProbeRatio = 4;

/** A WebSocket handshake that can be aborted and started again. */
export interface Handshake {
  readonly url: string;
  startHandshake(): void;
  abortHandshake(): void;
  /** Follows the success of a handshake before this one. isQueued is false if this one is next. */
  recordProgress?(isQueued: boolean): void;
}

const queues = new Map<string, HandshakeQueue>();

export function getHandshakeQueue(url: string): HandshakeQueue {
  const { origin } = new URL(url);
  if (!queues.has(origin)) queues.set(origin, new HandshakeQueue());
  return queues.get(origin)!;
}

/** Resolves at any HTTP response from the server of a WebSocket URL. A browser does not queue it behind handshakes. */
async function sendHttpProbe(url: string, signal: AbortSignal): Promise<void> {
  await fetch(url.replace(/^ws/, "http"), { method: "HEAD", mode: "no-cors", cache: "no-store", credentials: "omit", signal });
}

/** The time for which handshakes with one URL are pending. */
interface Turn {
  url: string;
  handshakes: Set<Handshake>;
  startedAt: Time;
  /** The turn is not aborted sooner. */
  minDuration: Duration;
  /** The duration of each waiting URL's probe, or undefined while it has no response. */
  probeDurations: Map<string, Duration | undefined>;
  probeController: AbortController;
}

/**
 * Orders a page's handshakes with one host and port. A browser runs them one at a time (RFC 6455, section 4.1), so one
 * relay that does not answer would block all others behind the same proxy.
 */
export class HandshakeQueue {
  private turn: Turn | undefined;
  private readonly waiting = new Set<Handshake>();
  /** Counts the aborted or failed turns of each URL since it last answered. */
  private readonly abortCounts = new Map<string, number>();
  /** Counts the aborts since any handshake succeeded. Each doubles a turn, because a proxy may answer probes itself. */
  private consecutiveAbortCount = 0;
  /**
   * True from a failed turn to the next success. The newest handshake then goes first, because the oldest has too little of
   * its link's timeout left for a browser's delay.
   */
  private hasFailed = false;
  /** The last turn that was accepted or refused took minThrottledDuration. An early abort would only repeat that delay. */
  private isThrottled = false;
  private readonly timer = new Timer(() => this.advanceQueue());

  constructor(private readonly sendProbe = sendHttpProbe) {}

  addHandshake(handshake: Handshake): void {
    if (!platform.isBrowser) return handshake.startHandshake();
    this.waiting.add(handshake);
    this.advanceQueue();
  }

  removeHandshake(handshake: Handshake, hasOpened: boolean, isRefused = false): void {
    this.waiting.delete(handshake);
    if (hasOpened) {
      this.abortCounts.delete(handshake.url);
      this.consecutiveAbortCount = 0;
      this.hasFailed = false;
    }
    const { turn } = this;
    if (turn?.handshakes.delete(handshake) && turn.handshakes.size === 0) {
      this.endTurn();
      if (hasOpened || isRefused) this.isThrottled = getTime() >= turn.startedAt + minThrottledDuration;
      if (!hasOpened) this.recordFailure(turn);
      else if (getTime() >= turn.startedAt + minResponseTimeout) this.startConcurrentTurn(turn.url);
    }
    this.advanceQueue();
    if (hasOpened) this.reportProgress();
  }

  /** A wait behind handshakes that succeed is not the relay's. One behind those that it leaves unanswered is. */
  private reportProgress(): void {
    for (const [index, handshake] of [...(this.turn?.handshakes ?? []), ...this.waiting].entries()) {
      if (this.getAbortCount(handshake) === 0) handshake.recordProgress?.(index > 0);
    }
  }

  /**
   * After many failures Chromium delays each handshake by up to maxTurnDuration, and only the
   * delays of concurrent ones overlap. Many pending handshakes cause that delay too, so other turns have one.
   */
  private startConcurrentTurn(url: string): void {
    const handshakes = [...this.waiting].filter((handshake) => handshake.url === url);
    if (handshakes.length > 0) this.startTurn(url, handshakes, maxTurnDuration);
  }

  private recordFailure(turn: Turn): void {
    this.abortCounts.set(turn.url, this.getAbortCount(turn) + 1);
    this.hasFailed = true;
  }

  private getAbortCount({ url }: Handshake | Turn): number {
    return this.abortCounts.get(url) ?? 0;
  }

  /** Aborts a handshake only for one whose probe shows that the path does not explain the delay. */
  private advanceQueue(): void {
    const { turn } = this;
    const waiting = this.hasFailed ? [...this.waiting].reverse() : [...this.waiting];
    const candidates = waiting.filter(({ url }) => url !== turn?.url).sort((left, right) => this.getAbortCount(left) - this.getAbortCount(right));
    this.timer.cancel();
    if (!candidates[0]) return;
    if (!turn) return this.startNextTurn(candidates[0]);
    if (getTime() < turn.startedAt + turn.minDuration) return this.timer.schedule(turn.startedAt + turn.minDuration);
    for (const { url } of candidates) this.startProbe(turn, url);
    const next = candidates.find(({ url }) => turn.probeDurations.get(url) !== undefined);
    if (!next) return;
    const timeout = Math.max(minResponseTimeout, handshakeToProbeRatio * turn.probeDurations.get(next.url)!);
    const dueAt = turn.startedAt + getBackoff(timeout, this.consecutiveAbortCount, maxTurnDuration);
    if (getTime() < dueAt) return this.timer.schedule(dueAt);
    for (const handshake of turn.handshakes) {
      handshake.abortHandshake();
      this.waiting.add(handshake);
    }
    this.recordFailure(turn);
    this.consecutiveAbortCount++;
    this.endTurn();
    this.startNextTurn(next);
  }

  private startNextTurn(handshake: Handshake): void {
    if (this.isThrottled) this.startConcurrentTurn(handshake.url);
    else this.startTurn(handshake.url, [handshake]);
  }

  private startTurn(url: string, handshakes: Handshake[], minDuration = minResponseTimeout): void {
    for (const handshake of handshakes) this.waiting.delete(handshake);
    this.turn = { url, handshakes: new Set(handshakes), startedAt: getTime(), minDuration, probeDurations: new Map(), probeController: new AbortController() };
    for (const handshake of handshakes) handshake.startHandshake();
    this.advanceQueue();
  }

  private endTurn(): void {
    this.turn?.probeController.abort();
    this.turn = undefined;
  }

  private startProbe({ probeDurations, probeController }: Turn, url: string): void {
    if (probeDurations.has(url)) return;
    probeDurations.set(url, undefined);
    const sentAt = getTime();
    const recordResponse = () => {
      probeDurations.set(url, getTime() - sentAt);
      this.advanceQueue();
    };
    this.sendProbe(url, probeController.signal).then(recordResponse, () => {}); // A failed probe permits no abort.
  }
}
