import { Code, ConnectError } from "@connectrpc/connect";
import { AccessError } from "../api.js";
import { joinErrors, wrapError } from "./errors.js";
import { createIssuer, getToken } from "./issuer.js";
import { pageIssuerPool } from "./issuer_pool.js";
import type { Settings } from "./options.js";

const minListingDelayMs = 2000;

/** Asks the issuers for the streams of one wildcard. A listing is not signed, but each subscription verifies its own grant. */
export class StreamLister {
  /** Of the last names. With 0 the issuer sends them even if they are unchanged. */
  private digest = 0n;
  /** Asks for the names again. */
  isOutdated = false;

  constructor(
    private readonly settings: Pick<Settings, "issuerUrls" | "token">,
    readonly pattern: string,
  ) {}

  /** Returns no names if they are unchanged. */
  async listNames(signal: AbortSignal): Promise<{ names: string[]; delayMs: number }> {
    if (this.isOutdated) [this.digest, this.isOutdated] = [0n, false];
    const request = { token: await getToken(this.settings), prefix: this.pattern.slice(0, -1), knownDigest: this.digest };
    const group = ["join", ...[...this.settings.issuerUrls].sort()].join(" ");
    const context = `list the streams of ${JSON.stringify(this.pattern)}`;
    const failures: Error[] = [];
    for (const { url, client } of pageIssuerPool.rankIssuers(this.settings.issuerUrls.map(createIssuer))) {
      try {
        const { names, digest, pollAfterMs } = await pageIssuerPool.sendRequest(group, url, () => client.listAdmittedStreams(request, { signal }));
        this.digest = digest;
        return { names, delayMs: Math.max(Number(pollAfterMs), minListingDelayMs) };
      } catch (cause) {
        const { code, rawMessage } = ConnectError.from(cause);
        if (code === Code.OutOfRange) throw new RangeError(`${context}: ${rawMessage}`);
        const isDenied = code === Code.Unauthenticated || code === Code.PermissionDenied; // Another issuer may have a new token secret.
        failures.push(isDenied ? new AccessError("denied", `${context}: ${rawMessage}`) : wrapError(`${context} at ${url}`, cause));
      }
    }
    throw failures.find((failure) => failure instanceof AccessError) ?? joinErrors(failures);
  }
}
