import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { distantPast } from "../time.js";
import { FrameType } from "../wire/frame.js";
import { emptyHeader, getHead } from "../wire/header.js";
import { getHigher, maxSequence } from "../wire/sequence.js";
import type { LastRun } from "./event.js";
import { ensureFeed } from "./feeds.js";
import { defaultConnectTimeout } from "./link.js";
import { type LinkEvent, LinkEventKind } from "./link_event.js";
import { reportPossibleGap, reportUncertainty, skipMissing } from "./order.js";
import { closeLink, ensureLink, type RelayState } from "./relays.js";
import { fixStart } from "./start.js";
import type { Core } from "./state.js";

/** The time without a new batch or answer after which a closed stream ends. It covers two attempts at a relay. */
const drainTimeout = 2 * defaultConnectTimeout;

export function startDrain(core: Core): void {
  if (core.end) return;
  core.end = { closedAt: core.now, progressAt: core.now };
  for (const relay of core.relays) {
    relay.hasAnswered = false;
    relay.failureCount = 0;
    relay.redialAt = distantPast;
  }
}

/** Takes the last event of a link, and reports whether it is the relay's first answer. A link that was dialed before the closure may have ended because the stream moved. */
export function recordEnd(core: Core, relay: RelayState, event: LinkEvent): boolean {
  if (!core.end || relay.dialedAt < core.end.closedAt || relay.hasAnswered || event.kind !== LinkEventKind.Closed || !event.isUnassigned) return false;
  relay.hasAnswered = true;
  core.extendDrain();
  return true;
}

/** Returns the stream's last run, with the end that the ledger has or a relay has shown. */
function findEnd({ route: { lastRun }, order: { latest } }: Core): LastRun {
  if (!lastRun) return { runId: 0n, hasEnd: false, lastSequence: 0n, uncertainBefore: 0n };
  if (lastRun.hasEnd || latest.type !== FrameType.RunEnd || latest.runId !== lastRun.runId) return lastRun;
  return { runId: lastRun.runId, hasEnd: true, lastSequence: latest.previous, uncertainBefore: latest.uncertainBefore };
}

/** Replaces maintainFeeds for a closed stream. Only the primary is asked for a backlog. While the end is unknown the others are asked for their last heads. */
export function requestEnds(core: Core): void {
  const end = findEnd(core);
  core.order.knownHead = getHigher(core.order.knownHead, end.lastSequence);
  for (const [index, relay] of core.relays.entries()) {
    if (relay.hasAnswered || (index > 0 && end.hasEnd && core.start.isFixed)) continue;
    if (relay.link && !relay.link.isLive && relay.repair.requests.length === 0) closeLink(core, relay);
    if (index === 0) ensureFeed(core, relay);
    else ensureLink(core, relay, { start: Start.NEW });
  }
}

/** Returns true when a closed stream is at its end, or nothing more arrives, and reports what may be missing. */
export function maintainDrain(core: Core): boolean {
  if (!core.end) return false;
  const { order, start } = core;
  const end = findEnd(core);
  const hasAllAnswers = core.relays.every((relay) => relay.hasAnswered);
  const isAtEnd = (end.hasEnd && core.head >= end.lastSequence) || (!core.route.lastRun && hasAllAnswers);
  const isComplete = start.isFixed ? isAtEnd && !order.hasMissing : hasAllAnswers;
  if (!isComplete && !core.pollDeadline(core.end.progressAt + drainTimeout)) return false;
  // A resumed consumer is owed what it has missed.
  if (!start.isFixed && core.config.mode.start === Start.AFTER) fixStart(core, core.config.mode.after, emptyHeader);
  if (start.isFixed) {
    skipMissing(core, getHigher(getHigher(order.knownHead, getHead(order.latest)), end.lastSequence));
    if (end.hasEnd) reportUncertainty(core, end.lastSequence, end.uncertainBefore, maxSequence);
    else reportPossibleGap(core, core.head, maxSequence);
  }
  return true;
}
