import { Start } from "../generated/streamjury/v1/stream_pb.js";
import type { Frame } from "../wire/frame.js";
import { classifyHeader, type Continuity, emptyHeader, getHead, getUncertaintyEnd, type Header, isAfter, isMinorityRun, isSameRun } from "../wire/header.js";
import { createPosition, getFirstSequence, getGeneration, getHigher, getIndexInRun, getLower, maxRunLength, type Sequence } from "../wire/sequence.js";
import { BranchState, checkBranches, getGenerationEnd, recordRunChange, reportBranch } from "./branch.js";
import { ActionKind, type RelayId } from "./event.js";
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

interface BufferedBatch {
  header: Header;
  frame: Frame;
  relay: RelayId;
}

/** Puts the batches of all links in order. */
export class OrderState {
  head = createPosition(0n);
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
  /** The application knows that messages between uncertainAfter and uncertainBefore may be lost. */
  uncertainAfter: Sequence = 0n;
  uncertainBefore: Sequence = 0n;
  /** A run that began at or below runStart did so before the subscription, and is no gap. */
  runStart: Sequence = 0n;
  /** A frame of the last one that has been reported. */
  minorityRun = emptyHeader;
  /** The message that Start.LATEST selects, if no feed is known to carry it. It is no gap if all relays lack it. */
  optional: Sequence = 0n;
  readonly branches = new BranchState();

  get hasMissing(): boolean {
    return this.knownHead > this.head.sequence;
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
    let after = getHigher(floor, this.head.sequence);
    for (let { index } = searchBatches(this.buffer, after + 1n); index < this.buffer.length; index++) {
      const { header } = this.buffer[index]!;
      if (header.previous.sequence > after) yield { after, until: header.previous.sequence };
      after = getHead(header).sequence;
    }
    if (this.knownHead > after && this.bufferedBytes < maxBufferedBytes / 2) yield { after, until: this.knownHead };
  }
}

/** Takes what a link event proves or carries. Returns true for the first copy of a batch. */
export function acceptEvent(core: Core, relay: LinkedRelay, event: LinkEvent): boolean {
  if (!("header" in event) || event.header.runId === 0n) return false;
  const { order } = core;
  let passed = getHead(event.header).sequence;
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
      recordRunChange(order, batch.header, (core.config.mode.after ?? 0n) > 0n);
      // A consumer may exit after this batch, and resume above the branch.
      if (order.branches.pending.length > 0) checkBranches(core);
      core.emitAction({ kind: ActionKind.Deliver, ...batch, after: core.head });
      order.head = getHead(batch.header);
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
  const { order, head } = core;
  let continuity = classifyHeader(header, order.head);
  // A relay takes such a frame as its first, but the subscription may precede that earlier run.
  if (continuity === "contiguous" && head === 0n && header.isPreviousUncertain) continuity = "uncertain";
  const uncertaintyEnd = getUncertaintyEnd(header);
  const isReported = head === order.uncertainAfter && uncertaintyEnd <= order.uncertainBefore;
  const continuedEnd = getContinuedRunEnd(core, header);
  if (continuedEnd > order.branches.reportedUntil) core.start.unreportedUntil = core.config.mode.after!;
  if (continuity !== "missing" && continuity !== "stale" && isMinorityRun(header) && !isSameRun(header, order.minorityRun)) {
    reportMinorityRun(core, header);
  } else if (continuity === "uncertain" && !isReported && uncertaintyEnd > order.runStart) {
    order.uncertainAfter = head;
    order.uncertainBefore = header.firstSequence;
    reportPossibleGap(core, getHigher(header.firstSequence - 1n, head));
  }
  // An earlier gap may include the run of header, and omit the one that it continues.
  reportBranch(core, continuedEnd);
  return continuity;
}

/** Returns 0, or the end of a run below the resumed one that a run above it continues. That is then no branch. */
function getContinuedRunEnd(core: Core, { previous, firstSequence }: Header): Sequence {
  const resumed = getGeneration(core.config.mode.after ?? 0n);
  return previous.sequence > 0n && getGeneration(previous.sequence) < resumed && resumed < getGeneration(firstSequence) ? getGenerationEnd(previous.sequence) : 0n;
}

/**
 * Reports the range from the head through until. The first such gap includes the runs before the start, because the
 * subscription may never see the run under which their last messages were confirmed.
 */
export function reportPossibleGap(core: Core, until: Sequence): void {
  const after = core.start.unreportedUntil > 0n ? 0n : core.head;
  core.start.unreportedUntil = 0n;
  core.emitAction({ kind: ActionKind.Gap, after, until, isUncertain: true });
}

/** Reports a possible gap through the end of the run's generation. The other relays may confirm an earlier run, or another one with the same sequence numbers. */
export function reportMinorityRun(core: Core, header: Header): void {
  const until = header.firstSequence - getIndexInRun(header.firstSequence) + maxRunLength + 2n;
  core.order.minorityRun = header;
  core.order.uncertainAfter = core.head;
  core.order.uncertainBefore = until;
  reportPossibleGap(core, until);
}

/** Discards the highest batches, so that those which can be delivered first always fit. */
function evictBatches({ order, relays }: Core): void {
  while (order.bufferedBytes > maxBufferedBytes) {
    const evicted = order.buffer.pop()!;
    order.bufferedBytes -= getQueuedSize(evicted.frame);
    order.evictedUntil = getHigher(order.evictedUntil, getHead(evicted.header).sequence);
    const bufferEnd = getHead(order.buffer.at(-1)!.header).sequence;
    for (const { repair } of relays) {
      repair.forgetAbove(bufferEnd);
      repair.failedUntil = getLower(repair.failedUntil, bufferEnd);
    }
  }
}

/** Reports every missing range up to limit as a gap, and delivers the batches behind it. */
export function skipMissing(core: Core, limit: Sequence): void {
  while (core.head < limit) {
    const until = getLower(limit, core.order.buffer[0]?.header.previous.sequence ?? limit);
    const after = getHigher(core.head, core.order.optional);
    if (until > after) reportLostRange(core, after, until);
    core.order.head = createPosition(until);
    deliverBatches(core);
  }
}

function reportLostRange(core: Core, after: Sequence, until: Sequence): void {
  // No relay knew the stream when the subscription started, so the range may precede it.
  if (after === 0n) return reportPossibleGap(core, until);
  // The range includes the first batch of a later run, which may have been uncertain.
  const { unreportedUntil } = core.start;
  if (unreportedUntil > 0n && getFirstSequence(getGeneration(until)) > getHigher(after, core.order.runStart)) reportPossibleGap(core, unreportedUntil);
  core.emitAction({ kind: ActionKind.Gap, after, until, isUncertain: false });
}
