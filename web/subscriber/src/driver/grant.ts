import { equals } from "@bufbuild/protobuf";
import type { Route } from "../core/event.js";
import type { Grant as GrantMessage } from "../generated/streamjury/v1/issuer_pb.js";
import { type RelayEndpoint, RelayEndpointSchema, type StreamRoute } from "../generated/streamjury/v1/records_pb.js";
import type { Route as SignedRoute } from "../generated/streamjury/v1/stream_pb.js";
import type { Ticket } from "../generated/streamjury/v1/ticket_pb.js";
import { type Duration, millisecond, type Time } from "../time.js";
import { Decrypter } from "../wire/batch.js";
import { areBytesEqual } from "../wire/bytes.js";
import { PublicKey, publicKeySize } from "../wire/identity.js";
import { getPositionOrder } from "../wire/relay_order.js";
import { createStream, encodeTicket, type Stream } from "../wire/ticket.js";
import { Verifier } from "../wire/verifier.js";

/** The relays of a grant, or of a publisher's Route frame. */
export type DatedRelays = Pick<SignedRoute, "ledgerTimeMs" | "routeVersion" | "launchTimeMs" | "relays">;

/** Orders two routes of one stream by the ledger's time first, because a restore of the ledger repeats versions. */
export function isLaterRoute(route: DatedRelays, other: DatedRelays): boolean {
  return (route.ledgerTimeMs - other.ledgerTimeMs || route.routeVersion - other.routeVersion || route.launchTimeMs - other.launchTimeMs) > 0n;
}

/** An issuer's well-formed grant, with its times on the monotonic clock. */
export class Grant {
  readonly epochLength: Duration;
  /** Network time minus the monotonic clock. */
  readonly clockOffset: Duration;
  readonly renewAt: Time;
  /** When to show the long ticket: half way from the due renewal to the short ticket's expiry. */
  readonly longTicketAt: Time;
  /** When the last of the tickets expires. */
  readonly expiresAt: Time;
  readonly verifier: Verifier;
  /** By payload key ID. */
  readonly decrypters = new Map<bigint, Decrypter>();
  readonly hasNewRelays: boolean;
  private readonly hasNewStream: boolean;
  private readonly hasNewKeys: boolean;
  private readonly hasNewPublisherKey: boolean;

  private constructor(
    readonly message: GrantMessage,
    readonly route: StreamRoute,
    readonly ticket: Ticket,
    readonly stream: Stream,
    readonly receivedAt: Time,
    previous: Grant | undefined,
  ) {
    this.epochLength = Number(message.epochMs) * millisecond;
    this.clockOffset = Number(message.timeMs) * millisecond - receivedAt;
    const convertTime = (networkTimeMs: bigint) => Number(networkTimeMs) * millisecond - this.clockOffset;
    this.renewAt = convertTime(message.renewAtMs);
    this.longTicketAt = convertTime((message.renewAtMs + ticket.expiresAtMs) / 2n);
    this.expiresAt = convertTime((message.longTicket ?? ticket).expiresAtMs);

    const isNew = (name: "publisherKey" | "serviceKey") => previous !== undefined && !areBytesEqual(route[name], previous.route[name]);
    this.hasNewPublisherKey = isNew("publisherKey");
    this.hasNewStream = previous !== undefined && !areBytesEqual(stream.scope, previous.stream.scope);
    const needsNewVerifier = this.hasNewPublisherKey || this.hasNewStream || (previous !== undefined && route.formerPublishers.at(-1)?.lastGeneration !== previous.route.formerPublishers.at(-1)?.lastGeneration);
    this.hasNewKeys = needsNewVerifier || isNew("serviceKey");
    this.hasNewRelays = route.relays.length !== previous?.route.relays.length || route.relays.some((relay, position) => !equals(RelayEndpointSchema, relay, previous.route.relays[position]!));
    this.verifier = previous && !needsNewVerifier ? previous.verifier : new Verifier(stream, route.publisherKey, route.formerPublishers);

    // The issuer may no longer have the keys of a replaced secret, so they stay for the hours that this grant covers.
    const hours = new Set(message.payloadKeys.map(({ id }) => getKeyHour(id)));
    for (const [id, decrypter] of previous?.decrypters ?? []) {
      if (hours.has(getKeyHour(id))) this.decrypters.set(id, decrypter);
    }
    for (const { id, key } of message.payloadKeys) this.decrypters.set(id, new Decrypter(key.slice()));
  }

  static async decode(message: GrantMessage, receivedAt: Time, previous: Grant | undefined): Promise<Grant> {
    const { route, ticket, epochMs } = message;
    if (!ticket || route?.publisherKey.length !== publicKeySize || route.relays.length === 0 || epochMs <= 0n) {
      throw new Error("malformed grant: expected a ticket, a publisher key, relay positions and a positive epoch_ms");
    }
    const stream = await createStream(message.networkId, route);
    if (ticket.streamId !== stream.id || !(await new PublicKey(route.serviceKey).verifySignature(await encodeTicket(stream, ticket), ticket.signature))) {
      throw new Error(`malformed grant: the service key did not sign the ticket for stream ${stream.id}`);
    }
    return new Grant(message, route, ticket, stream, receivedAt, previous);
  }

  /** Returns this grant with the ticket of previous that expires last, in place of one that the relays would refuse. */
  keepLastTicket(previous: Grant): Grant {
    const ticket = previous.message.longTicket ?? previous.ticket;
    return new Grant({ ...this.message, ticket }, { ...this.route, serviceKey: previous.route.serviceKey }, ticket, this.stream, this.receivedAt, previous);
  }

  /**
   * Returns this grant with the ticket of previous, unless that one is due for renewal or outdated. Any fault causes an early
   * grant, and an auditor would show the relay no new ticket after it.
   */
  inheritTicket(previous: Grant): Grant | undefined {
    const { renewAtMs, reportRight } = previous.message;
    const hasSamePlacement = !this.hasNewStream && this.ticket.slot === previous.ticket.slot && this.ticket.bestEffort === previous.ticket.bestEffort;
    const hasSameTag = this.ticket.revocationTag === previous.ticket.revocationTag; // The previous account may be revoked.
    if (this.message.timeMs >= renewAtMs || !hasSamePlacement || !hasSameTag || !areBytesEqual(this.route.serviceKey, previous.route.serviceKey)) {
      return undefined;
    }
    const message = { ...this.message, ticket: previous.ticket, reportRight, longTicket: this.message.longTicket ?? this.ticket };
    if (renewAtMs < message.renewAtMs) message.renewAtMs = renewAtMs;
    return new Grant(message, this.route, previous.ticket, this.stream, this.receivedAt, previous);
  }

  get datedRelays(): DatedRelays {
    return { ledgerTimeMs: this.message.ledgerTimeMs, routeVersion: this.route.routeVersion, launchTimeMs: this.message.launchTimeMs, relays: this.route.relays };
  }

  /** Returns this grant with other relays, as the successor of previous. */
  replaceRelays({ ledgerTimeMs, routeVersion, launchTimeMs, relays }: DatedRelays, previous: Grant): Grant {
    return new Grant({ ...this.message, ledgerTimeMs, launchTimeMs }, { ...this.route, routeVersion, relays }, this.ticket, this.stream, this.receivedAt, previous);
  }

  /** Keeps the later relays of previous, unless the key that may have signed them has been replaced. */
  inheritRelays(previous: Grant): Grant {
    return this.verifier === previous.verifier && isLaterRoute(previous.datedRelays, this.datedRelays) ? this.replaceRelays(previous.datedRelays, previous) : this;
  }

  findRelay(relayId: number): RelayEndpoint | undefined {
    return this.route.relays.find((relay) => relay.relayId === relayId);
  }

  createCoreRoute(disableReceipts: boolean): Route {
    const { route, message, epochLength, clockOffset } = this;
    const end = route.lastRun?.end;
    return {
      timing: { epochLength, clockOffset, deadline: Number(route.deadlineMs) * millisecond, declaredRate: route.declaredMessagesPerS },
      relays: getPositionOrder(this.ticket.slot, route.relays.length)
        .map((position) => route.relays[position]!.relayId)
        .filter((id) => id !== 0),
      launchTimeMs: Number(message.launchTimeMs),
      mayReport: message.reportRight !== undefined && !disableReceipts,
      hasNewKeys: this.hasNewKeys,
      hasNewPublisherKey: this.hasNewPublisherKey,
      hasNewStream: this.hasNewStream,
      isStale: message.stale,
      // The grant's signature does not cover runStatus, so it may add a possible gap, and never remove one.
      restoredGeneration: route.runStatus?.restoredGeneration,
      lastRun: route.lastRun && { runId: route.lastRun.id, hasEnd: end !== undefined, lastSequence: end?.lastSequence ?? 0n, uncertainBefore: end?.uncertainBefore ?? 0n },
    };
  }
}

function getKeyHour(keyId: bigint): bigint {
  return BigInt.asUintN(32, keyId);
}
