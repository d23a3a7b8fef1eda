/** A publisher run's generation, followed by the message's index in the run, from 1. It exceeds 2^53. */
export type Sequence = bigint;

const indexBits = 26n;
const microsPerGeneration = 62_500;

/** How far ahead of its own clock, in microseconds, a receiver accepts a generation or a route. */
export const maxClockLead = 60e6;
export const maxRunLength = (1n << indexBits) - 2n;
export const minGeneration = 1n << (53n - indexBits);
export const generationLimit = 1n << (63n - indexBits);
export const maxSequence: Sequence = (1n << 63n) - 1n;

export function getGeneration(sequence: Sequence): bigint {
  return sequence >> indexBits;
}

export function getFirstSequence(generation: bigint): Sequence {
  return (generation << indexBits) + 1n;
}

export function getLastSequence(generation: bigint): Sequence {
  return ((generation + 1n) << indexBits) - 1n;
}

/** Returns the highest generation that a receiver accepts at a network time in Unix microseconds: a minute ahead. */
export function getMaxGeneration(networkTimeMicros: number): bigint {
  return getHigher(minGeneration, BigInt(Math.floor((networkTimeMicros + maxClockLead) / microsPerGeneration)));
}

export function getIndexInRun(sequence: Sequence): bigint {
  return sequence % (1n << indexBits);
}

export function getLower(first: Sequence, second: Sequence): Sequence {
  return first < second ? first : second;
}

export function getHigher(first: Sequence, second: Sequence): Sequence {
  return first > second ? first : second;
}

/** Precedes every message. A subscription after it gets all that relays retain, and a gap for the rest. */
export const oldestCursor: Sequence = 1n;
