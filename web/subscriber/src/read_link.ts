import { fromBinary } from "@bufbuild/protobuf";
import type { Gap, Message } from "./delivery.js";
import { PingSchema, PongSchema, ProbeSchema, StatusSchema } from "./generated/streamjury/v1/stream_pb.js";
import type { Link } from "./link.js";
import type { PrimaryReturn } from "./primary_return.js";
import { compareWithOtherRelay, repairBefore, runRepairPass } from "./repair.js";
import { relayTimeoutMs, type Session, SustainedLossError, WithholdingError } from "./session.js";
import { encodeControl, FrameType, ProtocolError } from "./wire.js";

/** Silence after a message that prompts a ping. */
const pingDelayMs = 1000;
/** A frame that is read sooner was already queued, so its lateness may be the caller's. */
const minWaitMs = 10;
/** Late deliveries after which the subscription moves. */
const maxLateCount = 3;
/** By this comparison of one silence, an honest relay has sent a heartbeat or declared a stall. */
const maxSilentComparisons = 2;

/** Delivers one link's frames until it can return the primary's link. It throws when the subscription must leave the relay. */
export async function* readLink(session: Session, link: Link, primaryReturn: PrimaryReturn): AsyncGenerator<Message | Gap, Link> {
  const record = session.getRecord(link.relay);
  // Only a fresh publisher-signed frame postpones the comparison; a relay can fake every other sign of life.
  let [progressAtMs, lastPublishMicros, comparisonCount] = [performance.now(), 0n, 0];
  let [pingAtMs, pongDueAtMs] = [Infinity, Infinity];
  // silentCount is the part of comparisonCount in which the relay claimed to be current.
  let [lateCount, silentCount] = [0, 0];
  for (;;) {
    const primaryLink = primaryReturn.takeLink();
    if (primaryLink) {
      return primaryLink;
    }
    const heartbeatMs = Math.max(session.keeper.grant.epochMs / 20, 2000);
    const comparisonAtMs = progressAtMs + (link.isStalled ? pingDelayMs * 2 ** Math.min(comparisonCount, 3) : 1.5 * heartbeatMs);
    const readStartMs = performance.now();
    const frame = await link.readFrame(Math.min(comparisonAtMs, pingAtMs, pongDueAtMs) - readStartMs);
    const hasWaited = performance.now() - readStartMs > minWaitMs;
    if (!frame && performance.now() >= pongDueAtMs) {
      throw new Error(`relay ${link.relay.relayId} did not answer a ping`);
    }
    switch (frame?.type) {
      case undefined:
        break;
      case FrameType.Message:
      case FrameType.Checkpoint: {
        const signed = await session.keeper.grant.verifier.verifyFrame(frame);
        // The relay states backlogEnd, so a backlog excuses lateness for one heartbeat interval only.
        const isRecentBacklog = signed.sequence <= link.backlogEnd && performance.now() - link.openedAtMs < heartbeatMs;
        const isPastDeadline = session.checkLateness(signed);
        const isLate = isPastDeadline && hasWaited && !isRecentBacklog;
        const precedingPosition = frame.type === FrameType.Message ? signed.sequence - 1n : signed.sequence;
        if (precedingPosition > session.head) {
          await session.reporter.recordGap(link, signed.previous);
          yield* repairBefore(session, link, signed.previous, precedingPosition);
        }
        link.hasSentMessage ||= frame.type === FrameType.Message;
        const isNewMessage = frame.type === FrameType.Message && signed.sequence > session.head;
        if (isNewMessage) {
          record.recordDelivery();
          yield session.acceptMessage(signed, link);
        }
        const isFresh = isNewMessage || signed.publishedAtMicros > lastPublishMicros;
        if (isFresh) {
          [progressAtMs, lastPublishMicros, comparisonCount, silentCount] = [performance.now(), signed.publishedAtMicros, 0, 0];
          [pingAtMs, pongDueAtMs] = [isNewMessage ? progressAtMs + pingDelayMs : Infinity, Infinity];
        }
        if (record.takeSustainedLoss()) {
          throw new SustainedLossError(`relay ${link.relay.relayId} keeps dropping messages`);
        }
        if (isNewMessage && !isPastDeadline) {
          session.lateness.recordTimelyDelivery();
        } else if (isNewMessage && isLate && ++lateCount >= maxLateCount && (await session.lateness.checkOtherRelay(session, link))) {
          const isFirstLateRelay = !link.isStalled && session.lateness.attemptCount <= 1;
          throw new (isFirstLateRelay ? WithholdingError : Error)(`relay ${link.relay.relayId} keeps delivering after the stream's deadline`);
        }
        if (isFresh) {
          continue;
        }
        break; // Replayed frames must not keep the comparison from running.
      }
      case FrameType.Pong: {
        pongDueAtMs = Infinity;
        const { head } = fromBinary(PongSchema, frame.body);
        if (head > session.head) {
          await session.reporter.recordGap(link, head);
          yield* runRepairPass(session, link, head, relayTimeoutMs);
        }
        if (head > session.head) {
          throw new Error(`relay ${link.relay.relayId} stated head ${head}, but the messages after ${session.head} are unavailable`);
        }
        break;
      }
      case FrameType.Status:
        link.isStalled = fromBinary(StatusSchema, frame.body).stalled;
        break;
      case FrameType.Ping:
        link.sendFrame(encodeControl(FrameType.Pong, PongSchema, { nonce: fromBinary(PingSchema, frame.body).nonce }));
        break;
      case FrameType.Probe:
        await session.reporter.answerProbe(link, fromBinary(ProbeSchema, frame.body).nonce);
        break;
      default:
        throw new ProtocolError(`unexpected frame type ${frame?.type} on a subscription`);
    }
    const isComparisonDue = performance.now() >= comparisonAtMs;
    if (isComparisonDue) {
      silentCount += Number(!link.isStalled);
      yield* compareWithOtherRelay(session, link, comparisonCount++, link.isStalled || silentCount >= maxSilentComparisons);
      progressAtMs = performance.now();
    }
    if (isComparisonDue || performance.now() >= pingAtMs) {
      link.sendFrame(encodeControl(FrameType.Ping, PingSchema, {}));
      [pingAtMs, pongDueAtMs] = [Infinity, Math.min(pongDueAtMs, performance.now() + relayTimeoutMs)];
    }
  }
}
