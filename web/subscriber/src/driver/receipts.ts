import { create } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { AccessError } from "../api.js";
import type { Claim, RelayId } from "../core/event.js";
import { drawStatedLoss, maxUint32, type Service } from "../core/loss_policy.js";
import { type Receipt, ReceiptSchema, type WithholdingReceipt, WithholdingReceiptSchema } from "../generated/streamjury/v1/ticket_pb.js";
import { type Duration, millisecond, type Time } from "../time.js";
import type { SubscriberKey } from "../wire/identity.js";
import type { Sequence } from "../wire/sequence.js";
import { encodeReceipt } from "../wire/ticket.js";
import { getTime, Timer } from "./clock.js";
import type { GrantKeeper } from "./grant_keeper.js";
import type { IssuerSession } from "./issuer.js";

/** These attempts are at least one interval of a sixteenth of an epoch apart. */
const maxReceiptAttempts = 4;
/** These intervals last 1.5 epochs, after which no counter accepts the receipt. */
const maxReceiptIntervals = 6 * maxReceiptAttempts;
const transportFailures = [Code.Unknown, Code.Unavailable, Code.DeadlineExceeded];

/** What a subscription states about one relay. */
export interface Statement {
  relayId: RelayId;
  service: Service;
  head: Sequence;
  dialedAt: Time | undefined;
}

/** What remains of one receipt's limits. */
interface RetryState {
  attemptLimit: number;
  intervalLimit: number;
  /** The arrival of the grant that the last attempt used. */
  grantReceivedAt?: Time;
}

/** Signs probe answers and loss reports, and sends withholding receipts. */
export class Receipts {
  readonly counters = { receiptCount: 0, lossReportCount: 0, withholdingReceiptCount: 0 };
  private readonly scheduled = new Map<WithholdingReceipt, Timer>();
  private submitted: Promise<unknown> = Promise.resolve();
  private isFlushed = false;

  constructor(
    private readonly key: SubscriberKey,
    private readonly keeper: GrantKeeper,
    private readonly issuer: IssuerSession,
  ) {}

  signProbeAnswer(statement: Statement, nonce: Uint8Array): Promise<Receipt> {
    this.counters.receiptCount++;
    return this.signReceipt(statement, { nonce });
  }

  signLossReport(statement: Statement): Promise<Receipt> {
    this.counters.lossReportCount++;
    return this.signReceipt(statement, { reportRight: this.keeper.credentials.grant.message.reportRight });
  }

  /** Submits the receipt, if one is drawn, at a random time, because the epochs of all subscribers end at once. */
  scheduleClaim(relayId: RelayId, { epoch, duration, loss }: Claim): void {
    const stated = drawStatedLoss(loss, this.keeper.credentials.grant.message.minReceiptMillionths, Math.random());
    if (!stated) return;
    const receipt = create(WithholdingReceiptSchema, { ...stated, relayId, epoch: BigInt(epoch), durationMs: convertToMs(duration) });
    this.scheduleReceipt(receipt, Math.random(), { attemptLimit: maxReceiptAttempts, intervalLimit: maxReceiptIntervals });
  }

  /** Submits the scheduled receipts at once. It is the last call. */
  async flushReceipts(): Promise<void> {
    this.isFlushed = true;
    await Promise.all([this.submitted, ...Array.from(this.scheduled.keys(), (receipt) => this.submitReceipt(receipt, { attemptLimit: 1, intervalLimit: 1 }))]);
  }

  private scheduleReceipt(receipt: WithholdingReceipt, windowShare: number, retry: RetryState): void {
    const timer = new Timer(() => (this.submitted = this.submitted.then(() => this.submitReceipt(receipt, retry))));
    timer.schedule(getTime() + (windowShare * this.keeper.credentials.grant.epochLength) / 4);
    this.scheduled.set(receipt, timer);
  }

  /** A retry waits until an issuer has answered a renewal, so an outage uses up no attempts. */
  private async submitReceipt(receipt: WithholdingReceipt, retry: RetryState): Promise<void> {
    this.scheduled.get(receipt)?.cancel();
    if (!this.scheduled.delete(receipt)) return;
    const { receivedAt } = this.keeper.credentials.grant;
    if (receivedAt !== retry.grantReceivedAt || this.keeper.error instanceof AccessError || this.isFlushed) {
      try {
        await this.issuer.submitReceipt(receipt);
        this.counters.withholdingReceiptCount++;
        return;
      } catch (cause) {
        if (this.isFlushed || --retry.attemptLimit === 0 || !transportFailures.includes(ConnectError.from(cause).code)) return;
        this.keeper.refreshGrant("urgent"); // The next attempt goes to an issuer that answers, and knows the subscription.
        retry.grantReceivedAt = receivedAt;
      }
    }
    if (--retry.intervalLimit > 0) this.scheduleReceipt(receipt, 1 / maxReceiptAttempts, retry);
  }

  private async signReceipt({ relayId, service, head, dialedAt }: Statement, purpose: Pick<Receipt, "nonce"> | Pick<Receipt, "reportRight">): Promise<Receipt> {
    const { grant, ticket: shownTicket } = this.keeper.credentials;
    const ticket = "nonce" in purpose ? shownTicket : grant.ticket;
    const now = getTime();
    const receipt = create(ReceiptSchema, {
      ...purpose,
      ticket,
      relayId,
      head,
      receivedCount: Math.min(service.receivedCount, maxUint32),
      missedCount: Math.min(service.missedCount, maxUint32),
      unavailable: service.isUnavailable,
      signedAtMs: convertToMs(now + grant.clockOffset),
      subscriptionAgeMs: convertToMs(now - (dialedAt ?? now)),
      websocket: true,
    });
    receipt.signature = await this.key.signBytes(encodeReceipt(grant.stream, ticket, receipt));
    return receipt;
  }
}

function convertToMs(duration: Duration): bigint {
  return BigInt(Math.trunc(duration / millisecond));
}
