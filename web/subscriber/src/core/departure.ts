// A relay that has left the route completes its live feed, and may be the only one that retains the backlog. It is in
// Core.departed, and neither primary nor backup, until it has completed that feed or fails to advance the head.

import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { ActionKind, type RelayId } from "./event.js";
import { defaultConnectTimeout, Link } from "./link.js";
import { type LinkEvent, LinkEventKind, type Mode } from "./link_event.js";
import { acceptEvent } from "./order.js";
import { closeLink, type LinkedRelay, RelayState } from "./relays.js";
import { RepairState, repairTimeout } from "./repair.js";
import type { Core } from "./state.js";

/** Keeps the relay's link if that is live. A disconnection causes an early grant, so the feed may be between two links. */
export function departRelay(core: Core, relay: RelayState): void {
  if (!relay.link && core.start.isFixed && (relay === core.primary || relay.detachedHead)) return redialDepartedRelay(core, relay);
  if (!relay.hasLink() || !relay.link.isLive) return closeLink(core, relay);
  core.departed.set(relay.id, relay);
  relay.mayRedial = true;
  relay.repair.restartTimers(core.now);
}

/** Replaces the relay's link with a feed from the head, which verifies with the current keys. */
export function redialDepartedRelay(core: Core, relay: RelayState): void {
  if (!core.start.isFixed) return closeDepartedLink(core, relay);
  const mode: Mode = { start: Start.AFTER, after: core.head };
  core.departed.set(relay.id, Object.assign(relay, { link: new Link(core.now, core.timing, mode, defaultConnectTimeout) }));
  relay.mayRedial = relay.hasAdvancedHead = false;
  relay.repair = new RepairState();
  relay.repair.restartTimers(core.now);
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
  const relay = core.departed.get(id);
  core.departed.delete(id);
  return relay ?? new RelayState(id);
}

/** Closes the feeds that have stopped advancing the head, and all once the primary continues from there. */
export function maintainDeparted(core: Core): void {
  for (const relay of core.departed.values()) {
    const primary = core.relays[0]?.link;
    const isReplaced = primary?.isDelivering && !core.order.hasMissing;
    const hasTimedOut = !isReplaced && core.pollDeadline(relay.repair.readyAt + repairTimeout);
    if (hasTimedOut && relay.hasAdvancedHead) {
      redialDepartedRelay(core, relay);
      core.pollDeadline(core.now + repairTimeout);
    } else if (hasTimedOut || isReplaced) closeDepartedLink(core, relay);
  }
}

export function handleDepartedEvent(core: Core, relay: LinkedRelay, event: LinkEvent): void {
  const { head } = core;
  relay.link.step(core.now, event); // Its faults do not count, but the relay may join the route again.
  acceptEvent(core, relay, event);
  if (event.kind === LinkEventKind.Closed) {
    if (relay.mayRedial && !event.isUnassigned) redialDepartedRelay(core, relay);
    else closeDepartedLink(core, relay);
  } else if (core.head > head) {
    relay.mayRedial = relay.hasAdvancedHead = true;
    relay.repair.restartTimers(core.now);
  }
}
