export interface SubscribeOptions {
  /** The browser endpoints of the sponsor's issuers. With several, the subscription fails over among them. */
  issuerUrl: string | string[];
  streamName: string;
  /** The sponsor's access token, or a function that is called before each ticket request. */
  token?: string | (() => string | Promise<string>);
  /**
   * The part of the stream's URL between "//" and "@": the sponsor key or the service key in hexadecimal, and any ":serial=N",
   * which refuses replaced service keys. Without it, whoever answers at issuerUrl is trusted.
   */
  pinnedKey?: string;
  /** Selects the messages whose subject matches a pattern, such as "eq.*" or "fx.>". The whole stream is still received. */
  subjects?: string[];
  /** Resumes after a message received earlier. By default the subscription starts at the next message. */
  afterSequence?: bigint;
  /** Starts with the last values in their order: the stream's last message, and that of each retained subject. The live messages follow without a gap or a duplicate. */
  startAtLatest?: boolean;
  /** Starts with the first message that was published at or after this time. If relays may have evicted such a message, an uncertain Gap comes first. It is ignored if afterSequence is a message. */
  since?: Date;
  /**
   * Receives the stream from two relays at all times, so that the failure of one causes no stall. It is off by default
   * because it doubles the traffic; turn it on where a stall of a second matters. See journal/primary-and-backup.md.
   */
  liveBackup?: boolean;
  /** Withholds receipts and loss reports, which help the network find dropping relays. */
  disableReceipts?: boolean;
  /** How long open retries while no issuer or no relay answers. In a page, the wait behind other handshakes that succeed does not count. The default is 20 seconds. */
  openTimeoutMs?: number;
  /** Receives each change of Status that lasts. The default logs every state but "live" with console.warn. */
  onStatus?: (status: Status) => void;
  /** Closes the subscription. */
  signal?: AbortSignal;
}

/** The options of a subscription apply to each stream. Its start applies to those that exist at first; a later one starts with its first message, as does one whose first attempt has failed, unless startAtLatest is set. */
export interface WatchOptions extends Omit<SubscribeOptions, "streamName" | "afterSequence" | "onStatus"> {
  /** A name that ends with "*" selects every stream with that prefix that the token admits, now or later. */
  streamNames: string[];
  /** Resumes an earlier watchlist. A stream without a cursor starts at since, at its last values with startAtLatest, and otherwise with all that relays retain. */
  cursors?: ReadonlyMap<string, bigint>;
  onStatus?: (status: Status, streamName: string) => void;
}

/**
 * What a watchlist reports about one stream, in order.
 *
 * - subscribed precedes every message that is published later.
 * - live follows the last values of startAtLatest, even if there are none.
 * - error: the subscription has failed or ended, or the wildcard in streamName cannot be listed. The watchlist retries it from
 *   its cursor, and does not repeat the event meanwhile. It forgets a wildcard's stream after the reason "unknown-stream".
 */
export type WatchEvent = { streamName: string } & (Message | Gap | { kind: "subscribed" } | { kind: "live" } | { kind: "error"; error: Error });

/** One verified message. */
export interface Message {
  kind: "message";
  /** Increases by 1, and jumps forward at a publisher's restart and beside retained subjects. It exceeds Number.MAX_SAFE_INTEGER. */
  sequence: bigint;
  /** The publisher's reading of the network's clock. */
  publishedAt: Date;
  /** Empty when the message has none. */
  subject: string;
  /** The payloads of one batch share an ArrayBuffer. */
  payload: Uint8Array<ArrayBuffer>;
  /** The relay that delivered this copy. */
  relayId: number;
  /** Set on the messages that startAtLatest selects from before the start. */
  isLastValue?: true;
}

/** The messages above after and up to through are lost. The subscription continues. */
export interface Gap {
  kind: "gap";
  after: bigint;
  through: bigint;
  /**
   * The range may have had no message, as after a publisher's crash. It may also include delivered messages. It begins at 0
   * if the subscription starts while a replaced publisher may still be running.
   */
  isUncertain: boolean;
  /** @deprecated Never set: sequence numbers only rise. */
  isRewind?: true;
  /** Set when the messages arrived but could not be decrypted. */
  cause?: Error;
}

/**
 * A subscription leaves every state but "ended" by itself, once its cause is removed.
 *
 * - live: no fault is known.
 * - unreachable: no relay accepts the subscription; see Status.cause.
 * - repairing: delivery waits for missing messages.
 * - ahead: afterSequence is above the stream's last message.
 * - no-publisher: the publisher has stopped, or a relay declares that it has no link to it.
 * - late: messages arrive after the stream's deadline.
 * - silent: nothing valid arrives, and no relay declares a cause. The page's own network may be down.
 * - awaiting-key: delivery waits for a payload key from an issuer.
 */
export type State = "live" | "unreachable" | "repairing" | "ahead" | "no-publisher" | "late" | "silent" | "awaiting-key" | "ended";

export interface Status {
  state: State;
  cause?: Error;
}

export interface Statistics {
  /** The relay that is paid for this subscription now, or 0. */
  primaryRelayId: number;
  /** First copies, whatever their subjects. */
  messageCount: number;
  byteCount: number;
  duplicateMessageCount: number;
  repairedMessageCount: number;
  /** Connections to relays. */
  dialCount: number;
  /** The times that the primary began to fail. */
  failoverCount: number;
  grantCount: number;
  /** Answers to probes. */
  receiptCount: number;
  lossReportCount: number;
  withholdingReceiptCount: number;
}

/** The issuer refused the token, has no open stream of that name, or cannot prove that it acts for pinnedKey. */
export class AccessError extends Error {
  override readonly name = "AccessError";

  constructor(
    readonly reason: "denied" | "unknown-stream" | "untrusted",
    message: string,
  ) {
    super(message);
  }
}
