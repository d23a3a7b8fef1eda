import { distantPast, type Duration, millisecond, second, type Time } from "../time.js";
import { minResponseTimeout } from "./link.js";

/** The measured traffic of a handshake and its first frames. */
const dialBytes = 5000;
/** The capacity of a budget, to which each subscription adds half a dial. */
const baseDialCount = 5;
/** The time in which an empty budget fills without any delivery. */
const refillSeconds = 100;
/** The jitter of a handshake's three round trips on a path without a standing queue. */
const maxQueueTime = 100 * millisecond;
const silenceTimeoutFactor = 4;
const maxSilenceTimeout = 32 * second;

/** Describes one relay over all links of a client. */
class RelayActivity {
  heardAt = distantPast;
  /** The silence after which a suspicion of the relay is exempt from the budget. */
  silenceTimeout = minResponseTimeout;
  /** The present silence has exempted a dial. */
  isExempted = false;
  /** The end of the last such silence. */
  resumedAt = distantPast;
  minHandshakeTime: Duration | undefined;
}

/**
 * A token bucket for the traffic that a client's subscriptions cause after a timeout, lateness or a declared stall. That traffic
 * can cause all three itself. Its subscriptions must share one clock.
 */
export class RecoveryBudget {
  subscriptionCount = 0;
  private spentBytes = 0;
  private refilledAt = distantPast;
  private readonly relays = new Map<string, RelayActivity>();

  /** Ends the relay's silence, and charges costBytes, which is negative for a useful frame. */
  recordFrame(now: Time, relayKey: string, costBytes: number): void {
    this.refillBytes(now);
    this.chargeBytes(costBytes);
    const activity = this.getActivity(relayKey);
    if (activity.isExempted) {
      activity.silenceTimeout = Math.min(silenceTimeoutFactor * activity.silenceTimeout, maxSilenceTimeout);
      activity.resumedAt = now;
    } else if (now - activity.resumedAt >= refillSeconds * second) {
      activity.silenceTimeout = minResponseTimeout;
    }
    activity.heardAt = now;
    activity.isExempted = false;
  }

  /** Refunds one dial for a handshake that met neither a queue nor a loss, and so has used spare capacity. */
  recordHandshake(relayKey: string, elapsed: Duration): void {
    const activity = this.getActivity(relayKey);
    const fastest = activity.minHandshakeTime;
    if (fastest && elapsed <= fastest + maxQueueTime) this.chargeBytes(-dialBytes);
    activity.minHandshakeTime = Math.min(fastest || elapsed, elapsed);
  }

  /** Reports whether the relay is silent on all links. */
  exemptDial(now: Time, relayKey: string): boolean {
    const activity = this.getActivity(relayKey);
    if (now - activity.heardAt < activity.silenceTimeout) return false;
    activity.isExempted = true;
    return true;
  }

  /**
   * Reports whether the budget has covered a dial. searchLength is 0, or the number of relays that a search tries in turn. One such
   * search always fits in a full budget, and a large client's searches leave half of it to other suspicions.
   */
  spendDial(now: Time, searchLength: number): boolean {
    this.refillBytes(now);
    const limit = searchLength > 0 ? this.capacity / 2 + searchLength * dialBytes : this.capacity;
    if (this.spentBytes + dialBytes > limit) return false;
    this.spentBytes += dialBytes;
    return true;
  }

  /** Accounts for a dial that may not be refused. */
  chargeDial(now: Time): void {
    this.refillBytes(now);
    this.chargeBytes(dialBytes);
  }

  isEmpty(now: Time): boolean {
    this.refillBytes(now);
    return this.spentBytes + dialBytes > this.capacity;
  }

  /** Reports whether a silence of the relay on all links has ended within refillSeconds of its last frame. */
  hasRecentOutage(relayKey: string): boolean {
    return this.getActivity(relayKey).silenceTimeout > minResponseTimeout;
  }

  isHeardSince(relayKey: string, since: Time): boolean {
    return this.getActivity(relayKey).heardAt > since;
  }

  private get capacity(): number {
    return (baseDialCount + Math.trunc(this.subscriptionCount / 2)) * dialBytes;
  }

  /** Credits a negative byteCount. A charge creates no debt beyond the capacity. */
  private chargeBytes(byteCount: number): void {
    this.spentBytes = Math.max(Math.min(this.spentBytes + byteCount, Math.max(this.spentBytes, this.capacity)), 0);
  }

  private refillBytes(now: Time): void {
    if (this.spentBytes === 0) {
      this.refilledAt = now;
      return;
    }
    const elapsedSeconds = Math.trunc((now - this.refilledAt) / second);
    this.chargeBytes((-elapsedSeconds * this.capacity) / refillSeconds);
    this.refilledAt += elapsedSeconds * second;
  }

  private getActivity(relayKey: string): RelayActivity {
    let activity = this.relays.get(relayKey);
    if (!activity) this.relays.set(relayKey, (activity = new RelayActivity()));
    return activity;
  }
}
