import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { AccessError } from "../src/api.js";
import { IssuerSession, RevokedError } from "../src/driver/issuer.js";
import { BusyError, IssuerPool } from "../src/driver/issuer_pool.js";
import { parseOptions } from "../src/driver/options.js";
import { type IssueTicketRequest, IssueTicketsRequestSchema, IssueTicketsResponseSchema } from "../src/generated/streamjury/v1/issuer_pb.js";
import { StreamRouteSchema } from "../src/generated/streamjury/v1/records_pb.js";
import { TicketSchema } from "../src/generated/streamjury/v1/ticket_pb.js";
import { PublicKey, SubscriberKey } from "../src/wire/identity.js";
import { createStream, encodeRelease, encodeTicket } from "../src/wire/ticket.js";

const networkId = new Uint8Array(32);
const [serviceKey, subscriberKey] = await Promise.all([SubscriberKey.generate(), SubscriberKey.generate()]);

type Handler = (...requests: IssueTicketRequest[]) => Promise<Response>;

/** The ledger time is the route version, unless view states it. */
function grantRoute(view: { routeVersion: bigint; streamId?: number; publisher?: number; stale?: boolean; ledgerTimeMs?: bigint }): Handler {
  const { routeVersion, streamId = 1, publisher = 1, stale = false, ledgerTimeMs = routeVersion } = view;
  const route = create(StreamRouteSchema, { name: "quotes", streamId, routeVersion, serviceKey: serviceKey.publicKey, publisherKey: new Uint8Array(32).fill(publisher), relays: [{}] });
  const answerRequest = async ({ subscriberKey }: IssueTicketRequest) => {
    const ticket = create(TicketSchema, { streamId, subscriberKey });
    ticket.signature = await serviceKey.signBytes(await encodeTicket(await createStream(networkId, route), ticket));
    return { grant: { networkId, epochMs: 1n, route, ticket, stale, ledgerTimeMs } };
  };
  return async (...requests) => {
    const response = create(IssueTicketsResponseSchema, { results: await Promise.all(requests.map(answerRequest)) });
    return new Response(toBinary(IssueTicketsResponseSchema, response), { headers: { "Content-Type": "application/proto" } });
  };
}

function refuseAsRevoked(stale: boolean): Handler {
  const response = create(IssueTicketsResponseSchema, { results: [{ isRevoked: true, stale }] });
  return async () => new Response(toBinary(IssueTicketsResponseSchema, response), { headers: { "Content-Type": "application/proto" } });
}

function answerWith(status: number, body: string): Handler {
  return async () => new Response(body, { status, headers: { "Content-Type": body.startsWith("{") ? "application/json" : "text/html" } });
}

const down: Handler = () => Promise.reject(new TypeError("Failed to fetch"));
const denying = answerWith(401, `{"code": "unauthenticated", "message": "bad token"}`);

/** Returns a function that requests one session's next grant from two issuers, the first of which ranks first. */
function openSession(context: TestContext, pool = new IssuerPool((url) => url.length)) {
  let handlers: Record<string, Handler> = {};
  context.mock.method(globalThis, "fetch", (url: string, init: RequestInit) => handlers[new URL(url).host]!(...fromBinary(IssueTicketsRequestSchema, init.body as Uint8Array).requests));
  const session = new IssuerSession(parseOptions({ issuerUrl: ["https://first", "https://second"], streamName: "quotes" }), subscriberKey, pool);
  return (first: Handler, second: Handler) => {
    handlers = { first, second };
    return session.requestGrant(new AbortController().signal);
  };
}

test("a proxy's error page is no refusal", async (context) => {
  const requestGrant = openSession(context);
  for (const proxy of [answerWith(403, "<h1>Forbidden</h1>"), answerWith(404, "<h1>Not found</h1>"), answerWith(401, `{"code": 401}`)]) {
    await assert.rejects(requestGrant(proxy, down), (error) => !(error instanceof AccessError));
  }
  await requestGrant(answerWith(404, "<h1>Not found</h1>"), grantRoute({ routeVersion: 1n }));
});

test("one issuer's denial is final only if no other grants", async (context) => {
  const requestGrant = openSession(context);
  await assert.rejects(requestGrant(denying, down), { reason: "denied" });
  await requestGrant(denying, grantRoute({ routeVersion: 1n }));
});

test("only a current issuer overrides a stale one's revocation", async (context) => {
  const requestGrant = openSession(context);
  await requestGrant(refuseAsRevoked(true), grantRoute({ routeVersion: 1n }));
  await assert.rejects(requestGrant(refuseAsRevoked(false), grantRoute({ routeVersion: 1n })), RevokedError);
  for (const second of [grantRoute({ routeVersion: 1n, stale: true }), denying, down]) await assert.rejects(requestGrant(refuseAsRevoked(true), second), RevokedError);
});

test("an early grant of another account replaces the ticket", async (context) => {
  const requestGrant = openSession(context);
  const [previous, next] = [await requestGrant(grantRoute({ routeVersion: 1n }), down), await requestGrant(grantRoute({ routeVersion: 1n }), down)];
  previous.message.renewAtMs = 1n;
  assert.ok(next.inheritTicket(previous));
  next.ticket.revocationTag = 1n;
  assert.equal(next.inheritTicket(previous), undefined);
});

test("a stale grant yields to a newer route, and the route never moves back", async (context) => {
  const requestGrant = openSession(context);
  const stale = grantRoute({ routeVersion: 1n, stale: true });
  assert.equal((await requestGrant(stale, down)).route.routeVersion, 1n);
  assert.equal((await requestGrant(stale, grantRoute({ routeVersion: 2n }))).route.routeVersion, 2n);
  assert.equal((await requestGrant(stale, down)).route.routeVersion, 2n);
  assert.equal((await requestGrant(stale, grantRoute({ routeVersion: 3n, publisher: 2 }))).route.routeVersion, 3n);
  await assert.rejects(requestGrant(stale, down), /outdated/);
  const restored = grantRoute({ routeVersion: 1n, ledgerTimeMs: 4n });
  assert.equal((await requestGrant(restored, down)).route.routeVersion, 1n);
});

test("a stale issuer ends no subscription to a reopened name", async (context) => {
  const requestGrant = openSession(context);
  const stale = grantRoute({ routeVersion: 5n, stale: true });
  assert.equal((await requestGrant(stale, grantRoute({ routeVersion: 1n, streamId: 2, ledgerTimeMs: 9n }))).route.streamId, 2);
  await assert.rejects(requestGrant(stale, down), (error) => !(error instanceof AccessError));
});

test("a renewal proves that it comes from the holder of the key", async (context) => {
  const requestGrant = openSession(context);
  const { stream, ticket } = await requestGrant(grantRoute({ routeVersion: 1n }), down);
  let signature: Uint8Array = new Uint8Array();
  await requestGrant((request) => ((signature = request.releaseSignature), grantRoute({ routeVersion: 1n })(request)), down);
  assert.ok(await new PublicKey(subscriberKey.publicKey).verifySignature(encodeRelease(stream, ticket), signature));
});

test("all subscriptions of a page obey one issuer's retry delay", async (context) => {
  const pool = new IssuerPool();
  let requestCount = 0;
  const busy: Handler = async () => (requestCount++, new Response(`{"code": "unavailable"}`, { status: 503, headers: { "Content-Type": "application/json", "Retry-After": "30" } }));
  await assert.rejects(openSession(context, pool)(busy, busy), BusyError);
  await assert.rejects(openSession(context, pool)(busy, busy), /retry in 30 s/);
  assert.equal(requestCount, 1);
});

test("issuers that do not answer get a bounded number of requests", async (context) => {
  const requestGrant = openSession(context);
  let requestCount = 0;
  const countedDown: Handler = (request) => (requestCount++, down(request));
  const startedAt = performance.now();
  for (let index = 0; index < 100; index++) await assert.rejects(requestGrant(countedDown, countedDown), /Failed to fetch/);
  assert.ok(requestCount <= 2 + 8 + (performance.now() - startedAt) / 1000, `${requestCount} requests`);
});

test("a page's watchlist takes two requests to one issuer", async (context) => {
  const pool = new IssuerPool();
  const batchLengths: number[] = [];
  const counting: Handler = (...requests) => (batchLengths.push(requests.length), grantRoute({ routeVersion: 1n })(...requests));
  const watchlist = Array.from({ length: 50 }, () => openSession(context, pool));
  await Promise.all(watchlist.map((requestGrant) => requestGrant(counting, counting)));
  assert.deepEqual(batchLengths, [1, 49]);
});

test("a page's renewals become rarer while no issuer answers, and find the one issuer that returns", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  context.mock.method(Math, "random", () => 0.99);
  const pool = new IssuerPool();
  const [outageMs, issuerCount] = [3_600_000, 5];
  let attemptCount = 0;
  for (let isRenewed = false; !isRenewed; nowMs += 5000) {
    for (let index = 0; index < issuerCount; index++) {
      const send = async () => (attemptCount++, nowMs < outageMs || index < issuerCount - 1 ? down() : (isRenewed = true));
      await pool.sendRequest("renewal", `https://issuer${index}`, send as () => Promise<unknown>).catch(() => undefined);
    }
  }
  assert.ok(attemptCount <= 60 * issuerCount, `${attemptCount} attempts`);
  assert.ok(nowMs <= outageMs + 130_000, `renewed at ${nowMs} ms`);
});

test("a page's joins become rarer while no issuer answers, and follow an outage within its length", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  context.mock.method(Math, "random", () => 0.99);
  const requestGrant = openSession(context);
  const outageMs = 100_000;
  let attemptCount = 0;
  const answer: Handler = (...requests) => (attemptCount++, nowMs < outageMs ? down() : grantRoute({ routeVersion: 1n })(...requests));
  while (!(await requestGrant(answer, answer).catch(() => undefined))) nowMs += 1000;
  assert.ok(attemptCount <= 12, `${attemptCount} attempts`);
  assert.ok(nowMs <= 2 * outageMs, `joined at ${nowMs} ms`);
});
