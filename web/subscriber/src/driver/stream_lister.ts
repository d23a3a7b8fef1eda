import { Code, ConnectError } from "@connectrpc/connect";
import { AccessError } from "../api.js";
import { joinErrors, wrapError } from "./errors.js";
import { comparisonTimeoutMs, createIssuer, getToken, maxComparedIssuers } from "./issuer.js";
import { pageIssuerPool } from "./issuer_pool.js";
import type { Settings } from "./options.js";

const minListingDelayMs = 2000;

interface Listing {
  names: string[];
  delayMs: number;
  /** No issuer that has answered has contact with the ledger. */
  isStale: boolean;
}

/** Asks the issuers for the streams of one wildcard. A listing is not signed, but each subscription verifies its own grant. */
export class StreamLister {
  /** Of the last names. With 0 the issuer sends them even if they are unchanged. */
  private digest = 0n;
  /** Asks for the names again. */
  isOutdated = false;
  /** Has answered the previous listing. */
  private lastUrl: string | undefined;

  constructor(
    private readonly settings: Pick<Settings, "issuerUrls" | "token">,
    readonly pattern: string,
  ) {}

  /**
   * Returns the first answer that is not stale, and otherwise the names of all stale ones; none if they are unchanged. It starts with
   * another issuer than the last time, because one notices the loss of the ledger only after seconds.
   */
  async listNames(signal: AbortSignal): Promise<Listing> {
    if (this.isOutdated) [this.digest, this.isOutdated] = [0n, false];
    const request = { token: await getToken(this.settings), prefix: this.pattern.slice(0, -1), knownDigest: this.digest };
    const group = ["join", ...[...this.settings.issuerUrls].sort()].join(" ");
    const context = `list the streams of ${JSON.stringify(this.pattern)}`;
    const failures: Error[] = [];
    const staleListings: Listing[] = [];
    for (const { url, client } of pageIssuerPool.rankIssuers(this.settings.issuerUrls.map(createIssuer), this.lastUrl)) {
      if (staleListings.length > maxComparedIssuers) break;
      try {
        const timeoutMs = staleListings.length > 0 ? comparisonTimeoutMs : undefined;
        const { names, digest, pollAfterMs, stale } = await pageIssuerPool.sendRequest(group, url, () => client.listAdmittedStreams(request, { signal, timeoutMs }));
        [this.digest, this.lastUrl] = [digest, url];
        const listing = { names, delayMs: Math.max(Number(pollAfterMs), minListingDelayMs), isStale: stale };
        if (!stale) return listing;
        staleListings.push(listing);
      } catch (cause) {
        const { code, rawMessage } = ConnectError.from(cause);
        if (code === Code.OutOfRange) throw new RangeError(`${context}: ${rawMessage}`);
        const isDenied = code === Code.Unauthenticated || code === Code.PermissionDenied; // Another issuer may have a new token secret.
        failures.push(isDenied ? new AccessError("denied", `${context}: ${rawMessage}`) : wrapError(`${context} at ${url}`, cause));
      }
    }
    if (staleListings[0]) return { ...staleListings[0], names: staleListings.flatMap(({ names }) => names) };
    throw failures.find((failure) => failure instanceof AccessError) ?? joinErrors(failures);
  }
}
