import type { MessageInitShape } from "@bufbuild/protobuf";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { AccessError } from "../api.js";
import { type Grant as GrantMessage, IssuerService, type ReleaseTicketRequestSchema } from "../generated/streamjury/v1/issuer_pb.js";
import type { WithholdingReceipt } from "../generated/streamjury/v1/ticket_pb.js";
import { second } from "../time.js";
import { areBytesEqual } from "../wire/bytes.js";
import type { SubscriberKey } from "../wire/identity.js";
import { encodeRelease, encodeWithholdingReceipt } from "../wire/ticket.js";
import { applyTimeout, getTime } from "./clock.js";
import { joinErrors, wrapError } from "./errors.js";
import { Grant } from "./grant.js";
import type { Settings } from "./options.js";
import { authenticateGrant, createTrust, type Trust } from "./trust.js";

const wireVersion = 2;
/** Covers a handshake and a request on a slow path. */
const requestTimeoutMs = 5000;
const tokenTimeout = 15 * second;

interface Issuer {
  url: string;
  client: Client<typeof IssuerService>;
}

function createIssuer(url: string): Issuer {
  // With keepalive, the release of a ticket outlives the page.
  const fetchWithKeepalive: typeof fetch = (input, init) => fetch(input, { ...init, keepalive: String(input).endsWith(IssuerService.method.releaseTicket.name) });
  const transport = createConnectTransport({ baseUrl: url, useBinaryFormat: true, defaultTimeoutMs: requestTimeoutMs, fetch: fetchWithKeepalive });
  return { url, client: createClient(IssuerService, transport) };
}

/** One subscription's side of the exchange with its sponsor's issuers. It fails over among them, and follows a replaced service key. */
export class IssuerSession {
  private readonly issuers: Issuer[];
  private trust: Trust | undefined;
  /** release is signed in advance, because a page that unloads cannot wait for WebCrypto. */
  private latest: { issuer: Issuer; grant: Grant; release: MessageInitShape<typeof ReleaseTicketRequestSchema> } | undefined;

  constructor(
    private readonly settings: Settings,
    private readonly key: SubscriberKey,
  ) {
    this.issuers = settings.issuerUrls.map(createIssuer);
    this.trust = settings.pinnedKey && createTrust(settings.pinnedKey);
  }

  /** A redirect names an address that a page cannot use, so this tries each URL, and then those that redirected with refusesRedirect. */
  async requestGrant(signal: AbortSignal): Promise<Grant> {
    const { streamName } = this.settings;
    const token = await this.getToken();
    const request = { streamName, token, wireVersion, subscriberKey: this.key.publicKey, previousTicket: this.latest?.grant.ticket, websocket: true };
    const issuers = new Set(this.latest ? [this.latest.issuer, ...this.issuers] : this.issuers);
    const attempts = [...issuers].map((issuer) => ({ issuer, refusesRedirect: false }));
    const failures: Error[] = [];
    for (const { issuer, refusesRedirect } of attempts) {
      try {
        const { outcome } = await issuer.client.issueTicket({ ...request, refusesRedirect }, { signal });
        if (outcome.case === "grant") return await this.acceptGrant(issuer, outcome.value);
        if (refusesRedirect) throw new Error("the response has no grant");
        attempts.push({ issuer, refusesRedirect: true });
      } catch (cause) {
        const failure = this.classifyFailure(issuer, cause);
        if (failure instanceof AccessError && failure.reason !== "untrusted") throw failure;
        failures.push(failure);
      }
    }
    throw failures.find((failure) => failure instanceof AccessError) ?? joinErrors(failures);
  }

  /** Adds the ticket and the signature to receipt, and sends it to the issuer of the latest grant. */
  async submitReceipt(receipt: WithholdingReceipt): Promise<void> {
    if (!this.latest) return;
    const { issuer, grant } = this.latest;
    receipt.ticket = grant.ticket;
    receipt.signature = await this.key.signBytes(encodeWithholdingReceipt(grant.stream, grant.ticket, receipt));
    await issuer.client.submitReceipt({ receipt });
  }

  /** Removes the subscription from its stream's audience. If that fails, the ticket's expiry does. */
  async releaseTicket(): Promise<void> {
    await this.latest?.issuer.client.releaseTicket(this.latest.release).catch(() => {});
  }

  private async getToken(): Promise<string> {
    const { token = "" } = this.settings;
    try {
      return (await applyTimeout(typeof token === "function" ? token() : token, tokenTimeout, () => new Error("the function timed out"))).trim();
    } catch (cause) {
      throw wrapError("token", cause);
    }
  }

  private async acceptGrant(issuer: Issuer, message: GrantMessage): Promise<Grant> {
    const previous = this.latest?.grant;
    const grant = await Grant.decode(message, getTime(), previous);
    const { route, stream, ticket } = grant;
    if (route.name !== this.settings.streamName || !areBytesEqual(ticket.subscriberKey, this.key.publicKey)) {
      throw new AccessError("untrusted", `the grant for stream ${JSON.stringify(route.name)} answers another request`);
    }
    this.trust &&= await authenticateGrant(this.trust, grant);
    if (previous && !areBytesEqual(stream.scope, previous.stream.scope)) {
      throw new AccessError("unknown-stream", `stream ${previous.stream.id} was closed, and name ${JSON.stringify(route.name)} now belongs to stream ${stream.id}`);
    }
    this.latest = { issuer, grant, release: { ticket, signature: await this.key.signBytes(encodeRelease(stream, ticket)) } };
    return grant;
  }

  private classifyFailure(issuer: Issuer, cause: unknown): Error {
    if (cause instanceof AccessError) return cause;
    const { code, rawMessage } = ConnectError.from(cause);
    const message = `ticket for stream ${JSON.stringify(this.settings.streamName)}: ${rawMessage}`;
    if (code === Code.Unauthenticated || code === Code.PermissionDenied) return new AccessError("denied", message);
    return code === Code.NotFound ? new AccessError("unknown-stream", message) : wrapError(`issuer ${issuer.url}`, cause);
  }
}
