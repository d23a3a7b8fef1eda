import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { TicketSeries } from "../src/driver/ticket_series.js";
import { TicketSchema } from "../src/generated/streamjury/v1/ticket_pb.js";
import { emptyHeader } from "../src/wire/header.js";

test("only the publisher's progress advances a ticket series", () => {
  const series = new TicketSeries([48, 192].map((batchLimit) => create(TicketSchema, { batchLimit })));
  const observeBatch = (batchNumber: number) => {
    series.observeHeader({ ...emptyHeader, runId: 1n, batchNumber, firstSequence: BigInt(batchNumber), messageCount: 1 });
    return series.ticket?.batchLimit;
  };
  assert.deepEqual([1000, 1, 1023, 1023, 1024, 1095, 1096].map(observeBatch), [48, 48, 48, 48, 192, 192, undefined]);
});
