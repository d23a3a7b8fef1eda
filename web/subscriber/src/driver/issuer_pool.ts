import { Code, ConnectError } from "@connectrpc/connect";
import { distantPast, type Duration, second, type Time } from "../time.js";
import { getTime } from "./clock.js";
import { TicketBatcher } from "./ticket_batcher.js";

/** A page's requests to issuers that do not answer are bounded by retryBurst at once, and then one in each retryInterval. */
const retryBurst = 8;
const retryInterval = second;
const maxRetryDelay = 180 * second;
/** Bounds the delay after a long silence. It is the time over which the largest crowd spreads its attempts. */
const maxSilenceDelay = 120 * second;
/** Shortens that delay for renewals, on which a live subscription may depend. */
const renewalDivisor = 4;
/** After this time a failure no longer lowers an issuer's rank. */
const failureLifetime = 60 * second;

/** An overloaded issuer's refusal, or a request that the page did not send because of one. */
export class BusyError extends Error {
  constructor(retryDelay: Duration) {
    super(`an issuer is overloaded; retry in ${Math.round(retryDelay / second)} s`);
  }
}

function getOrAdd<Value>(values: Map<string, Value>, key: string, createValue: () => Value): Value {
  if (!values.has(key)) values.set(key, createValue());
  return values.get(key)!;
}

/** What all subscriptions of a page know of the issuers. */
export class IssuerPool {
  /** Holds the issuers that did not answer their latest request, by URL. */
  private readonly failures = new Map<string, { error: unknown; failedAt: Time }>();
  private readonly retryTimes = new Map<string, Time>();
  /** Holds the first failure since the latest answer, and the time of the next attempt at the issuers that have failed since appliesSince, by group. */
  private readonly silences = new Map<string, { startedAt: Time; retryAt: Time; appliesSince: Time }>();
  private readonly batchers = new Map<string, TicketBatcher>();
  private readonly ranks = new Map<string, number>();
  /** When the attempts so far are paid for. */
  private refilledAt = distantPast;

  constructor(private readonly drawRank: (url: string) => number = () => Math.random()) {}

  /** Lets the next requests try at once, as after the device was offline. */
  endSilences(): void {
    this.silences.clear();
  }

  /** Returns the batcher of group's requests to url. */
  getBatcher(group: string, url: string): TicketBatcher {
    return getOrAdd(this.batchers, `${url} ${group}`, () => new TicketBatcher());
  }

  /** Returns the end of the delay that an issuer has asked of group, which names a sponsor's joins or its renewals. */
  getRetryTime(group: string): Time {
    return this.retryTimes.get(group) ?? distantPast;
  }

  /** Returns issuers in the page's own random order, so that pages spread over them. deferredUrl follows, and then those that have failed recently, the latest failure last. */
  rankIssuers<Issuer extends { url: string }>(issuers: Issuer[], deferredUrl?: string): Issuer[] {
    const oldest = getTime() - failureLifetime;
    const getFailureTime = ({ url }: Issuer) => Math.max(oldest, this.failures.get(url)?.failedAt ?? oldest);
    const getRank = ({ url }: Issuer) => (url === deferredUrl ? Number.MAX_VALUE : getOrAdd(this.ranks, url, () => this.drawRank(url)));
    return [...issuers].sort((left, right) => getFailureTime(left) - getFailureTime(right) || getRank(left) - getRank(right));
  }

  /** Calls send, unless group has a retry delay, or url is failing and must wait or the retry budget is spent. */
  async sendRequest<Response>(group: string, url: string, send: () => Promise<Response>): Promise<Response> {
    const now = getTime();
    if (this.getRetryTime(group) > now) throw new BusyError(this.getRetryTime(group) - now);
    const failure = this.failures.get(url);
    if (failure) {
      const silence = this.silences.get(group);
      if (silence && failure.failedAt >= silence.appliesSince && now < silence.retryAt) throw failure.error;
      if (this.refilledAt - now > (retryBurst - 1) * retryInterval) throw failure.error;
      this.refilledAt = Math.max(this.refilledAt, now) + retryInterval;
    }
    try {
      const response = await send();
      this.recordAnswer(group, url);
      return response;
    } catch (error) {
      throw this.recordFailure(group, url, error);
    }
  }

  private recordAnswer(group: string, url: string): void {
    this.failures.delete(url);
    this.silences.delete(group);
  }

  /**
   * Delays the next join, or the renewals' next pass over all issuers, by a random part of the silence. A refused handshake,
   * and a link that a crowd saturates, carry no Retry-After.
   */
  private recordSilence(group: string, now: Time): void {
    const previous = this.silences.get(group);
    const isJoin = group.startsWith("join ");
    if (!isJoin && previous && now < previous.retryAt) return;
    const startedAt = previous && now - previous.retryAt <= maxSilenceDelay ? previous.startedAt : now;
    const delay = now - startedAt < retryInterval ? 0 : Math.random() * Math.min((now - startedAt) / (isJoin ? 1 : renewalDivisor), maxSilenceDelay);
    this.silences.set(group, { startedAt, retryAt: now + delay, appliesSince: isJoin ? startedAt : now });
  }

  private recordFailure(group: string, url: string, error: unknown): unknown {
    const { code, metadata } = ConnectError.from(error);
    const retryDelay = Math.min(Number(metadata.get("Retry-After")) * second, maxRetryDelay);
    if (code === Code.Unknown || code === Code.DeadlineExceeded) {
      this.recordSilence(group, getTime());
      this.failures.set(url, { error, failedAt: getTime() });
    } else if (code !== Code.Canceled) {
      this.recordAnswer(group, url);
    }
    if (!(retryDelay > 0)) return error;
    this.retryTimes.set(group, Math.max(this.getRetryTime(group), getTime() + retryDelay));
    return new BusyError(retryDelay);
  }
}

export const pageIssuerPool = new IssuerPool();
globalThis.addEventListener?.("online", () => pageIssuerPool.endSilences());
