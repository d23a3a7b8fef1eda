// Replays the vectors that the Go core wrote, in the format of their README.md.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import type { Event } from "../src/core/event.js";
import { drawStatedLoss } from "../src/core/loss_policy.js";
import { RecoveryBudget } from "../src/core/recovery_budget.js";
import { Core } from "../src/core/state.js";
import { type CoreStatus, getCoreStatus } from "../src/core/status.js";
import { stepCore } from "../src/core/subscription.js";
import { Start } from "../src/generated/streamjury/v1/stream_pb.js";
import { distantFuture } from "../src/time.js";
import { emptyHeader } from "../src/wire/header.js";

const scenarioDirectory = "../../internal/stream/subscribercore/testdata";
const statuses: CoreStatus[] = ["live", "unreachable", "repairing", "ahead", "no-publisher", "late", "silent"];
const frameContent = new Uint8Array(1 << 24);

function readLines(directory: string, name: string): string[] {
  return readFileSync(`${directory}/${name}`, "utf8").trimEnd().split("\n");
}

function parseLine(line: string) {
  return JSON.parse(line.replaceAll('ID"', 'Id"'), (_, value) => (typeof value === "string" ? BigInt(value) : value));
}

/** Restores the fields with a zero value, which a vector omits. */
function decodeEvent({ kind = 0, relay, link = {}, route = {} }: ReturnType<typeof parseLine>): Event {
  const header = { ...emptyHeader, ...link.header };
  link.recordedEnd &&= { ...emptyHeader, ...link.recordedEnd };
  route.lastRun &&= { runId: 0n, hasEnd: false, lastSequence: 0n, uncertainBefore: 0n, ...route.lastRun };
  return {
    kind,
    relay,
    link: { kind: 0, after: 0n, until: 0n, head: 0n, ...link, header, frame: frameContent.subarray(0, link.frame ?? 0) },
    route: { relays: [], ...route, launchTimeMs: route.launchTime ?? 0, timing: { declaredRate: 0, clockOffset: 0, ...route.timing } },
  };
}

/** Returns undefined for a zero value. */
function encodeValue(value: unknown): unknown {
  if (value instanceof Uint8Array) return value.length;
  if (typeof value === "number") return Math.trunc(value) || undefined;
  if (typeof value !== "object" || value === null) return value || undefined;
  const fields = Object.entries(value).map(([name, field]) => [name, encodeValue(field)]).filter(([, field]) => field !== undefined);
  return fields.length > 0 ? Object.fromEntries(fields) : undefined;
}

function replayVector(lines: string[]): void {
  const [{ mode, hasLiveBackup = false }, ...steps] = lines.map(parseLine);
  const config = { mode: { start: Start.NEW, after: mode?.start === Start.AFTER ? 0n : undefined, ...mode }, hasLiveBackup, random: () => 0.5, budget: new RecoveryBudget() };
  const cores: Core[] = [];
  assert.ok(steps.length > 0);
  for (const [index, { now, event, subscriptionIndex = 0, ...expected }] of steps.entries()) {
    const core = (cores[subscriptionIndex] ??= new Core(config));
    const actions = stepCore(core, now, decodeEvent(event)).map(encodeValue);
    const wakeAt = core.wakeAt === distantFuture ? 0 : Math.trunc(core.wakeAt);
    const lineNumber = index + 2;
    assert.deepEqual({ lineNumber, actions, wakeAt, status: statuses.indexOf(getCoreStatus(core)) }, { lineNumber, ...expected });
  }
}

for (const directory of [scenarioDirectory, process.env.VECTOR_DIRECTORY ?? []].flat()) {
  for (const name of readdirSync(directory).filter((fileName) => fileName.endsWith(".jsonl"))) {
    test(`core matches ${name}`, () => replayVector(readLines(directory, name)));
  }
}

test("a vector with another action fails", () => {
  const altered = readLines(scenarioDirectory, "start_at_latest.jsonl").map((line) => line.replace('"kind":7', '"kind":8'));
  assert.throws(() => replayVector(altered), assert.AssertionError);
});

test("a withholding receipt is sent with the probability of its claim", () => {
  const loss = { totalCount: 64, outageCount: 11, outageTime: 7_000_000, lossCount: 1, lostMessageCount: 30 };
  const stated = { lossMillionths: 15_625, outageMillionths: 171_875, outageMs: 7000, lostMessageCount: 30 };
  assert.deepEqual(drawStatedLoss(loss, 1, 0.328), { ...stated, minReceiptMillionths: 1 });
  assert.equal(drawStatedLoss(loss, 1, 0.328125), undefined);
  assert.deepEqual(drawStatedLoss(loss, 1_000_000, 0.99), { ...stated, minReceiptMillionths: 1_000_000 });
  assert.equal(drawStatedLoss(loss, 0, 0), undefined);
});
