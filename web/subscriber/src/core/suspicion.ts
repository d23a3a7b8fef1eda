// A timeout, lateness and a declared stall are suspicions: congestion causes them too, and acting on them adds to it. So a
// subscription asks its client's RecoveryBudget before it starts a backup's feed, dials beside an overdue backup, replaces a
// failing one, or closes a link for a timeout. Evidence, which is any other fault, and repairs need no budget.

import { distantPast, type Duration, getRetentionTime, type Time } from "../time.js";
import { Fault } from "./fault.js";
import { ensureFeed, findLiveBackup, getMaxRotationDelay } from "./feeds.js";
import { minResponseTimeout } from "./link.js";
import { isFromRelay, type LinkEvent, LinkEventKind } from "./link_event.js";
import { closeLink, isOverdue, type LinkedRelay, type RelayState } from "./relays.js";
import { isFeedOverdue } from "./search.js";
import type { Core } from "./state.js";

/** What TCP and TLS add to a batch. */
const packetBytes = 100;
/** The number of delivered bytes for each byte that suspicion may cost. */
const shareDivisor = 20;
/** No request waits for more than this fraction of the relays' retention time, so that a client's other subscriptions cannot starve one. */
const admissionDelayDivisor = 10;
/** A refused request is repeated after this fraction of its wait so far, which favors recent suspicions. */
const admissionRetryDivisor = 4;

/** The answer to a suspicion. "exempt" rests on the silence of a relay on all of the client's links. */
type Admission = "refused" | "exempt" | "granted";

/** Covers one period in which the subscription needs a live backup. */
export interface BackupRequest {
  readonly neededSince: Time;
  admission: Admission;
  admittedAt: Time;
  /** When a new link to the primary took the turn of the backup. */
  redialedAt?: Time;
}

/** Separates the relays of different networks, whose IDs overlap. */
export function getRelayKey(core: Core, relay: RelayState): string {
  return `${core.route.launchTimeMs}/${relay.id}`;
}

/** Credits a first copy, and charges a duplicate unless a feed is current, which shows spare capacity. A replayed frame costs nothing. */
export function recordActivity(core: Core, relay: LinkedRelay, event: LinkEvent, fault: Fault, isFirstCopy: boolean, isReplayed: boolean): void {
  if (fault !== Fault.None) {
    const isTimeout = event.kind === LinkEventKind.Tick || fault === Fault.Silence;
    relay.hasEvidence = !isTimeout && fault !== Fault.Late && relay.link.fault !== Fault.Stall;
  }
  if (!isFromRelay(event)) return;
  let costBytes = 0;
  if (event.kind === LinkEventKind.Frame || event.kind === LinkEventKind.RepairData) {
    if (isFirstCopy) costBytes = -Math.trunc((event.frame.length + packetBytes) / shareDivisor);
    else if (event.kind === LinkEventKind.Frame && event.header.messageCount > 0 && !isReplayed && !core.config.hasLiveBackup && !core.relays.some(({ link }) => link?.hasFeed && link.isCurrent)) {
      costBytes = event.frame.length + packetBytes;
    }
  }
  core.config.budget.recordFrame(core.now, getRelayKey(core, relay), costBytes);
}

function getAdmissionRetryDelay(waited: Duration): Duration {
  return Math.max(minResponseTimeout, Math.trunc(waited / admissionRetryDivisor));
}

/** Decides whether the suspect's fault, which has lasted from since, may cause one dial. searchLength is that of spendDial. */
function admitSuspicion(core: Core, suspect: RelayState, since: Time, searchLength = 0): Admission {
  const { budget } = core.config;
  if ((core.order.hasMissing && core.start.isFixed) || core.order.latest.hasReplacedKey || core.start.needsSecondAck || core.end) return "granted";
  if ((suspect.link?.isAwaitingResponse ?? true) && budget.exemptDial(core.now, getRelayKey(core, suspect))) return "exempt";
  if (budget.spendDial(core.now, searchLength)) return "granted";
  const maxDelay = getRetentionTime(core.timing.epochLength) / admissionDelayDivisor;
  if (core.pollDeadline(since + (searchLength > 0 ? Math.min(maxDelay, getMaxRotationDelay(core)) : maxDelay))) {
    budget.chargeDial(core.now);
    return "granted";
  }
  core.pollDeadline(core.now + getAdmissionRetryDelay(core.now - since));
  return "refused";
}

/**
 * Returns isNeeded unless the budget refuses the backup. An exemption ends when the primary's relay is heard on any link before a
 * backup has answered, so the end of the client's own outage does not complete a dial for each subscription.
 */
export function admitLiveBackup(core: Core, isNeeded: boolean): boolean {
  if (!isNeeded) {
    core.feeds.backupRequest = undefined;
    return false;
  }
  const { primary } = core;
  const request = openBackupRequest(core);
  if (core.config.hasLiveBackup || primary.hasEvidence || findLiveBackup(core)) {
    request.admission = "granted";
  } else if (request.admission === "refused" || (request.admission === "exempt" && core.config.budget.isHeardSince(getRelayKey(core, primary), request.admittedAt))) {
    request.admission = replaceSilentLink(core, request) ? "refused" : admitSuspicion(core, primary, request.neededSince);
    request.admittedAt = core.now;
  }
  if (request.admission === "refused") core.loss.currentAt = undefined; // The backlog of a later backup is not the primary's loss.
  return request.admission !== "refused";
}

function openBackupRequest(core: Core): BackupRequest {
  return (core.feeds.backupRequest ??= { neededSince: core.now, admission: "refused", admittedAt: distantPast });
}

/**
 * Redials a primary whose relay answers on the client's other links again, and reports whether the backup must wait for that. The
 * likely cause is TCP's backoff. A backup would cost a second dial, and the backlog twice.
 */
function replaceSilentLink(core: Core, request: BackupRequest): boolean {
  const { primary } = core;
  const { link } = primary;
  if (request.redialedAt === undefined) {
    if (!link?.isAwaitingPong || link.fault !== Fault.Silence || link.hasBacklog) return false;
    const [{ budget }, relayKey] = [core.config, getRelayKey(core, primary)];
    if (!budget.isHeardSince(relayKey, link.requestedAt) || !budget.hasRecentOutage(relayKey)) return false;
    if (admitSuspicion(core, primary, request.neededSince) === "refused") return true;
    closeLink(core, primary);
    primary.redialAt = request.redialedAt = core.now;
    ensureFeed(core, primary);
  }
  return primary.link ? !isOverdue(core, primary.link, primary.link.requestedAt) : !core.pollDeadline(request.redialedAt + minResponseTimeout);
}

/** Reports whether a backup may be dialed for a live feed. The first of a search is covered by admitLiveBackup. */
export function admitHedge(core: Core): boolean {
  const overdue = core.backups.find((relay) => isFeedOverdue(core, relay));
  return !overdue?.link || admitSuspicion(core, overdue, overdue.link.requestedAt) !== "refused";
}

/** Reports whether a backup that has been failing from since may be replaced. */
export function admitRotation(core: Core, backup: RelayState, since: Time): boolean {
  return backup.hasEvidence || admitSuspicion(core, backup, since, core.relays.length) !== "refused";
}

/**
 * Precedes a tick of the relay's link. It keeps a live link whose replacement the budget does not cover, and a dial in the client's
 * own queue, whose replacement would only join the end of that.
 */
export function deferTimeout(core: Core, relay: LinkedRelay): void {
  const { link } = relay;
  if (!link.isLive || !link.isAwaitingResponse || core.now < link.getTimeoutTime()) return;
  const waited = core.now - link.requestedAt;
  const searchLength = relay === core.primary && findLiveBackup(core) ? 1 : 0; // The stream does not wait for this dial.
  if (link.isQueued || admitSuspicion(core, relay, link.requestedAt, searchLength) === "refused") link.congestedTimeout = waited + getAdmissionRetryDelay(waited);
  else if (relay === core.primary) openBackupRequest(core).redialedAt ??= core.now;
}
