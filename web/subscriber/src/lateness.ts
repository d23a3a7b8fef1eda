import type { Link } from "./link.js";
import { getRetryDelayMs } from "./retry.js";
import type { Session } from "./session.js";

/**
 * Spaces out the attempts to leave late relays while no relay delivers in time. The publisher or the subscriber's own
 * network is then the likely cause.
 */
export class Lateness {
  attemptCount = 0;
  private nextAttemptAtMs = -Infinity;

  recordTimelyDelivery(): void {
    if (performance.now() > this.nextAttemptAtMs) {
      this.attemptCount = 0;
    }
  }

  /** Reports whether another relay answers so fast that the network cannot explain the link's lateness. */
  async checkOtherRelay(session: Session, link: Link): Promise<boolean> {
    const [others, startMs] = [session.listOtherRelays(link), performance.now()];
    const other = others[this.attemptCount % others.length];
    if (!other || startMs < this.nextAttemptAtMs) {
      return false;
    }
    const { deadlineMs, epochMs } = session.keeper.grant;
    const promptDialMs = Math.max(deadlineMs, 1000);
    this.nextAttemptAtMs = startMs + getRetryDelayMs(this.attemptCount++, promptDialMs, epochMs / 4);
    const answer = await session.requestEmptyRepair(other, session.head, promptDialMs / 2);
    return answer?.isStalled === false;
  }
}
