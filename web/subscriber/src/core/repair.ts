import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { distantPast, type Time } from "../time.js";
import { maxPendingRepairs } from "../wire/frame.js";
import { getHigher, getLower, type Sequence } from "../wire/sequence.js";
import { recallFormerBackups } from "./departure.js";
import { ActionKind } from "./event.js";
import { Fault } from "./fault.js";
import { defaultConnectTimeout } from "./link.js";
import { type LinkEvent, LinkEventKind } from "./link_event.js";
import { skipMissing } from "./order.js";
import { ensureLink, failLink, isOverdue, type LinkedRelay, type RelayState } from "./relays.js";
import { hasFailedRepair, type Search, startSearch } from "./search.js";
import type { Core } from "./state.js";

/** Bounds one request, however much it has delivered, so that a relay cannot hold the stream back by answering slowly. */
export const repairTimeout = defaultConnectTimeout;
/** Separates the starts of the two failed attempts after which a relay counts as unreachable. */
const confirmationDelay = defaultConnectTimeout;

/** What one relay has been asked for. Requests go out in sequence order, so two positions describe them. */
export class RepairState {
  /** The unanswered requests. */
  requests: { until: Sequence; sentAt: Time }[] = [];
  requestedUntil: Sequence = 0n;
  /** Up to here the relay has given all that it has, or was unreachable. A range is a gap once every relay is exhausted for it. */
  exhaustedUntil: Sequence = 0n;
  /** A relay that has supplied a missing batch is asked a second time for what it omits, which it was up to repeatedUntil. */
  hasSupplied = false;
  repeatedUntil: Sequence = 0n;
  /** Since when the relay could have answered. */
  readyAt = distantPast;
  /** The relay's last useful answer. */
  progressAt = distantPast;
  /** The first failure while messages up to failedUntil were missing. */
  failedAt = distantPast;
  failedUntil: Sequence = 0n;
  confirmAt = distantPast;
  /** True during an attempt that began after another frame arrived, so that one outage of the subscriber cannot cause both failures. */
  isConfirming = false;
  retryAt = distantPast;

  restartTimers(now: Time): void {
    this.readyAt = this.progressAt = now;
  }

  clearFailure(): void {
    this.failedAt = distantPast;
    this.failedUntil = 0n;
    this.isConfirming = false;
  }

  /** Makes the ranges above sequence due for another request. */
  forgetAbove(sequence: Sequence): void {
    this.requestedUntil = getLower(this.requestedUntil, sequence);
    this.exhaustedUntil = getLower(this.exhaustedUntil, sequence);
    for (const request of this.requests) request.until = getLower(request.until, sequence);
  }
}

export function recordRepairProgress(core: Core, relay: LinkedRelay, event: LinkEvent, isFirstCopy: boolean): void {
  const { link, repair } = relay;
  switch (event.kind) {
    case LinkEventKind.Dequeued:
      return repair.restartTimers(core.now);
    case LinkEventKind.Ack:
      if (link.fault !== Fault.Invalid) repair.restartTimers(core.now);
      return;
    case LinkEventKind.Frame: // A relay sends its feed's backlog before any answer.
      if (isFirstCopy && event.header.firstSequence <= link.backlogUntil) repair.restartTimers(core.now);
      // The feed supplies the missing range itself. The other relays are still asked.
      else if (isFirstCopy && event.header.firstSequence <= core.head) repair.readyAt = core.now;
      return;
    case LinkEventKind.RepairData:
      core.repairedAt = core.now;
      repair.hasSupplied ||= isFirstCopy;
      if (isFirstCopy && event.header.firstSequence <= core.head) repair.progressAt = core.now;
      if (isFirstCopy && event.header.firstSequence <= getHigher(core.head, repair.failedUntil)) repair.clearFailure();
      return;
    case LinkEventKind.RepairEnd:
      return completeRequest(core, relay, event.head);
  }
}

function completeRequest(core: Core, relay: LinkedRelay, relayHead: Sequence): void {
  const { repair } = relay;
  const request = repair.requests.shift();
  if (!request) return;
  repair.progressAt = core.now;
  if (relayHead < request.until) {
    repair.forgetAbove(repair.exhaustedUntil); // The later answers say nothing about this range.
    recordRepairFailure(core, relay);
  } else if (repair.hasSupplied && core.head < request.until && repair.repeatedUntil < request.until) {
    // An honest relay may lose a frame too.
    repair.repeatedUntil = getHigher(request.until, repair.requestedUntil);
    repair.forgetAbove(repair.exhaustedUntil);
  } else {
    repair.exhaustedUntil = getHigher(repair.exhaustedUntil, request.until);
  }
}

export function recordRepairFailure(core: Core, relay: LinkedRelay): void {
  const { repair } = relay;
  repair.retryAt = core.now + relay.link.responseTimeout;
  if (repair.isConfirming) {
    repair.exhaustedUntil = getHigher(repair.exhaustedUntil, repair.failedUntil);
    repair.clearFailure();
  } else if (core.order.hasMissing && repair.failedUntil <= getHigher(core.head, repair.exhaustedUntil)) {
    repair.failedAt = core.now;
    repair.confirmAt = (repair.requests[0]?.sentAt ?? core.now) + confirmationDelay;
    repair.failedUntil = core.order.knownHead;
    const other = core.relays.find((candidate) => candidate !== relay && candidate.isOpen);
    if (other) core.emitAction({ kind: ActionKind.Ping, relay: other.id });
  }
}

/** Follows the loss of the last connection: the subscriber's own path may have caused the failures. */
export function forgetRepairFailures(core: Core): void {
  for (const { repair } of core.relays) {
    repair.forgetAbove(0n);
    repair.clearFailure();
  }
}

export function expireRepairs(core: Core): void {
  for (const relay of core.relays.filter((candidate) => candidate.hasLink())) {
    const [oldest] = relay.repair.requests;
    if (!oldest || relay.link.isQueued || (relay === core.primary && !core.hasOpenLink)) continue;
    if (core.pollDeadline(oldest.sentAt + repairTimeout) && core.pollDeadline(relay.repair.readyAt + repairTimeout)) failLink(core, relay);
  }
}

/** Reports the ranges that no relay can supply. For the others it asks the backups in order, then the primary, going on while one is slow. */
export function maintainRepairs(core: Core): void {
  if (!core.start.isFixed || !core.order.hasMissing) return;
  const exhaustedUntil = core.relays.map(({ repair }) => repair.exhaustedUntil).reduce(getLower, core.order.knownHead);
  if (exhaustedUntil > core.head) recallFormerBackups(core);
  if (core.departed.size === 0) skipMissing(core, exhaustedUntil);
  const pass = startSearch(core, hasFailedRepair);
  for (const relay of [...core.backups, core.primary]) {
    if (!core.order.hasMissing || !pass.needsRelay) return;
    if (relay.repair.exhaustedUntil <= core.head && requestRepairs(core, relay, pass)) pass.pendingCount++;
  }
}

/** Returns true while an answer of the relay can be expected soon. */
function requestRepairs(core: Core, relay: RelayState, pass: Search): boolean {
  const { repair } = relay;
  if (repair.failedUntil <= core.head) {
    repair.clearFailure();
  } else if (!repair.isConfirming && repair.requests.length === 0 && core.heardAt > repair.failedAt && core.pollDeadline(repair.confirmAt)) {
    repair.isConfirming = true;
    repair.retryAt = relay.redialAt = core.now;
  }
  // The feed dials the primary anyway, and a request would delay the confirming one.
  if (relay === core.primary && !relay.isOpen && repair.failedUntil !== 0n && !repair.isConfirming) return false;
  if (!core.pollDeadline(repair.retryAt) || !ensureLink(core, relay, { start: Start.REPAIR_ONLY }, pass)) return false;
  for (const { after, until } of core.order.listMissing(repair.requestedUntil)) {
    if (repair.requests.length === maxPendingRepairs) break;
    if (repair.requests.length === 0) repair.restartTimers(core.now);
    repair.requests.push({ until, sentAt: core.now });
    repair.requestedUntil = until;
    core.emitAction({ kind: ActionKind.Repair, relay: relay.id, after, until });
  }
  return !isOverdue(core, relay.link, repair.progressAt);
}
