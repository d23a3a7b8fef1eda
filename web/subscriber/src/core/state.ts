import { distantFuture, distantPast, type Duration, type Time } from "../time.js";
import type { Sequence } from "../wire/sequence.js";
import { CongestionState } from "./congestion.js";
import type { Action, RelayId, Route } from "./event.js";
import { FeedState } from "./feeds.js";
import type { Timing } from "./link.js";
import type { Mode } from "./link_event.js";
import { LossState } from "./loss.js";
import { OrderState } from "./order.js";
import type { RecoveryBudget } from "./recovery_budget.js";
import type { LinkedRelay, RelayState } from "./relays.js";
import { ReportedGap } from "./reported_gap.js";
import { StartState } from "./start.js";

export interface CoreConfig {
  mode: Mode;
  /** Keeps a second live feed while the primary is healthy. */
  hasLiveBackup: boolean;
  /** Returns uniform numbers in [0, 1). */
  random: () => number;
  /** Is shared by a client's subscriptions. */
  budget: RecoveryBudget;
  /** A dial is one TCP attempt, whose intervals double. A browser cannot overlap several. */
  hasSingleDialAttempt?: boolean;
}

/** The state of one subscription, which only stepCore changes. */
export class Core {
  route: Route = { timing: { epochLength: 0, deadline: 0, declaredRate: 0, clockOffset: 0 }, relays: [], launchTimeMs: 0, mayReport: false, hasNewKeys: false };
  /** The primary is first. A backup that fails moves to the end. */
  relays: RelayState[] = [];
  readonly departed = new Map<RelayId, LinkedRelay>();
  /** The backups that left the route until formerLeftAt, while the head has not reached a frame of a later time. */
  former: RelayId[] = [];
  formerLeftAt = distantPast;
  start = new StartState();
  order = new OrderState();
  readonly feeds = new FeedState();
  readonly congestion = new CongestionState();
  loss: LossState;

  now = distantPast;
  /** When the next tick is due. An early tick is harmless. */
  wakeAt = distantFuture;
  /** The arrival of the last frame on any link. */
  heardAt = distantPast;
  /** The arrival of the last repaired batch. */
  repairedAt = distantPast;
  /** Undefined until the stream is closed. */
  end: { closedAt: Time; progressAt: Time } | undefined;
  isPaused = false;
  hasEnded = false;
  private readonly reportedGap = new ReportedGap();
  readonly counters = { repairedMessageCount: 0, duplicateMessageCount: 0, failoverCount: 0 };
  actions: Action[] = [];

  constructor(readonly config: CoreConfig) {
    config.budget.subscriptionCount++;
    this.loss = new LossState(this, 0);
  }

  get timing(): Timing {
    return this.route.timing;
  }

  /** The last message that was delivered or reported lost. */
  get head(): Sequence {
    return this.order.head;
  }

  /** Requires a route with a relay. */
  get primary(): RelayState {
    return this.relays[0]!;
  }

  get backups(): RelayState[] {
    return this.relays.slice(1);
  }

  get hasOpenLink(): boolean {
    return this.relays.some((relay) => relay.isOpen);
  }

  /** Reports whether dueAt has come. If not, it schedules a tick for that time. */
  pollDeadline(dueAt: Time): boolean {
    if (this.now < dueAt) this.wakeAt = Math.min(this.wakeAt, dueAt);
    return this.now >= dueAt;
  }

  addJitter(delay: Duration): Duration {
    return delay * (1 - this.config.random() / 2);
  }

  emitAction(action: Action): void {
    if (this.reportedGap.admitAction(action)) this.actions.push(action);
  }

  extendDrain(): void {
    if (this.end) this.end.progressAt = this.now;
  }
}
