import { type LinkEvent, LinkEventKind } from "../core/link_event.js";
import { GapSchema, PongSchema, RepairDataSchema, RepairEndSchema, StatusSchema, SubscribeAckSchema } from "../generated/streamjury/v1/stream_pb.js";
import { decodeControl, type Frame, FrameType, getFrameType, InvalidFrameError, splitFrame } from "../wire/frame.js";
import { emptyHeader } from "../wire/header.js";
import type { Verifier } from "../wire/verifier.js";
import { convertToError } from "./errors.js";


export function createInvalidEvent(cause: unknown): LinkEvent {
  return { kind: LinkEventKind.Invalid, error: convertToError(cause) };
}

/** Decodes and verifies a frame that needs no answer. */
export async function decodeEvents(frame: Frame, verifier: Verifier, isUnauthenticated: boolean): Promise<LinkEvent[]> {
  switch (getFrameType(frame)) {
    case FrameType.Batch:
    case FrameType.Heartbeat:
    case FrameType.RunEnd:
      return [{ kind: LinkEventKind.Frame, frame, header: await verifier.verifyFrame(frame) }];
    case FrameType.SubscribeAck:
      return decodeAck(frame, verifier, isUnauthenticated);
    case FrameType.RepairData: {
      const batch = unwrapBatch(decodeControl(frame, RepairDataSchema).frame);
      return [{ kind: LinkEventKind.RepairData, frame: batch, header: await verifier.verifyFrame(batch) }];
    }
    case FrameType.RepairEnd:
      return [{ kind: LinkEventKind.RepairEnd, head: decodeControl(frame, RepairEndSchema).head }];
    case FrameType.Gap: {
      const { afterSequence, untilSequence } = decodeControl(frame, GapSchema);
      return [{ kind: LinkEventKind.Gap, after: afterSequence, until: untilSequence }];
    }
    case FrameType.Status: {
      const { stalled } = decodeControl(frame, StatusSchema);
      return [{ kind: LinkEventKind.Status, isStalled: stalled }];
    }
    case FrameType.Pong:
      return [{ kind: LinkEventKind.Pong, head: decodeControl(frame, PongSchema).head }];
    default:
      throw new InvalidFrameError(`unexpected frame type ${getFrameType(frame)} on a subscription`);
  }
}

/** An invalid head proof counts as an absent one, followed by an invalid frame. */
async function decodeAck(frame: Frame, verifier: Verifier, isUnauthenticated: boolean): Promise<LinkEvent[]> {
  const { headProof, afterSequence, headRestored, stalled, recordedEnd } = decodeControl(frame, SubscribeAckSchema);
  const ack = { kind: LinkEventKind.Ack, header: emptyHeader, after: afterSequence, isStalled: stalled, isRestored: headRestored, isUnauthenticated } as const;
  try {
    const end = await verifier.verifyProof(recordedEnd).catch(() => emptyHeader); // The relay has not verified it.
    return [{ ...ack, header: await verifier.verifyProof(headProof), recordedEnd: end }];
  } catch (cause) {
    return [{ ...ack, hasInvalidProof: true }, createInvalidEvent(cause)];
  }
}

function unwrapBatch(wrapped: Uint8Array): Frame {
  const batch = splitFrame(wrapped);
  if (batch?.length !== wrapped.length || getFrameType(batch) !== FrameType.Batch) {
    throw new InvalidFrameError(`the ${wrapped.length} bytes of RepairData are not one Batch frame`);
  }
  return batch;
}
