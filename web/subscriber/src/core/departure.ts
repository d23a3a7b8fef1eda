// A relay that has left the route completes its live feed, and may be the only one that retains the backlog. It is in
// Core.departed, and neither primary nor backup, while that feed is of use.

import type { RelayId } from "./event.js";
import { type LinkEvent, LinkEventKind } from "./link_event.js";
import { acceptEvent } from "./order.js";
import { closeLink, type LinkedRelay, RelayState } from "./relays.js";
import { repairTimeout } from "./repair.js";
import type { Core } from "./state.js";

/** Keeps the relay's link if that has a feed. */
export function departRelay(core: Core, relay: RelayState): void {
  if (!relay.hasLink() || !relay.link.hasFeed) return closeLink(core, relay);
  core.departed.set(relay.id, relay);
  relay.repair.restartTimers(core.now);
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
    if (isReplaced || core.pollDeadline(relay.repair.readyAt + repairTimeout)) closeDepartedLink(core, relay);
  }
}

export function handleDepartedEvent(core: Core, relay: LinkedRelay, event: LinkEvent): void {
  const { head } = core;
  acceptEvent(core, relay, event);
  if (event.kind === LinkEventKind.Closed) closeDepartedLink(core, relay);
  else if (core.head > head) relay.repair.restartTimers(core.now);
}
