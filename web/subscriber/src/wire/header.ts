import { createView } from "./bytes.js";
import { type Frame, frameHeaderSize, FrameType, getFrameType, InvalidFrameError, maxBatchSize } from "./frame.js";
import { createPosition, generationLimit, getFirstSequence, getGeneration, getIndexInRun, maxRunLength, minGeneration, type Position, type Sequence } from "./sequence.js";

// A signed frame has a signature, these big-endian fields and, in a Batch, the ciphertext.
export const streamOffset = frameHeaderSize + 64;
const runIdOffset = streamOffset + 4;
const batchNumberOffset = runIdOffset + 8;
const firstSequenceOffset = batchNumberOffset + 4;
const messageCountOffset = firstSequenceOffset + 8;
const previousOffset = messageCountOffset + 2;
const previousRunIdOffset = previousOffset + 8;
const flagsOffset = previousRunIdOffset + 8;
const timeOffset = flagsOffset + 1;
const keyIdOffset = timeOffset + 8;
export const ciphertextOffset = keyIdOffset + 8;

export const messageOverhead = 3;
const tagSize = 16;
const previousUncertainFlag = 1;
const claimKeyId = 1n;
/** The first byte of a heartbeat's key ID is a relay count for the relays. */
const statementBitCount = 56;
/** The upper half of the ID of a minority run. */
const minorityPrefix = 0xffff_ffffn;
const goldenRatioMultiplier = 0x9e37_79b9_7f4a_7c15n;

/** The clear, signed part of a Batch, Heartbeat or RunEnd. The last two are batches without messages. */
export interface Header {
  readonly type: FrameType;
  /** An earlier run did not end cleanly, so messages above previous may exist. */
  readonly isPreviousUncertain: boolean;
  /** Not encoded. A Verifier sets it when the stream's previous publisher key signed the frame. */
  readonly hasReplacedKey?: boolean;
  readonly stream: number;
  readonly runId: bigint;
  readonly batchNumber: number;
  readonly firstSequence: Sequence;
  readonly messageCount: number;
  /** The last message before this frame that the publisher knows of. */
  readonly previous: Position;
  /** Network time in Unix microseconds. */
  readonly publishedAtMicros: number;
  readonly keyId: bigint;
}

/** Stands for the absence of a signed frame, and precedes every other Header. */
export const emptyHeader: Header = {
  type: FrameType.None,
  isPreviousUncertain: false,
  stream: 0,
  runId: 0n,
  batchNumber: 0,
  firstSequence: 0n,
  messageCount: 0,
  previous: createPosition(0n),
  publishedAtMicros: 0,
  keyId: 0n,
};

export function getNextSequence(header: Header): Sequence {
  return header.firstSequence + BigInt(header.messageCount);
}

/** Returns the stream's last message as of the frame. */
export function getHead(header: Header): Position {
  return header.messageCount === 0 ? header.previous : { sequence: getNextSequence(header) - 1n, runId: header.runId };
}

/** Reports whether the frame was signed before a majority of the relays had left every earlier run. */
export function isClaim(header: Header): boolean {
  return header.type === FrameType.Heartbeat && BigInt.asUintN(statementBitCount, header.keyId) === claimKeyId;
}

/** Reports whether the frame's run started without a majority of the relays, which may still confirm an earlier run. */
export function isMinorityRun(header: Pick<Header, "runId">): boolean {
  return header.runId >> 32n === minorityPrefix;
}

/** Returns the sequence number below which messages above previous may exist. The run ID of previous can hold its generation, masked. */
export function getUncertaintyEnd({ isPreviousUncertain, previous, runId, firstSequence }: Header): Sequence {
  if (!isPreviousUncertain) return firstSequence;
  const generation = getGeneration(firstSequence);
  const end = previous.runId ^ BigInt.asUintN(64, (runId + generation) * goldenRatioMultiplier);
  return end > getGeneration(previous.sequence) && end < generation ? getFirstSequence(end) : firstSequence;
}

export function isSameRun(first: Header, second: Header): boolean {
  return first.runId === second.runId && getGeneration(first.firstSequence) === getGeneration(second.firstSequence);
}

/** Reports whether header comes later in the stream than other. */
export function isAfter(header: Header, other: Header): boolean {
  return (getNextSequence(header) - getNextSequence(other) || header.type - other.type || header.publishedAtMicros - other.publishedAtMicros) > 0;
}

/** Reports whether a replaced key signed other in a generation that is not below the one in which the current key signed header. */
export function isRevokedBy(other: Header, header: Header): boolean {
  if (!other.hasReplacedKey || header.hasReplacedKey || header.runId === 0n) return false;
  return !isSameRun(header, other) && getGeneration(header.firstSequence) <= getGeneration(other.firstSequence);
}

/** With "missing" the receiver lacks messages in (head, previous]; with "uncertain" it may lack some that it cannot name. */
export type Continuity = "stale" | "contiguous" | "missing" | "uncertain";

/** Compares a frame with head, the last message that a receiver has. */
export function classifyHeader(header: Header, head: Position): Continuity {
  const classifyRun = (expected: bigint) => (head.runId === 0n || head.runId === expected ? "contiguous" : "uncertain");
  if (head.sequence >= getNextSequence(header) || (header.messageCount > 0 && head.sequence === getHead(header).sequence)) return "stale";
  if (head.sequence >= header.firstSequence) return classifyRun(header.runId);
  if (head.sequence < header.previous.sequence) return "missing";
  if (head.sequence === 0n) return "contiguous";
  if (head.sequence > header.previous.sequence || header.isPreviousUncertain) return "uncertain";
  return classifyRun(header.previous.runId);
}

/** Decodes a signed frame without verifying its signature. */
export function decodeHeader(frame: Frame): Header {
  const header = decodeFields(frame);
  const size = frame.length - ciphertextOffset;
  const isValid = header.type === FrameType.Batch ? size >= header.messageCount * messageOverhead + tagSize && frame.length <= maxBatchSize : size === 0;
  if (!isValid) throw new InvalidFrameError(`frame type ${header.type} has ${header.messageCount} messages in ${size} bytes of ciphertext`);
  return header;
}

/** Decodes the fields that a signed frame and its head proof share. */
export function decodeFields(frame: Frame): Header {
  const type = getFrameType(frame);
  if (frame.length < ciphertextOffset || ![FrameType.Batch, FrameType.Heartbeat, FrameType.RunEnd].includes(type)) {
    throw new InvalidFrameError(`${frame.length} bytes are not a batch, heartbeat or run end`);
  }
  const view = createView(frame);
  const flags = view.getUint8(flagsOffset);
  const header: Header = {
    type,
    isPreviousUncertain: flags === previousUncertainFlag,
    stream: view.getUint32(streamOffset),
    runId: view.getBigUint64(runIdOffset),
    batchNumber: view.getUint32(batchNumberOffset),
    firstSequence: view.getBigUint64(firstSequenceOffset),
    messageCount: view.getUint16(messageCountOffset),
    previous: { sequence: view.getBigUint64(previousOffset), runId: view.getBigUint64(previousRunIdOffset) },
    publishedAtMicros: Number(view.getBigInt64(timeOffset)),
    keyId: view.getBigUint64(keyIdOffset),
  };
  if (flags > previousUncertainFlag || !isConsistent(header)) {
    throw new InvalidFrameError(`inconsistent header: batch ${header.batchNumber}, first sequence ${header.firstSequence}, flags ${flags}`);
  }
  return header;
}

function isConsistent({ type, isPreviousUncertain, runId, batchNumber, firstSequence, messageCount, previous }: Header): boolean {
  const generation = getGeneration(firstSequence);
  const index = getIndexInRun(firstSequence);
  if (generation < minGeneration || generation >= generationLimit || runId === 0n || (type === FrameType.Batch) !== messageCount > 0) return false;
  if (batchNumber === 0 || batchNumber > index || index - 1n + BigInt(messageCount) > maxRunLength) return false;
  if (batchNumber === 1) return index === 1n && getGeneration(previous.sequence) < generation;
  return previous.sequence === firstSequence - 1n && previous.runId === runId && !isPreviousUncertain;
}
