// A relay that has left the route completes its live feed, and may be the only one that retains the backlog. It is in
// Core.departed, and neither primary nor backup, until it has completed that feed or fails to advance the head.

import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { getBackoff } from "../time.js";
import { ActionKind, type RelayId } from "./event.js";
import { defaultConnectTimeout, Link, minResponseTimeout } from "./link.js";
import { type LinkEvent, LinkEventKind, type Mode } from "./link_event.js";
import { acceptEvent } from "./order.js";
import { closeLink, type LinkedRelay, RelayState } from "./relays.js";
import { RepairState, repairTimeout } from "./repair.js";
import type { Core } from "./state.js";

/** Bounds Core.former. It exceeds the relays of a stream. */
const maxFormerCount = 32;

/** Keeps the relay's link if that is live. A disconnection causes an early grant, so the feed may be between two links. */
export function departRelay(core: Core, relay: RelayState): void {
  if (!relay.link && core.start.isFixed && (relay === core.primary || relay.detachedHead)) return redialDepartedRelay(core, relay);
  if (!relay.hasLink() || !relay.link.isLive) {
    core.former = [...core.former, relay.id].slice(-maxFormerCount);
    core.formerLeftAt = core.now;
    return closeLink(core, relay);
  }
  core.departed.set(relay.id, relay);
  relay.mayRedial = true;
  relay.repair.restartTimers(core.now);
}

/** Precedes a gap. A primary may have concealed a batch until every relay that has it had left. */
export function recallFormerBackups(core: Core): void {
  for (const id of core.former.splice(0)) {
    redialDepartedRelay(core, new RelayState(id));
    core.pollDeadline(core.now + repairTimeout);
  }
}

/** Replaces the relay's link with a feed from the head, which verifies with the current keys. */
export function redialDepartedRelay(core: Core, relay: RelayState): void {
  if (!core.start.isFixed) return closeDepartedLink(core, relay);
  relay.mayRedial = relay.mayRepeatTimeout = false;
  relay.failureCount = 0;
  relay.repair = new RepairState();
  relay.repair.restartTimers(core.now);
  replaceDepartedLink(core, relay);
}

function replaceDepartedLink(core: Core, relay: RelayState): void {
  const mode: Mode = { start: Start.AFTER, after: core.head };
  core.departed.set(relay.id, Object.assign(relay, { link: new Link(core.now, core.timing, mode, defaultConnectTimeout) }));
  core.emitAction({ kind: ActionKind.Dial, relay: relay.id, mode });
}

export function closeDepartedLink(core: Core, relay: RelayState): void {
  core.departed.delete(relay.id);
  closeLink(core, relay);
}

export function closeDepartedLinks(core: Core): void {
  for (const relay of core.departed.values()) closeDepartedLink(core, relay);
}

/** Returns the state of a relay that joins the route. */
export function takeRelay(core: Core, id: RelayId): RelayState {
  core.former = core.former.filter((former) => former !== id);
  const relay = core.departed.get(id);
  if (relay?.link.isClosed) {
    closeDepartedLink(core, relay);
    return new RelayState(id);
  }
  core.departed.delete(id);
  return relay ?? new RelayState(id);
}

/** Closes the feeds that have stopped advancing the head, and all once the primary continues from there. */
export function maintainDeparted(core: Core): void {
  const { latest, isLatestPending } = core.order;
  if (core.former.length > 0 && !isLatestPending && latest.publishedAtMicros > core.formerLeftAt + core.timing.clockOffset) core.former = [];
  for (const relay of core.departed.values()) {
    const primary = core.relays[0]?.link;
    const isReplaced = primary?.isDelivering && !core.order.hasMissing;
    if (core.relays[0]?.failureCount && !core.hasOpenLink) relay.mayRepeatTimeout = true;
    const hasTimedOut = core.now >= relay.repair.readyAt + repairTimeout;
    if (isReplaced || (hasTimedOut && !relay.mayRepeatTimeout)) {
      closeDepartedLink(core, relay);
      continue;
    }
    if (hasTimedOut) redialDepartedRelay(core, relay);
    else if (relay.link.isClosed && core.pollDeadline(relay.redialAt)) replaceDepartedLink(core, relay);
    core.pollDeadline(relay.repair.readyAt + repairTimeout);
  }
}

export function handleDepartedEvent(core: Core, relay: LinkedRelay, event: LinkEvent): void {
  const { head } = core;
  relay.link.step(core.now, event); // Its faults do not count, but the relay may join the route again.
  acceptEvent(core, relay, event);
  if (event.kind === LinkEventKind.Closed) {
    if (event.isUnassigned) return closeDepartedLink(core, relay);
    if (relay.mayRedial) return redialDepartedRelay(core, relay);
    // The driver keeps the ended link, which has the relay's endpoint.
    relay.redialAt = core.now + core.addJitter(getBackoff(minResponseTimeout, relay.failureCount++, repairTimeout / 4));
  } else if (core.head > head) {
    relay.mayRedial = relay.mayRepeatTimeout = true;
    relay.repair.restartTimers(core.now);
  }
}
