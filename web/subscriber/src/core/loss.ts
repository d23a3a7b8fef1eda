import { ejectedLossPercent } from "../rules.js";
import { distantPast, millisecond, type Time } from "../time.js";
import { getHead, type Header } from "../wire/header.js";
import { getHigher, type Sequence } from "../wire/sequence.js";
import { getCongestedTimeout } from "./congestion.js";
import { ActionKind, type RelayId } from "./event.js";
import { Fault } from "./fault.js";
import { findLiveBackup, keepBackupLive } from "./feeds.js";
import type { Link } from "./link.js";
import { type LinkEvent, LinkEventKind } from "./link_event.js";
import { createService, LossPolicy, type Service } from "./loss_policy.js";
import type { LinkedRelay, RelayState } from "./relays.js";
import { searchBatches } from "./sorted.js";
import type { Core } from "./state.js";

/** Bounds the batches that a primary may still deliver in time. Further ones are not counted. */
const maxPendingBatches = 1 << 14;
/** How many batches of a slow stream a backup carries after a loss: twice the mean distance between losses at the ejected rate. */
const liveBatchCount = (2 * 100) / ejectedLossPercent;
/** The response timeouts in which a primary whose connection has died can resume: one of silence, one for a ping and one for a dial. */
const resumeTimeoutFactor = 3;
/** The time after which an unanswered dial makes another attempt. */
const dialAttemptInterval = 1000 * millisecond;

/** A batch that a backup delivered. It is the primary's loss unless the primary delivers it before dueAt. */
interface PendingBatch {
  header: Header;
  arrivedAt: Time;
  /** One deadline after the backup had the batch. It precedes dueAt for a batch of its backlog. */
  lateAt: Time;
  dueAt: Time;
}

/** Finds the batches that the primary lacked and a backup delivered. */
export class LossState {
  readonly policy: LossPolicy;
  /** The epoch of the last Claim. A new grant's clock offset can move since back into it. */
  claimedEpoch = 0;
  /** The start of the time that the next Claim covers. */
  since: Time;
  /** When the relay replaced another primary. It owes no batch from before. */
  replacedAt: Time | undefined;
  pending: PendingBatch[] = [];
  lastFault = Fault.None;
  /** The primary's feed last omitted batches, up to omittedUntil, with omissionFault. */
  omissionFault = Fault.None;
  omittedUntil: Sequence = 0n;
  /** The last message of the batch that was last counted as lost. */
  lostUntil: Sequence = 0n;
  /** When the primary's feed was last current. Undefined after a pause, a late frame or a failure of a backup. */
  currentAt: Time | undefined;
  /** When the primary's last link failed. Undefined once another one has been current. */
  disconnectedAt: Time | undefined;
  /** The start of that link's last wait. */
  unansweredAt = distantPast;
  /** The end of the last successful dial. */
  connectedAt = distantPast;

  constructor(
    core: Core,
    /** 0 while there is no primary. */
    readonly relay: RelayId,
  ) {
    this.since = core.now;
    this.policy = new LossPolicy(core.now, core.timing.epochLength, core.config.random);
  }
}

/** Returns what a receipt says about relay. Only the primary owes deliveries. */
export function getService({ loss }: Core, relay: RelayId): Service {
  return relay === loss.relay ? { ...loss.policy.service } : createService();
}

export function startLossRecord(core: Core, primary: RelayId): void {
  const hadPrimary = core.loss.relay !== 0;
  if (hadPrimary) emitClaim(core);
  core.loss = new LossState(core, primary);
  if (hadPrimary) core.loss.replacedAt = core.now;
}

/** Leaves out a declared gap in the feed's backlog, which may precede the relay's assignment. */
export function recordPrimaryFault(core: Core, event: LinkEvent, fault: Fault): void {
  const { loss, now, primary } = core;
  if (event.kind === LinkEventKind.Frame && primary.link!.isCurrent) {
    loss.currentAt = now;
    excuseRedialDelay(core);
  } else if (fault === Fault.Late) loss.currentAt = undefined;
  if (fault === Fault.Disconnected) {
    loss.disconnectedAt = now;
    loss.unansweredAt = getWaitStart(primary);
  } else if (event.kind === LinkEventKind.Ack && loss.connectedAt < primary.dialedAt) loss.connectedAt = now;
  if (fault === Fault.None) return;
  loss.lastFault = fault;
  if (event.kind === LinkEventKind.Frame && fault !== Fault.Late) {
    if (fault === Fault.DeclaredGap && event.header.previous <= primary.link!.backlogUntil) return;
    loss.omittedUntil = event.header.previous;
    loss.omissionFault = fault;
  }
}

/** Returns the time since which the relay's link has had neither a new request nor a frame. */
function getWaitStart(relay: RelayState): Time {
  return Math.max(relay.link!.requestedAt, relay.heardAt);
}

/** Returns the part of the current outage's first deadline that the next claim covers. No outage includes it. */
function getUnclaimedTime(loss: LossState, deadline: number): number {
  return Math.min(deadline, Math.max(0, (loss.policy.getOutageStart() ?? loss.since) - loss.since));
}

/**
 * Follows the primary's recovery. It may have returned just after the last request that it did not answer. The last backoff
 * is excused, and so is the rest of that time beyond getUnclaimedTime.
 */
function excuseRedialDelay({ config, loss, primary: { dialedAt }, timing }: Core): void {
  if (loss.disconnectedAt === undefined) return;
  const retriedTime = loss.connectedAt - dialedAt - dialAttemptInterval;
  const unansweredAt = retriedTime > 0 ? dialedAt + (config.hasSingleDialAttempt ? retriedTime / 2 : retriedTime) : loss.unansweredAt;
  const excusedAt = unansweredAt + getUnclaimedTime(loss, timing.deadline);
  loss.policy.excusePeriod(Math.min(excusedAt, loss.disconnectedAt), dialedAt);
  loss.policy.excusePeriod(Math.max(excusedAt, dialedAt), loss.connectedAt);
  loss.disconnectedAt = undefined;
}

/** As excuseRedialDelay, for a claim that ends before the subscriber knows whether the primary has returned. */
function excusePendingRedial({ loss, relays, timing }: Core, end: Time): void {
  const primary = relays.find(({ id }) => id === loss.relay);
  if (!primary || (primary.link && !primary.link.isAwaitingResponse)) return;
  if (primary.isOpen || (primary.link && end - primary.dialedAt > dialAttemptInterval)) {
    loss.policy.excusePeriod(getWaitStart(primary) + getUnclaimedTime(loss, timing.deadline), end);
  } else if (loss.disconnectedAt !== undefined) loss.policy.excusePeriod(loss.unansweredAt + getUnclaimedTime(loss, timing.deadline), end);
}

/**
 * Leaves out what the subscriber's own path or buffer may have lost: a backup's copy counts against the primary only if
 * the primary omitted it, the copy came in time or as soon as it was requested, or the primary answers pings and sends no batch.
 */
export function attributeBatch(core: Core, relay: LinkedRelay, header: Header, isFirstCopy: boolean): void {
  const { loss, now, primary } = core;
  const { index, exists: isPending } = searchBatches(loss.pending, header.firstSequence);
  const isNew = isFirstCopy && header.firstSequence > getHigher(core.order.evictedUntil, core.order.optional);
  if (relay === primary) {
    if (isPending) loss.pending.splice(index, 1);
    if (isPending || isNew) loss.policy.recordDelivery(now);
  } else if (isNew && header.firstSequence <= loss.omittedUntil) {
    recordLoss(core, now, header, loss.omissionFault);
  } else if (isNew && loss.pending.length < maxPendingBatches && header.publishedAtMicros - core.timing.clockOffset >= (loss.replacedAt ?? -Infinity)) {
    const batch = createPendingBatch(core, relay.link, header);
    if (batch) loss.pending.splice(index, 0, batch);
  }
}

/**
 * Gives the primary one deadline from the time at which the backup had the batch. For the backlog of a backup that
 * answered at once that is the publication, unless the primary declares a stall, which may be the publisher's.
 */
function createPendingBatch({ loss, now, primary, timing }: Core, backup: Link, header: Header): PendingBatch | undefined {
  const delay = backup.getDelay(now, header);
  const isPromptBacklog = header.firstSequence <= backup.backlogUntil && loss.currentAt !== undefined && primary.link?.fault !== Fault.Stall;
  if (!isPromptBacklog && delay > timing.deadline && !isWithholding(primary.link)) return undefined;
  const timeLimit = timing.deadline + backup.queueDelay;
  const lateAt = now + timeLimit - (isPromptBacklog ? Math.min(Math.max(delay, 0), now - loss.currentAt!) : 0);
  return { header, arrivedAt: now, lateAt, dueAt: Math.max(lateAt, now + Math.min(timeLimit, resumeTimeoutFactor * backup.responseTimeout)) };
}

function isWithholding(link: Link | undefined): boolean {
  return link !== undefined && !link.isAwaitingResponse && (link.fault === Fault.Silence || link.fault === Fault.Stall);
}

/** A loss is counted up to a deadline late, so the order of the stream decides which losses form one outage. */
function recordLoss(core: Core, lostAt: Time, header: Header, fault: Fault): void {
  const { policy } = core.loss;
  if (header.previous === core.loss.lostUntil) policy.continueOutage();
  core.loss.lostUntil = getHead(header);
  const backup = core.backups.find((relay) => relay.isOpen);
  if (policy.recordLoss(lostAt, header.messageCount, fault) && core.route.mayReport && backup) {
    core.emitAction({ kind: ActionKind.Report, relay: backup.id, service: policy.takeReport(core.now) });
  }
  // A brief silence shows only beside a live backup. This one has lasted at least a deadline.
  if (fault === Fault.Silence || fault === Fault.Late) keepBackupLive(core, Math.min(liveBatchCount * core.timing.deadline, core.timing.epochLength));
  // On a slow stream the next frame reveals an omission too late for a repair.
  const liveTime = liveBatchCount * (core.primary.link?.meanInterval ?? 0);
  if (liveTime > core.timing.deadline) keepBackupLive(core, liveTime);
}

/** Counts the pending batches that are overdue, and closes the record of an epoch that has ended. */
export function settleLoss(core: Core): void {
  const { loss } = core;
  while (loss.pending[0] && core.pollDeadline(loss.pending[0].dueAt)) {
    const { lateAt, header } = loss.pending.shift()!;
    // A dial that waits for the page's other dials is no failure of the primary, nor is a path that has failed since, or is congested.
    if (!core.primary.link?.isQueued && core.relays.some((relay) => isAnswering(core, relay)) && getCongestedTimeout(core) === 0) recordLoss(core, lateAt, header, loss.lastFault);
  }
  for (let claimed = getClaimEpoch(core); claimed && core.pollDeadline(claimed.end); claimed = getClaimEpoch(core)) emitClaim(core);
}

function isAnswering(core: Core, { link, isOpen, heardAt }: RelayState): boolean {
  return link !== undefined && isOpen && (!link.isAwaitingResponse || core.now - Math.max(link.requestedAt, heardAt) < link.responseTimeout);
}

/** Returns the epoch that the next Claim belongs to, or undefined before the network's launch. */
function getClaimEpoch({ route, timing, loss }: Core): { epoch: number; end: Time } | undefined {
  if (route.launchTimeMs === 0) return undefined;
  const launchedAt = route.launchTimeMs * millisecond - timing.clockOffset;
  const epoch = Math.max(Math.floor((loss.since - launchedAt) / timing.epochLength), loss.claimedEpoch) + 1;
  return { epoch, end: launchedAt + epoch * timing.epochLength };
}

export function emitClaim(core: Core): void {
  const claimed = getClaimEpoch(core);
  if (!claimed) return;
  const end = Math.min(claimed.end, core.now);
  if (core.feeds.primaryFault !== Fault.None && findLiveBackup(core)?.link.isCurrent) core.loss.policy.extendOutage(end);
  excusePendingRedial(core, end);
  const loss = core.loss.policy.endEpoch();
  if (loss.lossCount + loss.outageCount > 0) {
    core.emitAction({ kind: ActionKind.Claim, relay: core.loss.relay, claim: { epoch: claimed.epoch, duration: end - core.loss.since, loss } });
  }
  core.loss.since = end;
  core.loss.claimedEpoch = claimed.epoch;
}
