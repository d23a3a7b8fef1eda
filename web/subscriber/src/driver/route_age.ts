import type { StreamRoute } from "../generated/streamjury/v1/records_pb.js";
import { areBytesEqual } from "../wire/bytes.js";
import { Grant } from "./grant.js";

/** Compares two routes of one name. A stream that reuses a name has a greater ID. */
export function isOlderRoute(route: StreamRoute, other: StreamRoute): boolean {
  return route.streamId === other.streamId ? route.routeVersion < other.routeVersion : route.streamId < other.streamId;
}

/**
 * Gives the grant of a lagging issuer the route of held. Its ticket and payload keys serve only if the stream and its keys are
 * the same. An issuer of the previous release states no ledger time.
 */
export async function replaceOutdatedRoute(grant: Grant, held: Grant): Promise<Grant> {
  const { route, message, stream } = grant;
  const { ledgerTimeMs } = held.message;
  if (message.ledgerTimeMs === 0n || message.ledgerTimeMs > ledgerTimeMs || !isOlderRoute(route, held.route)) return grant;
  const hasSamePublisher = areBytesEqual(stream.scope, held.stream.scope) && areBytesEqual(route.publisherKey, held.route.publisherKey);
  // The issuer has started from a cache with the next service key, which the relays require.
  if (hasSamePublisher && areBytesEqual(route.previousServiceKey, held.route.serviceKey)) return grant;
  if (!hasSamePublisher || !areBytesEqual(route.serviceKey, held.route.serviceKey)) {
    throw new Error(
      `its view of the ledger is outdated: it has route version ${route.routeVersion} of stream ${route.streamId}, ` +
        `and the subscription has version ${held.route.routeVersion} of stream ${held.route.streamId}`,
    );
  }
  return Grant.decode({ ...message, route: held.route, ledgerTimeMs }, grant.receivedAt, held);
}
