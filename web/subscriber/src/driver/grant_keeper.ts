import { AccessError } from "../api.js";
import type { Ticket } from "../generated/streamjury/v1/ticket_pb.js";
import { distantPast, getBackoff, millisecond, second, type Time } from "../time.js";
import type { Frame } from "../wire/frame.js";
import type { Header } from "../wire/header.js";
import { maxClockLead } from "../wire/sequence.js";
import { getTime, Timer } from "./clock.js";
import { convertToError } from "./errors.js";
import { type Grant, isLaterRoute } from "./grant.js";
import { ClosedStreamError, type IssuerSession, RevokedError } from "./issuer.js";
import { TicketSeries } from "./ticket_series.js";

/** The first delay between two ticket requests. It doubles while they change nothing. */
const minGrantInterval = 250 * millisecond;
/** This, or a twentieth of an epoch, bounds that delay while delivery depends on a new grant. Otherwise the bound is a quarter of an epoch. */
const maxUrgentGrantInterval = 5 * second;

export interface GrantListener {
  /** closure is the refusal that came with the grant of a closed stream. */
  handleGrant(grant: Grant, closure?: AccessError): void;
  /** Precedes handleTicket and handleGrant for each grant but the first. */
  handleRenewal(previous: Grant, next: Grant): void;
  /** Receives the ticket that the link to relayId, or else every link, must show from now on. */
  handleTicket(ticket: Ticket, relayId?: number): void;
  /** Follows each request that got neither a grant nor the stream's closure. */
  handleIssuerFailure(): void;
  /** Receives a refusal after which no ticket gives access to new messages. */
  handleRefusal(refusal: AccessError): void;
}

/** Obtains and renews a subscription's grant in the background. */
export class GrantKeeper {
  /** The failure of the last request. */
  error: Error | undefined;

  private current: { grant: Grant; ticket: Ticket } | undefined;
  private series = new TicketSeries([]);
  private isRequesting = false;
  private answeredAt = distantPast;
  /** Counts consecutive requests that failed, or came early and changed nothing. */
  private attemptCount = 0;
  /** Set after a fault that a changed route or key would explain. */
  private refresh: "due" | "urgent" | undefined;
  private readonly renewalTimer = new Timer(() => void this.requestGrant());
  private readonly longTicketTimer = new Timer(() => this.showLongTicket());
  private readonly lifetime = new AbortController();

  constructor(
    private readonly issuer: IssuerSession,
    private readonly hasBacklog: boolean,
    private readonly listener: GrantListener,
  ) {}

  get hasGrant(): boolean {
    return this.current !== undefined;
  }

  /** When an issuer last had the chance to grant a payload key. A closed stream may get no further grant. */
  get keysAnsweredAt(): Time {
    return this.error instanceof AccessError && this.error.reason === "unknown-stream" ? this.answeredAt : this.credentials.grant.receivedAt;
  }

  /** The latest grant, and the one of its tickets to show the primary relay. */
  get credentials(): { readonly grant: Grant; readonly ticket: Ticket } {
    if (!this.current) throw new Error("the subscription has no grant yet");
    return this.current;
  }

  start(): void {
    void this.requestGrant();
  }

  stop(): void {
    this.lifetime.abort();
    this.renewalTimer.cancel();
    this.longTicketTimer.cancel();
  }

  /** Asks for a grant before its renewal is due. */
  refreshGrant(priority: "due" | "urgent"): void {
    if (this.refresh === priority || this.refresh === "urgent") return;
    this.refresh = priority;
    this.scheduleRenewal();
  }

  /** Takes the relays of a publisher's Route frame, and returns the resulting grant if they or the launch time differ. A frame that does not verify is no fault: the grant may lack its key. */
  async applyRoute(frame: Frame): Promise<Grant | undefined> {
    const { verifier } = this.credentials.grant;
    const route = await verifier.verifyRoute(frame);
    const { grant: previous, ticket } = this.credentials;
    if (!route || verifier !== previous.verifier || previous.route.lastRun || !isLaterRoute(route, previous.datedRelays)) return undefined;
    if (Number(route.ledgerTimeMs) * millisecond > getTime() + previous.clockOffset + maxClockLead) return undefined;
    const grant = previous.replaceRelays(route, previous);
    this.listener.handleRenewal(previous, grant);
    this.current = { grant, ticket };
    return grant.hasNewRelays || route.launchTimeMs !== previous.message.launchTimeMs ? grant : undefined;
  }

  getTicket(relayId: number): Ticket {
    const { grant, ticket } = this.credentials;
    return ticket.batchLimit > 0 && ticket.relayId !== relayId ? grant.ticket : ticket;
  }

  advanceTicket(header: Header): void {
    if (!this.current || this.current.ticket.batchLimit === 0) return;
    const shown = this.current.ticket;
    this.series.observeHeader(header);
    this.current.ticket = this.series.ticket ?? this.current.grant.ticket;
    if (this.current.ticket !== shown) this.listener.handleTicket(this.current.ticket, shown.relayId);
  }

  showUnlimitedTicket(relayId: number): void {
    if (this.getTicket(relayId).batchLimit > 0) this.showTicket(this.credentials.grant.ticket);
  }

  showLongTicket(): void {
    this.showTicket(this.current?.grant.message.longTicket);
  }

  private showTicket(ticket: Ticket | undefined): void {
    if (!this.current || !ticket || ticket === this.current.ticket) return;
    this.current.ticket = ticket;
    this.listener.handleTicket(ticket);
  }

  private async requestGrant(): Promise<void> {
    this.isRequesting = true;
    const startedAt = getTime();
    const result = await this.issuer.requestGrant(this.lifetime.signal).catch(convertToError);
    this.isRequesting = false;
    if (this.lifetime.signal.aborted) return;
    this.answeredAt = getTime();
    if (this.error && !(result instanceof Error)) this.attemptCount = 0; // Routes change again when a partition ends.
    this.attemptCount++;
    if (result instanceof ClosedStreamError) this.replaceGrant(result.grant, new AccessError("unknown-stream", result.message));
    else if (result instanceof Error) this.handleFailure(result, startedAt);
    else this.replaceGrant(result);
    this.scheduleRenewal();
  }

  /** After a refusal of the token the present tickets serve until they expire, and only the refusal of a token that was read after that is final. */
  private handleFailure(error: Error, startedAt: Time): void {
    this.error = error;
    if (!(error instanceof AccessError) || error.reason !== "unknown-stream") this.listener.handleIssuerFailure();
    if (!(error instanceof AccessError)) return;
    const endsAtExpiry = error.reason === "denied" || error.reason === "untrusted";
    const refusedAt = error.reason === "denied" ? startedAt : this.answeredAt;
    if (!this.current || error instanceof RevokedError || error.reason === "unknown-stream" || (endsAtExpiry && refusedAt > this.current.grant.expiresAt)) {
      this.listener.handleRefusal(error);
    }
  }

  private replaceGrant(issued: Grant, closure?: AccessError): void {
    let received = this.current && issued.message.keepsPreviousTickets ? issued.keepLastTicket(this.current.grant) : issued;
    if (this.current && !closure) received = received.inheritRelays(this.current.grant);
    const continued = this.current && received.inheritTicket(this.current.grant);
    const grant = continued ?? received;
    if (!this.refresh || grant.route.routeVersion !== this.current?.grant.route.routeVersion) this.attemptCount = 0;
    if (this.current) this.listener.handleRenewal(this.current.grant, grant);
    if (this.current && continued) {
      this.current = { grant, ticket: this.current.ticket };
    } else {
      this.series = new TicketSeries(this.current || this.hasBacklog ? [] : grant.message.limitedTickets);
      this.current = { grant, ticket: this.series.ticket ?? grant.ticket };
    }
    this.error = this.refresh = undefined;
    this.longTicketTimer.schedule(grant.longTicketAt);
    if (!continued) this.listener.handleTicket(grant.ticket);
    this.listener.handleGrant(grant, closure);
  }

  private scheduleRenewal(): void {
    if (this.isRequesting || this.lifetime.signal.aborted) return;
    const grant = this.current?.grant;
    let limit = grant ? Math.max(grant.epochLength / 4, second) : maxUrgentGrantInterval;
    if (grant && this.refresh === "urgent") limit = Math.min(Math.max(grant.epochLength / 20, second), maxUrgentGrantInterval);
    const earliest = Math.max(this.answeredAt + getBackoff(minGrantInterval, this.attemptCount, limit) * (1 - Math.random() / 2), this.issuer.retryAt);
    this.renewalTimer.schedule(grant && !this.refresh ? Math.max(earliest, grant.renewAt) : earliest);
  }
}
