import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { distantPast, getRetentionTime } from "../time.js";
import { acceptBranches } from "./branch.js";
import { ActionKind } from "./event.js";
import { setMode } from "./feeds.js";
import { defaultConnectTimeout } from "./link.js";
import type { LinkEvent, Mode } from "./link_event.js";
import { maxTimeoutFactor, type RelayState } from "./relays.js";
import type { Core } from "./state.js";

/** Asks each backup in turn for its branches, because no later frame shows that a feed has omitted one. */
export class BranchPoll {
  dueAt = distantPast;
  count = 0;
  /** Every backup has been asked, and has answered or failed. */
  isFirstRoundComplete = false;
  /** Has a connection that ends with its first answer or at expiresAt. That connection is not relay.link, and its failure is no fault. */
  relay: RelayState | undefined;
  expiresAt = distantPast;
}

/** Uses the longest connect timeout, so that a slow path completes a poll too. */
export function restartBranchPollTimer(core: Core): void {
  core.branchPoll.expiresAt = core.now + maxTimeoutFactor * defaultConnectTimeout;
}

/** True while a resumed subscription cannot tell which branches precede its start. */
export function needsResumeDate({ config, start }: Core): boolean {
  return (config.mode.after ?? 0n) > 0n && start.isFixed && !start.isResumeDated;
}

function pollNextBackup(core: Core): void {
  const relayId = core.route.relays[1 + (core.branchPoll.count++ % (core.relays.length - 1))];
  requestBranches(core, core.relays.find(({ id }) => id === relayId)!);
}

/** Asks every backup once within the retention time. The first round has no delays while needsResumeDate holds. */
export function maintainBranchPoll(core: Core): void {
  const poll = core.branchPoll;
  const backupCount = core.relays.length - 1;
  if (poll.relay && core.pollDeadline(poll.expiresAt)) closeBranchPoll(core);
  while (needsResumeDate(core) && !poll.relay && poll.count < backupCount && core.hasOpenLink) pollNextBackup(core);
  poll.isFirstRoundComplete ||= !poll.relay && poll.count >= backupCount;
  if (poll.relay || !core.start.isFixed || backupCount === 0 || !core.pollDeadline(poll.dueAt)) return;
  // Without an open link the search for a feed dials the backups.
  if (poll.dueAt !== distantPast && core.hasOpenLink) pollNextBackup(core);
  poll.dueAt = core.now + core.addJitter(getRetentionTime(core.timing.epochLength) / backupCount);
  core.pollDeadline(poll.dueAt);
}

/** Does nothing for a live feed, which carries the branches. */
function requestBranches(core: Core, relay: RelayState): void {
  const mode: Mode = { start: Start.REPAIR_ONLY };
  if (!relay.hasLink()) {
    core.branchPoll.relay = relay;
    restartBranchPollTimer(core);
    core.emitAction({ kind: ActionKind.Dial, relay: relay.id, mode });
    core.pollDeadline(core.branchPoll.expiresAt);
  } else if (!relay.link.isLive) setMode(core, relay, mode);
}

export function handleBranchPollEvent(core: Core, relay: RelayState, event: LinkEvent): void {
  acceptBranches(core, relay, event);
  closeBranchPoll(core);
}

export function closeBranchPoll(core: Core): void {
  const poll = core.branchPoll;
  if (poll.relay) core.emitAction({ kind: ActionKind.Close, relay: poll.relay.id });
  poll.relay = undefined;
}
