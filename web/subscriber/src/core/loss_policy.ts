import { allowedLossPercent, withholdingMultiplier } from "../rules.js";
import { distantPast, type Duration, type Time } from "../time.js";
import { type Fault, isRelayFault } from "./fault.js";

/** The share of an epoch's batches that a subscription loses, on average, before it reports. */
const reportLoss = (2 * allowedLossPercent) / 100;
const reportIntervalEpochs = 2;
/** Keeps a new subscription from taking one burst for the stream's rate. */
const minRateWindowEpochs = 0.1;
const million = 1_000_000;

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
  lossCount: number;
}

export interface WithheldShares {
  lossMillionths: number;
  outageMillionths: number;
}

/** Returns shares whose expected value is the subscription's claim, or undefined for no receipt. uniform is in [0, 1). */
export function drawWithheldShares({ totalCount, outageCount, lossCount }: EpochLoss, minReceiptMillionths: number, uniform: number): WithheldShares | undefined {
  if (minReceiptMillionths === 0 || lossCount + outageCount === 0) return undefined;
  const outage = Math.min(1, outageCount / totalCount);
  const loss = Math.min(1 - outage, (withholdingMultiplier * lossCount) / totalCount);
  const probability = Math.min(1, Math.max(loss + outage, minReceiptMillionths / million));
  if (uniform >= probability) return undefined;
  return { lossMillionths: Math.trunc((loss / probability) * million), outageMillionths: Math.trunc((outage / probability) * million) };
}

/** Decides when a subscription reports its primary relay, and what it withholds from it. */
export class LossPolicy {
  /** The counts since the last report. */
  service = createService();

  private updatedAt = distantPast;
  private nextReportAt = distantPast;
  /** The count of all batches, decayed with a time constant of one epoch. */
  private recentCount = 0;
  private totalCount = 0;
  private lostCount = 0;
  private currentOutage = 0;
  private hasOutageEnded = false;
  private longestOutage = 0;
  private secondLongestOutage = 0;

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

  /** Counts a batch that the primary lacked and a backup delivered. Returns true when a report is due. */
  recordLoss(now: Time, fault: Fault): boolean {
    this.countBatch(now);
    if (this.hasOutageEnded) this.endOutage();
    this.lostCount++;
    this.service.missedCount++;
    this.service.isUnavailable = !isRelayFault(fault);
    if (this.service.isUnavailable) this.currentOutage++;
    if (now < this.nextReportAt) return false;
    const ageEpochs = Math.max((now - this.startedAt) / this.epochLength, minRateWindowEpochs);
    const batchesPerEpoch = this.recentCount / -Math.expm1(-ageEpochs);
    return this.random() < -Math.expm1(-1 / (reportLoss * batchesPerEpoch));
  }

  takeReport(now: Time): Service {
    const report = this.service;
    this.service = createService();
    this.nextReportAt = now + reportIntervalEpochs * this.epochLength;
    return report;
  }

  /** Returns the loss since its last call. */
  endEpoch(): EpochLoss {
    this.endOutage();
    const outageCount = this.longestOutage + this.secondLongestOutage;
    const loss = { totalCount: this.totalCount, outageCount, lossCount: this.lostCount - outageCount };
    this.totalCount = this.lostCount = this.longestOutage = this.secondLongestOutage = 0;
    return loss;
  }

  private countBatch(now: Time): void {
    this.recentCount = this.recentCount * Math.exp((this.updatedAt - now) / this.epochLength) + 1;
    this.updatedAt = now;
    this.totalCount++;
  }

  private endOutage(): void {
    this.secondLongestOutage = Math.max(this.secondLongestOutage, Math.min(this.longestOutage, this.currentOutage));
    this.longestOutage = Math.max(this.longestOutage, this.currentOutage);
    this.currentOutage = 0;
    this.hasOutageEnded = false;
  }
}
