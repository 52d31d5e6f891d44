import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { sleep } from "../src/backoff.js";
import { Roost } from "../src/index.js";
import { Session } from "../src/session.js";
import {
  answer,
  fakeGateway,
  gatewayDeafToProbes,
  hangUp,
  logAt,
  problem,
  type Step,
} from "./fake-gateway.js";
import { test } from "./steady-test.js";

function keyOf(headers: Record<string, unknown>): string {
  return `${headers["idempotency-key"]} ${headers["idempotency-sequence"]}`;
}

test("a write keeps its key through every failure and gateway", async (t) => {
  const proxyError: Step = (response) => response.writeHead(502).end("<h1>Bad gateway</h1>");
  const first = await gatewayDeafToProbes(t, hangUp, proxyError);
  const second = await gatewayDeafToProbes(t, problem(503, "unknown"), answer(7, 1));
  assert.equal((await logAt(first, second).call("append")).result, 7);
  const keys = [...first.requests, ...second.requests].map(keyOf);
  assert.deepEqual(keys, Array(4).fill(keys[0]));
});

test("a late failure brings a probe, but no copy of the write without its key", async (t) => {
  const hangUpOnceProbed: Step = async (response) => {
    while (first.probes.length === 0) await sleep(1, t.signal);
    hangUp(response);
  };
  const first = await gatewayDeafToProbes(t, hangUpOnceProbed);
  const second = await gatewayDeafToProbes(t, problem(503, "unknown"), answer(7, 1));
  assert.equal((await logAt(first, second).call("append")).result, 7);
  const keys = [...first.requests, ...second.requests].map(keyOf);
  assert.deepEqual(keys, Array(4).fill(keys[0]));
  assert.ok(first.requests[0]?.["idempotency-key"]);
  assert.equal(first.probes[0]?.headers["idempotency-key"], undefined);
});

test("writes in flight have their own keys, and later ones reuse them", async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1));
  const log = logAt(gateway);
  for (let round = 0; round < 3; round++) {
    await Promise.all([log.call("append"), log.call("append")]);
  }
  assert.equal(new Set(gateway.requests.map(keyOf)).size, 6);
  assert.equal(new Set(gateway.requests.map((headers) => headers["idempotency-key"])).size, 2);
});

test("after a lost answer, only a refusal may claim that nothing was applied", async (t) => {
  const expired = await fakeGateway(t, hangUp, problem(401, "not_applied"));
  await assert.rejects(logAt(expired).call("append"), { status: 401, outcome: "unknown" });
  const refusing = await fakeGateway(t, hangUp, problem(409, "not_applied"));
  await assert.rejects(logAt(refusing).call("append"), { status: 409, outcome: "not_applied" });
});

test("a write is not repeated after a sleep that its key may not have outlasted", async (t) => {
  t.mock.timers.enable({ apis: ["Date"] });
  const closeTheLid: Step = (response) => {
    t.mock.timers.setTime(Date.now() + 3_600_000);
    hangUp(response);
  };
  const gateway = await fakeGateway(t, closeTheLid, answer(null, 2));
  await assert.rejects(logAt(gateway).call("append"), { outcome: "unknown" });
  assert.equal(gateway.requests.length, 1);
});

test("overload is waited out at the same gateway", async (t) => {
  const busy = await gatewayDeafToProbes(t, problem(429, "not_applied"), answer(null, 1));
  const spare = await gatewayDeafToProbes(t, answer(null, 1));
  await logAt(busy, spare).call("append");
  assert.deepEqual([busy.requests.length, spare.requests.length], [2, 0]);
});

test("calls go to the neighbour that a busy gateway names, if the client knows it", async (t) => {
  const serving = () => gatewayDeafToProbes(t, answer(null, 1));
  const [next, calm, stranger] = [await serving(), await serving(), await serving()];
  const naming = ({ url }: { url: string }) => problem(429, "unknown", { elsewhere: url });
  const full = await gatewayDeafToProbes(t, naming(stranger), naming(calm));
  const log = logAt(full, next, calm);
  await log.call("append");
  await log.call("append");
  const counts = [full, next, calm, stranger].map(({ requests }) => requests.length);
  assert.deepEqual(counts, [2, 0, 2, 0]);
  assert.equal(keyOf(calm.requests[0] ?? {}), keyOf(full.requests[0] ?? {}));
});

test("a limping gateway's answer counts, and later calls go to a neighbour that it names", async (t) => {
  const serving = () => gatewayDeafToProbes(t, answer(null, 1));
  const [next, calm, stranger] = [await serving(), await serving(), await serving()];
  const slow = await gatewayDeafToProbes(t, (response) =>
    answer(7, 1)(response.setHeader("roost-elsewhere", `${stranger.url} ${calm.url}`)),
  );
  const log = logAt(slow, next, calm);
  assert.equal((await log.call("append")).result, 7);
  await log.call("append");
  const counts = [slow, next, calm, stranger].map(({ requests }) => requests.length);
  assert.deepEqual(counts, [1, 0, 1, 0]);
});

test("a call to a silent gateway ends at its timeout or its signal", async (t) => {
  const silent = await fakeGateway(t, () => {});
  const hasty = new Roost({ gateways: [silent.url], timeoutMs: 50 }).object("log", "a");
  await assert.rejects(hasty.call("append"), { code: "unanswered", outcome: "unknown" });
  const signal = AbortSignal.timeout(50);
  await assert.rejects(logAt(silent).call("append", {}, { signal }), { name: "TimeoutError" });
});

test("a frozen site is passed over whole, and a write keeps its key", async (t) => {
  const frozen = await Promise.all(Array.from({ length: 8 }, () => fakeGateway(t, () => {})));
  const healthy = await fakeGateway(t, answer(7, 1));
  // Waiting each out would outlast the call's timeout.
  assert.equal((await logAt(...frozen, healthy).call("append")).result, 7);
  const sent = [...frozen, healthy].flatMap(({ requests }) => requests);
  const keys = sent.filter((headers) => headers["idempotency-key"]).map(keyOf);
  assert.deepEqual(keys, [keys[0], keys[0]]);
});

test("a slow call stays at a gateway that answers probes", async (t) => {
  let slow: ServerResponse;
  const hold: Step = (response) => {
    slow = response;
  };
  const release: Step = (response) => [response, slow].forEach(answer(7, 1));
  const gateway = await fakeGateway(t, hold, answer(null, 0), release);
  const spare = await fakeGateway(t, answer(null, 1));
  assert.equal((await logAt(gateway, spare).call("append")).result, 7);
  assert.equal(spare.requests.length, 0);
});

test("a gateway that was only stalled is used again once it answers", {
  timeout: 30_000,
}, async (t) => {
  const held: ServerResponse[] = [];
  const stalled = await fakeGateway(t, (response) => held.push(response));
  const spare = await fakeGateway(t, answer(null, 1));
  const roost = new Roost({ gateways: [stalled.url, spare.url] });
  await roost.object("log", "a").call("append");
  assert.equal(roost.gateway, spare.url);
  held.forEach(answer(null, 1));
  while (roost.gateway !== stalled.url) await sleep(1, t.signal);
});

test("a snapshot read asks for the highest version seen, in a refusal too", async (t) => {
  const refusal = problem(409, "not_applied", { version: 9 });
  const gateway = await fakeGateway(t, refusal, answer(null, 4));
  const log = logAt(gateway);
  assert.deepEqual(await log.attempt("append"), { ok: false, code: "e409", detail: "" });
  await log.call("append");
  await log.read("read", {}, { snapshot: true });
  assert.equal(gateway.requests[2]?.["roost-min-version"], "9");
});

test("a read or a watch, which has no key, goes by a verb that cannot write", async (t) => {
  const verbs: unknown[] = [];
  const gateway = await fakeGateway(t, (response) => {
    verbs.push(response.req.method);
    answer(null, 1)(response);
  });
  const log = logAt(gateway);
  await log.read("append");
  await log.read("append", { value: "x".repeat(10_000) }, { snapshot: true });
  for await (const _ of log.watch("append")) break;
  assert.deepEqual(verbs, ["GET", "QUERY", "GET"]);
});

test("a session that has forgotten an object no longer trusts copies of it", () => {
  const session = new Session();
  assert.equal(session.floor("0"), 0);
  for (let object = 0; object <= 100_000; object++) session.saw(String(object), 5);
  assert.deepEqual([session.floor("0"), session.floor("1")], [undefined, 5]);
});

test("settings that cannot work are refused by name", () => {
  assert.throws(() => new Roost({ gateways: [] }), /at least one gateway/);
  assert.throws(() => new Roost({ gateways: ["localhost:7100"] }), /must start with http/);
  const gateways = ["http://127.0.0.1:7100"];
  assert.throws(() => new Roost({ gateways, timeoutMs: Infinity }), /timeoutMs/);
  assert.throws(() => new Roost({ gateways }).object("log", ".."), /cannot be used in a URL/);
});
