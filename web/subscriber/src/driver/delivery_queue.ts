import type { Gap } from "../api.js";
import type { DeliverAction } from "../core/event.js";
import { batchOverhead, getQueuedSize } from "../core/order.js";
import { distantPast, second, type Time } from "../time.js";
import type { Decrypter } from "../wire/batch.js";
import { getHead } from "../wire/header.js";
import { getHigher } from "../wire/sequence.js";
import { getTime } from "./clock.js";
import { convertToError } from "./errors.js";
import type { Grant } from "./grant.js";
import type { BacklogEnd, Delivery } from "./reader.js";

// The queue is full at maxQueuedBytes, until it has fallen to resumeQueuedBytes. The difference is small, so that a relay
// sees a slow reader keep reading.
const maxQueuedBytes = 4 << 20;
const resumeQueuedBytes = maxQueuedBytes - (64 << 10);
/** Bounds the batches that are decrypted concurrently. */
const maxTakenBytes = 64 << 10;
/** How long an issuer may lag behind a publisher that uses a new key. */
const payloadKeyTimeout = 15 * second;

interface QueuedBatch extends DeliverAction {
  /** Kept with the batch, because a later grant may no longer have the key. */
  decrypter: Decrypter | undefined;
}

type Entry = QueuedBatch | Gap | BacklogEnd;

/** Holds the gaps and encrypted batches that the core has delivered and the application has not taken. */
export class DeliveryQueue {
  isFull = false;
  /** The first batch has a payload key that the grant lacks. */
  isAwaitingKey = false;
  private readonly entries: Entry[] = [];
  private size = 0;
  private missingKey = { id: -1n, since: distantPast };

  /** Batches before sinceMicros are not decrypted, until one has reached it. */
  constructor(private sinceMicros = 0) {}

  /** The payload key for which the first batch waits, or 0. */
  get awaitedKeyId(): bigint {
    return this.isAwaitingKey ? this.missingKey.id : 0n;
  }

  addEntry(entry: Entry): void {
    this.entries.push(entry);
    this.size += getEntrySize(entry);
    this.isFull ||= this.size >= maxQueuedBytes;
  }

  /** Removes the first entries, and starts to decrypt them. With mayAwaitKey it stops at a batch whose key a later grant may have. */
  takeDeliveries(grant: Grant, answeredAt: Time, mayAwaitKey: boolean): Promise<Delivery>[] {
    const taken: Promise<Delivery>[] = [];
    const targetSize = this.size - maxTakenBytes;
    for (const entry of this.entries) {
      const batch = "header" in entry && entry.header.publishedAtMicros >= this.sinceMicros ? entry : undefined;
      if (batch) batch.decrypter ??= grant.decrypters.get(batch.header.keyId);
      this.isAwaitingKey = mayAwaitKey && batch !== undefined && !batch.decrypter && this.shouldAwaitKey(answeredAt, batch.header.keyId);
      if (this.isAwaitingKey || this.size <= targetSize) break;
      if (batch) this.sinceMicros = 0;
      taken.push(batch ? this.openBatch(batch) : Promise.resolve("header" in entry ? { kind: "skipped", header: entry.header } : entry));
      this.size -= getEntrySize(entry);
    }
    this.entries.splice(0, taken.length);
    this.isFull &&= this.size > resumeQueuedBytes;
    return taken;
  }

  /** An issuer that returns after a failure needs time to obtain the secret of a replaced service key. */
  restartKeyTimeout(): void {
    this.missingKey.since = getTime();
  }

  private shouldAwaitKey(answeredAt: Time, id: bigint): boolean {
    if (this.missingKey.id !== id) this.missingKey = { id, since: getTime() };
    return answeredAt - this.missingKey.since < payloadKeyTimeout;
  }

  private async openBatch({ header, frame, after, relay, decrypter }: QueuedBatch): Promise<Delivery> {
    try {
      if (!decrypter) throw new Error(`the issuer does not grant payload key ${header.keyId}`);
      const messages = await decrypter.decryptBatch(header, frame);
      return { kind: "batch", header, relayId: relay, messages: messages.filter(({ sequence }) => sequence > after) };
    } catch (cause) {
      const through = getHead(header);
      return { kind: "gap", after: getHigher(after, header.firstSequence - 1n), through, isUncertain: false, cause: convertToError(cause) };
    }
  }
}

function getEntrySize(entry: Entry): number {
  return "frame" in entry ? getQueuedSize(entry.frame) : batchOverhead;
}
