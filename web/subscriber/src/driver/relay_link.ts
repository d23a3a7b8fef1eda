import { type LinkEvent, LinkEventKind, type Mode } from "../core/link_event.js";
import type { RelayEndpoint } from "../generated/streamjury/v1/records_pb.js";
import * as control from "../generated/streamjury/v1/stream_pb.js";
import { type Receipt, ReceiptSchema, type Ticket } from "../generated/streamjury/v1/ticket_pb.js";
import { type Bytes, concatenateBytes } from "../wire/bytes.js";
import { decodeControl, encodeControl, type Frame, FrameType, getFrameType, InvalidFrameError } from "../wire/frame.js";
import { emptyHeader } from "../wire/header.js";
import type { SubscriberKey } from "../wire/identity.js";
import type { Sequence } from "../wire/sequence.js";
import { encodeProof } from "../wire/ticket.js";
import { getTime } from "./clock.js";
import { createInvalidEvent, decodeEvents } from "./decode_event.js";
import { convertToError } from "./errors.js";
import { FrameReader } from "./frame_reader.js";
import type { Grant } from "./grant.js";
import { Socket } from "./socket.js";

/** WebCrypto answers from other threads, so a link verifies frames concurrently and emits their events in order. */
const maxConcurrentFrames = 32;
/** Bounds the frames that wait for a relay that does not read. */
const maxUnsentBytes = 64 << 10;
const bindingSize = 32;
const maxNonceSize = 32;

export interface RelayLinkConfig {
  relay: RelayEndpoint;
  grant: Grant;
  ticket: Ticket;
  key: SubscriberKey;
  mode: Mode;
  isRedundant: boolean;
  /** Receives the events in order, and Closed last. The link stops reading while the promise is pending. */
  handleEvent: (event: LinkEvent) => Promise<void>;
  /** Receives each Route frame without a check, after the events that precede it. */
  handleRoute: (frame: Frame) => Promise<void>;
  answerProbe: (nonce: Uint8Array) => Promise<Receipt | undefined>;
}

/** A relay's Close frame. */
export class CloseError extends Error {
  constructor(readonly close: control.Close) {
    super(`closed with ${control.CloseCode[close.code] ?? close.code}: ${JSON.stringify(close.reason)}`);
  }
}

/** One connection to a relay. It has no timeout: the core says when to close it. */
export class RelayLink {
  readonly dialedAt = getTime();
  private socket: Socket | undefined;
  private isUnauthenticated = true;
  private isAccepted = false;
  private isClosed = false;
  /** The frames that wait for the first SubscribeAck. */
  private unsent: Bytes = new Uint8Array();
  /** Resolves once every event so far has been handled. */
  private emitted = Promise.resolve();

  constructor(readonly config: RelayLinkConfig) {
    this.readConnection().catch((cause) => this.emitEvents(this.describeFailure(convertToError(cause))));
  }

  setMode({ start, after }: Mode): void {
    this.sendFrame(encodeControl(FrameType.SetMode, control.SetModeSchema, { start, afterSequence: after }));
  }

  sendPing(): void {
    this.sendFrame(encodeControl(FrameType.Ping, control.PingSchema, {}));
  }

  setRedundant(redundant: boolean): void {
    this.sendFrame(encodeControl(FrameType.Ping, control.PingSchema, { redundant }));
  }

  requestRepair(afterSequence: Sequence, untilSequence: Sequence): void {
    this.sendFrame(encodeControl(FrameType.Repair, control.RepairSchema, { afterSequence, untilSequence }));
  }

  renewTicket(ticket: Ticket): void {
    this.sendFrame(encodeControl(FrameType.Renew, control.RenewSchema, { ticket }));
  }

  sendReceipt(receipt: Receipt): void {
    this.sendFrame(encodeControl(FrameType.Receipt, ReceiptSchema, receipt));
  }

  /** Events that were already read may still follow. */
  close(): void {
    this.isClosed = true;
    this.socket?.close();
  }

  private sendFrame(frame: Frame): void {
    if (this.isClosed) return;
    if (this.unsent.length + (this.socket?.unsentByteCount ?? 0) > maxUnsentBytes) return this.close();
    if (this.isAccepted) this.socket?.sendBytes(frame);
    else this.unsent = concatenateBytes(this.unsent, frame);
  }

  private async readConnection(): Promise<never> {
    const { websocketUrl } = this.config.relay;
    if (!/^wss?:\/\//.test(websocketUrl)) throw new Error(`websocket_url is ${JSON.stringify(websocketUrl)}, expected ws:// or wss://`);
    const { protocol, hostname } = new URL(websocketUrl);
    this.isUnauthenticated = protocol !== "wss:" && !/^(127(\.\d+){3}|\[::1\])$/.test(hostname);
    this.socket = new Socket(websocketUrl, (isQueued) => void this.emitEvents(Promise.resolve([{ kind: isQueued ? LinkEventKind.Queued : LinkEventKind.Dequeued }])));
    const reader = new FrameReader(this.socket);
    this.socket.sendBytes(await this.encodeSubscribe(await this.readFrame(reader, FrameType.Challenge)));
    const ack = await this.readFrame(reader, FrameType.SubscribeAck);
    this.isAccepted = true;
    if (this.unsent.length > 0) this.socket.sendBytes(this.unsent);
    this.unsent = new Uint8Array();
    const pending: Promise<void>[] = [];
    for (let frame = ack; ; frame = await this.readFrame(reader)) {
      pending.push(this.emitEvents(this.handleFrame(frame).catch((cause) => [createInvalidEvent(cause)])));
      if (pending.length >= maxConcurrentFrames) await pending.shift();
    }
  }

  private async readFrame(reader: FrameReader, expectedType?: FrameType): Promise<Frame> {
    const frame = await reader.readFrame();
    if (!frame || this.isClosed) throw new Error(`connection to ${this.config.relay.websocketUrl} failed or ended`);
    const type = getFrameType(frame);
    if (type === FrameType.Close) throw new CloseError(decodeControl(frame, control.CloseSchema));
    if (expectedType !== undefined && type !== expectedType) throw new Error(`handshake frame has type ${type}, expected ${expectedType}`);
    return frame;
  }

  private async encodeSubscribe(challenge: Frame): Promise<Frame> {
    const { relay, grant, ticket, key, mode } = this.config;
    const { binding } = decodeControl(challenge, control.ChallengeSchema);
    if (binding.length !== bindingSize) throw new Error(`challenge has ${binding.length} bytes, expected ${bindingSize}`);
    const proof = await key.signBytes(encodeProof(grant.stream, relay.nodeKey, binding));
    return encodeControl(FrameType.Subscribe, control.SubscribeSchema, { ticket, proof, redundant: this.config.isRedundant, mode: { start: mode.start, afterSequence: mode.after, sinceMicros: BigInt(mode.sinceMicros ?? 0) } });
  }

  private async handleFrame(frame: Frame): Promise<LinkEvent[]> {
    switch (getFrameType(frame)) {
      case FrameType.Ping:
        this.sendFrame(encodeControl(FrameType.Pong, control.PongSchema, { nonce: decodeControl(frame, control.PingSchema).nonce }));
        return [];
      case FrameType.Route:
        await this.emitted;
        await this.config.handleRoute(frame);
        return [];
      case FrameType.Probe:
        await this.answerProbe(decodeControl(frame, control.ProbeSchema).nonce);
        return [];
      default:
        return decodeEvents(frame, this.config.grant.verifier, this.isUnauthenticated);
    }
  }

  private async answerProbe(nonce: Uint8Array): Promise<void> {
    // A receipt without a nonce is a loss report, which a relay must not be able to request.
    if (nonce.length === 0 || nonce.length > maxNonceSize) throw new InvalidFrameError(`probe nonce has ${nonce.length} bytes, expected 1 to ${maxNonceSize}`);
    await this.emitted; // The receipt covers every batch before the probe.
    const receipt = await this.config.answerProbe(nonce);
    if (receipt) this.sendReceipt(receipt);
  }

  private async describeFailure(error: Error): Promise<LinkEvent[]> {
    this.close();
    const close = error instanceof CloseError ? error.close : undefined;
    const header = close && (await this.config.grant.verifier.verifyProof(close.headProof).catch(() => undefined));
    const isUnassigned = close?.code === control.CloseCode.NOT_ASSIGNED;
    const closed: LinkEvent = { kind: LinkEventKind.Closed, error, header: header ?? emptyHeader, isUnassigned };
    return this.isAccepted && error instanceof InvalidFrameError ? [createInvalidEvent(error), closed] : [closed];
  }

  private emitEvents(events: Promise<LinkEvent[]>): Promise<void> {
    this.emitted = this.emitted.then(async () => {
      for (const event of await events) await this.config.handleEvent(event);
    });
    return this.emitted;
  }
}
