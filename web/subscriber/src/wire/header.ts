import { createView } from "./bytes.js";
import { type Frame, frameHeaderSize, FrameType, getFrameType, InvalidFrameError, maxBatchSize } from "./frame.js";
import { generationLimit, getGeneration, getIndexInRun, maxRunLength, minGeneration, type Sequence } from "./sequence.js";

// A signed frame has a signature, these big-endian fields and, in a Batch, the ciphertext.
export const streamOffset = frameHeaderSize + 64;
const runIdOffset = streamOffset + 4;
const batchNumberOffset = runIdOffset + 8;
const firstSequenceOffset = batchNumberOffset + 4;
const messageCountOffset = firstSequenceOffset + 8;
const previousOffset = messageCountOffset + 2;
const uncertaintyOffset = previousOffset + 8;
const flagsOffset = uncertaintyOffset + 8;
const timeOffset = flagsOffset + 1;
const keyIdOffset = timeOffset + 8;
const retainedOffset = keyIdOffset + 8;
export const ciphertextOffset = retainedOffset + 8;

export const messageOverhead = 3;
const tagSize = 16;
const overlappingFlag = 1;
const provisionalFlag = 2;

/** The clear, signed part of a Batch, Heartbeat or RunEnd. The last two are batches without messages. */
export interface Header {
  readonly type: FrameType;
  /** An earlier run may still get new messages confirmed. */
  readonly isOverlapping: boolean;
  /** The ledger has not registered the generation, which another run may therefore use too. */
  readonly isProvisional: boolean;
  /** Not encoded. A Verifier sets it when a former publisher key signed the frame. */
  readonly hasReplacedKey?: boolean;
  readonly stream: number;
  readonly runId: bigint;
  readonly batchNumber: number;
  readonly firstSequence: Sequence;
  readonly messageCount: number;
  /** The last message before this frame that the publisher knows of. */
  readonly previous: Sequence;
  /** Unless 0, runs below this generation may have messages above previous. */
  readonly uncertainBefore: bigint;
  /** Network time in Unix microseconds. */
  readonly publishedAtMicros: number;
  /** The payload key of the stream's last batch. */
  readonly keyId: bigint;
  /** Unless 0, it precedes the value of every retained subject. */
  readonly retainedAfter: Sequence;
}

/** Stands for the absence of a signed frame, and precedes every other Header. */
export const emptyHeader: Header = {
  type: FrameType.None,
  isOverlapping: false,
  isProvisional: false,
  stream: 0,
  runId: 0n,
  batchNumber: 0,
  firstSequence: 0n,
  messageCount: 0,
  previous: 0n,
  uncertainBefore: 0n,
  publishedAtMicros: 0,
  keyId: 0n,
  retainedAfter: 0n,
};

export function getNextSequence(header: Header): Sequence {
  return header.firstSequence + BigInt(header.messageCount);
}

/** Returns the stream's last message as of the frame. */
export function getHead(header: Header): Sequence {
  return header.messageCount === 0 ? header.previous : getNextSequence(header) - 1n;
}

export function isSameRun(first: Header, second: Header): boolean {
  return first.runId === second.runId && getGeneration(first.firstSequence) === getGeneration(second.firstSequence);
}

/** Reports whether no message before the frame can be confirmed with a later publish time than unixMicros. */
export function provesEarlierThan(header: Header, unixMicros: number): boolean {
  return header.publishedAtMicros < unixMicros && !header.isOverlapping && !header.isProvisional;
}

/** Reports whether header comes later in the stream than other. */
export function isAfter(header: Header, other: Header): boolean {
  return (getNextSequence(header) - getNextSequence(other) || header.type - other.type || header.publishedAtMicros - other.publishedAtMicros) > 0;
}

/** With "missing" the receiver lacks messages in (head, previous]; with "uncertain" it may lack some that it cannot name. */
export type Continuity = "stale" | "contiguous" | "missing" | "uncertain";

/** Compares a frame with head, the last message that a receiver has. */
export function classifyHeader(header: Header, head: Sequence): Continuity {
  if (head >= getNextSequence(header) || (header.messageCount > 0 && head === getHead(header))) return "stale";
  if (head >= header.firstSequence) return "contiguous";
  if (head < header.previous) return "missing";
  return head > header.previous || header.uncertainBefore !== 0n ? "uncertain" : "contiguous";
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
  const [batchNumber, firstSequence] = [view.getUint32(batchNumberOffset), view.getBigUint64(firstSequenceOffset)];
  const isChained = batchNumber > 1; // Two fields are then implied, and their bytes are the hash of the previous batch.
  const header: Header = {
    type,
    isOverlapping: (flags & overlappingFlag) !== 0,
    isProvisional: (flags & provisionalFlag) !== 0,
    stream: view.getUint32(streamOffset),
    runId: view.getBigUint64(runIdOffset),
    batchNumber,
    firstSequence,
    messageCount: view.getUint16(messageCountOffset),
    previous: isChained ? firstSequence - 1n : view.getBigUint64(previousOffset),
    uncertainBefore: isChained ? 0n : view.getBigUint64(uncertaintyOffset),
    publishedAtMicros: Number(view.getBigInt64(timeOffset)),
    keyId: view.getBigUint64(keyIdOffset),
    retainedAfter: view.getBigUint64(retainedOffset),
  };
  if (flags > (overlappingFlag | provisionalFlag) || !isConsistent(header) || (header.retainedAfter > 0n && header.retainedAfter >= getHead(header))) {
    throw new InvalidFrameError(`inconsistent header: batch ${header.batchNumber}, first sequence ${header.firstSequence}, flags ${flags}`);
  }
  return header;
}

function isConsistent({ type, uncertainBefore, runId, batchNumber, firstSequence, messageCount, previous }: Header): boolean {
  const generation = getGeneration(firstSequence);
  const index = getIndexInRun(firstSequence);
  if (generation < minGeneration || generation >= generationLimit || runId === 0n || (type === FrameType.Batch) !== messageCount > 0) return false;
  if (batchNumber === 0 || batchNumber > index || index - 1n + BigInt(messageCount) > maxRunLength) return false;
  return batchNumber > 1 || (index === 1n && getGeneration(previous) < generation && uncertainBefore <= generation);
}
