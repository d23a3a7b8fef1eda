import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { codeFromString } from "@connectrpc/connect/protocol-connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { AccessError } from "../api.js";
import { type Grant as GrantMessage, IssuerService, type IssueTicketRequest, IssueTicketRequestSchema, type ReleaseTicketRequestSchema } from "../generated/streamjury/v1/issuer_pb.js";
import type { WithholdingReceipt } from "../generated/streamjury/v1/ticket_pb.js";
import { second, type Time } from "../time.js";
import { areBytesEqual } from "../wire/bytes.js";
import type { SubscriberKey } from "../wire/identity.js";
import { encodeRelease, encodeWithholdingReceipt } from "../wire/ticket.js";
import { applyTimeout, getTime } from "./clock.js";
import { convertToError, joinErrors, wrapError } from "./errors.js";
import { Grant } from "./grant.js";
import { BusyError, pageIssuerPool } from "./issuer_pool.js";
import type { Settings } from "./options.js";
import { isOlderRoute, replaceOutdatedRoute } from "./route_age.js";
import { authenticateGrant, createTrust, type Trust } from "./trust.js";

const wireVersion = 3;
/** Covers a handshake and a request on a slow path. */
const requestTimeoutMs = 5000;
/** Bounds the other issuers that are asked after a denial or a stale grant. An expired token, or an outage of the ledger, gives the same answer at all of them. */
export const maxComparedIssuers = 3;
/** Bounds the time for which a silent issuer delays a stale grant. */
export const comparisonTimeoutMs = requestTimeoutMs / 2;
const tokenTimeout = 15 * second;
const renewalPassHeader = "Streamjury-Renewal-Pass";
const maxStreamId = 2 ** 32 - 1;
const maxRouteVersion = 2n ** 64n - 1n;

interface Issuer {
  url: string;
  client: Client<typeof IssuerService>;
}

type Request = Exclude<MessageInitShape<typeof IssueTicketRequestSchema>, IssueTicketRequest>;

/** A verified grant that the session has yet to accept. */
interface Offer {
  issuer: Issuer;
  grant: Grant;
  trust: Trust | undefined;
}

/** A refusal with the closed stream's last keys. grant gives access to the messages that the relays still retain. */
export class ClosedStreamError extends Error {
  constructor(
    message: string,
    readonly grant: Grant,
  ) {
    super(message);
  }
}

/** A denial after which relays close the tickets too. With isStale the issuer would not know of the revocation's end. */
export class RevokedError extends AccessError {
  constructor(
    message: string,
    readonly isStale: boolean,
  ) {
    super("denied", message);
  }
}

function hasReason(failure: Error, reason: AccessError["reason"]): boolean {
  return failure instanceof AccessError && failure.reason === reason;
}

/** The ledger has confirmed a closure, so no other issuer can contradict it. */
function isClosure(failure: Error): boolean {
  return failure instanceof ClosedStreamError || hasReason(failure, "unknown-stream");
}

function hasLastRoute(failure: Error): boolean {
  return failure instanceof ClosedStreamError && !failure.grant.message.stale;
}

/** Reports whether a closed stream's grant has a later route than other. A grant that is not stale has the last one. */
function supersedesGrant({ message, route }: Grant, other: Grant | undefined): boolean {
  return !other || !message.stale || (other.message.stale && route.routeVersion >= other.route.routeVersion);
}

/**
 * Reports whether a stream may have closed before the join, unknown to the issuer. The ledger dates a closure by its last
 * seal. An issuer notices a partition only after seconds, so a current grant alone orders nothing in that round.
 */
function mayFollowClosure(join: GrantMessage, { route: { closedAtMs }, message }: Grant): boolean {
  return closedAtMs !== 0n && closedAtMs <= join.timeMs && (join.stale || message.closureSeenAtMs <= join.timeMs);
}

/** Connect derives a code from the status of any error page, so a proxy's 403 or 404 would pass for an issuer's refusal. */
async function fetchFromIssuer(input: RequestInfo | URL, init?: RequestInit): Promise<Response> {
  // With keepalive, the release of a ticket outlives the page.
  const response = await fetch(input, { ...init, keepalive: String(input).endsWith(IssuerService.method.releaseTicket.name) });
  if (response.ok) return response;
  const body: { code?: unknown } | null = await response.clone().json().catch(() => null);
  if (typeof body?.code === "string" && codeFromString(body.code) !== undefined) return response;
  throw new ConnectError(`HTTP ${response.status} that is no answer of an issuer`, Code.Unknown);
}

export async function getToken({ token = "" }: Pick<Settings, "token">): Promise<string> {
  try {
    return (await applyTimeout(typeof token === "function" ? token() : token, tokenTimeout, () => new Error("the function timed out"))).trim();
  } catch (cause) {
    throw wrapError("token", cause);
  }
}

export function createIssuer(url: string): Issuer {
  const transport = createConnectTransport({ baseUrl: url, useBinaryFormat: true, defaultTimeoutMs: requestTimeoutMs, fetch: fetchFromIssuer });
  return { url, client: createClient(IssuerService, transport) };
}

/** One subscription's side of the exchange with its sponsor's issuers. It fails over among them, and follows a replaced service key. */
export class IssuerSession {
  /** The payload key that the subscription waits for, or 0. */
  missingKeyId = 0n;
  private readonly issuers: Issuer[];
  private trust: Trust | undefined;
  /** release is signed in advance, because a page that unloads cannot wait for WebCrypto. */
  private latest: { issuer: Issuer; grant: Grant; release: MessageInitShape<typeof ReleaseTicketRequestSchema> } | undefined;
  /** The grant of the last ClosedStreamError since latest. The next grant's keys are new only if they differ from its keys. */
  private finalGrant: Grant | undefined;
  private firstGrant: GrantMessage | undefined;

  constructor(
    private readonly settings: Settings,
    private readonly key: SubscriberKey,
    private readonly pool = pageIssuerPool,
  ) {
    this.issuers = settings.issuerUrls.map(createIssuer);
    this.trust = settings.pinnedKey && createTrust(settings.pinnedKey, settings.minSerial);
  }

  /** The end of the delay that an overloaded issuer has asked of this page. */
  get retryAt(): Time {
    return this.pool.getRetryTime(this.retryGroup);
  }

  private get retryGroup(): string {
    return [this.latest ? "renewal" : "join", ...[...this.settings.issuerUrls].sort()].join(" ");
  }

  /**
   * Tries each issuer, and returns a grant whose route is no older than the last. It is for another stream only if the last one
   * may have closed before the first grant.
   */
  async requestGrant(signal: AbortSignal): Promise<Grant> {
    try {
      return await this.exchangeGrant(signal).catch((failure: Error) => {
        if (!this.latest || !hasReason(failure, "unknown-stream")) throw failure;
        return this.exchangeGrant(signal, { previousRoute: this.latest.grant.route });
      });
    } catch (failure) {
      if (!(failure instanceof ClosedStreamError)) throw failure;
      if (this.firstGrant && mayFollowClosure(this.firstGrant, failure.grant)) {
        // No issuer that has missed the closure answers.
        const join = { previousTicket: undefined, releaseSignature: undefined, knownStreamId: failure.grant.route.streamId, knownRouteVersion: maxRouteVersion };
        const answer = await this.exchangeGrant(signal, join).catch(convertToError);
        if (!(answer instanceof Error)) return answer;
        if (!isClosure(answer)) throw answer;
      }
      if (!supersedesGrant(failure.grant, this.finalGrant)) throw new AccessError("unknown-stream", failure.message);
      this.finalGrant = failure.grant;
      throw failure;
    }
  }

  private async exchangeGrant(signal: AbortSignal, fields: Request = {}): Promise<Grant> {
    const { streamName } = this.settings;
    const token = await getToken(this.settings);
    const { ticket: previousTicket, signature: releaseSignature } = this.latest?.release ?? {};
    const request = { streamName, token, subscriberKey: this.key.publicKey, previousTicket, releaseSignature, websocket: true, missingKeyId: this.missingKeyId, ...fields };
    const failures = new Map<Issuer, Error>();
    const listRemaining = () => this.issuers.filter((issuer) => !failures.has(issuer));
    try {
      const offer = await this.requestFromAny(request, failures, signal);
      const others = listRemaining().filter((issuer) => issuer !== offer.issuer);
      return await this.acceptGrant(offer.grant.message.stale ? await this.findNewerGrant(offer, request, others, signal) : offer, request);
    } catch (cause) {
      const failure = convertToError(cause);
      throw request.previousRoute && isClosure(failure) && !hasLastRoute(failure) ? await this.findLastGrant(failure, request, listRemaining(), signal) : failure;
    }
  }

  /** Asks others at once for a later route of a closed stream than refusal has, and returns the best refusal. */
  private async findLastGrant(refusal: Error, request: Request, others: Issuer[], signal: AbortSignal): Promise<Error> {
    const comparison = { ...request, knownStreamId: maxStreamId }; // An issuer that has missed the closure then issues no ticket.
    let best = refusal;
    for (const pending of others.map((issuer) => this.callIssuer(issuer, comparison, signal))) {
      const answer = await pending;
      if (answer instanceof ClosedStreamError && supersedesGrant(answer.grant, best instanceof ClosedStreamError ? best.grant : undefined)) best = answer;
      if (hasLastRoute(best)) break;
    }
    return best;
  }

  private async requestFromAny(request: Request, failures: Map<Issuer, Error>, signal: AbortSignal): Promise<Offer> {
    const listFailures = (reason: AccessError["reason"]) => [...failures.values()].filter((failure) => hasReason(failure, reason));
    const findRevocation = () => [...failures.values()].find((failure) => failure instanceof RevokedError);
    for (const issuer of this.pool.rankIssuers(this.issuers)) {
      let answer = await this.callIssuer(issuer, request, signal);
      if (!(answer instanceof Error) && answer.grant.message.stale) answer = findRevocation() ?? answer; // Only a current issuer overrides one.
      if (!(answer instanceof Error)) return answer;
      failures.set(issuer, answer); // Even after a denial: this issuer may lack a new token secret.
      if (answer instanceof BusyError || (answer instanceof RevokedError && !answer.isStale) || isClosure(answer)) throw answer;
      if (listFailures("denied").length > maxComparedIssuers) break;
    }
    const untrusted = listFailures("untrusted");
    // An issuer that has not answered may prove its key at the next attempt.
    throw findRevocation() ?? listFailures("denied")[0] ?? (untrusted.length === failures.size ? untrusted[0] : joinErrors([...failures.values()]));
  }

  /** Asks some of others at once, and returns the offer with the newest route, which may be stale itself. */
  private async findNewerGrant(stale: Offer, request: Request, others: Issuer[], signal: AbortSignal): Promise<Offer> {
    const { streamId: knownStreamId, routeVersion: knownRouteVersion } = stale.grant.route;
    const start = Math.floor(Math.random() * others.length);
    const asked = [...others.slice(start), ...others.slice(0, start)].slice(0, maxComparedIssuers);
    const comparison = { ...request, knownStreamId, knownRouteVersion };
    let newest = stale;
    for (const answer of await Promise.all(asked.map((issuer) => this.callIssuer(issuer, comparison, AbortSignal.any([signal, AbortSignal.timeout(comparisonTimeoutMs)]))))) {
      if (answer instanceof Error && isClosure(answer)) throw answer;
      if (!(answer instanceof Error) && isOlderRoute(newest.grant.route, answer.grant.route)) newest = answer;
    }
    return newest;
  }

  private async callIssuer(issuer: Issuer, request: Request, signal: AbortSignal): Promise<Offer | Error> {
    const [group, pass] = [this.retryGroup, this.latest?.grant.message.renewalPass];
    const headers = new Headers(pass ? [[renewalPassHeader, pass]] : []);
    const sendBatch = async (requests: IssueTicketRequest[]) =>
      (await this.pool.sendRequest(group, issuer.url, () => issuer.client.issueTickets({ wireVersion, requests }, { headers }))).results;
    try {
      const { grant, errorCode, errorMessage, isRevoked, stale } = await this.pool.getBatcher(group, issuer.url).requestTicket(create(IssueTicketRequestSchema, request), signal, sendBatch);
      if (isRevoked) return new RevokedError(errorMessage, stale);
      if (errorCode !== 0) return await this.attachFinalGrant(issuer, grant, this.classifyFailure(issuer, new ConnectError(errorMessage, errorCode)));
      if (!grant) throw new Error("the response has no grant");
      return await this.verifyGrant(issuer, grant);
    } catch (cause) {
      return this.classifyFailure(issuer, cause);
    }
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

  private async verifyGrant(issuer: Issuer, message: GrantMessage): Promise<Offer> {
    const previous = this.latest?.grant;
    const grant = await Grant.decode(message, getTime(), this.finalGrant ?? previous);
    if (grant.route.name !== this.settings.streamName || !areBytesEqual(grant.ticket.subscriberKey, this.key.publicKey)) {
      throw new AccessError("untrusted", `the grant for stream ${JSON.stringify(grant.route.name)} answers another request`);
    }
    const trust = this.trust && (await authenticateGrant(this.trust, grant));
    return { issuer, trust, grant: previous ? await replaceOutdatedRoute(grant, previous) : grant };
  }

  private async acceptGrant({ issuer, grant, trust }: Offer, request: Request): Promise<Grant> {
    const previous = this.latest?.grant;
    const { route, stream, ticket } = grant;
    this.trust = trust;
    if (previous && request.previousTicket && !areBytesEqual(stream.scope, previous.stream.scope)) {
      throw new AccessError("unknown-stream", `stream ${previous.stream.id} was closed, and name ${JSON.stringify(route.name)} now belongs to stream ${stream.id}`);
    }
    this.finalGrant = undefined;
    this.firstGrant ??= grant.message;
    this.latest = { issuer, grant, release: { ticket, signature: await this.key.signBytes(encodeRelease(stream, ticket)) } };
    return grant;
  }

  /** Returns failure, as a ClosedStreamError if it came with a valid grant. */
  private async attachFinalGrant(issuer: Issuer, message: GrantMessage | undefined, failure: Error): Promise<Error> {
    if (!message || !this.latest || !hasReason(failure, "unknown-stream")) return failure;
    message.minReceiptMillionths = this.latest.grant.message.minReceiptMillionths;
    return this.verifyGrant(issuer, message).then(({ grant }) => new ClosedStreamError(failure.message, grant), () => failure);
  }

  private classifyFailure(issuer: Issuer, cause: unknown): Error {
    if (cause instanceof AccessError || cause instanceof BusyError) return cause;
    const { code, rawMessage } = ConnectError.from(cause);
    const message = `ticket for stream ${JSON.stringify(this.settings.streamName)}: ${rawMessage}`;
    if (code === Code.Unauthenticated || code === Code.PermissionDenied) return new AccessError("denied", message);
    return code === Code.NotFound ? new AccessError("unknown-stream", message) : wrapError(`issuer ${issuer.url}`, cause);
  }
}
