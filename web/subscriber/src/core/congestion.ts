// A relay that has failed answers promptly or never, so a slow answer is the sign of a congested host or path. A further
// handshake then delays those in progress, and a timeout wastes one. A page does not see its TCP connections open.

import { distantPast, type Duration, getHeartbeatInterval } from "../time.js";
import { getHead } from "../wire/header.js";
import type { RelayId } from "./event.js";
import { handshakeRoundTrips, minResponseTimeout } from "./link.js";
import { isFromRelay, type LinkEvent, LinkEventKind } from "./link_event.js";
import type { LinkedRelay } from "./relays.js";
import type { Core } from "./state.js";
import { getRelayKey } from "./suspicion.js";

/** Allows for a handshake whose packets are sent four times. */
const congestedRoundTrips = 4 * handshakeRoundTrips;
/** The number of unanswered dials that the congestion outlasts once a second relay has shown it. */
const confirmedTimeoutCount = 3;

/** What slow answers have shown. */
export class CongestionState {
  /** The longest of them, halved by each prompt answer. It applies until expiresAt. */
  roundTrip: Duration = 0;
  expiresAt = distantPast;
  /** Gave the answer that set expiresAt, while the latest signed frame was that of publishedAtMicros. */
  witness: RelayId = 0;
  publishedAtMicros = 0;
}

/** Returns the time for which a relay can conceal an idle stream anyway. */
export function getMaxTimeout({ timing }: Core): Duration {
  return getHeartbeatInterval(timing.epochLength) + timing.deadline;
}

/** Reports whether slow answers lengthen the timeouts. */
export function isCongested({ congestion, now }: Core): boolean {
  return congestion.roundTrip > minResponseTimeout && now < congestion.expiresAt;
}

/** Returns how long a handshake may take on a congested path, or 0. */
export function getCongestedTimeout(core: Core): Duration {
  if (!isCongested(core)) return 0;
  core.pollDeadline(core.congestion.expiresAt);
  return Math.min(congestedRoundTrips * core.congestion.roundTrip, getMaxTimeout(core));
}

/** Precedes the link's step for event. */
export function measureAnswer(core: Core, relay: LinkedRelay, event: LinkEvent): void {
  const { link } = relay;
  const elapsed = core.now - link.requestedAt;
  if (event.kind === LinkEventKind.Ack && !link.isOpen && !event.isStalled) core.config.budget.recordHandshake(getRelayKey(core, relay), elapsed);
  if (event.kind === LinkEventKind.Tick) link.congestedTimeout = getCongestedTimeout(core);
  else if (event.kind === LinkEventKind.Ack && !link.isOpen) recordRoundTrip(core, relay, Math.trunc(elapsed / handshakeRoundTrips));
  else if (event.kind === LinkEventKind.Ack && link.isAwaitingResponse) recordRoundTrip(core, relay, elapsed);
  else if (link.isAwaitingPong && (event.kind === LinkEventKind.Pong || (elapsed > minResponseTimeout && isFromRelay(event)))) recordRoundTrip(core, relay, elapsed);
}

/**
 * Ignores a slow answer beside a link that owes none. One relay cannot prolong the congestion unless the head reaches a new frame,
 * and a prompt answer of another ends it.
 */
function recordRoundTrip(core: Core, relay: LinkedRelay, roundTrip: Duration): void {
  const state = core.congestion;
  const { publishedAtMicros } = core.order.latest;
  if (core.now >= state.expiresAt || (roundTrip <= minResponseTimeout && relay.id !== state.witness)) [state.roundTrip, state.expiresAt] = [0, distantPast];
  if (roundTrip <= minResponseTimeout) {
    state.roundTrip = Math.trunc(state.roundTrip / 2);
    return;
  }
  if (core.relays.some((other) => other !== relay && other.isOpen && !other.link?.isAwaitingResponse)) return;
  state.roundTrip = Math.max(state.roundTrip, roundTrip);
  if (relay.id === state.witness && (publishedAtMicros === state.publishedAtMicros || core.head < getHead(core.order.latest))) return;
  const duration = getMaxTimeout(core) * (relay.id !== state.witness && core.now < state.expiresAt ? confirmedTimeoutCount : 1);
  Object.assign(state, { expiresAt: Math.max(state.expiresAt, core.now + duration), witness: relay.id, publishedAtMicros });
}
