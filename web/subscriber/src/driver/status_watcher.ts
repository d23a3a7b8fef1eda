import type { State, Status } from "../api.js";
import { second } from "../time.js";
import { getTime, Timer } from "./clock.js";
import type { Settings } from "./options.js";

/** How long a State must last to be announced. */
const announcementDelay = 2 * second;

/** Tells the application of each State that lasts. */
export class StatusWatcher {
  private current: State | undefined;
  private announced: State | undefined;
  private messageCount = 0;
  private readonly timer = new Timer(() => this.announceStatus());

  constructor(
    private readonly settings: Settings,
    private readonly getStatus: () => Status,
  ) {}

  observeState(state: State, messageCount: number): void {
    if (state === "ended") return this.timer.cancel();
    // Overlapping repairs that succeed are no wait, so a delivery ends every announced wait.
    const isDelivering = messageCount !== this.messageCount && (state === "live" || state === "repairing");
    this.messageCount = messageCount;
    if (state !== this.current || (isDelivering && state === "repairing")) this.timer.schedule(getTime() + announcementDelay);
    this.current = state;
    if (isDelivering) this.announceStatus({ state: "live" });
  }

  private announceStatus(status = this.getStatus()): void {
    if (status.state === this.announced) return;
    this.announced = status.state;
    const { onStatus, streamName } = this.settings;
    if (onStatus) queueMicrotask(() => onStatus(status)); // The callback may throw, or close the subscription.
    else if (status.state !== "live") console.warn("streamjury: the subscription to %s is not live: %s", streamName, status.state, status.cause ?? "");
  }
}
