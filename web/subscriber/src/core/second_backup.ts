import type { Time } from "../time.js";
import { Fault } from "./fault.js";
import { getRotationDelay, holdsBacklog, isOnlyBacklogFeed, minLiveTime, retireBackup } from "./feeds.js";
import { demoteBackup, type LinkedRelay } from "./relays.js";
import { hasFailedRepair } from "./search.js";
import type { Core } from "./state.js";
import { admitRotation } from "./suspicion.js";

/** Keeps two live feeds for `hasLiveBackup` while the primary supplies none, and for `needsSuccessor`. */
export interface SecondBackupState {
  readonly neededSince: Time;
  failingSince: Time | undefined;
  /** Counts consecutive second backups that had a fault. */
  rotationCount: number;
}

/**
 * Reports whether a second backup is to be live. It waits `minLiveTime`, so a fault that reaches every link in turn costs no
 * dial, and one that alternates exceeds no frame limit.
 */
export function maintainSecondBackup(core: Core, isPrimaryResponsive: boolean): boolean {
  if (!core.feeds.needsSuccessor && !needsSecondBackup(core, isPrimaryResponsive)) {
    core.feeds.secondBackup = undefined;
    return false;
  }
  const state = (core.feeds.secondBackup ??= { neededSince: core.now, failingSince: undefined, rotationCount: 0 });
  if (!core.feeds.needsSuccessor && !core.pollDeadline(state.neededSince + minLiveTime)) return false;
  rotateSecondBackup(core, state);
  return true;
}

/**
 * Requires a backup without a fault, which shows that the publisher and the subscriber's path work. It is false for a late
 * primary, whose feed still uses that path, and while a repair needs the link for a further relay.
 */
function needsSecondBackup(core: Core, isPrimaryResponsive: boolean): boolean {
  const fault = core.feeds.primaryFault;
  if (!core.config.hasLiveBackup || !core.start.isFixed || (isPrimaryResponsive && (fault === Fault.None || fault === Fault.Late))) return false;
  if (core.order.hasMissing && core.backups.some((relay) => hasFailedRepair(core, relay))) return false;
  return core.backups.some(({ link }) => link?.hasFeed && link.fault === Fault.None);
}

/** Has its own backoff, which must not delay the replacement of the first backup. */
function rotateSecondBackup(core: Core, state: SecondBackupState): void {
  const backup = findSecondBackup(core);
  if (!backup?.link.isFailing || holdsBacklog(core, backup) || isOnlyBacklogFeed(core, backup)) {
    state.failingSince = undefined;
    if (backup?.link.isCurrent) state.rotationCount = 0;
    return;
  }
  state.failingSince ??= core.now;
  if (core.relays.length > 3 && core.pollDeadline(state.failingSince + getRotationDelay(core, state.rotationCount)) && admitRotation(core, backup, state.failingSince)) {
    state.failingSince = undefined;
    state.rotationCount++;
    demoteBackup(core, backup);
    retireBackup(core, backup);
  }
}

export function findSecondBackup(core: Core): LinkedRelay | undefined {
  return core.backups.filter((relay) => relay.hasLink()).filter(({ link }) => link.hasFeed)[1];
}
