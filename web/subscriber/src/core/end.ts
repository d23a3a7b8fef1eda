import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { distantPast } from "../time.js";
import { emptyHeader, getHead, isSameRun } from "../wire/header.js";
import { getHigher, maxSequence } from "../wire/sequence.js";
import { reportPendingBranches } from "./branch.js";
import { closeBranchPoll } from "./branch_poll.js";
import { ensureFeed } from "./feeds.js";
import { releaseOutput } from "./held_output.js";
import { defaultConnectTimeout } from "./link.js";
import { type LinkEvent, LinkEventKind } from "./link_event.js";
import { reportPossibleGap, skipMissing } from "./order.js";
import { closeLink, ensureLink, type RelayState } from "./relays.js";
import type { Core } from "./state.js";

/** The time without a new batch or answer after which a closed stream ends. It covers two attempts at a relay. */
const drainTimeout = 2 * defaultConnectTimeout;

/** What the links that were dialed since the stream's closure have shown of one relay. An earlier link may have ended because the stream moved. */
export class RelayEnd {
  /** The relay no longer carries the stream. */
  hasAnswered = false;
  /** A link ended otherwise. */
  hasFailed = false;
  /** The relay has acknowledged no message above the head of latest. */
  isFinal = false;
  /** Close.max_relay_count. */
  maxRelayCount = 0;
  latest = emptyHeader;
}

export function startDrain(core: Core): void {
  if (core.end) return;
  closeBranchPoll(core);
  core.end = { closedAt: core.now, progressAt: core.now };
  for (const relay of core.relays) {
    relay.end = new RelayEnd();
    relay.failureCount = 0;
    relay.redialAt = distantPast;
  }
}

/** Reports whether event is what the relay has at the stream's closure. */
export function isLastAnswer(core: Core, relay: RelayState, event: LinkEvent): boolean {
  return event.kind === LinkEventKind.Closed && event.isUnassigned && core.end !== undefined && relay.dialedAt >= core.end.closedAt;
}

/** Takes the last event of a link, and reports whether it is the relay's first answer. */
export function recordEnd(core: Core, relay: RelayState, event: LinkEvent): boolean {
  if (!core.end || relay.dialedAt < core.end.closedAt || relay.end.hasAnswered) return false;
  if (event.kind !== LinkEventKind.Closed || !event.isUnassigned) {
    relay.end.hasFailed = true;
    return false;
  }
  relay.end = { hasAnswered: true, hasFailed: false, isFinal: event.isFinal, maxRelayCount: event.maxRelayCount ?? 0, latest: event.header };
  core.extendDrain();
  return true;
}

/** Replaces maintainFeeds for a closed stream. A relay ends each live feed with its last head. Only the primary is asked for a backlog. */
export function requestEnds(core: Core): void {
  for (const relay of core.relays.filter(({ end }) => !end.hasAnswered)) {
    if (relay.link && !relay.link.isLive && relay.repair.requests.length === 0) closeLink(core, relay);
    if (relay === core.primary) ensureFeed(core, relay);
    else ensureLink(core, relay, { start: Start.NEW });
  }
}

/** Reports whether a majority of the stream's last relays has no message that the subscription does not know of. */
function isEndProven({ order, relays, route }: Core): boolean {
  const head = getHead(order.latest);
  const finalRelays = relays.filter(({ end: { isFinal, maxRelayCount, latest } }) => {
    const { sequence, runId } = getHead(latest);
    const hasCommonMajorityRelay = Math.floor(relays.length / 2) + 1 + Math.floor(maxRelayCount / 2) + 1 > maxRelayCount;
    return isFinal && hasCommonMajorityRelay && (isSameRun(latest, order.latest) || (sequence === head.sequence && runId === head.runId));
  });
  return route.isFinal === true && finalRelays.length > relays.length / 2;
}

/** Reports what may be missing and returns true, once no relay of a closed stream has more to give. */
export function maintainDrain(core: Core): boolean {
  if (!core.end) return false;
  const isProven = isEndProven(core);
  const isComplete = !core.order.hasMissing && core.relays.every(({ end }) => end.hasAnswered || (isProven && end.hasFailed));
  if (!isComplete && !core.pollDeadline(core.end.progressAt + drainTimeout)) return false;
  if (core.start.isFixed) {
    skipMissing(core, getHigher(core.order.knownHead, getHead(core.order.latest).sequence));
    reportPendingBranches(core);
    if (!isProven) reportPossibleGap(core, maxSequence);
    releaseOutput(core);
  }
  return true;
}
