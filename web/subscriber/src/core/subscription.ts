// The port of internal/stream/subscribercore, file by file, without what only auditors and clients with many subscriptions use.
// It reads no clock and opens no socket.

import { distantFuture, type Time } from "../time.js";
import { emptyHeader } from "../wire/header.js";
import { getGeneration, getHigher, getMaxGeneration } from "../wire/sequence.js";
import { measureAnswer } from "./congestion.js";
import { closeDepartedLinks, handleDepartedEvent, maintainDeparted } from "./departure.js";
import { promoteResumedBackup } from "./detached_backlog.js";
import { maintainDrain, recordEnd, requestEnds, startDrain } from "./end.js";
import { type Action, ActionKind, type Event, EventKind } from "./event.js";
import { Fault } from "./fault.js";
import { maintainFeeds, updatePrimaryHealth } from "./feeds.js";
import { isFromRelay, type LinkEvent, LinkEventKind } from "./link_event.js";
import { emitClaim, recordPrimaryFault, settleLoss } from "./loss.js";
import { acceptEvent, reportPossibleGap, requestHigherRun } from "./order.js";
import { admitLinkEvent } from "./outdated_feed.js";
import { updateRedundancy } from "./redundancy.js";
import { closeIdleBackups, closeLink, failLink, type RelayState, setRoute } from "./relays.js";
import { expireRepairs, maintainRepairs, recordRepairProgress } from "./repair.js";
import { closeExcessBackups } from "./search.js";
import { considerRecordedEnd, considerStart, getMaxSequence, maintainStart } from "./start.js";
import { Core } from "./state.js";
import { deferTimeout, recordActivity } from "./suspicion.js";

/** Handles one event. Events only update state; reconcileLinks then derives the links, modes and requests that it calls for. */
export function stepCore(core: Core, now: Time, event: Event): Action[] {
  if (core.hasEnded) return [];
  core.now = now;
  core.wakeAt = distantFuture;
  core.actions = [];
  settleLoss(core);
  handleEvent(core, event);
  if (!core.isPaused && !core.hasEnded) reconcileLinks(core);
  return core.actions;
}

function handleEvent(core: Core, event: Event): void {
  switch (event.kind) {
    case EventKind.Route:
      if (event.route.hasNewStream) leaveStream(core);
      setRoute(core, event.route);
      return handleEvent(core, { kind: EventKind.Tick }); // The link of a relay that returns to the route has had no ticks.
    case EventKind.Link: {
      const departed = core.departed.get(event.relay);
      const relay = core.relays.find(({ id }) => id === event.relay);
      let admitted = admitLinkEvent(core, departed ?? relay, event.link);
      if (!admitted) return;
      // No later run could number above such a frame. This host's clock may be the cause.
      if ("header" in admitted && getGeneration(admitted.header.firstSequence) > getMaxGeneration(core.now + core.timing.clockOffset)) {
        admitted = { kind: LinkEventKind.Closed, header: emptyHeader, isUnassigned: false };
      }
      return departed ? handleDepartedEvent(core, departed, admitted) : handleLinkEvent(core, relay, admitted);
    }
    case EventKind.Pause:
      core.isPaused = true;
      core.loss.pending = [];
      core.loss.currentAt = undefined;
      return;
    case EventKind.Resume:
      return resumeReading(core);
    case EventKind.StreamClosed:
      return startDrain(core);
    case EventKind.Close:
      return endSubscription(core);
    case EventKind.Tick:
      if (core.isPaused) return;
      for (const relay of [...core.relays]) handleLinkEvent(core, relay, { kind: LinkEventKind.Tick });
  }
}

function reconcileLinks(core: Core): void {
  maintainDeparted(core);
  if (core.relays.length > 0) {
    maintainStart(core);
    expireRepairs(core);
    if (core.end) {
      requestEnds(core);
    } else {
      maintainFeeds(core);
      closeExcessBackups(core);
    }
    maintainRepairs(core);
    closeIdleBackups(core);
    updateRedundancy(core);
    settleLoss(core);
  }
  for (const { link } of core.relays) {
    if (link) core.wakeAt = Math.min(core.wakeAt, link.getWakeTime());
  }
  if (maintainDrain(core)) endSubscription(core);
}

function handleLinkEvent(core: Core, relay: RelayState | undefined, event: LinkEvent): void {
  if (!relay?.hasLink()) return;
  measureAnswer(core, relay, event);
  if (event.kind === LinkEventKind.Tick) deferTimeout(core, relay);
  const previousFrame = relay.link.latest;
  const { fault, shouldPing } = relay.link.step(core.now, event);
  if (isFromRelay(event)) core.heardAt = relay.heardAt = core.now;
  if (shouldPing) core.emitAction({ kind: ActionKind.Ping, relay: relay.id });
  if (fault !== Fault.None) core.emitAction({ kind: ActionKind.Fault, relay: relay.id, fault });
  if (event.kind === LinkEventKind.Ack && event.recordedEnd) considerRecordedEnd(core, event.recordedEnd);
  if (!core.start.isFixed) considerStart(core, relay, event);
  const isPrimary = relay === core.primary;
  if (isPrimary) recordPrimaryFault(core, event, fault);
  else if (fault !== Fault.None) core.loss.currentAt = undefined;
  const isFirstCopy = acceptEvent(core, relay, event);
  recordActivity(core, relay, event, fault, isFirstCopy, relay.link.latest === previousFrame);
  recordRepairProgress(core, relay, event, isFirstCopy);
  promoteResumedBackup(core, relay);
  if (isPrimary) updatePrimaryHealth(core, relay.link, isFirstCopy && event.kind === LinkEventKind.Frame);
  if (event.kind === LinkEventKind.Frame) requestHigherRun(core, relay, event.header);
  if (fault !== Fault.Disconnected) return;
  if (recordEnd(core, relay, event)) closeLink(core, relay);
  else failLink(core, relay);
}

function resumeReading(core: Core): void {
  core.isPaused = false;
  core.extendDrain();
  for (const { link, repair } of [...core.relays, ...core.departed.values()]) {
    if (!link) continue;
    link.restartTimers(core.now);
    repair.restartTimers(core.now);
  }
}

function closeLinks(core: Core): void {
  for (const relay of core.relays) closeLink(core, relay);
  closeDepartedLinks(core);
}

/**
 * Forgets a stream that the name did not mean. A started subscription keeps its head, so that sequence numbers only rise, and
 * reports one gap for whatever either stream may have so far.
 */
function leaveStream(core: Core): void {
  closeLinks(core);
  const { head, now, isPaused, counters, actions, start } = core;
  const until = getMaxSequence(core);
  core.config.budget.subscriptionCount--; // The constructor counts it again.
  Object.assign(core, new Core(core.config), { now, isPaused, counters, actions });
  core.start.isFixed = start.isFixed;
  core.order.head = core.order.knownHead = head;
  if (start.isFixed) reportPossibleGap(core, 0n, getHigher(head, until));
}

function endSubscription(core: Core): void {
  closeLinks(core);
  emitClaim(core);
  core.emitAction({ kind: ActionKind.End });
  core.config.budget.subscriptionCount--;
  core.hasEnded = true;
  core.wakeAt = distantFuture;
  core.order.buffer = [];
}
