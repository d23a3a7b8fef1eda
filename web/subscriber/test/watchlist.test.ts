import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { AccessError } from "../src/api.js";
import { Driver } from "../src/driver/driver.js";
import type { Settings } from "../src/driver/options.js";
import { StreamLister } from "../src/driver/stream_lister.js";
import { ListAdmittedStreamsResponseSchema } from "../src/generated/streamjury/v1/issuer_pb.js";
import { Start } from "../src/generated/streamjury/v1/stream_pb.js";
import { Watchlist } from "../src/watchlist.js";
import { oldestCursor } from "../src/wire/sequence.js";

type Listing = MessageInitShape<typeof ListAdmittedStreamsResponseSchema>;

/** Returns a function that lists once at two issuers with the given answers. */
function openLister(context: TestContext, first: Listing, second: Listing) {
  context.mock.method(globalThis, "fetch", async (url: string) => {
    const response = create(ListAdmittedStreamsResponseSchema, new URL(url).host === "first" ? first : second);
    return new Response(toBinary(ListAdmittedStreamsResponseSchema, response), { headers: { "Content-Type": "application/proto" } });
  });
  const lister = new StreamLister({ issuerUrls: ["https://first", "https://second"] }, "*");
  return async () => (await lister.listNames(new AbortController().signal)).names.sort().join();
}

test("a stale listing yields to a current one, and stale ones add up", async (context) => {
  const besideCurrent = openLister(context, { names: ["closed"], stale: true }, { names: ["new"] });
  assert.deepEqual([await besideCurrent(), await besideCurrent()], ["new", "new"]);
  assert.equal(await openLister(context, { names: ["a"], stale: true }, { names: ["b"], stale: true })(), "a,b");
});

test("two listings ask different issuers", async (context) => {
  const listNames = openLister(context, { names: ["a"] }, { names: ["b"] });
  assert.deepEqual([await listNames(), await listNames()].sort(), ["a", "b"]);
});

/** Opens a wildcard whose listings have the given results, and then no names. Each attempt to subscribe calls start. */
async function openWatchlist(context: TestContext, listings: (string[] | Error)[], start: (settings: Settings) => Promise<void>, streamNames = ["*"]): Promise<Watchlist> {
  context.mock.method(StreamLister.prototype, "listNames", async () => {
    const names = listings.shift() ?? [];
    if (names instanceof Error) throw names;
    return { names, delayMs: 1 };
  });
  context.mock.method(Driver.prototype, "start", function (this: { settings: Settings }) {
    return start(this.settings);
  });
  const watchlist = await Watchlist.open({ issuerUrl: "https://issuer", streamNames });
  context.after(() => watchlist.close());
  return watchlist;
}

const waitForever = () => new Promise<void>(() => {});

test("a listing waits neither for a subscription nor for the consumer of its error", { timeout: 60_000 }, async (context) => {
  await new Promise<void>((resolve) => {
    const listings = [[], ["unreachable"], new AccessError("denied", "bad token"), ["healthy"]];
    void openWatchlist(context, listings, ({ streamName }) => (streamName === "healthy" && resolve(), waitForever()));
  });
});

test("a stream whose first attempt fails is resumed", { timeout: 60_000 }, async (context) => {
  const modes: Settings["mode"][] = [];
  await new Promise<void>((resolve) => {
    const start = ({ mode }: Settings) => (modes.push(mode) === 1 ? Promise.reject(new Error("unreachable")) : (resolve(), waitForever()));
    void openWatchlist(context, [["quotes"]], start).then((watchlist) => watchlist[Symbol.asyncIterator]().next());
  });
  assert.deepEqual(modes, [{ start: Start.NEW }, { start: Start.AFTER, after: oldestCursor }]);
});

test("a named stream past the page's limit is an event", async (context) => {
  const error = new RangeError("the page's subscriptions use 240 of 240 WebSockets");
  const watchlist = await openWatchlist(context, [], () => Promise.reject(error), ["quotes"]);
  assert.deepEqual((await watchlist[Symbol.asyncIterator]().next()).value, { kind: "error", streamName: "quotes", error });
});

test("a wildcard reports that every listing is stale", { timeout: 60_000 }, async (context) => {
  openLister(context, { stale: true }, { stale: true });
  const watchlist = await Watchlist.open({ issuerUrl: "https://first", streamNames: ["*"] });
  context.after(() => watchlist.close());
  const { value: event } = await watchlist[Symbol.asyncIterator]().next();
  assert.match(event?.kind === "error" ? event.error.message : "", /no issuer has contact with the ledger/);
});
