// An outdated feed still verifies with the keys of an earlier route. It stays open because its buffers may have the only copy
// of a backlog, and a relay that has left may refuse a new service key's ticket.

import { getGeneration } from "../wire/sequence.js";
import { redialDepartedRelay } from "./departure.js";
import type { Route } from "./event.js";
import { type LinkEvent, LinkEventKind } from "./link_event.js";
import { closeLink, type RelayState } from "./relays.js";
import type { Core } from "./state.js";

export interface OutdatedFeed {
  /** That of the latest run at the change of keys. */
  lastGeneration: bigint;
  hasReplacedKey: boolean;
}

/** Reports whether the relay's link outlasts the new keys of route. None outlasts two changes or a revocation. */
export function keepOutdatedFeed(core: Core, { id, link }: RelayState, route: Route): boolean {
  const { latest } = core.order;
  if (!link?.hasFeed || (!core.isPaused && !core.departed.has(id)) || link.outdated || latest.runId === 0n) return false;
  link.outdated = { lastGeneration: getGeneration(latest.firstSequence), hasReplacedKey: route.hasNewPublisherKey ?? false };
  return true;
}

/**
 * Corrects the header of an outdated feed's event. If the current keys could judge the event differently, it closes or replaces the link
 * without a fault and returns undefined.
 */
export function admitLinkEvent(core: Core, relay: RelayState | undefined, event: LinkEvent): LinkEvent | undefined {
  const outdated = relay?.link?.outdated;
  if (!relay || !outdated) return event;
  if (event.kind !== LinkEventKind.Invalid && event.kind !== LinkEventKind.Ack && event.kind !== LinkEventKind.Closed) {
    if (!("header" in event)) return event;
    if (!event.header.hasReplacedKey && getGeneration(event.header.firstSequence) <= outdated.lastGeneration) {
      return { ...event, header: { ...event.header, hasReplacedKey: outdated.hasReplacedKey } };
    }
  }
  if (core.departed.has(relay.id)) redialDepartedRelay(core, relay);
  else closeLink(core, relay);
  return undefined;
}
