import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { windowEpochs } from "../rules.js";
import { distantPast, getBackoff, getHeartbeatInterval, millisecond, second, type Time } from "../time.js";
import type { Sequence } from "../wire/sequence.js";
import { getCongestedTimeout } from "./congestion.js";
import { departRelay, redialDepartedRelay, takeRelay } from "./departure.js";
import { recordDetachedBacklog } from "./detached_backlog.js";
import { startDrain } from "./end.js";
import { ActionKind, type RelayId, type Route } from "./event.js";
import { ensureFeed } from "./feeds.js";
import { defaultConnectTimeout, Link } from "./link.js";
import type { Mode } from "./link_event.js";
import { startLossRecord } from "./loss.js";
import { keepOutdatedFeed } from "./outdated_feed.js";
import { isFeedRedundant, isRedialDue } from "./redundancy.js";
import { forgetRepairFailures, recordRepairFailure, RepairState } from "./repair.js";
import { mayExceedLinkLimit, Search } from "./search.js";
import { resetStart } from "./start.js";
import type { Core } from "./state.js";
import { admitHedge } from "./suspicion.js";

/** One backup, and one more while that is slow or lacks a batch. More would multiply the load of a subscriber that is itself the cause. */
export const maxBackupLinks = 2;
const firstRedialDelay = 100 * millisecond;
/** This, or a twentieth of an epoch if that is less, bounds the time between dials of the primary. */
const maxRedialDelay = 5 * second;
/** Bounds the growth of the connect timeout, which lets a very slow path connect in the end. */
export const maxTimeoutFactor = 3;

export class RelayState {
  /** Undefined while there is no connection or dial. */
  link: Link | undefined;
  dialedAt = distantPast;
  heardAt = distantPast;
  /** Congestion cannot explain the relay's last fault. */
  hasEvidence = false;
  /** Counts consecutive links that failed early. */
  failureCount = 0;
  redialAt = distantPast;
  /** What the last link has told the relay. It does not tell that again before redundantAt. */
  isRedundant = false;
  redundantAt = distantPast;
  /** The last use as a backup. */
  neededAt = distantPast;
  /** The number of recent clean periods. */
  idleCloseCount = 0;
  repair = new RepairState();
  /** The relay has shown its last head of the closed stream. */
  hasAnswered = false;
  /** False from the redial of a departed relay until it advances the head. */
  mayRedial = false;
  /** A departed relay has done so, or no relay was reachable, during its present timeout. */
  mayRepeatTimeout = false;
  /** The position at which the backup's link failed in a backlog. */
  detachedHead: Sequence | undefined;
  /** The relay has acknowledged the subscription with no head proof or a restored one, before its start. */
  hasNoProof = false;
  /** It has done so with another proof. */
  hasProof = false;
  /** Adds to hasNoProof that the relay has shown a proof that failed verification. */
  hasInvalidProof = false;

  constructor(readonly id: RelayId) {}

  get isOpen(): boolean {
    return this.link?.isOpen ?? false;
  }

  hasLink(): this is LinkedRelay {
    return this.link !== undefined;
  }
}

export type LinkedRelay = RelayState & { link: Link };

/** Keeps the links and the order of the relays that remain. */
export function setRoute(core: Core, route: Route): void {
  if (route.hasNewPublisherKey && !core.start.isFixed) resetStart(core);
  if (route.hasNewPublisherKey && core.order.latest.runId !== 0n) core.order.latest = { ...core.order.latest, hasReplacedKey: true };
  const relays: RelayState[] = [];
  const closedFeeds: RelayId[] = [];
  for (const relay of core.relays) {
    if (relay.link) relay.link.timing = route.timing;
    if (!route.relays.includes(relay.id)) departRelay(core, relay);
    else if (route.hasNewKeys && !keepOutdatedFeed(core, relay, route)) {
      if (relay.link?.isLive) closedFeeds.push(relay.id);
      closeLink(core, relay);
    } else relays.push(relay);
  }
  for (const relay of core.departed.values()) {
    if (route.hasNewKeys && !keepOutdatedFeed(core, relay, route)) redialDepartedRelay(core, relay);
  }
  for (const id of route.relays) {
    if (!relays.some((relay) => relay.id === id)) relays.push(takeRelay(core, id));
  }
  const primaryId = route.relays[0] ?? 0;
  core.relays = [...relays.filter(({ id }) => id === primaryId), ...relays.filter(({ id }) => id !== primaryId)];
  if (!route.lastRun || !core.route.lastRun) core.end = undefined;
  core.route = route;
  if (route.lastRun) startDrain(core);
  if (core.loss.relay === 0 || primaryId !== core.loss.relay) startLossRecord(core, primaryId);
  // Nothing else dials during a pause, and a relay keeps the backlog of a closed feed only in free memory.
  for (const relay of core.relays) {
    if (core.isPaused && closedFeeds.includes(relay.id)) ensureFeed(core, relay);
  }
}

/** Dials relay in mode unless it has a link. Returns false while the relay may not be dialed. */
export function ensureLink(core: Core, relay: RelayState, mode: Mode, pass = new Search()): relay is LinkedRelay {
  if (!relay.link) {
    if (!isRedialDue(core, relay, mode)) return false;
    if (relay !== core.primary && !core.end && !mayExceedLinkLimit(core, relay, mode, pass) && !reserveBackupLink(core, mode)) return false;
    if (relay !== core.primary && !core.end && mode.start !== Start.REPAIR_ONLY && !admitHedge(core)) return false;
    dialRelay(core, relay, mode);
  }
  relay.neededAt = core.now;
  return true;
}

export function dialRelay(core: Core, relay: RelayState, mode: Mode): void {
  if (core.now - relay.neededAt > windowEpochs * core.timing.epochLength) relay.idleCloseCount = 0;
  const timeout = defaultConnectTimeout * Math.min(1 + Math.trunc(relay.failureCount / 2), maxTimeoutFactor);
  relay.link = new Link(core.now, core.timing, mode, timeout);
  relay.dialedAt = core.now;
  relay.isRedundant = isFeedRedundant(core, relay, mode);
  core.emitAction({ kind: ActionKind.Dial, relay: relay.id, mode, isRedundant: relay.isRedundant });
  relay.neededAt = core.now;
}

/** Returns true when another backup may be dialed. At the limit it closes an unused link or, for a live feed, any that only repairs. */
function reserveBackupLink(core: Core, mode: Mode): boolean {
  const linked = core.backups.filter((relay) => relay.hasLink());
  if (linked.length < maxBackupLinks) return true;
  const repairing = linked.filter(({ link }) => !link.isLive);
  const replaced = repairing.findLast(({ repair }) => repair.requests.length === 0) ?? (mode.start === Start.REPAIR_ONLY ? undefined : repairing[0]);
  if (replaced) closeLink(core, replaced);
  return replaced !== undefined;
}

/** Reports whether link has taken unusually long to answer. */
export function isOverdue(core: Core, link: Link, waitingSince: Time): boolean {
  const { isFixed, hedgeAt } = core.start;
  if (!isFixed && hedgeAt !== undefined && !core.pollDeadline(hedgeAt)) return false;
  if (link.isQueued) return core.pollDeadline(waitingSince + link.connectTimeout / 2);
  return core.pollDeadline(waitingSince + Math.max(link.responseTimeout, link.isOpen ? 0 : getCongestedTimeout(core)));
}

export function closeLink(core: Core, relay: RelayState): void {
  if (!relay.link) return;
  relay.link = undefined;
  relay.repair.requests = [];
  relay.repair.requestedUntil = relay.repair.exhaustedUntil;
  core.emitAction({ kind: ActionKind.Close, relay: relay.id });
}

export function demoteBackup(core: Core, backup: RelayState): void {
  core.relays = [...core.relays.filter((relay) => relay !== backup), backup];
}

/** Closes the relay's link, delays its next dial, and puts a backup behind the others. */
export function failLink(core: Core, relay: LinkedRelay): void {
  recordDetachedBacklog(core, relay);
  const wasOpen = relay.isOpen;
  let limit = Math.min(core.timing.epochLength / 20, maxRedialDelay);
  if (wasOpen && core.now - relay.dialedAt > maxRedialDelay) relay.failureCount = 0;
  if (relay !== core.primary) {
    demoteBackup(core, relay);
    limit *= core.relays.length - 1; // All backups together are dialed as often as the primary.
  }
  relay.redialAt = core.now + core.addJitter(getBackoff(firstRedialDelay, relay.failureCount, limit));
  relay.failureCount++;
  if (!relay.link.isQueued) recordRepairFailure(core, relay);
  closeLink(core, relay);
  if (wasOpen && !core.hasOpenLink) forgetRepairFailures(core);
}

/** Closes a backup after a clean period, which doubles each time that the backup is needed again. */
export function closeIdleBackups(core: Core): void {
  const { epochLength } = core.timing;
  for (const relay of core.backups) {
    if (relay.link && core.pollDeadline(relay.neededAt + getBackoff(getHeartbeatInterval(epochLength), relay.idleCloseCount, epochLength))) {
      relay.idleCloseCount++;
      relay.failureCount = 0;
      closeLink(core, relay);
    }
  }
}
