import { getHead, type Header, isMinorityRun } from "../wire/header.js";
import { createPosition, getFirstSequence, getGeneration, getHigher, type Position, type Sequence } from "../wire/sequence.js";
import { ActionKind } from "./event.js";
import { LinkEventKind } from "./link_event.js";
import { acceptEvent, type OrderState } from "./order.js";
import type { LinkedRelay } from "./relays.js";
import type { Core } from "./state.js";

/** Bounds BranchState.runChanges. Beyond it the oldest two merge, which can only add a possible gap. */
const maxRunChanges = 1024;

/** A jump of the head. It passed the sequence numbers in (last, skippedUntil] without a delivery or a gap. */
interface RunChange {
  last: Position;
  skippedUntil: Sequence;
}

/** Finds the messages that a majority of another route may have confirmed beside the delivered runs. */
export class BranchState {
  runChanges: RunChange[] = [];
  /** The last messages of the branches that the head has not reached, one for each run. */
  pending: Position[] = [];
  /** Ends the last gap that a branch has caused. Each begins at 0. */
  reportedUntil: Sequence = 0n;
}

function getGenerationEnd(sequence: Sequence): Sequence {
  return getFirstSequence(getGeneration(sequence) + 1n) - 1n;
}

export function recordStart(order: OrderState): void {
  order.branches.runChanges = [{ last: createPosition(0n), skippedUntil: getFirstSequence(getGeneration(order.head.sequence)) - 1n }];
}

/** Precedes the head's advance to batch. */
export function recordRunChange({ head, uncertainAfter, uncertainBefore, branches: { runChanges } }: OrderState, batch: Header): void {
  if (batch.firstSequence <= head.sequence + 1n) return;
  if (runChanges.length === maxRunChanges) {
    const { last } = runChanges.shift()!;
    const second = runChanges[0]!;
    runChanges[0] = { last, skippedUntil: getHigher(second.skippedUntil, getGenerationEnd(second.last.sequence)) };
  }
  const isReported = uncertainAfter === head.sequence && uncertainBefore >= batch.firstSequence;
  runChanges.push({ last: head, skippedUntil: isReported ? 0n : batch.firstSequence - 1n });
}

/** Ignores a branch that ended before the subscription's start, and one that the thief of a replaced key can sign. */
export function acceptBranch(core: Core, relay: LinkedRelay, branch: Header): void {
  const { pending, reportedUntil } = core.order.branches;
  const { after } = core.config.mode;
  const last = { ...getHead(branch) };
  const followsStart = branch.publishedAtMicros - core.timing.clockOffset >= core.start.fixedAt;
  if (!core.start.isFixed || branch.hasReplacedKey || last.sequence <= reportedUntil || (!followsStart && (after === undefined || last.sequence <= after))) return;
  // The field may state the end of the uncertainty.
  if (branch.messageCount === 0 && branch.isPreviousUncertain) last.runId = 0n;
  const index = pending.findIndex((other) => other.runId === last.runId && getGeneration(other.sequence) === getGeneration(last.sequence));
  if (index < 0) pending.push(last);
  else if (last.sequence > pending[index]!.sequence) pending[index] = last;
  if (last.sequence <= core.head) return;
  // The relays go on confirming the present run, so the head must stay in it.
  if (isMinorityRun(branch)) return reportBranch(core, getGenerationEnd(last.sequence));
  // The branch may have earlier runs below the head.
  if (followsStart && last.sequence > getGenerationEnd(core.head)) core.start.unreportedUntil = getHigher(core.start.unreportedUntil, core.head);
  acceptEvent(core, relay, { kind: LinkEventKind.Status, header: branch });
}

/** Reports each branch that the head has passed without a delivery or a gap. */
export function checkBranches(core: Core): void {
  const state = core.order.branches;
  state.pending = state.pending.filter((last) => {
    const change = state.runChanges.find((candidate) => hidesMessage(candidate, last));
    if (change) reportBranch(core, getHigher(change.skippedUntil, getGenerationEnd(last.sequence)));
    else if (hidesMessage({ last: core.order.head, skippedUntil: 0n }, last)) reportBranch(core, getGenerationEnd(last.sequence));
    return last.sequence > getHigher(core.head, state.reportedUntil);
  });
}

/** Is also true if another run with the same sequence numbers was delivered, unless that was reported as a minority run. */
function hidesMessage({ last, skippedUntil }: RunChange, message: Position): boolean {
  const isOtherRun = last.runId !== 0n && message.runId !== 0n && last.runId !== message.runId && !isMinorityRun(last);
  return (last.sequence < message.sequence && message.sequence <= skippedUntil) || (isOtherRun && getGeneration(last.sequence) === getGeneration(message.sequence));
}

/** Begins at 0, because a branch's last frame does not show where it left the delivered runs. */
function reportBranch(core: Core, until: Sequence): void {
  if (until <= core.order.branches.reportedUntil) return;
  core.order.branches.reportedUntil = until;
  core.emitAction({ kind: ActionKind.Gap, after: 0n, until, isUncertain: true });
}
