import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { distantFuture, distantPast, getHeartbeatInterval, type Time } from "../time.js";
import { emptyHeader, getHead, type Header, isAfter, provesEarlierThan } from "../wire/header.js";
import { getFirstSequence, getGeneration, getHigher, getLastSequence, getMaxGeneration, type Sequence } from "../wire/sequence.js";
import { ActionKind } from "./event.js";
import { Fault } from "./fault.js";
import { findLiveBackup } from "./feeds.js";
import { defaultConnectTimeout, minResponseTimeout } from "./link.js";
import { type LinkEvent, LinkEventKind } from "./link_event.js";
import { deliverBatches, reportPossibleGap, reportProvisionalRun, skipMissing } from "./order.js";
import { closeLink, demoteBackup, dialRelay, isOverdue, type LinkedRelay } from "./relays.js";
import type { Core } from "./state.js";

/** Bounds the wait for further relays when the first could not show that it is current. */
const secondAckTimeout = 4 * minResponseTimeout;
/** Exceeds the wait in a busy relay's queue. A join that took a slow handshake for a failure would multiply the storm that makes it slow. */
const firstAckTimeout = defaultConnectTimeout / 2;

/** Finds the position at which a subscription starts. Only a signed frame can set it, so a relay cannot move it above the stream's head. */
export class StartState {
  isFixed = false;
  /** The acknowledgement with the latest head proof. */
  best: { header: Header; after: bigint; isRestored?: boolean } = { header: emptyHeader, after: 0n };
  firstAckAt = distantFuture;
  fixedAt = distantFuture;
  /** When a queue of handshakes last advanced toward the first dial of a relay. */
  queueProgressAt = distantPast;
  /** The time before which no dial is overdue. */
  hedgeAt: Time | undefined;
  /** The stream's head when Start.LATEST or Start.AFTER started. */
  head = 0n;
  /** A live feed has had a valid frame before the start. */
  hasVerifiedFrame = false;
  /** An acknowledgement has declared no stall. */
  hasPublisher = false;

  get needsSecondAck(): boolean {
    return !this.isFixed && this.firstAckAt !== distantFuture;
  }
}

export function considerStart(core: Core, relay: LinkedRelay, event: LinkEvent): void {
  const { mode } = core.config;
  const { link } = relay;
  if (event.kind === LinkEventKind.Queued || event.kind === LinkEventKind.Dequeued) {
    if (relay.failureCount === 0 && !relay.hasProof && !relay.hasNoProof) core.start.queueProgressAt = core.now; // Redials never end.
  } else if (mode.start === Start.AFTER) {
    considerResumption(core, mode.after, mode.sinceMicros ?? 0, event);
  } else if (event.kind === LinkEventKind.Frame && link.isCurrent && mode.start === Start.NEW) {
    fixStart(core, event.header.previous, event.header);
  } else if (event.kind === LinkEventKind.Frame) {
    core.start.hasVerifiedFrame = true;
  } else if (event.kind === LinkEventKind.Ack) {
    const { best } = core.start;
    relay.hasProof = hasCurrentProof(event);
    relay.hasNoProof = !relay.hasProof;
    relay.hasInvalidProof = event.hasInvalidProof ?? false;
    core.start.hasPublisher ||= !event.isStalled;
    if (isAfter(event.header, best.header) || (best.isRestored && !isAfter(best.header, event.header))) core.start.best = event;
    const maxAge = getHeartbeatInterval(core.timing.epochLength) + core.timing.deadline;
    if (mode.start === Start.NEW && relay.hasProof && link.fault === Fault.None && link.getDelay(core.now, event.header) <= maxAge) startAtBestProof(core);
    if (core.start.firstAckAt !== distantFuture) return;
    core.start.firstAckAt = core.now;
    core.start.hedgeAt = core.now + link.responseTimeout; // The further handshakes may take as long as this one.
  }
}

/** Takes a relay's proof of messages that its feed will not have. Any other proof is at least as good a start. */
export function considerRecordedEnd(core: Core, end: Header): void {
  if (getGeneration(end.firstSequence) > getMaxGeneration(core.now + core.timing.clockOffset)) return;
  core.order.knownHead = getHigher(core.order.knownHead, getHead(end));
  if (isAfter(end, core.start.best.header)) core.start.best = { header: end, after: 0n, isRestored: true };
}

/** Skips what a relay has skipped for sinceMicros only if its first batch proves that to be earlier. */
function considerResumption(core: Core, after: Sequence, sinceMicros: number, event: LinkEvent): void {
  if (event.kind === LinkEventKind.Ack) {
    core.start.head = getHigher(getHead(event.header), core.order.knownHead);
    core.start.firstAckAt = Math.min(core.start.firstAckAt, core.now);
    if (sinceMicros === 0 || event.after <= after || event.after >= getHead(event.header)) fixStart(core, after, emptyHeader);
  } else if (event.kind === LinkEventKind.Frame) {
    fixStart(core, provesEarlierThan(event.header, sinceMicros) ? getHigher(after, event.header.previous) : after, emptyHeader);
  }
}

function hasCurrentProof({ header, isRestored }: StartState["best"]): boolean {
  return header.runId !== 0n && !isRestored;
}

/**
 * Reports whether most answers have a proof that the route's publisher keys do not verify. The stream then has messages, and a
 * start at 0 would deliver them as new ones once a grant has their key.
 */
function mayHaveOutdatedKey({ relays, start }: Core): boolean {
  const answers = relays.filter((relay) => relay.hasNoProof);
  return 2 * answers.filter((relay) => relay.hasInvalidProof).length > answers.length && !hasCurrentProof(start.best) && !start.hasVerifiedFrame;
}

/** Discards the answers that were verified with an earlier publisher key. */
export function resetStart(core: Core): void {
  core.start = new StartState();
  for (const relay of core.relays) relay.hasProof = relay.hasNoProof = relay.hasInvalidProof = false;
}

function isSecondAckOverdue(core: Core): boolean {
  return core.pollDeadline(core.start.firstAckAt + secondAckTimeout) && core.pollDeadline(core.start.queueProgressAt + secondAckTimeout);
}

export function maintainStart(core: Core): void {
  if (core.config.mode.start !== Start.AFTER) core.start.hedgeAt ??= core.now + firstAckTimeout;
  // An unreachable relay that may retain the latest message must not hold back newer ones.
  const { optional, buffer } = core.order;
  if (optional > core.head && buffer.length > 0 && core.pollDeadline(core.start.fixedAt + secondAckTimeout)) skipMissing(core, optional);
  if (!core.start.needsSecondAck) return;
  if (core.config.mode.start === Start.AFTER) {
    if (isSecondAckOverdue(core)) fixStart(core, core.config.mode.after, emptyHeader);
    return;
  }
  if (core.config.mode.start === Start.LATEST) {
    if ((isSecondAckOverdue(core) || (!requestMajorityProofs(core) && hasLatestProof(core))) && !mayHaveOutdatedKey(core)) startAtLatest(core);
    return;
  }
  const openCount = core.relays.filter((relay) => relay.isOpen).length;
  // Below the stream's head the subscription would deliver old messages, so it starts at 0, or at a restored proof, only if no relay has a better one.
  const hasAnswer =
    !hasCurrentProof(core.start.best) ? core.relays.every((relay) => relay.hasNoProof || relay.failureCount > 0) : openCount >= Math.min(2, core.relays.length);
  if (hasAnswer || isSecondAckOverdue(core)) {
    if (!mayHaveOutdatedKey(core)) startAtBestProof(core);
    return;
  }
  const backup = findLiveBackup(core);
  if (!backup?.hasNoProof) return;
  demoteBackup(core, backup);
  closeLink(core, backup);
}

function startAtBestProof(core: Core): void {
  fixStart(core, getHead(core.start.best.header), core.start.best.header);
}

/**
 * Dials relays for their head proofs, and another for each that is overdue. Returns false once a majority has sent one,
 * or no relay is left to ask. Any minority may have missed the latest confirmed message.
 */
function requestMajorityProofs(core: Core): boolean {
  let missingCount = Math.trunc(core.relays.length / 2) + 1 - core.relays.filter((relay) => relay.hasProof).length;
  let isPending = false;
  for (const relay of core.relays) {
    if (missingCount <= 0 || relay.hasProof || relay.hasNoProof || relay.hasAnswered) continue;
    if (relay.failureCount > 0 && (hasLatestProof(core) || !core.pollDeadline(relay.redialAt))) continue; // It may have yet to learn of the route.
    isPending = true;
    if (!relay.link && relay !== core.primary && !core.end) dialRelay(core, relay, { start: Start.REPAIR_ONLY });
    if (relay.link && !isOverdue(core, relay.link, relay.link.requestedAt)) missingCount--;
  }
  return isPending;
}

/**
 * Reports whether the relays that have not answered can have no later confirmed message than the best proof. An empty or restored
 * relay may have lost one, so it counts toward a majority only on a stream of which no relay has shown a frame. A frame that was
 * published after the first answer shows that the feed is current.
 */
function hasLatestProof({ relays, route, start, order, timing }: Core): boolean {
  if (order.latest.publishedAtMicros > start.firstAckAt + timing.clockOffset) return true;
  if (route.isStale && !start.hasPublisher) return false; // The publisher may have left these relays for a later route.
  const proofCount = relays.filter((relay) => relay.hasProof).length;
  const answerCount = relays.filter((relay) => relay.hasProof || relay.hasNoProof || relay.hasAnswered).length;
  return answerCount === relays.length || 2 * proofCount >= relays.length || (start.best.header.runId === 0n && 2 * answerCount > relays.length);
}

/** Returns the highest sequence number that a run may have by now. */
export function getMaxSequence(core: Core): Sequence {
  return getLastSequence(getMaxGeneration(core.now + core.timing.clockOffset));
}

/** Starts below the last values of the best proof. It keeps the open links that a repair may need. */
function startAtLatest(core: Core): void {
  const { header, after } = core.start.best;
  const head = getHead(header);
  if (after >= head && header.retainedAfter === 0n) core.order.optional = head;
  // The primary's feed may never have the messages.
  if (after >= head || core.primary.hasNoProof) core.order.knownHead = getHigher(core.order.knownHead, head);
  core.start.head = head;
  fixStart(core, header.retainedAfter || getHigher(head, 1n) - 1n, header);
  if (!hasLatestProof(core)) reportPossibleGap(core, head, getHigher(head, getMaxSequence(core)));
  deliverBatches(core);
  for (const relay of core.backups) {
    if (relay.link && !relay.link.isLive && (!relay.isOpen || !core.order.hasMissing)) closeLink(core, relay);
  }
}

/** Starts above head, which proof shows. The earlier runs precede the subscription, unless one of them may still publish. */
export function fixStart(core: Core, head: Sequence, proof: Header): void {
  const { order } = core;
  core.start.isFixed = true;
  core.start.fixedAt = core.now;
  order.head = head;
  order.knownHead = getHigher(order.knownHead, head);
  order.runStart = proof.firstSequence;
  const { restoredGeneration, overlapEndedGeneration = 0n } = core.route;
  const generation = getGeneration(proof.firstSequence);
  const isOverlapping = proof.isOverlapping && generation > overlapEndedGeneration;
  core.emitAction({ kind: ActionKind.Start, after: head, isUncertain: proof.isProvisional || isOverlapping });
  if (proof.isProvisional) reportProvisionalRun(core, 0n, generation);
  else if (isOverlapping) reportPossibleGap(core, 0n, getFirstSequence(generation) - 1n);
  // Relays discard the messages of a key that the restore has forgotten, and no frame shows that before the next run.
  const known = getHigher(head, core.start.head);
  if (restoredGeneration && core.config.mode.start !== Start.NEW && getGeneration(known) <= restoredGeneration) {
    reportPossibleGap(core, known, getLastSequence(restoredGeneration));
  }
}
