import type { Message } from "./delivery.js";
import type { RelayEndpoint } from "./generated/streamjury/v1/records_pb.js";
import { CloseCode, type Receipt, type Subscribe } from "./generated/streamjury/v1/stream_pb.js";
import { GrantKeeper, type IssuerOptions } from "./issuer.js";
import { Lateness } from "./lateness.js";
import { Link, LinkClosedError } from "./link.js";
import { RelayRecord } from "./relay_record.js";
import { Reporter } from "./reporter.js";
import { getRetryDelayMs, sleep } from "./retry.js";
import type { SubscriberKey } from "./signatures.js";
import { ProtocolError, type SignedFrame } from "./wire.js";

/** Bounds each step of the first attempt at a relay; it doubles with each pass over the relays. */
export const relayTimeoutMs = 2000;
/** A relay that closes with one of these is not reported. */
const blamelessCodes = [CloseCode.NOT_ASSIGNED, CloseCode.SLOW_READER, CloseCode.TICKET_EXPIRED];

export interface SubscribeOptions extends IssuerOptions {
  /** Resumes after a message received earlier. By default the subscription starts at the next message. */
  afterSequence?: bigint;
  /** Withholds receipts and loss reports, which help the network find dropping relays. */
  disableReceipts?: boolean;
  /** Closes the subscription. */
  signal?: AbortSignal;
}

export interface Statistics {
  repairedMessageCount: number;
  failoverCount: number;
  receiptCount: number;
  lossReportCount: number;
}

export class SustainedLossError extends Error {}

/** A relay withheld or delayed messages while it claimed to be current, which a restart or an outage does not cause. */
export class WithholdingError extends Error {}

type SubscribeRequest = Pick<Subscribe, "afterSequence" | "untilSequence" | "lossReport">;

/** A subscription's position in the stream and its choice of relay. */
export class Session {
  readonly statistics: Statistics = { repairedMessageCount: 0, failoverCount: 0, receiptCount: 0, lossReportCount: 0 };
  readonly keeper: GrantKeeper;
  readonly reporter: Reporter;
  readonly lateness = new Lateness();
  /** The sequence number up to which nothing more is due. It is 0 only while no relay has proved a start. */
  head: bigint;
  /** The smallest arrival time minus publish time seen; it absorbs the clock offset. */
  private minTransitMs = Infinity;

  private readonly records = new Map<number, RelayRecord>();

  constructor(
    private readonly options: SubscribeOptions,
    private readonly key: SubscriberKey,
    readonly signal: AbortSignal,
  ) {
    this.keeper = new GrantKeeper(options, key, signal);
    this.reporter = new Reporter(this, key, !options.disableReceipts);
    this.head = options.afterSequence ?? 0n;
  }

  acceptMessage({ sequence, publishedAtMicros, payload }: SignedFrame, link: Link): Message {
    this.head = sequence;
    return { kind: "message", sequence, publishedAt: new Date(Number(publishedAtMicros / 1000n)), payload, relayId: link.relay.relayId };
  }

  /** Reports whether a signed frame that arrives now is past the stream's deadline. */
  checkLateness({ publishedAtMicros }: SignedFrame): boolean {
    const transitMs = Date.now() - Number(publishedAtMicros / 1000n);
    this.minTransitMs = Math.min(this.minTransitMs, transitMs);
    return transitMs - this.minTransitMs > this.keeper.grant.deadlineMs;
  }

  /** Tries the relays in order of preference, for at most maxPassCount passes. With isNew it asks for no backlog. */
  async connectRelay(maxPassCount: number, isNew = false): Promise<Link> {
    for (let pass = 0; ; pass++) {
      let failure: unknown = new Error(`no relay of stream ${JSON.stringify(this.options.streamName)} has a WebSocket URL`);
      for (const relay of this.listRelays()) {
        try {
          return await this.openLink(relay, 0n, relayTimeoutMs * 2 ** Math.min(pass, 3), isNew);
        } catch (error) {
          failure = error;
        }
      }
      this.reporter.discardOutageReport();
      if (this.keeper.refusal || pass + 1 >= maxPassCount) {
        throw this.keeper.refusal ?? failure;
      }
      this.keeper.requestRenewal();
      await sleep(getRetryDelayMs(pass, 200, 10_000), this.signal);
    }
  }

  /** Opens a subscription at head, or a repair when untilSequence is not 0, and hands over any loss report. */
  async openLink(relay: RelayEndpoint, untilSequence: bigint, timeoutMs: number, isNew = false): Promise<Link> {
    const lossReport = this.reporter.pending?.relayId === relay.relayId ? undefined : this.reporter.pending;
    // A request with afterSequence 0 skips the relay's retained messages.
    const afterSequence = isNew ? 0n : this.head || 1n;
    try {
      const link = await this.dialRelay(relay, { afterSequence, untilSequence, lossReport }, timeoutMs);
      if (lossReport) {
        this.reporter.pending = undefined;
        this.statistics.lossReportCount++;
      }
      return link;
    } catch (error) {
      this.recordFailure(relay, error);
      if (error instanceof ProtocolError) {
        await this.reporter.reportInvalidAcknowledgement(relay);
      }
      throw error;
    }
  }

  /** Asks for the relay's last message up to until, and hands over lossReport. Returns a closed link, if it answers. */
  async requestEmptyRepair(relay: RelayEndpoint, until: bigint, timeoutMs: number, lossReport?: Receipt): Promise<Link | undefined> {
    const link = await this.dialRelay(relay, { afterSequence: until, untilSequence: until, lossReport }, timeoutMs).catch(() => undefined);
    link?.close();
    return link;
  }

  private async dialRelay(relay: RelayEndpoint, request: SubscribeRequest, timeoutMs: number): Promise<Link> {
    const link = new Link(relay, this.signal);
    try {
      await link.subscribe(this.keeper.grant, this.key, request, timeoutMs);
      return link;
    } catch (error) {
      link.close();
      throw error;
    }
  }

  /** Returns the ticket's primary relay when link is to another and the primary has not failed recently. */
  findReturnRelay(link: Link): RelayEndpoint | undefined {
    const [preferred] = this.listRelays();
    const isPrimary = preferred?.relayId === this.keeper.grant.primaryRelayId;
    return isPrimary && preferred.relayId !== link.relay.relayId ? preferred : undefined;
  }

  async leaveRelay(link: Link, cause: unknown): Promise<void> {
    link.close();
    this.signal.throwIfAborted();
    // The relay moves back in the order even when it blames the subscriber, because it could do that without end.
    this.statistics.failoverCount++;
    this.recordFailure(link.relay, cause);
    const record = this.getRecord(link.relay);
    if (cause instanceof ProtocolError) {
      record.recordForgery();
    }
    const isDropping = cause instanceof ProtocolError || cause instanceof SustainedLossError;
    record.isBanned ||= isDropping;
    if (isDropping || (cause instanceof WithholdingError && this.reporter.isReportDue(record))) {
      await this.reporter.reportDeparture(link, !isDropping);
    } else if (!(cause instanceof LinkClosedError && blamelessCodes.includes(cause.code))) {
      await this.reporter.reportOutage(link);
    }
    if (performance.now() - link.openedAtMs < relayTimeoutMs) { // Relays that accept and close must not cause a busy loop.
      await sleep(getRetryDelayMs(0, 200, 200), this.signal);
    }
  }

  recordFailure(relay: RelayEndpoint, cause: unknown): void {
    const record = this.getRecord(relay);
    record.failedAtMs = performance.now();
    record.isBanned ||= cause instanceof ProtocolError;
    if (cause instanceof LinkClosedError && [CloseCode.NOT_ASSIGNED, CloseCode.TICKET_EXPIRED].includes(cause.code)) {
      this.keeper.requestRenewal();
    }
  }

  private listRelays(): RelayEndpoint[] {
    const { relays, epochMs } = this.keeper.grant;
    const recentMs = performance.now() - epochMs / 4;
    return relays.toSorted((first, second) => this.getRecord(first).comparePreference(this.getRecord(second), recentMs));
  }

  listOtherRelays(link: Pick<Link, "relay">): RelayEndpoint[] {
    return this.listRelays().filter((relay) => relay.relayId !== link.relay.relayId);
  }

  getRecord({ relayId }: RelayEndpoint): RelayRecord {
    const record = this.records.get(relayId) ?? new RelayRecord();
    this.records.set(relayId, record);
    return record;
  }
}
