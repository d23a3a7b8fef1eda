/** A publisher run's generation, followed by the message's index in the run, from 1. It exceeds 2^53. */
export type Sequence = bigint;

const indexBits = 26n;

export const maxRunLength = (1n << indexBits) - 2n;
export const minGeneration = 1n << (53n - indexBits);
export const generationLimit = 1n << (63n - indexBits);
export const maxSequence: Sequence = (1n << 63n) - 1n;

/** Identifies a message. A runId of 0 means that the run is unknown. */
export interface Position {
  readonly sequence: Sequence;
  readonly runId: bigint;
}

export function createPosition(sequence: Sequence): Position {
  return { sequence, runId: 0n };
}

export function getGeneration(sequence: Sequence): bigint {
  return sequence >> indexBits;
}

export function getFirstSequence(generation: bigint): Sequence {
  return (generation << indexBits) + 1n;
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
