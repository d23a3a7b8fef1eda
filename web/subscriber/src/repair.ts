// Fetching missing messages from other relays, each over a connection of its own.

import type { Gap, Message } from "./delivery.js";
import type { RelayEndpoint } from "./generated/streamjury/v1/records_pb.js";
import { CloseCode } from "./generated/streamjury/v1/stream_pb.js";
import { findRunEnd, maxSequence } from "./head_query.js";
import { type Link, LinkClosedError } from "./link.js";
import { getRetryDelayMs, sleep } from "./retry.js";
import { relayTimeoutMs, type Session, WithholdingError } from "./session.js";
import { FrameType, type SignedFrame } from "./wire.js";

/** Covers a relay that loses a message of one repair, as it may any other delivery. */
const minRepairPasses = 3;
/** How long a gap waits for relays that are unreachable or behind. */
const gapTimeoutMs = 30_000;

/**
 * Advances head to position, which directly precedes a signed frame that names previous as the last message. When they
 * differ the publisher has restarted, perhaps without knowing its last messages.
 */
export async function* repairBefore(session: Session, link: Link, previous: bigint, position: bigint): AsyncGenerator<Message | Gap, void> {
  if (previous === position) {
    return yield* repairGap(session, link, position);
  }
  const end = await findRunEnd(session, position);
  // When no relay could prove a start and none ever had a message of the earlier runs, those precede the subscription.
  if (session.head !== 0n || end.sequence !== 0n) {
    yield* repairGap(session, link, previous > end.sequence ? previous : end.sequence);
  }
  const after = session.head;
  session.head = position;
  if (!end.isConfirmed) {
    yield { kind: "gap", after, through: position };
  }
}

/** Advances head to until, whose existence a signed frame proves, and yields a Gap for what is lost. */
async function* repairGap(session: Session, link: Link, until: bigint): AsyncGenerator<Message | Gap, void> {
  let progressAtMs = performance.now();
  for (let pass = 0; session.head < until; pass++) {
    const head = session.head;
    const { resumeAfter, isComplete } = yield* runRepairPass(session, link, until, relayTimeoutMs * 2 ** Math.min(pass, 3));
    session.signal.throwIfAborted();
    if (session.head !== head) {
      [progressAtMs, pass] = [performance.now(), 0];
    } else if ((isComplete && pass + 1 >= minRepairPasses) || performance.now() - progressAtMs > gapTimeoutMs) {
      session.head = resumeAfter;
      yield { kind: "gap", after: head, through: resumeAfter };
    } else {
      session.keeper.requestRenewal();
      await sleep(getRetryDelayMs(pass, 100, 2000), session.signal);
    }
  }
}

/** Asks each relay once, the link's own last. resumeAfter is the lowest position from which one can continue. */
export async function* runRepairPass(session: Session, link: Link, until: bigint, timeoutMs: number): AsyncGenerator<Message | Gap, { resumeAfter: bigint; isComplete: boolean }> {
  let [resumeAfter, isComplete] = [until, true];
  for (const relay of [...session.listOtherRelays(link), link.relay]) {
    if (session.head >= until) {
      break;
    }
    let result = yield* fetchMessages(session, relay, until, timeoutMs);
    while (result?.restart) {
      yield* repairBefore(session, link, result.restart.previous, result.restart.sequence - 1n);
      result = yield* fetchMessages(session, relay, until, timeoutMs);
    }
    isComplete &&= result?.isBehind === false;
    if (result?.retainedAfter && result.retainedAfter < resumeAfter) {
      resumeAfter = result.retainedAfter;
    }
  }
  return { resumeAfter, isComplete };
}

interface FetchResult {
  /** The position above head from which the relay can continue. */
  retainedAfter?: bigint;
  /** The next message that the relay offered, when its sequence number jumps. */
  restart?: SignedFrame;
  isStalled: boolean;
  /** The relay has yet to receive some of the requested messages. */
  isBehind: boolean;
}

/** Yields the messages in (head, until] that relay holds in unbroken order. Returns undefined when relay fails. */
async function* fetchMessages(
  session: Session,
  relay: RelayEndpoint,
  until: bigint,
  timeoutMs: number,
): AsyncGenerator<Message, FetchResult | undefined> {
  let link: Link | undefined;
  try {
    link = await session.openLink(relay, until, timeoutMs);
    for (let deadlineMs = performance.now() + timeoutMs; session.head < until; ) {
      const frame = performance.now() < deadlineMs ? await link.readFrame(deadlineMs - performance.now()) : undefined;
      if (!frame) {
        throw new Error(`relay ${relay.relayId} sent no new message within ${timeoutMs} ms`);
      }
      const signed = frame.type === FrameType.Message ? await session.keeper.grant.verifier.verifyFrame(frame) : undefined;
      if (!signed || signed.sequence <= session.head || signed.sequence > until) {
        continue;
      }
      if (signed.sequence > session.head + 1n && signed.sequence > signed.previous + 1n) {
        return { restart: signed, isStalled: link.isStalled, isBehind: false };
      }
      if (signed.previous > session.head) {
        return { retainedAfter: signed.previous, isStalled: link.isStalled, isBehind: false };
      }
      session.statistics.repairedMessageCount++;
      yield session.acceptMessage(signed, link);
      deadlineMs = performance.now() + timeoutMs;
    }
  } catch (error) {
    if (!(error instanceof LinkClosedError && error.code === CloseCode.COMPLETE)) {
      session.recordFailure(relay, error);
      return undefined;
    }
  } finally {
    link?.close();
  }
  return { isStalled: link?.isStalled ?? true, isBehind: (link?.backlogEnd ?? 0n) < until };
}

/** Throws when the next relay in rotation serves the stream better. Otherwise the silence is the publisher's. */
export async function* compareWithOtherRelay(session: Session, link: Link, comparisonCount: number, lacksPublisher: boolean): AsyncGenerator<Message, void> {
  const [others, head] = [session.listOtherRelays(link), session.head];
  const other = others[comparisonCount % others.length];
  const result = other && (yield* fetchMessages(session, other, maxSequence, relayTimeoutMs));
  if (session.head !== head || result?.retainedAfter || result?.restart || (lacksPublisher && result?.isStalled === false)) {
    if (!link.isStalled) {
      session.getRecord(link.relay).missedCount ||= 1;
    }
    throw new (link.isStalled ? Error : WithholdingError)(`relay ${link.relay.relayId} is behind relay ${other?.relayId}`);
  }
}
