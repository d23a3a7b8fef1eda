import { Code, ConnectError } from "@connectrpc/connect";
import { distantPast, type Duration, second, type Time } from "../time.js";
import { getTime } from "./clock.js";

/** A page's requests to issuers that do not answer are bounded by retryBurst at once, and then one in each retryInterval. */
const retryBurst = 8;
const retryInterval = second;
const maxRetryDelay = 60 * second;
/** After this time a failure no longer lowers an issuer's rank. */
const failureLifetime = 60 * second;

/** An overloaded issuer's refusal, or a request that the page did not send because of one. */
export class BusyError extends Error {
  constructor(retryDelay: Duration) {
    super(`an issuer is overloaded; retry in ${Math.round(retryDelay / second)} s`);
  }
}

/** What all subscriptions of a page know of the issuers. */
export class IssuerPool {
  /** Holds the issuers that did not answer their latest request, by URL. */
  private readonly failures = new Map<string, { error: unknown; failedAt: Time }>();
  private readonly retryTimes = new Map<string, Time>();
  /** When the attempts so far are paid for. */
  private refilledAt = distantPast;

  /** Returns the end of the delay that an issuer has asked of group, which names a sponsor's joins or its renewals. */
  getRetryTime(group: string): Time {
    return this.retryTimes.get(group) ?? distantPast;
  }

  /** Moves the issuers that have failed to the end, the latest failure last. */
  rankIssuers<Issuer extends { url: string }>(issuers: Issuer[]): Issuer[] {
    const getFailureAge = ({ url }: Issuer) => Math.min(getTime() - (this.failures.get(url)?.failedAt ?? distantPast), failureLifetime);
    return issuers.map((issuer) => ({ issuer, age: getFailureAge(issuer) })).sort((left, right) => right.age - left.age).map(({ issuer }) => issuer);
  }

  /** Calls send, unless group has a retry delay, or url is failing and the retry budget is spent. */
  async sendRequest<Response>(group: string, url: string, send: () => Promise<Response>): Promise<Response> {
    const now = getTime();
    if (this.getRetryTime(group) > now) throw new BusyError(this.getRetryTime(group) - now);
    const failure = this.failures.get(url);
    if (failure) {
      if (this.refilledAt - now > (retryBurst - 1) * retryInterval) throw failure.error;
      this.refilledAt = Math.max(this.refilledAt, now) + retryInterval;
    }
    try {
      const response = await send();
      this.failures.delete(url);
      return response;
    } catch (error) {
      throw this.recordFailure(group, url, error);
    }
  }

  private recordFailure(group: string, url: string, error: unknown): unknown {
    const { code, metadata } = ConnectError.from(error);
    const retryDelay = Math.min(Number(metadata.get("Retry-After")) * second, maxRetryDelay);
    if (code === Code.Unknown || code === Code.DeadlineExceeded) {
      this.failures.set(url, { error, failedAt: getTime() });
    } else if (code !== Code.Canceled) {
      this.failures.delete(url);
    }
    if (!(retryDelay > 0)) return error;
    this.retryTimes.set(group, Math.max(this.getRetryTime(group), getTime() + retryDelay));
    return new BusyError(retryDelay);
  }
}

export const pageIssuerPool = new IssuerPool();
