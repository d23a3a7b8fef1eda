import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { distantFuture, distantPast, type Duration, getHeartbeatInterval, millisecond, second, type Time } from "../time.js";
import { FrameType } from "../wire/frame.js";
import { classifyHeader, emptyHeader, getHead, getNextSequence, type Header, isAfter, isSameRun } from "../wire/header.js";
import { getHigher, getLower, type Sequence } from "../wire/sequence.js";
import { Fault, isDeclaredFault, isRelayFault } from "./fault.js";
import { type AckEvent, type LinkEvent, LinkEventKind, type Mode } from "./link_event.js";
import type { OutdatedFeed } from "./outdated_feed.js";

/** Covers a handshake between continents with two lost packets. */
export const defaultConnectTimeout = 5 * second;
/** Exceeds a handshake between continents. A link adds the duration of its own handshake. */
export const minResponseTimeout = 500 * millisecond;
/** The length of a handshake: TCP, TLS and Subscribe. */
export const handshakeRoundTrips = 3;
// A link pings after a silence of pingIntervalFactor mean batch intervals, and at least minPingDelay.
export const pingIntervalFactor = 4;
const minPingDelay = second;
// A feed is catching up while its delay falls by 1/catchUpDivisor of the time, over at least catchUpInterval.
const catchUpInterval = second;
const catchUpDivisor = 10;
// After burstBatchCount batches that are each less than burstInterval apart, the next signed frame is due within burstInterval.
const burstBatchCount = 16;
const burstInterval = 250 * millisecond;

export interface Timing {
  epochLength: Duration;
  /** The longest time from publication to delivery that is not late. */
  deadline: Duration;
  /** Messages a second, or 0. Time that a batch would queue at that rate is not lateness. */
  declaredRate: number;
  /** Network time minus the caller's time. */
  clockOffset: Duration;
}

/** The fault that one event revealed, and whether the caller must send a Ping. */
export interface Observation {
  fault: Fault;
  shouldPing: boolean;
}

/** Classifies the events of one connection to a relay. */
export class Link {
  outdated: OutdatedFeed | undefined;
  /** The relay has accepted the subscription. */
  isOpen = false;
  isClosed = false;
  isQueued = false;
  /** Lasts until the live feed is current again. */
  fault = Fault.None;
  /** The last signed frame arrived within the deadline. */
  isOnTime = false;
  /** The feed's last frame was older than the deadline, even if the declared rate explains that. */
  hasBacklog = false;
  responseTimeout = minResponseTimeout;
  /** Lengthens connectTimeout. The subscription sets it before each tick. */
  congestedTimeout: Duration = 0;
  /** The relay's head when the feed started. */
  backlogUntil: Sequence = 0n;
  meanInterval: Duration = 0;
  /** How long the latest frame would wait in a queue that drains at the declared rate. */
  queueDelay: Duration = 0;
  /** The feed's delay at sampledAt. */
  sampledDelay: Duration = 0;

  private sampledAt: Time | undefined;
  /** The time of the Ping that checks whether the path explains a slow handshake. */
  private measuredSince: Time | undefined;
  private isCatchingUp = false;
  private isUnauthenticated = false;
  private pendingAckCount = 1;
  head: Sequence = 0n;
  /** The end of the gaps that the relay declared above head. */
  private declaredUntil: Sequence = 0n;
  /** The feed's last signed frame, or the head proof if the feed started there. */
  latest = emptyHeader;
  isAwaitingPong = false;
  private mayPing = false;
  private feedStartedAt = distantPast;
  private silentSince = distantPast;
  /** The time from silentSince to the answer of the last Ping since then, or 0. The link pings again when the silence has doubled. */
  private answeredSilence: Duration = 0;
  private burstLength = 0;
  /** Lengthens the timeouts after a silence that ended by itself, as silences do on a busy host. */
  private tolerantUntil = distantPast;

  constructor(
    /** The start of the wait for a SubscribeAck or Pong. */
    public requestedAt: Time,
    public timing: Timing,
    public mode: Mode,
    readonly connectTimeout: Duration,
  ) {}

  get isLive(): boolean {
    return this.mode.start !== Start.REPAIR_ONLY;
  }

  get hasFeed(): boolean {
    return this.isLive && this.pendingAckCount === 0;
  }

  /**
   * Needs a signed frame or proof at the feed's position. An acknowledgement alone shows nothing, because a relay accepts a
   * start before its history while it asks its peers for that range.
   */
  get isDelivering(): boolean {
    return this.hasFeed && this.fault === Fault.None && this.latest.runId !== 0n;
  }

  /** As isDelivering, except that the feed may have a fault. */
  get hasProvenFeed(): boolean {
    return this.hasFeed && this.latest.runId !== 0n;
  }

  get isAwaitingResponse(): boolean {
    return this.pendingAckCount > 0 || this.isAwaitingPong;
  }

  get isCurrent(): boolean {
    return this.isOnTime && this.fault === Fault.None;
  }

  /** False for a late feed that is catching up, which another relay would not do sooner. */
  get isFailing(): boolean {
    return this.fault !== Fault.None && (this.fault !== Fault.Late || !this.isCatchingUp);
  }

  /** Records that the caller sends a SetMode frame. */
  setMode(now: Time, mode: Mode): void {
    if (!this.isAwaitingResponse) this.requestedAt = now;
    this.mode = mode;
    this.fault = Fault.None;
    this.isOnTime = false;
    this.pendingAckCount++;
  }

  startPing(now: Time): void {
    this.isAwaitingPong = true;
    this.requestedAt = now;
  }

  /** Follows a pause of the caller, which was not the relay's fault. */
  restartTimers(now: Time): void {
    this.requestedAt = this.feedStartedAt = this.silentSince = now;
    this.answeredSilence = 0;
    if (this.fault === Fault.Late) this.fault = Fault.None;
  }

  /** Returns the frame's age, without the time that the publisher's excess over the declared rate explains. */
  getDelay(now: Time, header: Header): Duration {
    return now + this.timing.clockOffset - header.publishedAtMicros - this.queueDelay;
  }

  getWakeTime(): Time {
    const requestTime = this.isAwaitingResponse ? this.getTimeoutTime() : this.getPingTime();
    return Math.min(this.getPongTime() ?? requestTime, this.getSilenceTime());
  }

  /** After Fault.Disconnected the caller discards the Link. */
  step(now: Time, event: LinkEvent): Observation {
    const wasOpen = this.isOpen;
    const observation = event.kind === LinkEventKind.Tick ? this.checkTimers(now) : { fault: this.classifyEvent(now, event), shouldPing: false };
    if (!wasOpen && this.responseTimeout > 2 * minResponseTimeout) {
      this.measuredSince = now;
      observation.shouldPing = true;
    } else if (event.kind === LinkEventKind.Pong && this.measuredSince !== undefined) {
      this.responseTimeout = Math.min(this.responseTimeout, minResponseTimeout + handshakeRoundTrips * (now - this.measuredSince));
      this.measuredSince = undefined;
    }
    if (this.isUnauthenticated && (isRelayFault(observation.fault) || isDeclaredFault(observation.fault))) observation.fault = Fault.Unauthenticated;
    return observation;
  }

  private classifyEvent(now: Time, event: LinkEvent): Fault {
    if (this.isAwaitingPong) this.answeredSilence = now - this.silentSince;
    this.isAwaitingPong = false;
    this.isClosed ||= event.kind === LinkEventKind.Closed;
    if (event.kind === LinkEventKind.Closed) return this.raiseFault(Fault.Disconnected);
    if (event.kind === LinkEventKind.Queued || event.kind === LinkEventKind.Dequeued) {
      [this.isQueued, this.requestedAt] = [event.kind === LinkEventKind.Queued, now];
      return Fault.None;
    }
    if (event.kind === LinkEventKind.Invalid) return this.raiseFault(Fault.Invalid);
    if (event.kind === LinkEventKind.Ack) return this.pendingAckCount === 0 ? this.raiseFault(Fault.Invalid) : this.startFeed(now, event);
    if (!this.hasFeed) return Fault.None; // The frame belongs to an earlier mode.
    switch (event.kind) {
      case LinkEventKind.Frame:
        return this.classifyFrame(now, event.header);
      case LinkEventKind.Pong:
        return this.classifyClaimedHead(event.head);
      case LinkEventKind.Status:
        return event.isStalled && this.latest.type !== FrameType.RunEnd ? this.raiseFault(Fault.Stall) : Fault.None;
      case LinkEventKind.Gap: // The next signed frame shows how much is missing.
        if (event.after <= getHigher(this.head, this.declaredUntil)) this.declaredUntil = getHigher(this.declaredUntil, event.until);
    }
    return Fault.None;
  }

  /** A Pong follows every batch up to its head. The claim is unsigned, so the feed's head stays. */
  private classifyClaimedHead(head: Sequence): Fault {
    if (head <= this.head || head < this.latest.firstSequence || this.fault === Fault.Stall) return Fault.None;
    return this.raiseFault(!this.hasPosition || this.head < this.backlogUntil ? Fault.Silence : this.classifyOmission(head));
  }

  private get hasPosition(): boolean {
    return this.head !== 0n || this.latest.runId !== 0n;
  }

  private classifyOmission(until: Sequence): Fault {
    return until <= this.declaredUntil ? Fault.DeclaredGap : Fault.Skip;
  }

  private raiseFault(fault: Fault): Fault {
    this.fault = fault;
    return fault;
  }

  private startFeed(now: Time, ack: AckEvent): Fault {
    if (!this.isOpen) {
      this.isOpen = true;
      this.isUnauthenticated = ack.isUnauthenticated;
      this.responseTimeout += now - this.requestedAt;
    }
    this.pendingAckCount--;
    this.restartTimers(now);
    if (!this.hasFeed) return Fault.None;
    const proven = getHead(ack.header);
    const start = getHigher(getLower(ack.after, proven), this.mode.after ?? 0n);
    [this.head, this.latest] = [start, start === proven ? ack.header : emptyHeader];
    this.declaredUntil = 0n;
    this.burstLength = 0;
    this.backlogUntil = proven;
    this.sampledAt = undefined;
    this.isCatchingUp = this.hasBacklog = false;
    this.mayPing = ack.header.messageCount > 0 || start < proven;
    if (ack.header.runId === 0n || (ack.isStalled && ack.header.type !== FrameType.RunEnd)) return this.raiseFault(Fault.Stall);
    return this.mode.start === Start.AFTER && start > this.mode.after ? Fault.DeclaredGap : Fault.None;
  }

  private classifyFrame(now: Time, header: Header): Fault {
    const continuity = classifyHeader(header, this.head);
    if (continuity === "stale" || !isAfter(header, this.latest)) return Fault.None; // A replayed frame is no progress.
    let fault = continuity === "missing" && this.hasPosition ? this.classifyOmission(header.previous) : Fault.None;
    this.advanceFeed(now, header);
    this.recordDelay(now, this.getDelay(now, header));
    if (this.fault === Fault.Silence && fault === Fault.None) this.tolerantUntil = now + getHeartbeatInterval(this.timing.epochLength);
    // A backlog is due one deadline after it was requested.
    if (!this.isOnTime && now - this.feedStartedAt > this.timing.deadline) fault ||= Fault.Late;
    this.fault = fault || this.fault;
    if (this.isOnTime && (header.messageCount > 0 || (this.fault !== Fault.Skip && this.fault !== Fault.DeclaredGap))) this.fault = Fault.None;
    return fault;
  }

  private recordDelay(now: Time, delay: Duration): void {
    this.isOnTime = delay <= this.timing.deadline;
    this.hasBacklog = delay + this.queueDelay > this.timing.deadline;
    if (this.sampledAt !== undefined) {
      const elapsed = now - this.sampledAt;
      if (elapsed < catchUpInterval) return;
      this.isCatchingUp = this.sampledDelay - delay >= elapsed / catchUpDivisor;
    }
    this.sampledAt = now;
    this.sampledDelay = delay;
  }

  private advanceFeed(now: Time, header: Header): void {
    const { epochLength, declaredRate } = this.timing;
    const continuesRun = isSameRun(header, this.latest);
    const interval = Math.min(Math.max(header.publishedAtMicros - this.latest.publishedAtMicros, 0), getHeartbeatInterval(epochLength));
    if (declaredRate > 0) {
      const messageCount = continuesRun ? Number(getNextSequence(header) - getNextSequence(this.latest)) : header.messageCount;
      this.queueDelay = Math.min(Math.max(this.queueDelay - interval, 0) + (messageCount * second) / declaredRate, epochLength);
    }
    if (this.latest.runId !== 0n) this.meanInterval += Math.trunc((interval - this.meanInterval) / 8);
    const isLiveBatch = header.messageCount > 0 && header.firstSequence > this.backlogUntil;
    // The heartbeat that ends a burst does not show that the stream is idle.
    this.mayPing = header.messageCount > 0 || (header.type === FrameType.Heartbeat && this.burstLength >= burstBatchCount);
    this.burstLength = isLiveBatch && interval < burstInterval && continuesRun ? this.burstLength + 1 : 0;
    this.head = getHigher(this.head, getHead(header));
    this.latest = header;
    this.silentSince = now;
    this.answeredSilence = 0;
  }

  private checkTimers(now: Time): Observation {
    if (this.isAwaitingResponse && now >= this.getTimeoutTime()) return { fault: this.raiseFault(Fault.Disconnected), shouldPing: false };
    if (now >= (this.getPongTime() ?? distantFuture)) return { fault: this.raiseFault(Fault.Silence), shouldPing: false };
    const isSilent = now >= this.getSilenceTime();
    if (isSilent) {
      if (this.fault !== Fault.Stall) this.fault = Fault.Silence;
      this.silentSince = now;
      this.burstLength = 0;
      this.mayPing = false;
    }
    const shouldPing = (isSilent || now >= this.getPingTime()) && !this.isAwaitingPong;
    if (shouldPing) this.startPing(now);
    return { fault: isSilent ? this.fault : Fault.None, shouldPing };
  }

  /** Returns when an unanswered request ends the link. */
  getTimeoutTime(): Time {
    return this.requestedAt + Math.max(this.connectTimeout, this.congestedTimeout);
  }

  private getSilenceTimeout(): Duration {
    if (this.silentSince >= this.tolerantUntil) return this.responseTimeout;
    return Math.max(this.responseTimeout, Math.min(this.timing.deadline, this.connectTimeout) / 2);
  }

  /** Returns when the publisher's next signed frame is overdue. */
  private getSilenceTime(): Time {
    if (!this.hasFeed) return distantFuture;
    if (this.burstLength >= burstBatchCount) return this.silentSince + burstInterval + this.getSilenceTimeout();
    return this.silentSince + getHeartbeatInterval(this.timing.epochLength) + this.timing.deadline;
  }

  private getPingTime(): Time {
    return this.hasFeed && this.mayPing ? this.silentSince + Math.max(minPingDelay, pingIntervalFactor * this.meanInterval, 2 * this.answeredSilence) : distantFuture;
  }

  /** Returns when an unanswered Ping becomes a fault of a healthy feed. */
  private getPongTime(): Time | undefined {
    return this.isAwaitingPong && this.hasFeed && this.fault === Fault.None ? this.requestedAt + this.getSilenceTimeout() : undefined;
  }
}
