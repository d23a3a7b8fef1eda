import type { Gap, Message, Statistics, Status, SubscribeOptions } from "./api.js";
import { Driver } from "./driver/driver.js";
import { parseOptions } from "./driver/options.js";
import { SubscriberKey } from "./wire/identity.js";

/**
 * A stream's messages, verified, in order and once each, whatever single relays do. It reads, repairs and reconnects in
 * the background until its queue is full. Leaving the `for await` loop closes it.
 */
export class Subscription implements AsyncIterable<Message | Gap> {
  private readonly deliveries: AsyncGenerator<Message | Gap, void>;

  private constructor(private readonly driver: Driver) {
    this.deliveries = driver.readDeliveries(false) as AsyncGenerator<Message | Gap, void>;
  }

  /**
   * Obtains a ticket for a fresh key and connects to a relay. Every message published afterward is delivered, or covered by a Gap.
   * It throws a RangeError if a page has 240 subscriptions, of which one with liveBackup counts twice.
   */
  static async open(options: SubscribeOptions): Promise<Subscription> {
    const driver = new Driver(parseOptions(options), await SubscriberKey.generate());
    await driver.start();
    return new Subscription(driver);
  }

  /** The afterSequence with which a later subscription gets exactly the rest. It is 0 until the loop has had the last values, and precedes every message until it has had a gap at the start. Until it has reached since, pass that too. */
  get cursor(): bigint {
    return this.driver.reader.cursor;
  }

  /** Says why no message arrives. */
  get status(): Status {
    return this.driver.getStatus();
  }

  get statistics(): Statistics {
    return this.driver.getStatistics();
  }

  /** Ends the iteration at once. The promise resolves after the last receipts and the release of the ticket, and never rejects. */
  close(): Promise<void> {
    return this.driver.close();
  }

  /** Throws an AccessError after the last message of a closed stream, or of a token that the issuer no longer accepts. */
  [Symbol.asyncIterator](): AsyncGenerator<Message | Gap, void> {
    return this.deliveries;
  }
}
