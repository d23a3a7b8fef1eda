import { Start } from "../generated/streamjury/v1/stream_pb.js";
import type { Frame } from "../wire/frame.js";
import { classifyHeader, type Continuity, emptyHeader, getHead, type Header, isAfter } from "../wire/header.js";
import { getFirstSequence, getGeneration, getHigher, getLastSequence, getLower, type Sequence } from "../wire/sequence.js";
import { ActionKind, type RelayId } from "./event.js";
import { setMode } from "./feeds.js";
import { type FrameEvent, type LinkEvent, LinkEventKind } from "./link_event.js";
import { attributeBatch } from "./loss.js";
import type { LinkedRelay } from "./relays.js";
import { searchBatches } from "./sorted.js";
import type { Core } from "./state.js";

/** Bounds the batches that wait for an earlier one. Those beyond it are requested again later. */
export const maxBufferedBytes = 16 << 20;
/** Approximates the memory of a queued batch beyond its frame. */
export const batchOverhead = 256;

export function getQueuedSize(frame: Frame): number {
  return frame.length + batchOverhead;
}

/** The recentBatchCount of a stream with four to eight batches a second. */
const busyBatchCount = 8;

interface BufferedBatch {
  header: Header;
  frame: Frame;
  relay: RelayId;
}

/** Puts the batches of all links in order. */
export class OrderState {
  head: Sequence = 0n;
  /** The highest signed position that a live feed has passed. Only a repair supplies what is missing below. */
  knownHead: Sequence = 0n;
  /** Sorted. Messages are missing before its first batch. */
  buffer: BufferedBatch[] = [];
  bufferedBytes = 0;
  /** The end of the highest batch that did not fit in the buffer. */
  evictedUntil: Sequence = 0n;
  /** The latest signed frame or proof. isLatestPending is true until the head has reached it. */
  latest = emptyHeader;
  isLatestPending = false;
  /** The application knows that the messages in (uncertainAfter, uncertainUntil] may be lost. */
  uncertainAfter: Sequence = 0n;
  uncertainUntil: Sequence = 0n;
  /** A run that began at or below runStart did so before the subscription, and is no gap. */
  runStart: Sequence = 0n;
  /** The highest provisional generation that has been reported. */
  provisional = 0n;
  /** The message that Start.LATEST selects, if no feed is known to carry it. It is no gap if all relays lack it. */
  optional: Sequence = 0n;
  /** Counts the delivered batches, and halves for each second of publish time up to countedSecond. */
  private recentBatchCount = 0;
  private countedSecond = 0;

  get isBusy(): boolean {
    return this.recentBatchCount > busyBatchCount;
  }

  countDelivery(header: Header): void {
    const second = Math.max(Math.floor(header.publishedAtMicros / 1e6), this.countedSecond);
    this.recentBatchCount = (this.recentBatchCount >> Math.min(second - this.countedSecond, 30)) + 1;
    this.countedSecond = second;
  }

  get hasMissing(): boolean {
    return this.knownHead > this.head;
  }

  raiseLatest(header: Header): void {
    if (!isAfter(header, this.latest)) return;
    this.latest = header;
    this.isLatestPending = true;
  }

  /** Returns false for a duplicate. */
  insertBatch(batch: BufferedBatch): boolean {
    const { index, exists } = searchBatches(this.buffer, batch.header.firstSequence);
    if (exists || classifyHeader(batch.header, this.head) === "stale") return false;
    this.buffer.splice(index, 0, batch);
    this.bufferedBytes += getQueuedSize(batch.frame);
    return true;
  }

  /** Yields the missing ranges above floor, in order. It omits the range above the buffer while that is half full. */
  *listMissing(floor: Sequence): Generator<{ after: Sequence; until: Sequence }> {
    let after = getHigher(floor, this.head);
    for (let { index } = searchBatches(this.buffer, after + 1n); index < this.buffer.length; index++) {
      const { header } = this.buffer[index]!;
      if (header.previous > after) yield { after, until: header.previous };
      after = getHead(header);
    }
    if (this.knownHead > after && this.bufferedBytes < maxBufferedBytes / 2) yield { after, until: this.knownHead };
  }
}

/** Takes what a link event proves or carries. Returns true for the first copy of a batch. */
export function acceptEvent(core: Core, relay: LinkedRelay, event: LinkEvent): boolean {
  if (!("header" in event) || event.header.runId === 0n) return false;
  const { order } = core;
  let passed = getHead(event.header);
  order.raiseLatest(event.header);
  // Without a feed on this link, that of another is about to deliver these messages.
  if (event.kind === LinkEventKind.Ack) passed = relay.link.hasFeed ? getLower(passed, event.after) : 0n;
  order.knownHead = getHigher(order.knownHead, passed);
  // Start.LATEST buffers the batches that arrive while it waits for proofs. A repair of them would count as the primary's loss.
  if (!core.start.isFixed && core.config.mode.start !== Start.LATEST) return false;
  const isBatch = (event.kind === LinkEventKind.Frame || event.kind === LinkEventKind.RepairData) && event.header.messageCount > 0;
  const isFirstCopy = isBatch && acceptBatch(core, relay, event);
  if (core.start.isFixed) deliverBatches(core);
  evictBatches(core);
  return isFirstCopy;
}

function acceptBatch(core: Core, relay: LinkedRelay, { kind, header, frame }: FrameEvent): boolean {
  const isFirstCopy = core.order.insertBatch({ header, frame, relay: relay.id });
  if (!isFirstCopy) core.counters.duplicateMessageCount += header.messageCount;
  else if (kind === LinkEventKind.RepairData) core.counters.repairedMessageCount += header.messageCount;
  if (!core.departed.has(relay.id)) attributeBatch(core, relay, header, isFirstCopy);
  return isFirstCopy;
}

export function deliverBatches(core: Core): void {
  const { order } = core;
  let takenCount = 0;
  for (const batch of order.buffer) {
    const continuity = checkContinuity(core, batch.header);
    if (continuity === "missing") break;
    if (continuity !== "stale") {
      core.emitAction({ kind: ActionKind.Deliver, ...batch, after: core.head });
      order.head = getHead(batch.header);
      order.countDelivery(batch.header);
      core.extendDrain();
    }
    order.bufferedBytes -= getQueuedSize(batch.frame);
    takenCount++;
  }
  order.buffer.splice(0, takenCount);
  order.isLatestPending &&= checkContinuity(core, order.latest) === "missing";
}

/** Compares header with the head, and reports a possible gap between them once. */
function checkContinuity(core: Core, header: Header): Continuity {
  const continuity = classifyHeader(header, core.head);
  const generation = getGeneration(header.firstSequence);
  if (continuity === "missing" || continuity === "stale") return continuity;
  if (header.isProvisional && generation > core.order.provisional) reportProvisionalRun(core, core.head, generation);
  else if (continuity === "uncertain") reportUncertainty(core, header.previous, header.uncertainBefore, header.firstSequence - 1n);
  return continuity;
}

/** Takes what a run's first frame, or the stream's end, states of the messages through until. The head is at least previous. */
export function reportUncertainty(core: Core, previous: Sequence, uncertainBefore: bigint, until: Sequence): void {
  const { order, head } = core;
  const generation = getGeneration(previous);
  let after = head;
  if (uncertainBefore === 0n && (head === previous || (previous === 0n && getGeneration(head) === 0n))) return; // No run has generation 0.
  if (head === previous) {
    until = getFirstSequence(uncertainBefore) - 1n;
  } else if (previous > 0n && getHigher(generation, order.provisional) < getGeneration(head)) {
    after = getFirstSequence(generation) - 1n; // A run that the ledger never had, such as a thief's, has hidden that one.
  }
  const isReported = head === order.uncertainAfter && until <= order.uncertainUntil;
  if (!isReported && until >= order.runStart) reportPossibleGap(core, after, getHigher(until, head));
}

/** Covers the whole generation, in which another run may get messages confirmed. */
export function reportProvisionalRun(core: Core, after: Sequence, generation: bigint): void {
  core.order.provisional = generation;
  reportPossibleGap(core, after, getLastSequence(generation));
}

export function reportPossibleGap(core: Core, after: Sequence, until: Sequence): void {
  core.order.uncertainAfter = getHigher(core.head, after);
  core.order.uncertainUntil = until;
  core.emitAction({ kind: ActionKind.Gap, after, until, isUncertain: true });
}

/**
 * Restarts a feed that goes on below the head's generation, after that has stopped. The feed then fails, so backups are tried,
 * and its relay asks the publisher to number above the head.
 */
export function requestHigherRun(core: Core, relay: LinkedRelay, header: Header): void {
  const isLower = getGeneration(header.firstSequence) < getGeneration(core.head);
  if (isLower && relay.link.hasFeed && relay.link.isCurrent && header.publishedAtMicros - core.order.latest.publishedAtMicros > core.timing.deadline) {
    setMode(core, relay, { start: Start.AFTER, after: core.head });
  }
}

/** Discards the highest batches, so that those which can be delivered first always fit. */
function evictBatches({ order, relays }: Core): void {
  while (order.bufferedBytes > maxBufferedBytes) {
    const evicted = order.buffer.pop()!;
    order.bufferedBytes -= getQueuedSize(evicted.frame);
    order.evictedUntil = getHigher(order.evictedUntil, getHead(evicted.header));
    const bufferEnd = getHead(order.buffer.at(-1)!.header);
    for (const { repair } of relays) {
      repair.forgetAbove(bufferEnd);
      repair.failedUntil = getLower(repair.failedUntil, bufferEnd);
    }
  }
}

/** Reports every missing range up to limit as a gap, and delivers the batches behind it. */
export function skipMissing(core: Core, limit: Sequence): void {
  while (core.head < limit) {
    const until = getLower(limit, core.order.buffer[0]?.header.previous ?? limit);
    const after = getHigher(core.head, core.order.optional);
    if (until > after) reportLostRange(core, after, until);
    core.order.head = until;
    deliverBatches(core);
  }
}

function reportLostRange(core: Core, after: Sequence, until: Sequence): void {
  // No relay knew the stream when the subscription started, so the range may precede it.
  if (after === 0n && core.order.runStart === 0n) return reportPossibleGap(core, 0n, until);
  core.emitAction({ kind: ActionKind.Gap, after, until, isUncertain: false });
}
