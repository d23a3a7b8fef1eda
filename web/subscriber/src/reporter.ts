import { create } from "@bufbuild/protobuf";
import type { RelayEndpoint } from "./generated/streamjury/v1/records_pb.js";
import { type Receipt, ReceiptSchema } from "./generated/streamjury/v1/stream_pb.js";
import type { Link } from "./link.js";
import { relayTimeoutMs, type Session } from "./session.js";
import type { SubscriberKey } from "./signatures.js";
import { encodeControl, FrameType, ProtocolError } from "./wire.js";

/** Further relays that get the report about a dropping relay, because its first recipient may collude. */
const reportCopyCount = 3;
/** The longest nonce of a probe, in bytes. */
const maxNonceSize = 32;
/** Covers the jump in sequence numbers at a publisher's restart. */
const maxMissedPerGap = 1024;

/** Signs a subscription's receipts and loss reports. */
export class Reporter {
  /** A loss report for the next other relay that the subscription contacts. */
  pending: Receipt | undefined;
  private outageReportedAtMs = -Infinity;

  constructor(
    private readonly session: Session,
    private readonly key: SubscriberKey,
    private readonly isEnabled: boolean,
  ) {}

  /** Runs when no relay is reachable, so that the subscriber's own network is the likely cause. It keeps a report of missed messages. */
  discardOutageReport(): void {
    if (this.pending?.unavailable && this.pending.missedCount === 0) {
      this.pending = undefined;
    }
  }

  /** Reports a relay that the subscription leaves, and sends copies to the relays after the next one. */
  async reportDeparture(link: Link, isUnavailable: boolean): Promise<void> {
    await this.prepareReport(link, isUnavailable);
    if (this.pending) {
      this.sendReportCopies(this.pending, this.session.listOtherRelays(link).slice(1));
    }
  }

  /** Charges the link's relay with the messages in (head, until], except those before the first message of its backlog. */
  async recordGap(link: Link, until: bigint): Promise<void> {
    const after = link.hasSentMessage || link.backlogEnd < this.session.head ? this.session.head : link.backlogEnd;
    if (until > after) {
      const record = this.session.getRecord(link.relay);
      record.recordGap(Math.min(Number(until - after), maxMissedPerGap));
      if (this.isReportDue(record)) {
        await this.prepareReport(link, false);
      }
    }
  }

  /** Sends one report in each report interval, whichever relays fail: several failures at once have a shared cause. */
  async reportOutage(link: Link): Promise<void> {
    if (!this.pending && this.isReportDue(this.session.getRecord(link.relay)) && this.isReportDue({ reportedAtMs: this.outageReportedAtMs })) {
      this.outageReportedAtMs = performance.now();
      await this.prepareReport(link, true);
    }
  }

  isReportDue({ reportedAtMs }: { reportedAtMs: number }): boolean {
    return performance.now() - reportedAtMs >= this.session.keeper.grant.epochMs / 10;
  }

  private async prepareReport(link: Link, isUnavailable: boolean): Promise<void> {
    if (this.isEnabled) {
      this.pending = await this.createReport(link, isUnavailable);
    }
  }

  /** Starts new counts for the link's relay. */
  private async createReport(link: Pick<Link, "relay" | "openedAtMs">, isUnavailable: boolean): Promise<Receipt> {
    const report = await this.createReceipt(link, new Uint8Array(), isUnavailable);
    const record = this.session.getRecord(link.relay);
    [record.receivedCount, record.missedCount, record.reportedAtMs] = [0, 0, performance.now()];
    return report;
  }

  /** The pending report may be about another relay, so this one is sent only as copies. */
  async reportInvalidAcknowledgement(relay: RelayEndpoint): Promise<void> {
    const record = this.session.getRecord(relay);
    record.recordForgery();
    if (this.isEnabled && this.isReportDue(record)) {
      this.session.statistics.lossReportCount++;
      this.sendReportCopies(await this.createReport({ relay, openedAtMs: performance.now() }, false), this.session.listOtherRelays({ relay }));
    }
  }

  private sendReportCopies(report: Receipt, recipients: RelayEndpoint[]): void {
    for (const relay of recipients.slice(0, reportCopyCount)) {
      void this.session.requestEmptyRepair(relay, this.session.head || 1n, relayTimeoutMs, report);
    }
  }

  async answerProbe(link: Link, nonce: Uint8Array): Promise<void> {
    // A receipt without a nonce is a loss report, which a relay must not be able to request.
    if (nonce.length === 0 || nonce.length > maxNonceSize) {
      throw new ProtocolError(`probe nonce has ${nonce.length} bytes, expected 1 to ${maxNonceSize}`);
    }
    if (this.isEnabled) {
      link.sendFrame(encodeControl(FrameType.Receipt, ReceiptSchema, await this.createReceipt(link, nonce, false)));
      this.session.statistics.receiptCount++;
    }
  }

  private async createReceipt(link: Pick<Link, "relay" | "openedAtMs">, nonce: Uint8Array, unavailable: boolean): Promise<Receipt> {
    const { networkId, ticket } = this.session.keeper.grant;
    const { receivedCount, missedCount } = this.session.getRecord(link.relay);
    const receipt = create(ReceiptSchema, {
      ticket,
      relayId: link.relay.relayId,
      nonce,
      receivedCount,
      missedCount,
      unavailable,
      head: this.session.head,
      signedAtMs: BigInt(Date.now()),
      subscriptionAgeMs: BigInt(Math.round(performance.now() - link.openedAtMs)),
    });
    receipt.signature = await this.key.signReceipt(networkId, ticket, receipt);
    return receipt;
  }
}
