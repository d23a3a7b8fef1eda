import { allowedLossPercent, ejectedLossPercent } from "../rules.js";
import { distantPast, type Duration, millisecond, type Time } from "../time.js";
import { Fault, isRelayFault } from "./fault.js";

/** The share of an epoch's batches that a subscription loses, on average, before it reports. */
const reportLoss = allowedLossPercent / 100;
const reportIntervalEpochs = 2;
/** Keeps a new subscription from taking one burst for the stream's rate. */
const minRateWindowEpochs = 0.1;
const million = 1_000_000;
export const maxUint32 = 2 ** 32 - 1;

/** Counts the batches that a relay delivered and missed. */
export interface Service {
  receivedCount: number;
  missedCount: number;
  /** The last missed batch belongs to an outage. */
  isUnavailable: boolean;
}

export function createService(): Service {
  return { receivedCount: 0, missedCount: 0, isUnavailable: false };
}

/** Counts one epoch's batches: all, those lost in the primary's two longest outages, and those lost otherwise. */
export interface EpochLoss {
  totalCount: number;
  outageCount: number;
  outageTime: Duration;
  lossCount: number;
  lostMessageCount: number;
}

export interface StatedLoss {
  lossMillionths: number;
  outageMillionths: number;
  outageMs: number;
  lostMessageCount: number;
  minReceiptMillionths: number;
}

/** A receipt is certain at the ejected loss. */
const receiptsPerLoss = 100 / ejectedLossPercent;

/** Returns the content of a withholding receipt, or undefined for no receipt. uniform is in [0, 1). */
export function drawStatedLoss(loss: EpochLoss, minReceiptMillionths: number, uniform: number): StatedLoss | undefined {
  if (minReceiptMillionths === 0 || loss.lossCount + loss.outageCount === 0) return undefined;
  const lossMillionths = Math.trunc((loss.lossCount * million) / loss.totalCount);
  const outageMillionths = Math.trunc((loss.outageCount * million) / loss.totalCount);
  if (uniform * million >= Math.max(receiptsPerLoss * lossMillionths + outageMillionths, minReceiptMillionths)) return undefined;
  const outageMs = Math.min(Math.trunc(loss.outageTime / millisecond), maxUint32);
  return { lossMillionths, outageMillionths, outageMs, lostMessageCount: Math.min(loss.lostMessageCount, maxUint32), minReceiptMillionths };
}

/** An outage lasts from its first lost batch to the last sign of failure. */
function createOutage() {
  return { batchCount: 0, duration: 0 };
}

/** Decides when a subscription reports its primary relay, and what it withholds from it. */
export class LossPolicy {
  /** The counts since the last report. */
  service = createService();

  private updatedAt = distantPast;
  private nextReportAt = distantPast;
  private hasReportedOutage = false;
  /** The count of all batches, decayed with a time constant of one epoch. */
  private recentCount = 0;
  private totalCount = 0;
  private lostCount = 0;
  private lostMessageCount = 0;
  private currentOutage = createOutage();
  /** The end of currentOutage so far, also if that is in an earlier epoch. */
  private outageSeenAt: Time | undefined;
  private hasOutageEnded = false;
  private longestOutage = createOutage();
  private secondLongestOutage = createOutage();

  constructor(
    private readonly startedAt: Time,
    private readonly epochLength: Duration,
    private readonly random: () => number,
  ) {}

  recordDelivery(now: Time): void {
    this.countBatch(now);
    this.service.receivedCount++;
    this.hasOutageEnded = true;
  }

  /** States that the next loss directly follows the last in the stream, whatever was recorded between them. */
  continueOutage(): void {
    this.hasOutageEnded = false;
  }

  /** States that the primary still fails at now. An outage then lasts until now, also on a stream without batches. */
  extendOutage(now: Time): void {
    if (this.hasOutageEnded || this.outageSeenAt === undefined || now <= this.outageSeenAt) return;
    this.currentOutage.duration += now - this.outageSeenAt;
    this.outageSeenAt = now;
  }

  /** Returns the start of the current outage in this epoch, plus the time that was excused. */
  getOutageStart(): Time | undefined {
    return this.outageSeenAt === undefined ? undefined : this.outageSeenAt - this.currentOutage.duration;
  }

  /** Removes the time from start to end from the duration of the epoch's last outage. */
  excusePeriod(start: Time, end: Time): void {
    const { currentOutage, outageSeenAt } = this;
    if (outageSeenAt === undefined) return;
    currentOutage.duration -= Math.max(0, Math.min(currentOutage.duration, outageSeenAt - start) - Math.max(0, outageSeenAt - end));
  }

  /** Counts a batch that the primary lacked and a backup delivered. Returns true when a report is due. */
  recordLoss(now: Time, messageCount: number, fault: Fault): boolean {
    this.countBatch(now);
    if (this.hasOutageEnded) {
      this.rankOutage();
      this.outageSeenAt = undefined;
      this.hasOutageEnded = false;
    }
    this.lostCount++;
    this.lostMessageCount += messageCount;
    this.service.missedCount++;
    const isOutage = !isRelayFault(fault);
    this.service.isUnavailable = isOutage && fault !== Fault.Unauthenticated;
    if (isOutage) {
      this.currentOutage.batchCount++;
      this.outageSeenAt ??= now;
      this.extendOutage(now);
    }
    if (now < this.nextReportAt && (this.service.isUnavailable || !this.hasReportedOutage)) return false;
    const ageEpochs = Math.max((now - this.startedAt) / this.epochLength, minRateWindowEpochs);
    const batchesPerEpoch = this.recentCount / -Math.expm1(-ageEpochs);
    return this.random() < -Math.expm1(-1 / (reportLoss * batchesPerEpoch));
  }

  takeReport(now: Time): Service {
    const report = this.service;
    this.service = createService();
    this.nextReportAt = now + reportIntervalEpochs * this.epochLength;
    this.hasReportedOutage = report.isUnavailable;
    return report;
  }

  /** Returns the loss since its last call. */
  endEpoch(): EpochLoss {
    this.rankOutage();
    const { totalCount, lostMessageCount, longestOutage, secondLongestOutage } = this;
    const outageCount = longestOutage.batchCount + secondLongestOutage.batchCount;
    const outageTime = longestOutage.duration + secondLongestOutage.duration;
    const loss = { totalCount, outageCount, outageTime, lossCount: this.lostCount - outageCount, lostMessageCount };
    this.totalCount = this.lostCount = this.lostMessageCount = 0;
    this.longestOutage = this.secondLongestOutage = createOutage();
    return loss;
  }

  private countBatch(now: Time): void {
    this.recentCount = this.recentCount * Math.exp(Math.min(this.updatedAt - now, 0) / this.epochLength) + 1;
    this.updatedAt = Math.max(this.updatedAt, now);
    this.totalCount++;
  }

  private rankOutage(): void {
    if (this.currentOutage.batchCount > this.longestOutage.batchCount) {
      [this.longestOutage, this.secondLongestOutage] = [this.currentOutage, this.longestOutage];
    } else if (this.currentOutage.batchCount > this.secondLongestOutage.batchCount) {
      this.secondLongestOutage = this.currentOutage;
    }
    this.currentOutage = createOutage();
  }
}
