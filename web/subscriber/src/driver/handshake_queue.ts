import { minResponseTimeout } from "../core/link.js";
import { distantPast, type Duration, getBackoff, second } from "../time.js";
import { getTime, Timer } from "./clock.js";

const maxTurnDuration = 5 * second;

/** A WebSocket handshake that can be aborted and started again. */
export interface Handshake {
  readonly url: string;
  startHandshake(): void;
  abortHandshake(): void;
}

const queues = new Map<string, HandshakeQueue>();

export function getHandshakeQueue(url: string): HandshakeQueue {
  const { origin } = new URL(url);
  if (!queues.has(origin)) queues.set(origin, new HandshakeQueue());
  return queues.get(origin)!;
}

/**
 * Orders a page's handshakes with one host and port. A browser runs them one at a time (RFC 6455, section 4.1), so one
 * relay that does not answer would block all others behind the same proxy.
 */
export class HandshakeQueue {
  private active: Handshake | undefined;
  private startedAt = distantPast;
  private readonly waiting = new Set<Handshake>();
  /** Counts the aborted handshakes of each URL since it last answered. */
  private readonly abortCounts = new Map<string, number>();
  /** The duration of the last successful handshake. */
  private lastDuration: Duration = 0;
  private readonly timer = new Timer(() => this.advanceQueue());

  addHandshake(handshake: Handshake): void {
    this.waiting.add(handshake);
    this.advanceQueue();
  }

  removeHandshake(handshake: Handshake, hasOpened: boolean): void {
    this.waiting.delete(handshake);
    if (hasOpened) {
      this.abortCounts.delete(handshake.url);
      this.lastDuration = getTime() - this.startedAt;
    }
    if (this.active === handshake) this.active = undefined;
    this.advanceQueue();
  }

  private getAbortCount({ url }: Handshake): number {
    return this.abortCounts.get(url) ?? 0;
  }

  /** Aborts an overdue handshake for one with another URL. Turns grow once that one has been aborted too, as on a slow path. */
  private advanceQueue(): void {
    const { active } = this;
    const [next] = [...this.waiting].filter(({ url }) => url !== active?.url).sort((left, right) => this.getAbortCount(left) - this.getAbortCount(right));
    if (!next) return this.timer.cancel();
    if (active) {
      const dueAt = this.startedAt + getBackoff(Math.max(minResponseTimeout, 2 * this.lastDuration), this.getAbortCount(next), maxTurnDuration);
      if (getTime() < dueAt) return this.timer.schedule(dueAt);
      active.abortHandshake();
      this.abortCounts.set(active.url, this.getAbortCount(active) + 1);
      this.waiting.add(active);
    }
    this.waiting.delete(next);
    this.active = next;
    this.startedAt = getTime();
    next.startHandshake();
    this.advanceQueue();
  }
}
