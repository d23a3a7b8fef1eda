// The thresholds are those of the Go subscriber: the score grows only above one gap in 40 deliveries, so an honest
// relay's 1% loss never reaches the ban, and a 10% dropper reaches it in about 50 messages.
const gapScore = 40;
const banScore = 150;

/** A subscription's experience of one relay. Times are on the performance.now clock. */
export class RelayRecord {
  /** The counts since reportedAtMs. */
  receivedCount = 0;
  missedCount = 0;
  reportedAtMs = -Infinity;
  failedAtMs = -Infinity;
  /** A banned relay is used again only when no other accepts. */
  isBanned = false;
  private lossScore = 0;

  recordDelivery(): void {
    this.receivedCount++;
    this.lossScore = Math.max(this.lossScore - 1, 0);
  }

  recordGap(missedCount: number): void {
    this.missedCount += missedCount;
    this.lossScore += gapScore;
  }

  /** Discards the earlier deliveries: no poor link forges, so they must not dilute the report. */
  recordForgery(): void {
    this.receivedCount = 0;
    this.recordGap(1);
  }

  /** Reports whether the relay keeps dropping, and then starts a new score. */
  takeSustainedLoss(): boolean {
    const isSustained = this.lossScore >= banScore;
    if (isSustained) {
      this.lossScore = 0;
    }
    return isSustained;
  }

  /** Orders unbanned before banned relays, then by the oldest failure since recentMs. */
  comparePreference(other: RelayRecord, recentMs: number): number {
    return Number(this.isBanned) - Number(other.isBanned) || Math.max(this.failedAtMs, recentMs) - Math.max(other.failedAtMs, recentMs);
  }
}
