import type { AccessError, Gap, Message, State, Statistics, Status } from "../api.js";
import { isCongested } from "../core/congestion.js";
import { type Action, ActionKind, type Event, EventKind, type RelayId, type Route } from "../core/event.js";
import { Fault } from "../core/fault.js";
import { type LinkEvent, LinkEventKind, type Mode } from "../core/link_event.js";
import { getService } from "../core/loss.js";
import type { Service } from "../core/loss_policy.js";
import { RecoveryBudget } from "../core/recovery_budget.js";
import { Core } from "../core/state.js";
import { getCoreStatus } from "../core/status.js";
import { stepCore } from "../core/subscription.js";
import { CloseCode, Start } from "../generated/streamjury/v1/stream_pb.js";
import type { Ticket } from "../generated/streamjury/v1/ticket_pb.js";
import { distantPast, millisecond, type Time } from "../time.js";
import { areBytesEqual } from "../wire/bytes.js";
import type { Frame } from "../wire/frame.js";
import type { SubscriberKey } from "../wire/identity.js";
import { applyTimeout, getTime, Timer } from "./clock.js";
import { Condition } from "./condition.js";
import { DeliveryQueue } from "./delivery_queue.js";
import { joinErrors, wrapError } from "./errors.js";
import type { Grant } from "./grant.js";
import { GrantKeeper } from "./grant_keeper.js";
import { IssuerSession } from "./issuer.js";
import type { Settings } from "./options.js";
import { type Live, Reader } from "./reader.js";
import { Receipts, type Statement } from "./receipts.js";
import { CloseError, RelayLink } from "./relay_link.js";
import { reserveSockets } from "./socket_budget.js";
import { StatusWatcher } from "./status_watcher.js";

/** Is shared by all subscriptions of a page or process, as its link is. */
const budget = new RecoveryBudget();

/** Passes the events of sockets, timers and the issuer to the core, and executes its actions. */
export class Driver {
  readonly reader: Reader;
  /** The cursor of reader when the iteration last waited, with nothing left to yield. */
  idleCursor = 0n;
  /** True from the start until the core has delivered what preceded it. */
  private isBeforeLive = false;
  private readonly core: Core;
  private readonly issuer: IssuerSession;
  private readonly keeper: GrantKeeper;
  private readonly receipts: Receipts;
  private readonly queue: DeliveryQueue;
  private readonly watcher: StatusWatcher;
  private readonly linksWithReplacedKey = new WeakSet<RelayLink>();
  private readonly links = new Map<RelayId, RelayLink>();
  /** Has the linked relays that left the route before the service key was replaced. They accept no later ticket. */
  private readonly lastTickets = new Map<RelayId, Ticket>();
  /** Has the endpoints of the relays that have left the route, and that the core may still dial. */
  private formerRelays: Grant["route"]["relays"] = [];
  private readonly timer = new Timer(() => this.handleEvent({ kind: EventKind.Tick }));
  /** Notified after each event. */
  private readonly changed = new Condition();
  /** Removes the event listeners at close. */
  private readonly lifetime = new AbortController();
  private readonly counters = { messageCount: 0, byteCount: 0, dialCount: 0, grantCount: 0 };
  private releaseSockets: (() => void) | undefined;
  /** When the queue of handshakes last advanced toward the first dial. */
  private startProgressAt = distantPast;
  private linkError: Error | undefined;
  /** What the iteration throws after the last message. */
  private refusal: AccessError | undefined;
  private closed: Promise<void> | undefined;

  constructor(
    private readonly settings: Settings,
    private readonly key: SubscriberKey,
  ) {
    this.core = new Core({ mode: settings.mode, hasLiveBackup: settings.liveBackup ?? false, random: Math.random, budget, hasSingleDialAttempt: true });
    this.issuer = new IssuerSession(settings, key);
    this.keeper = new GrantKeeper(this.issuer, settings.mode.start !== Start.NEW, {
      handleGrant: (grant, closure) => this.handleGrant(grant, closure),
      handleTicket: (ticket, relayId) => this.links.forEach((link, id) => id === (relayId ?? id) && !this.lastTickets.has(id) && link.renewTicket(ticket)),
      handleRenewal: (previous, next) => {
        this.formerRelays = [...previous.route.relays, ...this.formerRelays.filter(({ relayId }) => this.core.former.includes(relayId))];
        this.updateLastTickets(previous, next);
      },
      handleIssuerFailure: () => this.queue.restartKeyTimeout(),
      handleRefusal: (refusal) => this.handleRefusal(refusal),
    });
    this.receipts = new Receipts(key, this.keeper, this.issuer);
    this.queue = new DeliveryQueue(settings.mode.sinceMicros);
    this.reader = new Reader(settings);
    this.watcher = new StatusWatcher(settings, () => this.getStatus());
  }

  /** Resolves once the core has fixed its start. */
  async start(): Promise<void> {
    const { signal, streamName, openTimeout } = this.settings;
    try {
      signal?.throwIfAborted();
      this.releaseSockets = reserveSockets(this.settings.liveBackup ? 2 : 1);
    } catch (error) {
      stepCore(this.core, getTime(), { kind: EventKind.Close }); // The budget counts each open core.
      throw error;
    }
    const untilClose = { signal: this.lifetime.signal };
    signal?.addEventListener("abort", () => void this.close(), untilClose);
    // Without a release, each reload would count in the stream's audience until its ticket expires.
    globalThis.addEventListener?.("pagehide", () => void this.issuer.releaseTicket(), untilClose);
    globalThis.addEventListener?.("pageshow", ({ persisted }) => persisted && this.keeper.refreshGrant("urgent"), untilClose);
    this.keeper.start();
    this.observeState();
    const context = `subscription to ${JSON.stringify(streamName)} did not open within ${openTimeout / millisecond} ms`;
    try {
      await applyTimeout(this.waitForStart(), openTimeout, () => wrapError(context, this.getStatus().cause ?? `no ${this.keeper.hasGrant ? "relay" : "issuer"} has answered`), () => this.getStartProgressTime());
    } catch (error) {
      void this.close();
      throw error;
    }
  }

  async *readDeliveries(includesLive: boolean): AsyncGenerator<Message | Gap | Live, void> {
    try {
      while (!this.closed) {
        const batches = this.queue.takeDeliveries(this.keeper.credentials.grant, this.keeper.keysAnsweredAt, !this.core.hasEnded || this.refusal?.reason === "denied" || this.refusal?.reason === "untrusted");
        if (this.core.isPaused && !this.queue.isFull) this.handleEvent({ kind: EventKind.Resume });
        this.issuer.missingKeyId = this.queue.awaitedKeyId;
        if (this.queue.isAwaitingKey) this.keeper.refreshGrant("urgent");
        this.observeState();
        const isLast = batches.length === 0 && this.core.hasEnded;
        if (isLast) {
          batches.push(Promise.resolve({ kind: "end" }));
        } else if (batches.length === 0) {
          this.idleCursor = this.reader.cursor;
          await this.changed.wait();
        }
        for (const batch of batches) {
          for (const delivery of this.reader.readDelivery(await batch, () => this.closed !== undefined)) {
            if (includesLive || delivery.kind !== "live") yield delivery;
          }
        }
        if (isLast && !this.closed) throw this.refusal;
      }
    } finally {
      void this.close();
    }
  }

  close(): Promise<void> {
    this.lifetime.abort();
    this.handleEvent({ kind: EventKind.Close });
    this.closed ??= this.receipts.flushReceipts().then(() => this.issuer.releaseTicket());
    return this.closed;
  }

  getStatus(): Status {
    const state = this.getState();
    if (state === "ended") return { state, cause: this.refusal };
    if (state === "awaiting-key") return { state, cause: this.keeper.error };
    return state === "unreachable" ? { state, cause: joinErrors([this.linkError, this.keeper.error]) } : { state };
  }

  getStatistics(): Statistics {
    return { primaryRelayId: this.primaryRelayId, ...this.counters, ...this.core.counters, ...this.receipts.counters };
  }

  private get primaryRelayId(): RelayId {
    return this.core.route.relays[0] ?? 0;
  }

  private getState(): State {
    if (this.core.hasEnded) return "ended";
    return this.queue.isAwaitingKey ? "awaiting-key" : getCoreStatus(this.core);
  }

  private observeState(): void {
    this.watcher.observeState(this.getState(), this.counters.messageCount);
  }

  private async waitForStart(): Promise<void> {
    while (!this.core.start.isFixed) {
      if (this.core.hasEnded) throw this.refusal ?? this.settings.signal?.reason;
      await this.changed.wait();
    }
  }

  private handleGrant(grant: Grant, closure: AccessError | undefined): void {
    this.counters.grantCount++;
    this.refusal = closure;
    const route = grant.createCoreRoute(this.settings.disableReceipts ?? false);
    if (route.hasNewPublisherKey) {
      for (const link of this.links.values()) this.linksWithReplacedKey.add(link);
    }
    if (!closure || route.lastRun || route.hasNewKeys || grant.hasNewRelays) this.setRoute(route); // Any other route would restart the drain.
    if (route.lastRun?.hasEnd === false) this.keeper.refreshGrant("urgent"); // A running publisher records its end when it learns of the closure.
    if (closure) this.handleEvent({ kind: EventKind.StreamClosed });
  }

  private setRoute(route: Route): void {
    if (route.relays.length === 0) {
      this.linkError = new Error("no relay is assigned to the stream");
      this.keeper.refreshGrant("urgent");
    }
    this.handleEvent({ kind: EventKind.Route, route });
  }

  /** Keeps a primary that remains until the next grant, because every subscriber gets the frame at once. */
  private async handleRoute(frame: Frame): Promise<void> {
    const route = (await this.keeper.applyRoute(frame))?.createCoreRoute(this.settings.disableReceipts ?? false);
    if (!route || this.refusal) return;
    const primary = this.primaryRelayId;
    if (route.relays.includes(primary)) route.relays = [primary, ...route.relays.filter((id) => id !== primary)];
    else this.keeper.refreshGrant("due"); // The counter learns of the new primary, and a grant corrects a route that a stolen key has signed.
    this.setRoute(route);
  }

  private updateLastTickets(previous: Grant, next: Grant): void {
    const hasNewServiceKey = !areBytesEqual(previous.route.serviceKey, next.route.serviceKey);
    for (const [relayId, link] of this.links) {
      if (next.findRelay(relayId)) {
        if (this.lastTickets.delete(relayId)) link.renewTicket(next.ticket);
      } else if (hasNewServiceKey && !previous.findRelay(relayId) && !this.lastTickets.has(relayId)) {
        const lastTicket = previous.message.longTicket ?? previous.ticket;
        this.lastTickets.set(relayId, lastTicket);
        link.renewTicket(lastTicket);
      }
    }
  }

  private handleRefusal(refusal: AccessError): void {
    if (this.core.hasEnded) return;
    this.refusal = refusal; // After a denial, a closure's error would state that the remaining messages were delivered.
    this.handleEvent({ kind: this.keeper.hasGrant && refusal.reason === "unknown-stream" ? EventKind.StreamClosed : EventKind.Close });
  }

  private handleEvent(event: Event): void {
    const cause = event.kind === EventKind.Link && "error" in event.link ? event.link.error : undefined;
    for (const action of stepCore(this.core, getTime(), event)) this.executeAction(action, cause);
    if (this.isBeforeLive && this.core.head >= this.core.start.head) {
      this.isBeforeLive = false;
      this.queue.addEntry({ kind: "backlog-end" });
    }
    if (this.queue.isFull && !this.core.isPaused && !this.core.hasEnded) this.handleEvent({ kind: EventKind.Pause });
    // Most events postpone the wake time. An early tick is cheaper than a timer operation for each.
    if (this.core.wakeAt < this.timer.dueAt) this.timer.schedule(this.core.wakeAt);
    this.observeState();
    this.changed.notifyAll();
  }

  private executeAction(action: Action, cause: Error | undefined): void {
    const link = "relay" in action ? this.links.get(action.relay) : undefined;
    switch (action.kind) {
      case ActionKind.Dial:
        return this.openLink(action.relay, action.mode, action.isRedundant);
      case ActionKind.Close:
        this.links.delete(action.relay);
        this.lastTickets.delete(action.relay);
        return link?.close();
      case ActionKind.SetMode:
        return link?.setMode(action.mode);
      case ActionKind.SetRedundant:
        return link?.setRedundant(action.isRedundant);
      case ActionKind.Ping:
        return link?.sendPing();
      case ActionKind.Repair:
        this.keeper.showUnlimitedTicket(action.relay);
        return link?.requestRepair(action.after, action.until);
      case ActionKind.Report:
        return void this.receipts.signLossReport(this.createStatement(this.primaryRelayId, action.service)).then((report) => link?.sendReceipt(report));
      case ActionKind.Start: {
        this.isBeforeLive = true;
        const gap = this.reader.start(action.after, this.core.start.head, this.keeper.credentials.grant.stream.id, action.isUncertain);
        return gap && this.queue.addEntry(gap);
      }
      case ActionKind.Deliver:
        this.counters.messageCount += action.header.messageCount;
        this.counters.byteCount += action.frame.length;
        return this.queue.addEntry({ ...action, decrypter: this.keeper.credentials.grant.decrypters.get(action.header.keyId) });
      case ActionKind.Gap:
        return this.queue.addEntry({ kind: "gap", after: action.after, through: action.until, isUncertain: action.isUncertain });
      case ActionKind.Fault:
        return this.handleFault(action.relay, action.fault, cause);
      case ActionKind.Claim:
        if (!this.settings.disableReceipts) this.receipts.scheduleClaim(action.relay, action.claim);
        return;
      case ActionKind.End:
        this.timer.cancel();
        this.releaseSockets?.();
        return this.keeper.stop();
    }
  }

  private openLink(relayId: RelayId, mode: Mode, isRedundant = false): void {
    const { grant } = this.keeper.credentials;
    const replaced = this.links.get(relayId);
    replaced?.close();
    const link: RelayLink = new RelayLink({
      relay: grant.findRelay(relayId) ?? replaced?.config.relay ?? this.formerRelays.find((former) => former.relayId === relayId)!,
      grant,
      ticket: this.lastTickets.get(relayId) ?? this.keeper.getTicket(relayId),
      key: this.key,
      mode,
      isRedundant,
      handleEvent: (event) => this.handleLinkEvent(relayId, link, event),
      handleRoute: (frame) => this.handleRoute(frame),
      answerProbe: async (nonce) =>
        this.settings.disableReceipts ? undefined : this.receipts.signProbeAnswer(this.createStatement(relayId, getService(this.core, relayId)), nonce),
    });
    this.links.set(relayId, link);
    this.counters.dialCount++;
  }

  /** Includes the dials that ask for a further head proof. */
  private getStartProgressTime(): Time {
    return Math.max(this.startProgressAt, this.core.start.needsSecondAck ? this.core.start.queueProgressAt : distantPast);
  }

  /** Waits while the queue is full, which passes the backpressure on to the socket. */
  private async handleLinkEvent(relay: RelayId, source: RelayLink, event: LinkEvent): Promise<void> {
    if (event.kind > LinkEventKind.Closed && this.counters.dialCount === 1) this.startProgressAt = getTime();
    const hasCurrentKey = !this.linksWithReplacedKey.has(source);
    if ("header" in event && hasCurrentKey && !event.header.hasReplacedKey) this.keeper.advanceTicket(event.header);
    while (this.core.isPaused && this.links.get(relay) === source) await this.changed.wait();
    if (this.links.get(relay) === source) this.handleEvent({ kind: EventKind.Link, relay, link: event });
  }

  private handleFault(relayId: RelayId, fault: Fault, cause: Error | undefined): void {
    if (!cause && fault !== Fault.Disconnected) return;
    this.linkError = wrapError(`relay ${relayId}`, cause ?? "no answer before the timeout");
    // While the issuer answers, it decides whether the ticket has expired. An auditor has no long ticket to show.
    if (cause instanceof CloseError && cause.close.code === CloseCode.TICKET_EXPIRED && this.keeper.error) this.keeper.showLongTicket();
    // When no relay serves the subscription, the likely cause is a new route, service key or publisher key.
    const isLastResort = relayId !== this.primaryRelayId || this.core.relays.length === 1;
    const isInvalid = fault !== Fault.Disconnected;
    const isUnassigned = cause instanceof CloseError && cause.close.code === CloseCode.NOT_ASSIGNED;
    const isRouteStale = isUnassigned && (getCoreStatus(this.core) !== "live" || relayId === this.primaryRelayId);
    if (isRouteStale || (isLastResort && (isInvalid || (!this.core.hasOpenLink && !isCongested(this.core))))) this.keeper.refreshGrant("urgent");
    else if (isInvalid || (cause instanceof CloseError && this.mayGrantResolve(cause.close.code, relayId))) this.keeper.refreshGrant("due");
  }

  /** False for the refusals that only call for another relay. A best-effort ticket may get a position with room. */
  private mayGrantResolve(code: CloseCode, relayId: RelayId): boolean {
    if (code === CloseCode.OVERLOADED || code === CloseCode.DISPLACED) return relayId === this.primaryRelayId && this.keeper.credentials.ticket.bestEffort;
    return code === CloseCode.UNAUTHORIZED || code === CloseCode.TICKET_EXPIRED || code === CloseCode.NOT_ASSIGNED;
  }

  private createStatement(relayId: RelayId, service: Service): Statement {
    return { relayId, service, head: this.core.head, dialedAt: this.links.get(relayId)?.dialedAt };
  }
}
