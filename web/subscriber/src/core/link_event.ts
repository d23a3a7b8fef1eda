import type { Start } from "../generated/streamjury/v1/stream_pb.js";
import type { Frame } from "../wire/frame.js";
import type { Header } from "../wire/header.js";
import type { Sequence } from "../wire/sequence.js";

/** What a link asks of its relay. */
export type Mode = { start: Start.AFTER; after: Sequence; sinceMicros?: number } | { start: Exclude<Start, Start.AFTER>; after?: undefined; sinceMicros?: undefined };

export enum LinkEventKind {
  Tick,
  Ack,
  /** A Batch, Heartbeat or RunEnd of the live feed. */
  Frame,
  /** A frame that failed decoding or verification. */
  Invalid,
  Gap,
  Status,
  Pong,
  RepairData,
  /** Ends the answer to the oldest unanswered Repair. */
  RepairEnd,
  /** A failed dial, a refusal or the connection's end. With isUnassigned the relay does not carry the stream. */
  Closed,
  /** The dial waits behind others of the same page, which make progress. */
  Queued,
  /** Starts a queued dial, and its timeout anew. */
  Dequeued,
}

/** Every header is empty or has a verified signature. The sequence numbers are the relay's unsigned claims. */
export type LinkEvent =
  | { kind: LinkEventKind.Tick }
  | { kind: LinkEventKind.Queued | LinkEventKind.Dequeued }
  | AckEvent
  | FrameEvent
  | { kind: LinkEventKind.Invalid; error?: Error }
  | { kind: LinkEventKind.Gap; after: Sequence; until: Sequence }
  | { kind: LinkEventKind.Status; isStalled: boolean }
  | { kind: LinkEventKind.Pong | LinkEventKind.RepairEnd; head: Sequence }
  | { kind: LinkEventKind.Closed; header: Header; isUnassigned: boolean; error?: Error };

export interface AckEvent {
  kind: LinkEventKind.Ack;
  header: Header;
  after: Sequence;
  isStalled: boolean;
  /** SubscribeAck.head_restored: the relay may have missed runs after header. */
  isRestored?: boolean;
  /** The verified SubscribeAck.recorded_end. A Link ignores it. */
  recordedEnd?: Header;
  /** header is empty because the head proof failed verification. */
  hasInvalidProof?: boolean;
  /** Others than the relay can alter the connection's frames. */
  isUnauthenticated: boolean;
}

export interface FrameEvent {
  kind: LinkEventKind.Frame | LinkEventKind.RepairData;
  header: Header;
  frame: Frame;
}

export function isFromRelay(event: LinkEvent): boolean {
  return event.kind === LinkEventKind.Closed ? event.header.runId !== 0n : event.kind > LinkEventKind.Tick && event.kind < LinkEventKind.Closed;
}
