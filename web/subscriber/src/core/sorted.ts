import type { Header } from "../wire/header.js";
import type { Sequence } from "../wire/sequence.js";

/** Returns the index of the first of the sorted batches that starts at or above sequence, and whether it starts there. */
export function searchBatches(batches: readonly { header: Header }[], sequence: Sequence): { index: number; exists: boolean } {
  let index = 0;
  for (let end = batches.length; index < end; ) {
    const middle = (index + end) >>> 1;
    if (batches[middle]!.header.firstSequence < sequence) index = middle + 1;
    else end = middle;
  }
  return { index, exists: batches[index]?.header.firstSequence === sequence };
}
