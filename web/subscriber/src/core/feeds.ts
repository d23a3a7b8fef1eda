import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { distantPast, type Duration, getBackoff, getRetentionTime, second, type Time } from "../time.js";
import { getLower, type Sequence } from "../wire/sequence.js";
import { getCongestedTimeout } from "./congestion.js";
import { hasDetachedBacklog } from "./detached_backlog.js";
import { ActionKind } from "./event.js";
import { Fault } from "./fault.js";
import { type Link, minResponseTimeout, pingIntervalFactor } from "./link.js";
import type { Mode } from "./link_event.js";
import { closeLink, demoteBackup, ensureLink, isOverdue, type LinkedRelay, type RelayState } from "./relays.js";
import { repairTimeout } from "./repair.js";
import { demoteOverdueBackups, isFeedOverdue, Search, startSearch } from "./search.js";
import { findSecondBackup, maintainSecondBackup, type SecondBackupState } from "./second_backup.js";
import type { Core } from "./state.js";
import { admitLiveBackup, admitRotation, type BackupRequest, getRelayKey } from "./suspicion.js";

/** Keeps a primary that alternates between failing and serving from exceeding a backup's frame limit. */
export const minLiveTime = second;
/** How long the first failing backup is kept. */
const firstRotationDelay = minResponseTimeout;
/** Spaces the attempts to replace a late feed, each of which can waste one deadline of capacity. */
const lateDelayFactor = 4;

/** Decides which links carry the live feed. */
export class FeedState {
  /** Outlasts the link that showed it, so that a primary does not recover merely by reconnecting. */
  primaryFault = Fault.None;
  /** The primary has been dialed on a path that a backup has shown to work. */
  hasRedialedPrimary = false;
  /** Keeps the backup live after the primary has recovered. */
  liveUntil = distantPast;
  backupFailingSince: Time | undefined;
  /** The least time for which the failing backup is kept. */
  stallDelay: Duration = 0;
  /** The live backup is due for replacement, but has the only feed of a backlog. */
  needsSuccessor = false;
  /** Counts consecutive live backups that did not help. */
  rotationCount = 0;
  /** Counts those of them that had a fault. */
  failedBackupCount = 0;
  /** The next comparison of a late primary with a backup. */
  lateRetryAt = distantPast;
  /** Undefined unless a second backup is needed. */
  secondBackup: SecondBackupState | undefined;
  /** Undefined unless a live backup is needed. */
  backupRequest: BackupRequest | undefined;
}

export function updatePrimaryHealth(core: Core, link: Link, isFirstCopy: boolean): void {
  const { feeds } = core;
  if (link.fault !== Fault.None) {
    if (feeds.primaryFault === Fault.None) core.counters.failoverCount++;
    feeds.primaryFault = link.fault;
  } else if (feeds.primaryFault !== Fault.None && (link.isCurrent || isFirstCopy)) {
    feeds.primaryFault = Fault.None;
    feeds.hasRedialedPrimary = false;
    if (!link.isOnTime) return; // The backup would only duplicate a backlog.
    feeds.rotationCount = feeds.failedBackupCount = 0;
    keepBackupLive(core, minLiveTime);
  }
}

export function keepBackupLive(core: Core, duration: Duration): void {
  core.feeds.liveUntil = Math.max(core.feeds.liveUntil, core.now + duration);
}

/** Keeps the primary live, and one or two backups while they are needed. Beside a slow backup the next is tried, and the first to answer stays. */
export function maintainFeeds(core: Core): void {
  rotateFailingBackup(core);
  redialUnresponsivePrimary(core);
  const isPrimaryResponsive = ensureFeed(core, core.primary);
  const needsBackup = admitLiveBackup(core, needsLiveBackup(core, isPrimaryResponsive));
  const needsSecond = maintainSecondBackup(core, isPrimaryResponsive);
  const secondLive = needsSecond ? findSecondBackup(core) : undefined;
  const live = findLiveBackup(core);
  const pass = startSearch(core, isFeedOverdue);
  const isSearching = !live || (needsSecond && !secondLive);
  if (!isSearching) demoteOverdueBackups(core);
  for (const relay of core.backups) {
    if (needsBackup && (relay === live || relay === secondLive)) {
      relay.neededAt = core.now;
    } else if (needsBackup && isSearching && pass.needsRelay) {
      if (ensureFeed(core, relay, pass)) pass.pendingCount++;
      else core.loss.currentAt = undefined;
    } else if (hasDetachedBacklog(core, relay)) {
      ensureFeed(core, relay, pass);
    } else if (holdsBacklog(core, relay) || isOnlyBacklogFeed(core, relay) || (!core.primary.link?.hasProvenFeed && isAdvancingHead(core, relay))) {
      relay.neededAt = core.now;
    } else if (relay.hasLink() && relay.link.isLive) {
      stopFeed(core, relay);
    }
  }
}

/** Reports whether the relay's feed has just supplied the head, or has just started there. */
function isAdvancingHead(core: Core, { link, repair }: RelayState): boolean {
  return link !== undefined && link.hasFeed && link.head === core.head && !core.pollDeadline(repair.readyAt + repairTimeout);
}

/** Reports whether the relay's feed is supplying messages that another feed has passed. The relay may retain them only for that feed. */
export function holdsBacklog(core: Core, relay: RelayState): boolean {
  return core.order.hasMissing && isAdvancingHead(core, relay);
}

/** Reports whether the relay's feed is supplying a backlog that no other feed has shown to retain, with a signed frame or proof. */
export function isOnlyBacklogFeed(core: Core, relay: RelayState): boolean {
  const retainsBacklog = ({ link }: RelayState) =>
    link !== relay.link && link?.hasFeed && link.head <= core.head && (link.isDelivering || link.fault === Fault.Late);
  return relay.hasLink() && relay.link.hasBacklog && !core.relays.some(retainsBacklog) && isAdvancingHead(core, relay);
}

function needsLiveBackup(core: Core, isPrimaryResponsive: boolean): boolean {
  if (core.config.hasLiveBackup || !isPrimaryResponsive || (core.start.needsSecondAck && core.config.mode.start === Start.NEW)) return true;
  if (core.order.latest.hasReplacedKey) return true; // The primary may hide the run of the current key.
  const primary = core.primary.link;
  if (primary?.fault !== Fault.Late) {
    // Beside a healthy primary a backup only observes.
    if (core.now < core.feeds.liveUntil && !core.primary.hasEvidence && core.config.budget.isEmpty(core.now)) core.feeds.liveUntil = core.now;
    return core.feeds.primaryFault !== Fault.None || !core.pollDeadline(core.feeds.liveUntil);
  }
  const backup = findLiveBackup(core)?.link;
  if (!backup) return primary.isFailing && core.pollDeadline(core.feeds.lateRetryAt);
  return primary.isFailing || backup.isOnTime || primary.sampledDelay > backup.sampledDelay + lateDelayFactor * core.timing.deadline;
}

/** Closes a dial that no repair needs, and a link that may have a backlog in flight, which a SetMode would not stop. */
function stopFeed(core: Core, relay: LinkedRelay): void {
  if (!relay.link.isQueued && (relay.isOpen || relay.repair.requests.length > 0) && (relay.link.isOnTime || core.primary.link?.isCurrent)) setMode(core, relay, { start: Start.REPAIR_ONLY });
  else retireBackup(core, relay);
}

/** Closes a live backup that did not help. */
export function retireBackup(core: Core, relay: LinkedRelay): void {
  if (core.feeds.primaryFault === Fault.Late && (relay.link.fault === Fault.None || relay.link.fault === Fault.Late)) {
    core.feeds.lateRetryAt = core.now + core.addJitter(getLateDelay(core));
  }
  core.feeds.rotationCount++;
  relay.redialAt = core.now + minLiveTime;
  closeLink(core, relay);
}

/** Ends the primary's backoff or timeout when a backup starts to deliver. They may date from an outage of the subscriber. */
function redialUnresponsivePrimary(core: Core): void {
  const { feeds, primary } = core;
  if (feeds.hasRedialedPrimary) {
    feeds.hasRedialedPrimary = core.hasOpenLink;
    return;
  }
  const [oldest] = core.loss.pending;
  const { link } = primary;
  if (!oldest) return;
  if (link && !link.isAwaitingResponse) {
    if (primary.heardAt >= oldest.arrivedAt || !isOverdue(core, link, oldest.arrivedAt)) return;
    link.startPing(core.now);
    core.emitAction({ kind: ActionKind.Ping, relay: primary.id });
  } else if (!link || isOverdue(core, link, link.requestedAt)) {
    // A refusal would make the batches the primary's loss, so it is ignored.
    if (link && core.config.budget.isHeardSince(getRelayKey(core, primary), link.requestedAt)) core.config.budget.spendDial(core.now, 1);
    closeLink(core, primary);
    primary.redialAt = core.now;
    feeds.hasRedialedPrimary = true;
    feeds.primaryFault ||= Fault.Disconnected;
  }
}

/** Returns false when the relay may not be dialed, or is slow to start the feed. */
export function ensureFeed(core: Core, relay: RelayState, pass = new Search()): boolean {
  const mode: Mode = core.start.isFixed ? { start: Start.AFTER, after: getResumePosition(core, relay) } : core.config.mode;
  if (!ensureLink(core, relay, mode, pass)) return false;
  if (!relay.link.isLive) setMode(core, relay, mode);
  return relay.link.hasFeed || !isOverdue(core, relay.link, relay.link.requestedAt);
}

/** Asks the primary for every batch that could count as its loss, so that a close from which it resumes in time costs it nothing. */
function getResumePosition(core: Core, relay: RelayState): Sequence {
  if (hasDetachedBacklog(core, relay)) return core.head;
  return relay === core.primary ? getLower(core.loss.pending[0]?.header.previous ?? core.head, core.head) : core.order.knownHead;
}

export function setMode(core: Core, relay: LinkedRelay, mode: Mode): void {
  relay.link.setMode(core.now, mode);
  relay.neededAt = core.now;
  core.emitAction({ kind: ActionKind.SetMode, relay: relay.id, mode });
}

/**
 * Replaces a live backup that fails too. Once all have, the delay grows, but stays short enough to try every relay within the
 * retention time. The only feed of a backlog stays open until a second backup, its successor, delivers that backlog too.
 */
function rotateFailingBackup(core: Core): void {
  const { feeds, relays } = core;
  const backup = findLiveBackup(core);
  if (!backup?.link.isFailing || holdsBacklog(core, backup)) {
    cancelSuccessor(core);
    feeds.backupFailingSince = undefined;
    if (backup?.link.isCurrent) feeds.rotationCount = feeds.failedBackupCount = 0;
    return;
  }
  if (feeds.backupFailingSince === undefined) [feeds.backupFailingSince, feeds.stallDelay] = [core.now, drawStallDelay(core, backup)];
  const isLate = backup.link.fault === Fault.Late;
  const rotationDelay = feeds.failedBackupCount < relays.length - 2 ? firstRotationDelay : getRotationDelay(core, feeds.rotationCount);
  const delay = Math.max(isLate ? getLateDelay(core) : rotationDelay, feeds.stallDelay, getCongestedTimeout(core));
  // A second late feed only adds load to a path that may be congested.
  const isRedundant = isLate && feeds.primaryFault === Fault.Late && !core.config.hasLiveBackup;
  const isRotationDue = relays.length > 2 && (feeds.needsSuccessor || (core.pollDeadline(feeds.backupFailingSince + delay) && admitRotation(core, backup, feeds.backupFailingSince)));
  if (isOnlyBacklogFeed(core, backup)) {
    feeds.needsSuccessor = isRotationDue;
    // findLiveBackup must not return the successor.
    if (isRotationDue) core.relays = [core.primary, backup, ...core.backups.filter((relay) => relay !== backup)];
  } else if (isRedundant || isRotationDue) {
    feeds.needsSuccessor = false;
    feeds.backupFailingSince = undefined;
    feeds.failedBackupCount++;
    demoteBackup(core, backup);
    retireBackup(core, backup);
  }
}

/**
 * Is 0 unless the primary and backup both declare a stall. The likely cause is then the publisher, whose whole audience searches
 * at once, so each further relay waits for a few of the stream's batches. One that lies would gain more by silence.
 */
function drawStallDelay(core: Core, backup: LinkedRelay): Duration {
  const primary = core.primary.link;
  if (primary?.fault !== Fault.Stall || backup.link.fault !== Fault.Stall) return 0;
  return Math.trunc(core.addJitter(Math.min(pingIntervalFactor * primary.meanInterval, core.timing.deadline)));
}

/** Puts a successor that has not taken over behind the other backups, so that the next attempt tries another. */
function cancelSuccessor(core: Core): void {
  if (!core.feeds.needsSuccessor) return;
  core.feeds.needsSuccessor = false;
  const successor = findSecondBackup(core);
  if (successor) demoteBackup(core, successor);
}

export function getRotationDelay(core: Core, rotationCount: number): Duration {
  return getBackoff(firstRotationDelay, rotationCount, getMaxRotationDelay(core));
}

export function getMaxRotationDelay({ timing, relays }: Core): Duration {
  return getRetentionTime(timing.epochLength) / (2 * relays.length);
}

function getLateDelay({ timing, feeds }: Core): Duration {
  return getBackoff(lateDelayFactor * timing.deadline, feeds.rotationCount, getRetentionTime(timing.epochLength) / lateDelayFactor);
}

export function findLiveBackup(core: Core): LinkedRelay | undefined {
  return core.backups.filter((relay) => relay.hasLink()).find(({ link }) => link.hasFeed);
}
