// Replays the vectors that the Go reader wrote. Its property test has resumed from each of their cursors.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { parseOptions } from "../src/driver/options.js";
import { type Delivery, Reader } from "../src/driver/reader.js";

const lines = readFileSync("../../subscriber/testdata/reader_vectors.jsonl", "utf8").trimEnd().split("\n");
const parseVector = (line: string) => JSON.parse(line, (_, value) => (typeof value === "string" && /^\d+$/.test(value) ? BigInt(value) : value));

/** Returns the events with the cursor after each, and the last cursor, of a subscription that is closed after maxCount events. */
function readEvents({ options, start, deliveries }: ReturnType<typeof parseVector>, maxCount: number) {
  const settings = parseOptions({ ...options, since: options.sinceMs && new Date(options.sinceMs), issuerUrl: "https://issuer", streamName: "quotes" });
  const reader = new Reader(settings);
  const otherStreamGap = reader.start(start.after, start.head, start.streamId, start.hasGap);
  const events: object[] = [];
  for (const delivery of otherStreamGap ? [otherStreamGap, ...deliveries] : deliveries) {
    const isSkipped = delivery.kind === "batch" && delivery.header.publishedAtMicros < (settings.mode.sinceMicros ?? 0);
    for (const event of reader.readDelivery(isSkipped ? ({ kind: "skipped", header: delivery.header } as Delivery) : delivery, () => events.length >= maxCount)) {
      const fields = Object.entries(event).filter(([name, value]) => value && !["subject", "payload", "publishedAt"].includes(name));
      events.push({ ...Object.fromEntries(fields), cursor: reader.cursor });
    }
  }
  return { events, cursor: reader.cursor };
}

function replayVector(line: string): void {
  const vector = parseVector(line);
  assert.deepEqual(readEvents(vector, Infinity).events, vector.events);
  for (const [count, { cursor }] of [vector.start, ...vector.events].entries()) {
    assert.deepEqual(readEvents(vector, count), { events: vector.events.slice(0, count), cursor }, `closed after ${count} events`);
  }
}

for (const [seed, line] of lines.entries()) test(`reader matches seed ${seed}, also when it is closed after any event`, () => replayVector(line));

test("a vector whose cursor passes the gap at its start fails", () => {
  const line = lines.find((line) => line.includes('"startAtLatest":false') && line.includes('"hasGap":true'))!;
  assert.throws(() => replayVector(line.replace('"hasGap":true', '"hasGap":false')), assert.AssertionError);
});
