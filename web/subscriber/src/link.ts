import { fromBinary, type MessageInitShape } from "@bufbuild/protobuf";
import type { RelayEndpoint } from "./generated/streamjury/v1/records_pb.js";
import { ChallengeSchema, CloseCode, CloseSchema, SubscribeAckSchema, SubscribeSchema } from "./generated/streamjury/v1/stream_pb.js";
import type { Grant } from "./issuer.js";
import type { ProvenHead, SubscriberKey } from "./signatures.js";
import { type Bytes, concatenateBytes, encodeControl, type Frame, FrameType, ProtocolError, protocolName, splitFrame } from "./wire.js";

/** A WebSocket has no backpressure. Past this backlog the link closes, and the subscription resumes where it stopped. */
const maxUnreadBytes = 4 << 20;

/** The end of a link, with the relay's reason when it gave one. */
export class LinkClosedError extends Error {
  constructor(
    readonly code: CloseCode,
    reason: string,
  ) {
    super(reason);
  }
}

/** One WebSocket connection to a relay. Frames may span WebSocket messages. */
export class Link {
  readonly openedAtMs = performance.now();
  /** The relay's head at SubscribeAck, where the backlog ends. */
  backlogEnd = 0n;
  isStalled = false;
  /** Undefined when the relay sent no proof. */
  provenHead: ProvenHead | undefined;
  /** False while the relay may still be skipping messages that it no longer retains. */
  hasSentMessage = false;

  private readonly socket: WebSocket;
  private readonly chunks: Bytes[] = [];
  private unreadByteCount = 0;
  private buffer: Bytes = new Uint8Array();
  private closure: LinkClosedError | undefined;
  private wakeReader = () => {};
  private readonly abortLink = () => this.close();

  constructor(
    readonly relay: RelayEndpoint,
    private readonly signal: AbortSignal,
  ) {
    signal.throwIfAborted();
    this.socket = new WebSocket(relay.websocketUrl, protocolName);
    this.socket.binaryType = "arraybuffer";
    this.socket.onmessage = ({ data }) => this.receiveChunk(data instanceof ArrayBuffer ? new Uint8Array(data) : undefined);
    this.socket.onclose = () => this.close();
    signal.addEventListener("abort", this.abortLink);
  }

  /** Answers the relay's challenge and waits for SubscribeAck. Throws a ProtocolError for an overstated head. */
  async subscribe(grant: Grant, key: SubscriberKey, request: MessageInitShape<typeof SubscribeSchema>, timeoutMs: number): Promise<void> {
    const { binding } = fromBinary(ChallengeSchema, await this.readBody(FrameType.Challenge, timeoutMs));
    request.ticket = grant.ticket;
    request.proof = await key.signProof(grant.networkId, this.relay.nodeKey, binding);
    this.sendFrame(encodeControl(FrameType.Subscribe, SubscribeSchema, request));
    const acknowledgement = fromBinary(SubscribeAckSchema, await this.readBody(FrameType.SubscribeAck, timeoutMs));
    [this.backlogEnd, this.isStalled] = [acknowledgement.head, acknowledgement.stalled];
    const proven = await grant.verifier.verifyHeadProof(acknowledgement.headProof);
    if (!request.untilSequence && this.backlogEnd > proven.sequence) {
      throw new ProtocolError(`relay ${this.relay.relayId} stated head ${this.backlogEnd}, above proven sequence ${proven.sequence}`);
    }
    this.provenHead = acknowledgement.headProof.length > 0 ? proven : undefined;
  }

  /** Returns the next frame, or undefined when none is complete within timeoutMs. Throws once the link has ended. */
  async readFrame(timeoutMs: number): Promise<Frame | undefined> {
    const deadlineMs = performance.now() + timeoutMs;
    for (;;) {
      this.signal.throwIfAborted();
      const split = splitFrame(this.buffer);
      if (split?.frame.type === FrameType.Close) {
        const { code, reason } = fromBinary(CloseSchema, split.frame.body);
        throw new LinkClosedError(code, `relay ${this.relay.relayId} closed the connection: ${reason}`);
      }
      if (split) {
        this.buffer = split.remainder;
        return split.frame;
      }
      const chunk = this.chunks.shift();
      if (chunk) {
        this.unreadByteCount -= chunk.length;
        this.buffer = concatenateBytes(this.buffer, chunk);
      } else if (this.closure) {
        throw this.closure;
      } else if (!(await this.waitForEvent(deadlineMs - performance.now()))) {
        return undefined;
      }
    }
  }

  sendFrame(frame: Bytes): void {
    if (this.socket.readyState === WebSocket.OPEN) {
      this.socket.send(frame);
    }
  }

  close(code = CloseCode.UNSPECIFIED): void {
    this.closure ??= new LinkClosedError(code, `connection to relay ${this.relay.relayId} at ${this.relay.websocketUrl} ended`);
    this.signal.removeEventListener("abort", this.abortLink);
    this.socket.close();
    this.wakeReader();
  }

  private async readBody(expectedType: FrameType, timeoutMs: number): Promise<Bytes> {
    const frame = await this.readFrame(timeoutMs);
    if (!frame) {
      throw new Error(`relay ${this.relay.relayId} sent no ${FrameType[expectedType]} within ${timeoutMs} ms`);
    }
    if (frame.type !== expectedType) {
      throw new ProtocolError(`relay ${this.relay.relayId} sent frame type ${frame.type}, expected ${expectedType}`);
    }
    return frame.body;
  }

  /** chunk is undefined for a text message. */
  private receiveChunk(chunk: Bytes | undefined): void {
    if (!chunk?.length) {
      this.close();
    } else if (!this.closure) {
      this.chunks.push(chunk);
      this.unreadByteCount += chunk.length;
      if (this.unreadByteCount > maxUnreadBytes) {
        this.close(CloseCode.SLOW_READER);
      }
      this.wakeReader();
    }
  }

  /** Resolves to false on timeout. */
  private waitForEvent(timeoutMs: number): Promise<boolean> {
    return new Promise((resolve) => {
      const timer = setTimeout(() => resolve(false), timeoutMs);
      this.wakeReader = () => {
        clearTimeout(timer);
        resolve(true);
      };
    });
  }
}
