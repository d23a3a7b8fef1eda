import assert from "node:assert/strict";
import { test } from "node:test";
import { Code, ConnectError } from "@connectrpc/connect";
import { Receipts } from "../src/driver/receipts.js";
import { millisecond } from "../src/time.js";

/** Returns the number of submissions of one receipt. The issuer is down until the sender has read the grant outageReadCount times. */
async function countAttempts(outageReadCount: number, isUnavailable: boolean): Promise<number> {
  let readCount = 0;
  let attemptCount = 0;
  const keeper = {
    get credentials() {
      return { grant: { epochLength: 16 * millisecond, receivedAt: Math.max(++readCount, outageReadCount) } };
    },
    refreshGrant() {},
  };
  const issuer = {
    async submitReceipt() {
      attemptCount++;
      if (isUnavailable || readCount <= outageReadCount) throw new ConnectError("no answer", Code.Unavailable);
    },
  };
  const receipts = new Receipts(undefined as never, keeper as never, issuer as never);
  receipts["scheduleReceipt"]({} as never, 0, { attemptLimit: 4, intervalLimit: 24 });
  while (receipts["scheduled"].size > 0) await new Promise(setImmediate);
  await receipts.flushReceipts();
  return attemptCount;
}

test("a receipt outlasts an issuer's outage without more attempts", async () => {
  assert.equal(await countAttempts(0, false), 1);
  assert.equal(await countAttempts(30, false), 2);
  assert.equal(await countAttempts(1000, false), 1);
  assert.equal(await countAttempts(0, true), 4);
});
