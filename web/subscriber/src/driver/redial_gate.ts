import { defaultConnectTimeout } from "../core/link.js";
import { distantPast, millisecond, second, type Time } from "../time.js";
import { getTime } from "./clock.js";

/** Chromium counts a page's failed handshakes of this period and of the one before. */
const throttlePeriod = 120 * second;

/** Resolves to whether the relay itself answers, and to undefined at a timeout. Unlike a no-cors request, it recognizes a proxy's error page. */
async function sendRelayProbe(url: string): Promise<boolean | undefined> {
  const signal = AbortSignal.timeout(defaultConnectTimeout / millisecond);
  try {
    return (await fetch(url.replace(/^ws/, "http"), { method: "HEAD", cache: "no-store", credentials: "omit", redirect: "error", signal })).ok;
  } catch {
    return signal.aborted ? undefined : false;
  }
}

class EndpointState {
  /** Whether a probe succeeded while the URL accepted handshakes. It is undefined before the first has opened. */
  supportsProbes: boolean | undefined;
  /** The start of the first handshake that has failed since one opened. */
  failingSince: Time | undefined;
  /** True from a failed handshake until a handshake or probe succeeds. */
  isDown = false;
  /** When one handshake may start without a probe. */
  unprobedAt = distantPast;
  pendingProbe: Promise<boolean | undefined> | undefined;
}

/**
 * Replaces a page's handshakes with a URL that is down by HTTP probes. Chromium delays every handshake of a page by
 * seconds after many have failed, and does not count failed requests.
 */
export class RedialGate {
  private readonly endpoints = new Map<string, EndpointState>();
  /** The default of supportsProbes. It stays false in a page whose policy forbids probes. */
  private hasProbeSucceeded = false;

  constructor(
    private readonly sendProbe = sendRelayProbe,
    private readonly getNow = getTime,
  ) {}

  needsProbe(url: string): boolean {
    const { isDown, supportsProbes } = this.getEndpoint(url);
    return isDown && (supportsProbes ?? this.hasProbeSucceeded);
  }

  /** Resolves to true when a handshake with url may start, and to false when its probe is refused or isCanceled returns true. */
  async admitHandshake(url: string, isCanceled: () => boolean): Promise<boolean> {
    const endpoint = this.getEndpoint(url);
    while (!isCanceled()) {
      if (this.getNow() >= endpoint.unprobedAt) {
        this.delayUnprobedHandshake(endpoint, this.getNow());
        return true;
      }
      const isAnswered = await this.probeEndpoint(url);
      if (!this.needsProbe(url)) return true;
      if (isAnswered === false) break;
    }
    return false;
  }

  recordOpen(url: string): void {
    const endpoint = this.getEndpoint(url);
    const mayHaveChanged = endpoint.isDown || endpoint.supportsProbes === undefined;
    endpoint.isDown = false;
    endpoint.failingSince = undefined;
    if (mayHaveChanged) void this.checkProbeSupport(url);
  }

  /** A pending probe may predate the relay's return, so its failure does not count. */
  private async checkProbeSupport(url: string): Promise<void> {
    const endpoint = this.getEndpoint(url);
    endpoint.supportsProbes = (await endpoint.pendingProbe) || (await this.probeEndpoint(url)) === true;
  }

  /** Takes a handshake that was refused or aborted. */
  recordFailure(url: string, startedAt: Time): void {
    const endpoint = this.getEndpoint(url);
    endpoint.isDown = true;
    this.delayUnprobedHandshake(endpoint, startedAt);
  }

  /** A relay may return without support for probes. The interval is its outage so far, within limits. */
  private delayUnprobedHandshake(endpoint: EndpointState, startedAt: Time): void {
    endpoint.failingSince ??= startedAt;
    endpoint.unprobedAt = startedAt + Math.min(Math.max(startedAt - endpoint.failingSince, defaultConnectTimeout), throttlePeriod);
  }

  /** Callers share one request, because a browser has only six HTTP/1.1 connections to a proxy. */
  private probeEndpoint(url: string): Promise<boolean | undefined> {
    const endpoint = this.getEndpoint(url);
    return (endpoint.pendingProbe ??= this.sendProbe(url).then((isAnswered) => {
      endpoint.pendingProbe = undefined;
      if (isAnswered) {
        endpoint.isDown = false;
        this.hasProbeSucceeded = true;
      }
      return isAnswered;
    }));
  }

  private getEndpoint(url: string): EndpointState {
    if (!this.endpoints.has(url)) this.endpoints.set(url, new EndpointState());
    return this.endpoints.get(url)!;
  }
}
