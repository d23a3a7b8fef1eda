// Asking relays for publisher-signed proofs of their last messages. An answer can only be too low.

import type { RelayEndpoint } from "./generated/streamjury/v1/records_pb.js";
import type { Link } from "./link.js";
import { getRetryDelayMs, sleep } from "./retry.js";
import { relayTimeoutMs, type Session } from "./session.js";

export const maxSequence = 2n ** 64n - 1n;
/** Other relays that are asked for a start when the first relay has no signed frame. */
const startQueryCount = 2;
const maxQueryPasses = 3;

/** Returns the closed links of the relays that answered. */
async function queryHeads(session: Session, relays: RelayEndpoint[], until: bigint, pass: number): Promise<Link[]> {
  const links = await Promise.all(relays.map((relay) => session.requestEmptyRepair(relay, until, relayTimeoutMs * 2 ** pass)));
  session.signal.throwIfAborted();
  return links.filter((link) => link !== undefined);
}

/** Returns a sequence number that the publisher has provably reached, or 0. */
export async function findStart(session: Session, link: Link): Promise<bigint> {
  const answers = link.provenHead ? [link] : await queryHeads(session, session.listOtherRelays(link).slice(0, startQueryCount), maxSequence, 0);
  return answers.reduce((start, { provenHead }) => (provenHead && provenHead.sequence > start ? provenHead.sequence : start), 0n);
}

/**
 * Asks every relay for its last message up to position, which precedes a publisher's restart; sequence is 0 when none
 * has had one. isConfirmed is false when the answer rests on fewer than two relays of a stream that has more.
 */
export async function findRunEnd(session: Session, position: bigint): Promise<{ sequence: bigint; isConfirmed: boolean }> {
  const { relays } = session.keeper.grant;
  let [sequence, isConfirmed] = [0n, false];
  for (let pass = 0; ; pass++) {
    const answers = await queryHeads(session, relays, position, pass);
    for (const { provenHead } of answers) {
      if (provenHead?.isMessage && provenHead.sequence <= position && provenHead.sequence > sequence) {
        sequence = provenHead.sequence;
      }
    }
    isConfirmed ||= answers.length >= Math.min(2, relays.length);
    if (answers.length > relays.length / 2 || pass + 1 === maxQueryPasses) {
      return { sequence, isConfirmed };
    }
    await sleep(getRetryDelayMs(pass, 500, 2000), session.signal);
  }
}
