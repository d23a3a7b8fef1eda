import type { Duration } from "../time.js";
import type { Frame } from "../wire/frame.js";
import type { Header } from "../wire/header.js";
import type { Sequence } from "../wire/sequence.js";
import type { Fault } from "./fault.js";
import type { Timing } from "./link.js";
import type { LinkEvent, Mode } from "./link_event.js";
import type { EpochLoss, Service } from "./loss_policy.js";

export type RelayId = number;

/** What the core needs of a grant. */
export interface Route {
  timing: Timing;
  /** The primary first, and then the backups in the order of the ticket's slot. */
  relays: RelayId[];
  /** The start of epoch 1 in network time, or 0. */
  launchTimeMs: number;
  mayReport: boolean;
  /** Frames or tickets verify differently than under the previous Route. */
  hasNewKeys: boolean;
  /** The key of every earlier frame has been replaced. */
  hasNewPublisherKey?: boolean;
  /** The earlier routes belong to a stream that had closed before the subscription began. */
  hasNewStream?: boolean;
  /** The issuer has no contact with the ledger, so the stream may have moved to other relays. */
  isStale?: boolean;
  /** Set when the stream has closed. It implies StreamClosed. */
  lastRun?: LastRun | undefined;
  /** Unless 0, the generation of a restore of the ledger after which no publisher has registered. */
  restoredGeneration?: bigint | undefined;
  /** No run through this generation can confirm a further message, whatever its last frame states. */
  overlapEndedGeneration?: bigint | undefined;
}

/** The ledger's record of a closed stream's last run. */
export interface LastRun {
  runId: bigint;
  /** The next two fields hold the run's end. */
  hasEnd: boolean;
  lastSequence: Sequence;
  uncertainBefore: bigint;
}

export enum EventKind {
  /** Due at the core's wakeAt. */
  Tick,
  /** Follows each grant, and is the first event. */
  Route,
  /** An event of the link that the last Dial for the relay opened. */
  Link,
  /** The application's queue is full. The driver reads no link until Resume. */
  Pause,
  Resume,
  /** The issuer no longer knows the stream. End follows once the relays are drained. */
  StreamClosed,
  Close,
}

export type Event =
  | { kind: EventKind.Route; route: Route }
  | { kind: EventKind.Link; relay: RelayId; link: LinkEvent }
  | { kind: Exclude<EventKind, EventKind.Route | EventKind.Link> };

export enum ActionKind {
  /** Opens a link. The driver queues the link's frames until it is open. */
  Dial,
  /** Closes a link, whose further events the driver discards. */
  Close,
  SetMode,
  Ping,
  Repair,
  /** Sends the relay a loss report about the primary. */
  Report,
  /** Every message above after will be delivered, or covered by a Gap. */
  Start,
  /** Passes a batch's messages above after to the application. */
  Deliver,
  Gap,
  /** Names a link's fault, which a new grant may resolve. */
  Fault,
  /** Closes the record of a primary with loss in an epoch. */
  Claim,
  End,
  /** Tells a relay whether another feed delivers the stream too. */
  SetRedundant,
}

/** The basis of a withholding receipt. */
export interface Claim {
  epoch: number;
  /** The time in the epoch for which the relay was the primary. */
  duration: Duration;
  loss: EpochLoss;
}

export interface DeliverAction {
  kind: ActionKind.Deliver;
  relay: RelayId;
  header: Header;
  frame: Frame;
  after: Sequence;
}

export type Action =
  | { kind: ActionKind.Dial; relay: RelayId; mode: Mode; isRedundant?: boolean }
  | { kind: ActionKind.SetMode; relay: RelayId; mode: Mode }
  | { kind: ActionKind.SetRedundant; relay: RelayId; isRedundant: boolean }
  | { kind: ActionKind.Close | ActionKind.Ping; relay: RelayId }
  | { kind: ActionKind.Repair; relay: RelayId; after: Sequence; until: Sequence }
  | { kind: ActionKind.Report; relay: RelayId; service: Service }
  | { kind: ActionKind.Start; after: Sequence; isUncertain: boolean }
  | DeliverAction
  | { kind: ActionKind.Gap; after: Sequence; until: Sequence; isUncertain: boolean }
  | { kind: ActionKind.Fault; relay: RelayId; fault: Fault }
  | { kind: ActionKind.Claim; relay: RelayId; claim: Claim }
  | { kind: ActionKind.End };
