import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { getCongestedTimeout, getMaxTimeout } from "./congestion.js";
import { Fault } from "./fault.js";
import { minResponseTimeout } from "./link.js";
import type { Mode } from "./link_event.js";
import { closeLink, demoteBackup, isOverdue, maxBackupLinks, type RelayState } from "./relays.js";
import type { Core } from "./state.js";

/**
 * Bounds the dials of a search for a slow stream's feed, until a heartbeat is overdue. It covers a route of seven relays. A sudden
 * congestion looks like a partition at first, and a crowd that dials every relay then spreads it to their hosts.
 */
const slowSearchWidth = 6;

/** Paces one pass over the relays for a live feed or a repair. It tries as many relays at once as have failed it. */
export class Search {
  /** The relays whose answer can be expected soon. */
  pendingCount = 0;

  /** failedCount is the number of overdue or exhausted backups. */
  constructor(readonly failedCount = 0) {}

  get needsRelay(): boolean {
    return this.pendingCount < Math.max(this.failedCount, 1);
  }
}

export function startSearch(core: Core, hasFailed: (core: Core, relay: RelayState) => boolean): Search {
  return new Search(core.backups.filter((relay) => hasFailed(core, relay)).length);
}

export function isFeedOverdue(core: Core, { link }: RelayState): boolean {
  return link !== undefined && link.isLive && !link.hasFeed && isOverdue(core, link, link.requestedAt);
}

/** Leaves out the slow answer of an open link, which may mean a congested path. */
export function hasFailedRepair(core: Core, { link, repair }: RelayState): boolean {
  if (repair.exhaustedUntil > core.head || repair.failedUntil > core.head) return true;
  return link !== undefined && repair.requests.length > 0 && !link.isOpen && isOverdue(core, link, repair.progressAt);
}

/**
 * A subscriber that hears no relay exceeds maxBackupLinks only once, or it would start a handshake with each when its own path
 * returns. One that hears relays late never does.
 */
export function mayExceedLinkLimit(core: Core, relay: RelayState, mode: Mode, pass: Search): boolean {
  if (pass.failedCount < maxBackupLinks || getCongestedTimeout(core) > 0 || core.feeds.primaryFault === Fault.Late || core.heardAt < relay.dialedAt) return false;
  if (mode.start === Start.REPAIR_ONLY) return core.pollDeadline(core.repairedAt + minResponseTimeout);
  if (core.relays.filter((other) => other.hasLink()).length <= slowSearchWidth || core.order.isBusy) return true;
  return core.pollDeadline(core.order.latest.publishedAtMicros + getMaxTimeout(core) - core.timing.clockOffset);
}

/** Puts the backups that a live one has overtaken behind the others, so that the next search starts with untried relays. */
export function demoteOverdueBackups(core: Core): void {
  for (const relay of core.backups) {
    if (isFeedOverdue(core, relay)) demoteBackup(core, relay);
  }
}

/** Returns to maxBackupLinks open links, once one is unused or would duplicate a repair that has begun to arrive. */
export function closeExcessBackups(core: Core): void {
  for (;;) {
    const open = core.backups.filter((relay) => relay.isOpen);
    if (open.length <= maxBackupLinks) return;
    const repairing = open.filter(({ link }) => !link?.isLive);
    const duplicating = repairing.filter(({ dialedAt }) => core.repairedAt > dialedAt).sort((first, second) => first.heardAt - second.heardAt);
    const closed = repairing.find(({ repair }) => repair.requests.length === 0) ?? duplicating[0];
    if (!closed) return;
    closeLink(core, closed);
  }
}
