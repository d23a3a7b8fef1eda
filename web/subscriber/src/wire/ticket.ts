// The signed bytes of internal/protocol/ticket.

import { fromBinary } from "@bufbuild/protobuf";
import type { StreamRoute } from "../generated/streamjury/v1/records_pb.js";
import { type Receipt, ServiceKeyEndorsementSchema, type Ticket, type WithholdingReceipt } from "../generated/streamjury/v1/ticket_pb.js";
import { type Bytes, concatenateBytes, encodeInteger, encodeText, hashBytes } from "./bytes.js";
import { encodeSignedBytes, PublicKey } from "./identity.js";

/** Identifies a stream in every signature. Another stream with a reused id has another scope. */
export interface Stream {
  networkId: Uint8Array;
  id: number;
  scope: Bytes;
}

export async function createStream(networkId: Uint8Array, route: Pick<StreamRoute, "sponsorId" | "streamId" | "name">): Promise<Stream> {
  const fields = [networkId, encodeInteger(route.sponsorId, 4), encodeInteger(route.streamId, 4), encodeText(route.name)];
  return { networkId, id: route.streamId, scope: await hashBytes(concatenateBytes(encodeText("streamjury/v2/stream"), ...fields)) };
}

function encodeWithTicket(domain: string, stream: Stream, ticket: Ticket, fields: Uint8Array[]): Bytes {
  const holder = [stream.scope, encodeInteger(ticket.slot, 8), encodeInteger(ticket.expiresAtMs, 8), ticket.subscriberKey];
  return encodeSignedBytes(domain, stream.networkId, ...holder, ...fields);
}

const stageHashSize = 16;

/** Returns what the service key signs: the same bytes for every stage of a chain. */
export async function encodeTicket(stream: Stream, ticket: Ticket): Promise<Bytes> {
  let hash = ticket.nextHash;
  for (const { batchLimit, expiresAtMs, bestEffort } of [...ticket.earlierStages, ticket].reverse()) {
    hash = (await hashBytes(concatenateBytes(encodeInteger(batchLimit, 4), encodeInteger(expiresAtMs, 8), encodeInteger(Number(bestEffort), 1), hash))).subarray(0, stageHashSize);
  }
  const holder = [encodeInteger(ticket.slot, 8), encodeInteger(ticket.relayId, 4), encodeInteger(ticket.revocationTag, 8), hash, ticket.subscriberKey];
  return encodeSignedBytes("ticket.3", stream.networkId, stream.scope, ...holder);
}

export function encodeGrantKeys(stream: Stream, ticket: Ticket, timeMs: bigint, route: StreamRoute): Bytes {
  const encodeKey = (key: Uint8Array) => [encodeInteger(key.length, 4), key];
  const end = route.lastRun?.end;
  return encodeWithTicket("grant-keys.3", stream, ticket, [
    encodeInteger(timeMs, 8),
    ...[route.publisherKey, route.sponsorKey, route.serviceKeyEndorsement].flatMap(encodeKey),
    encodeInteger(route.formerPublishers.length, 4),
    ...route.formerPublishers.flatMap(({ key, lastGeneration }) => [...encodeKey(key), encodeInteger(lastGeneration, 8)]),
    encodeInteger(route.lastRun?.id ?? 0n, 8),
    Uint8Array.of(end ? 1 : 0),
    encodeInteger(end?.lastSequence ?? 0n, 8),
    encodeInteger(end?.uncertainBefore ?? 0n, 8),
  ]);
}

export function encodeProof(stream: Stream, relayKey: Uint8Array, binding: Uint8Array): Bytes {
  return encodeSignedBytes("ticket-proof", stream.networkId, relayKey, binding);
}

export function encodeRelease(stream: Stream, ticket: Ticket): Bytes {
  return encodeSignedBytes("ticket-release", stream.networkId, ticket.signature);
}

export function encodeReceipt(stream: Stream, ticket: Ticket, receipt: Receipt): Bytes {
  return encodeWithTicket("receipt.2", stream, ticket, [
    encodeInteger(receipt.relayId, 4),
    encodeInteger(receipt.receivedCount, 4),
    encodeInteger(receipt.missedCount, 4),
    encodeInteger(receipt.head, 8),
    encodeInteger(receipt.signedAtMs, 8),
    encodeInteger(receipt.subscriptionAgeMs, 8),
    encodeInteger((receipt.unavailable ? 1 : 0) | (receipt.websocket ? 2 : 0), 1),
    receipt.nonce,
  ]);
}

export function encodeWithholdingReceipt(stream: Stream, ticket: Ticket, receipt: WithholdingReceipt): Bytes {
  return encodeWithTicket("withholding-receipt", stream, ticket, [
    encodeInteger(receipt.relayId, 4),
    encodeInteger(receipt.epoch, 8),
    encodeInteger(receipt.durationMs, 8),
    encodeInteger(receipt.lossMillionths, 4),
    encodeInteger(receipt.outageMillionths, 4),
    encodeInteger(receipt.outageMs, 4),
    encodeInteger(receipt.minReceiptMillionths, 4),
    encodeInteger(receipt.lostMessageCount, 4),
  ]);
}

/** Returns the serial with which sponsorKey endorsed the route's service key, or undefined if it did not. */
export async function verifyEndorsement(route: StreamRoute, sponsorKey: Uint8Array): Promise<bigint | undefined> {
  try {
    const { networkId, serial, signature } = fromBinary(ServiceKeyEndorsementSchema, route.serviceKeyEndorsement);
    const signedBytes = encodeSignedBytes("service-key", networkId, route.serviceKey, encodeInteger(serial, 8));
    return (await new PublicKey(sponsorKey).verifySignature(signedBytes, signature)) ? serial : undefined;
  } catch {
    return undefined; // The ledger stores the endorsement without decoding it.
  }
}
