import assert from "node:assert/strict";
import { test } from "node:test";
import { Fault } from "../src/core/fault.js";
import { type LinkEvent, LinkEventKind } from "../src/core/link_event.js";
import { LossState, recordPrimaryFault } from "../src/core/loss.js";
import type { Core } from "../src/core/state.js";
import { second } from "../src/time.js";

const deadline = second / 2;

/** Returns the claim for an outage whose first loss in the epoch is at firstLostAt, and whose last dial lasts from 0 to 7 s. */
function claimOutage(firstLostAt: number): number {
  const core = {
    now: 0,
    timing: { epochLength: 600 * second, deadline },
    config: { random: () => 0.5, hasSingleDialAttempt: true },
    primary: { dialedAt: 0, heardAt: 0, link: { requestedAt: 0, isCurrent: true } },
  } as Core;
  core.loss = new LossState(core, 1);
  recordPrimaryFault(core, { kind: LinkEventKind.Closed } as LinkEvent, Fault.Disconnected);
  core.now = 7 * second; // TCP has sent a SYN after 0, 1, 3 and 7 s.
  for (const lostAt of [firstLostAt, core.now]) core.loss.policy.recordLoss(lostAt, 1, Fault.Disconnected);
  for (const kind of [LinkEventKind.Ack, LinkEventKind.Frame]) recordPrimaryFault(core, { kind } as LinkEvent, Fault.None);
  return core.loss.policy.endEpoch().outageTime;
}

test("an outage ends at the last SYN that the primary did not answer", () => {
  assert.equal(claimOutage(deadline), 3 * second);
});

test("the deadline of an earlier epoch offsets no wait", () => {
  assert.equal(claimOutage(0), 3 * second);
});
