import type { Gap, Message } from "../api.js";
import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { millisecond } from "../time.js";
import type { BatchMessage } from "../wire/batch.js";
import { type Header, provesEarlierThan } from "../wire/header.js";
import { getFirstSequence, getGeneration, getHigher, maxSequence, oldestCursor, type Sequence } from "../wire/sequence.js";
import { matchesPattern } from "../wire/subject.js";
import type { Settings } from "./options.js";

/** Follows what preceded the start. */
export type BacklogEnd = { kind: "backlog-end" };
/** Follows the last values. */
export type Live = { kind: "live" };
type Batch = { kind: "batch"; header: Header; relayId: number; messages: BatchMessage[] };
/** A skipped batch precedes the option since. The end of the subscription leaves unfinished last values unreturned, because any may be replaced. */
export type Delivery = Batch | Gap | BacklogEnd | { kind: "end" } | { kind: "skipped"; header: Header };

/** Selects the messages and gaps that the application gets, as the Go subscriber's reader does. */
export class Reader {
  /** 0 until the reader has returned the last values. */
  cursor: Sequence = 0n;
  /** The cursor before the stream's first message. */
  private firstCursor = oldestCursor;
  /** Replaces cursor when the start's possible gap is returned, and is 0 otherwise. */
  private startCursor = 0n;
  private otherStreamGap: Gap | undefined;
  /** Set until the backlog ends or reaches since. gap is what is lost after the last skipped batch. */
  private early: { gap?: Gap } | undefined;
  /** Reduces the messages through end to the last one, and the last of each retained subject. */
  private lastValues: { end: Sequence; bySubject: Map<string, Message>; last?: Message } | undefined;

  constructor(private readonly settings: Pick<Settings, "patterns" | "mode">) {}

  /** Returns the gap of a cursor that belongs to an earlier stream of the name. */
  start(after: Sequence, head: Sequence, streamId: number, hasGap: boolean): Gap | undefined {
    const { mode } = this.settings;
    const requested = mode.after ?? 0n;
    // It lies in generation 0, which no run has, and differs from that of another stream of the name.
    this.firstCursor = oldestCursor + 1n + (BigInt(streamId) % (getFirstSequence(1n) - 2n - oldestCursor));
    if (mode.sinceMicros !== undefined) this.early = {};
    if (mode.start === Start.LATEST) {
      this.lastValues = { end: getHigher(head, this.firstCursor), bySubject: new Map() };
    } else if (requested > oldestCursor && getGeneration(requested) === 0n && requested !== this.firstCursor) {
      this.cursor = requested;
      return (this.otherStreamGap = { kind: "gap", after: 0n, through: maxSequence, isUncertain: true });
    } else {
      const cursor = this.early || getGeneration(after) === 0n ? this.firstCursor : after;
      [this.cursor, this.startCursor] = hasGap ? [this.firstCursor, cursor] : [cursor, 0n];
    }
  }

  /** Selecting an event moves the cursor past it, so none is selected once isClosed returns true. */
  *readDelivery(delivery: Delivery, isClosed: () => boolean): Generator<Message | Gap | Live, void> {
    const events = this.selectEvents(delivery);
    for (let next; !isClosed() && !(next = events.next()).done; ) yield next.value;
  }

  private *selectEvents(delivery: Delivery): Generator<Message | Gap | Live, void> {
    const { early } = this;
    if (delivery === this.otherStreamGap) {
      this.cursor = this.firstCursor;
      return yield delivery;
    }
    if (delivery.kind === "skipped") {
      if (early && provesEarlierThan(delivery.header, this.settings.mode.sinceMicros ?? 0)) early.gap = undefined;
      return;
    }
    if (early && delivery.kind === "gap" && !delivery.cause) {
      const { after, through } = early.gap ?? delivery;
      early.gap = { kind: "gap", after: after < delivery.after ? after : delivery.after, through: getHigher(through, delivery.through), isUncertain: true };
      return;
    }
    this.early = undefined;
    if (early?.gap) yield early.gap;
    if (delivery.kind === "backlog-end") {
      yield* this.finishLastValues();
    } else if (delivery.kind === "batch") {
      yield* this.readBatch(delivery);
    } else if (delivery.kind === "gap") {
      [this.cursor, this.startCursor] = [getHigher(this.cursor, this.startCursor), 0n];
      // The range of an uncertain gap can include messages that are still to come.
      if (!delivery.isUncertain && this.cursor !== 0n) this.cursor = getHigher(this.cursor, delivery.through);
      yield delivery;
    }
  }

  private isSelected(subject: string): boolean {
    return this.settings.patterns.some((pattern) => matchesPattern(pattern, subject));
  }

  private *readBatch({ header, relayId, messages }: Batch): Generator<Message | Live, void> {
    for (const { sequence, subject, payload, isRetained, origin } of messages) {
      if (this.lastValues && sequence > this.lastValues.end) yield* this.finishLastValues();
      const values = this.lastValues;
      if (!values) this.cursor = sequence;
      if (!values && (origin || !this.isSelected(subject))) continue;
      const publishedAt = new Date((origin ?? header).publishedAtMicros / millisecond);
      const message: Message = { kind: "message", sequence: origin?.sequence ?? sequence, subject, payload, publishedAt, relayId };
      if (!values) {
        yield message;
        continue;
      }
      message.isLastValue = true;
      if (!origin) values.last = message;
      if (isRetained && payload.length > 0) values.bySubject.set(subject, message);
      else if (isRetained) values.bySubject.delete(subject);
    }
  }

  private *finishLastValues(): Generator<Message | Live, void> {
    if (!this.lastValues) return;
    const { end, bySubject, last } = this.lastValues;
    this.lastValues = undefined;
    const bySequence = new Map([...bySubject.values(), ...(last ? [last] : [])].map((message) => [message.sequence, message]));
    const values = [...bySequence.values()].filter(({ subject }) => this.isSelected(subject)).sort((left, right) => Number(left.sequence - right.sequence));
    yield* values.slice(0, -1);
    this.cursor = end;
    yield* values.slice(-1);
    yield { kind: "live" };
  }
}
