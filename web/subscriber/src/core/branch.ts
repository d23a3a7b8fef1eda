import type { Time } from "../time.js";
import { getHead, type Header, isAfter, isClaim, isMinorityRun } from "../wire/header.js";
import { createPosition, getFirstSequence, getGeneration, getHigher, type Position, type Sequence } from "../wire/sequence.js";
import { isLastAnswer } from "./end.js";
import { ActionKind } from "./event.js";
import { type LinkEvent, LinkEventKind } from "./link_event.js";
import { deliverBatches, type OrderState } from "./order.js";
import type { RelayState } from "./relays.js";
import type { Core } from "./state.js";

/** Bounds BranchState.runChanges and pending. Beyond it the oldest two changes merge, and a branch is reported at once. Either can only add a possible gap. */
const maxRunChanges = 1024;

/** A jump of the head. It passed the sequence numbers in (last, skippedUntil] without a delivery or a gap. */
interface RunChange {
  last: Position;
  skippedUntil: Sequence;
  /** Ends the possible gap of a resumed subscription. That gap omits the runs below its start, from which a later run within it may descend. */
  coveredUntil?: Sequence;
}

/** Finds the messages that a majority of another route may have confirmed beside the delivered runs. */
export class BranchState {
  runChanges: RunChange[] = [];
  /** The last messages of the branches that the head has not reached, one for each run. */
  pending: Position[] = [];
  /** Ends the last gap that a branch has caused. Each begins at 0. */
  reportedUntil: Sequence = 0n;
}

export function getGenerationEnd(sequence: Sequence): Sequence {
  return getFirstSequence(getGeneration(sequence) + 1n) - 1n;
}

export function recordStart(order: OrderState): void {
  order.branches.runChanges = [{ last: createPosition(0n), skippedUntil: getFirstSequence(getGeneration(order.head.sequence)) - 1n }];
}

/** Precedes the head's advance to batch. */
export function recordRunChange({ head, uncertainAfter, uncertainBefore, branches: { runChanges } }: OrderState, batch: Header, isResumed: boolean): void {
  if (batch.firstSequence <= head.sequence + 1n) return;
  if (runChanges.length === maxRunChanges) {
    const { last } = runChanges.shift()!;
    const second = runChanges[0]!;
    runChanges[0] = { last, skippedUntil: getHigher(getHigher(second.skippedUntil, second.coveredUntil ?? 0n), getGenerationEnd(second.last.sequence)) };
  }
  const isReported = uncertainAfter === head.sequence && uncertainBefore >= batch.firstSequence;
  runChanges.push({ last: head, skippedUntil: isReported ? 0n : batch.firstSequence - 1n, coveredUntil: isReported && isResumed ? batch.firstSequence - 1n : 0n });
}

/**
 * Takes each signed frame of event that may belong to a run beside the delivered ones. A closed stream has no exchange, so the last
 * answer of each relay counts with its head.
 */
export function acceptBranches(core: Core, relay: RelayState, event: LinkEvent): void {
  if (!core.start.isFixed) return;
  if ("afterBatch" in event && event.afterBatch) backdateStart(core, event.afterBatch);
  if ("header" in event) {
    backdateStart(core, event.header);
    if (continuesBelowResume(core, event.header)) reportBranch(core, getGenerationEnd(event.header.firstSequence));
    if (isLastAnswer(core, relay, event) || sharesGeneration(core.order.head, event.header)) recordBranch(core, relay, event.header);
  }
  // The link may verify with a publisher key that was replaced before the closure.
  if (event.kind === LinkEventKind.Closed && !isLastAnswer(core, relay, event)) return;
  // A feed repeats the branches of its acknowledgement behind its backlog, which needs no repair.
  const handleBranch = event.kind === LinkEventKind.Ack && relay.link?.hasFeed ? recordBranch : acceptBranch;
  if ("branches" in event) event.branches?.forEach((branch) => handleBranch(core, relay, branch));
}

/**
 * Reports whether header shows that a lower run goes on, while no relay has shown the run of mode.after. The relays discard that run
 * if a new publisher key revokes it.
 */
function continuesBelowResume(core: Core, header: Header): boolean {
  const generation = getGeneration(core.config.mode.after ?? 0n);
  const isLower = ({ firstSequence }: Header): boolean => getGeneration(firstSequence) < generation;
  return isLower(core.order.latest) && header.runId !== 0n && isLower(header) && !header.hasReplacedKey && !isMinorityRun(header) &&
    getLocalPublishTime(core, header) > core.start.fixedAt + core.timing.deadline;
}

/** Dates a resumed subscription by the earliest known batch from mode.after on, because its consumer has been subscribed since that message. */
function backdateStart(core: Core, batch: Header): void {
  const { after } = core.config.mode;
  if (after === undefined || batch.messageCount === 0 || getHead(batch).sequence < after) return;
  core.start.isResumeDated ||= batch.firstSequence <= after;
  if (followsStart(core, batch) && (core.start.precedesKeyChange || !batch.hasReplacedKey)) return;
  core.start.owedSince = Math.min(core.start.owedSince, getLocalPublishTime(core, batch));
  core.start.precedesKeyChange ||= batch.hasReplacedKey === true;
  for (const relay of core.relays) {
    for (const branch of relay.earlyBranches.splice(0)) recordBranch(core, relay, branch);
  }
}

function keepEarlyBranch({ earlyBranches }: RelayState, branch: Header): void {
  const index = earlyBranches.findIndex((other) => other.runId === branch.runId && getGeneration(other.firstSequence) === getGeneration(branch.firstSequence));
  if (index < 0 && earlyBranches.length < maxRunChanges) earlyBranches.push(branch);
  else if (index >= 0 && isAfter(branch, earlyBranches[index]!)) earlyBranches[index] = branch;
}

function getLocalPublishTime(core: Core, header: Header): Time {
  return header.publishedAtMicros - core.timing.clockOffset;
}

function followsStart(core: Core, header: Header): boolean {
  return getLocalPublishTime(core, header) >= core.start.owedSince;
}

/**
 * Reports whether a majority follows the run of header, with the sequence numbers of the head's run. Neither run supersedes the other,
 * so a relay may forward it without a branch.
 */
function sharesGeneration(head: Position, header: Header): boolean {
  return header.runId !== head.runId && getGeneration(header.firstSequence) === getGeneration(head.sequence) && !isMinorityRun(header) && !isClaim(header);
}

/** Returns false for a branch that ended before the subscription's start, and for one of a key that was replaced before it. */
function recordBranch(core: Core, relay: RelayState, branch: Header): boolean {
  const { pending, reportedUntil } = core.order.branches;
  const { after } = core.config.mode;
  const last = { ...getHead(branch) };
  const isOwed = followsStart(core, branch) || (after !== undefined && last.sequence > after);
  if (last.sequence <= reportedUntil) return false;
  if (!isOwed || (branch.hasReplacedKey && !core.start.precedesKeyChange)) {
    if (after !== undefined) keepEarlyBranch(relay, branch);
    return false;
  }
  // The field may state the end of the uncertainty.
  if (branch.messageCount === 0 && branch.isPreviousUncertain) last.runId = 0n;
  const index = pending.findIndex((other) => other.runId === last.runId && getGeneration(other.sequence) === getGeneration(last.sequence));
  if (index >= 0) pending[index] = { ...last, sequence: getHigher(pending[index]!.sequence, last.sequence) };
  else if (pending.length < maxRunChanges) pending.push(last);
  else reportBranch(core, getGenerationEnd(last.sequence));
  return true;
}

/** Repairs up to a branch above the head, unless the thief of a replaced key could have signed it. */
function acceptBranch(core: Core, relay: RelayState, branch: Header): void {
  const last = getHead(branch).sequence;
  if (!recordBranch(core, relay, branch) || last <= core.head || branch.hasReplacedKey) return;
  // The relays go on confirming the present run, so the head must stay in it.
  if (isMinorityRun(branch)) return reportBranch(core, getGenerationEnd(last));
  // The branch may have earlier runs below the head.
  if (followsStart(core, branch) && last > getGenerationEnd(core.head)) core.start.unreportedUntil = getHigher(core.start.unreportedUntil, core.head);
  core.order.raiseLatest(branch);
  core.order.knownHead = getHigher(core.order.knownHead, last);
  deliverBatches(core);
}

/** Reports the branches that the head will never reach. */
export function reportPendingBranches(core: Core): void {
  checkBranches(core);
  for (const last of core.order.branches.pending) reportBranch(core, getGenerationEnd(last.sequence));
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
function hidesMessage({ last, skippedUntil, coveredUntil = 0n }: RunChange, message: Position): boolean {
  if (getGenerationEnd(last.sequence) < message.sequence && message.sequence <= coveredUntil) return true;
  const isOtherRun = last.runId !== 0n && message.runId !== 0n && last.runId !== message.runId && !isMinorityRun(last);
  return (last.sequence < message.sequence && message.sequence <= skippedUntil) || (isOtherRun && getGeneration(last.sequence) === getGeneration(message.sequence));
}

/** Begins at 0, because a branch's last frame does not show where it left the delivered runs. It precedes any HeldOutput. */
export function reportBranch(core: Core, until: Sequence): void {
  if (until <= core.order.branches.reportedUntil) return;
  core.order.branches.reportedUntil = until;
  core.appendAction({ kind: ActionKind.Gap, after: 0n, until, isUncertain: true });
}
