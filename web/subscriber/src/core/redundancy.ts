import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { second } from "../time.js";
import { ActionKind } from "./event.js";
import { Fault } from "./fault.js";
import type { Mode } from "./link_event.js";
import type { RelayState } from "./relays.js";
import type { Core } from "./state.js";

/**
 * Spaces a link's returns to the redundant state, so that a primary whose faults alternate with good batches cannot make it
 * exceed its relay's limit of control frames.
 */
const redundancyDelay = 4 * second;

/** Reports whether a backup's feed serves only hasLiveBackup, because another relay delivers the stream. */
export function isFeedRedundant(core: Core, relay: RelayState, mode: Mode): boolean {
  if (!core.config.hasLiveBackup || mode.start === Start.REPAIR_ONLY || relay === core.primary || core.order.hasMissing || core.order.latest.hasReplacedKey || core.end) return false;
  const delivering = core.relays.find(({ link }, index) => link?.isDelivering && (index > 0 || core.feeds.primaryFault === Fault.None));
  return delivering !== undefined && delivering !== relay;
}

/** Tells each backup whether a subscriber without a feed may displace this one. */
export function updateRedundancy(core: Core): void {
  for (const relay of core.relays) {
    if (!relay.link?.isOpen || relay.isRedundant === isFeedRedundant(core, relay, relay.link.mode)) continue;
    if (relay.isRedundant) relay.redundantAt = core.now + redundancyDelay;
    else if (!core.pollDeadline(relay.redundantAt)) continue;
    relay.isRedundant = !relay.isRedundant;
    core.emitAction({ kind: ActionKind.SetRedundant, relay: relay.id, isRedundant: relay.isRedundant });
  }
}

/** Ignores the backoff of a redundant link once its feed is needed. A full relay refuses only the former. */
export function isRedialDue(core: Core, relay: RelayState, mode: Mode): boolean {
  return (relay.isRedundant && !isFeedRedundant(core, relay, mode)) || core.pollDeadline(relay.redialAt);
}
