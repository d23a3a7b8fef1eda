import type { SubscribeOptions } from "../api.js";
import type { Mode } from "../core/link_event.js";
import { Start } from "../generated/streamjury/v1/stream_pb.js";
import { type Duration, millisecond } from "../time.js";
import { getGeneration, maxSequence, oldestCursor } from "../wire/sequence.js";
import { parsePattern, type Pattern } from "../wire/subject.js";

const defaultOpenTimeoutMs = 20_000;

/** Validated SubscribeOptions. */
export interface Settings extends Pick<SubscribeOptions, "streamName" | "token" | "liveBackup" | "disableReceipts" | "onStatus" | "signal"> {
  issuerUrls: string[];
  pinnedKey: Uint8Array | undefined;
  /** Refuses the service keys that pinnedKey endorsed before the one with this serial. */
  minSerial: bigint;
  patterns: Pattern[];
  mode: Mode;
  openTimeout: Duration;
}

export function parseOptions(options: SubscribeOptions): Settings {
  const { issuerUrl, streamName, pinnedKey, subjects = [], openTimeoutMs = defaultOpenTimeoutMs } = options;
  const issuerUrls = [issuerUrl].flat();
  checkOption(issuerUrls.length > 0 && issuerUrls.every(isText), "issuerUrl", issuerUrl, "one or more URLs");
  checkOption(isText(streamName), "streamName", streamName, "a name");
  checkOption(Array.isArray(subjects), "subjects", subjects, "an array of patterns");
  checkOption(openTimeoutMs > 0, "openTimeoutMs", openTimeoutMs, "a positive number");
  return {
    ...options,
    issuerUrls,
    ...parsePinnedKey(pinnedKey),
    patterns: (subjects.length > 0 ? subjects : [""]).map(parsePattern),
    mode: parseMode(options),
    openTimeout: openTimeoutMs * millisecond,
  };
}

/** Ignores the issuer addresses of a stream's URL, which a page cannot dial. */
function parsePinnedKey(text: string | undefined): Pick<Settings, "pinnedKey" | "minSerial"> {
  if (text === undefined) return { pinnedKey: undefined, minSerial: 0n };
  const [, key = "", serial = "0"] = /^([0-9a-f]{64})(?::(?:serial=(\d+)|issuer=[^,@]+)(?:,issuer=[^,@]+)*)?$/i.exec(text) ?? [];
  checkOption(key !== "", "pinnedKey", text, 'the part of a stream\'s URL between "//" and "@", or 64 hexadecimal digits');
  return { pinnedKey: Uint8Array.from(key.matchAll(/../g), ([digits]) => parseInt(digits, 16)), minSerial: BigInt(serial) };
}

function parseMode({ afterSequence = 0n, startAtLatest, since }: SubscribeOptions): Mode {
  // A number has already lost the low bits of a sequence number.
  checkOption(typeof afterSequence === "bigint" && afterSequence >= 0n && afterSequence <= maxSequence, "afterSequence", afterSequence, "the bigint of a message");
  checkOption(!startAtLatest || afterSequence === 0n, "afterSequence", afterSequence, "none with startAtLatest");
  checkOption(since === undefined || (since instanceof Date && !Number.isNaN(since.getTime()) && !startAtLatest), "since", since, "a Date, without startAtLatest");
  if (since && getGeneration(afterSequence) === 0n) return { start: Start.AFTER, after: afterSequence || oldestCursor, sinceMicros: since.getTime() * millisecond };
  if (startAtLatest) return { start: Start.LATEST };
  return afterSequence === 0n ? { start: Start.NEW } : { start: Start.AFTER, after: afterSequence };
}

export function isText(value: unknown): boolean {
  return typeof value === "string" && value !== "";
}

export function checkOption(isValid: boolean, name: string, value: unknown, expected: string): void {
  if (!isValid) throw new TypeError(`${name} is ${typeof value} "${value}", expected ${expected}`);
}
