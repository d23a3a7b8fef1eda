import type { Gap, Message } from "./delivery.js";
import { findStart } from "./head_query.js";
import type { Link } from "./link.js";
import { PrimaryReturn } from "./primary_return.js";
import { readLink } from "./read_link.js";
import { Session, type Statistics, type SubscribeOptions } from "./session.js";
import { SubscriberKey } from "./signatures.js";

/** Passes over the relays before open gives up. A running subscription never does. */
const openPassCount = 3;

/**
 * A stream's messages, verified, in order and once each, whatever single relays do. Iterate over it once with
 * `for await`. Repair, failover and receipts happen during iteration, so keep iterating.
 */
export class Subscription implements AsyncIterable<Message | Gap> {
  private constructor(
    private readonly session: Session,
    private readonly firstLink: Link,
    private readonly closer: AbortController,
  ) {}

  /**
   * Obtains a ticket for a fresh key and connects to a relay. Every message published afterwards is delivered, or
   * covered by a Gap.
   */
  static async open(options: SubscribeOptions): Promise<Subscription> {
    const closer = new AbortController();
    const signal = AbortSignal.any([closer.signal, options.signal ?? []].flat());
    const session = new Session(options, await SubscriberKey.generate(), signal);
    try {
      await session.keeper.start();
      const isNew = session.head === 0n;
      const link = await session.connectRelay(openPassCount, isNew);
      if (isNew) {
        session.head = await findStart(session, link);
      }
      return new Subscription(session, link, closer);
    } catch (error) {
      closer.abort();
      throw error;
    }
  }

  get statistics(): Readonly<Statistics> {
    return this.session.statistics;
  }

  /** Ends the iteration and releases the ticket. */
  close(): void {
    this.closer.abort();
  }

  /** Throws an AccessError once the issuer has refused a renewal and no relay accepts the old ticket. */
  async *[Symbol.asyncIterator](): AsyncGenerator<Message | Gap, void> {
    try {
      for (let link = this.firstLink; ; ) {
        const primaryReturn = new PrimaryReturn(this.session, link);
        try {
          const primaryLink = yield* readLink(this.session, link, primaryReturn);
          link.close();
          link = primaryLink;
        } catch (cause) {
          primaryReturn.close();
          await this.session.leaveRelay(link, cause);
          link = await this.session.connectRelay(Infinity);
        }
      }
    } catch (error) {
      if (!this.session.signal.aborted) {
        throw error;
      }
    } finally {
      this.close();
    }
  }
}
