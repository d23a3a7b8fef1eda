// A relay may evict the backlog of a feed whose connection has ended, and only a live feed prevents that. So a
// backup that was disconnected in a backlog is asked for a feed, not a repair, once another feed has passed that backlog.
import { holdsBacklog } from "./feeds.js";
import type { LinkedRelay, RelayState } from "./relays.js";
import type { Core } from "./state.js";

/** Takes a link that has failed. It allows one attempt to resume. */
export function recordDetachedBacklog(core: Core, relay: LinkedRelay): void {
  if (relay !== core.primary && relay.link.hasFeed && relay.link.hasBacklog) relay.detachedHead = relay.link.head || undefined;
  else if (core.order.hasMissing) relay.detachedHead = undefined;
}

export function hasDetachedBacklog(core: Core, relay: RelayState): boolean {
  return relay.detachedHead === core.head && core.order.hasMissing;
}

/** Makes a backup that has resumed its backlog the live one. */
export function promoteResumedBackup(core: Core, relay: RelayState): void {
  if (relay.detachedHead === undefined || !relay.link?.hasFeed) return;
  relay.detachedHead = undefined;
  if (relay !== core.primary && holdsBacklog(core, relay)) core.relays = [core.primary, relay, ...core.backups.filter((backup) => backup !== relay)];
}
