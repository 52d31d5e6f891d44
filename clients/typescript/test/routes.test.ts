import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { sleep } from "../src/backoff.js";
import { digestOf } from "../src/digest.js";
import { nearestFirst, Roost } from "../src/index.js";
import {
  answer,
  fakeGateway,
  gatewayDeafToProbes,
  hangUp,
  problem,
  problemOf,
  type Step,
  snapshotsApart,
  unechoed,
} from "./fake-gateway.js";
import { test } from "./steady-test.js";

const clientOf = (...all: { url: string }[]) => new Roost({ gateways: all.map(({ url }) => url) });

/** A route that answers with its request's URL and body. */
function repeating(status: number): Step {
  return async (response) => {
    const parts = [`${response.req.url?.replace(/.roost-echo=\w+/, "")} `];
    for await (const part of response.req) parts.push(part);
    response.writeHead(status, { "roost-time": "1000000" }).end(parts.join(""));
  };
}

test("a route's request keeps its key and its body through every failure and gateway", async (t) => {
  const first = await gatewayDeafToProbes(t, hangUp, repeating(201));
  const second = await gatewayDeafToProbes(t, problem(503, "unknown"));
  const body = new Blob(["seat=7"]).stream();
  const response = await clientOf(first, second).fetch("/orders?sale=a", { body });
  const keys = [...first.requests, ...second.requests].map((it) => it["idempotency-key"]);
  assert.deepEqual(keys, Array(3).fill(keys[0]));
  assert.match(String(keys[0]), /^[0-9a-f]{32}$/);
  assert.equal(response.status, 201);
  assert.equal(await response.text(), `/orders?sale=a&roost-key=${keys[0]}&roost-stamp=0 seat=7`);
});

test("a proxy's page is no answer, and a handler's own error is", async (t) => {
  const refusal = problem(503, "not_applied");
  const waitingRoom: Step = (response) =>
    response.req.url?.startsWith("/v1/")
      ? refusal(response)
      : unechoed((it) => it.end("Please wait"))(response);
  const [first, second] = [await fakeGateway(t, waitingRoom), await fakeGateway(t, repeating(500))];
  const response = await clientOf(first, second).fetch("/plan");
  assert.deepEqual([response.status, await response.text()], [500, "/plan "]);
  assert.equal(second.requests[0]?.["idempotency-key"], undefined);
});

/** Adds to the type, after the echo. */
function saying(more: string, step: Step): Step {
  return (response) =>
    step(response.setHeader("content-type", `${response.getHeader("content-type")}; ${more}`));
}

test("a cache's answer is none, though it has a node's time or a node's error", async (t) => {
  for (const type of ["application/json", "application/json; echo=7"]) {
    for (const kept of [repeating(200), problem(409, "not_applied")]) {
      const cache = await fakeGateway(t, (it) => kept(it.setHeader("content-type", type)));
      const node = await gatewayDeafToProbes(t, repeating(201));
      assert.equal((await clientOf(cache, node).fetch("/mine")).status, 201);
    }
  }
});

test("the response has its handler's type, and no sign of the echo", async (t) => {
  const gateway = await gatewayDeafToProbes(t, saying("seen=hidden", repeating(200)));
  const response = await clientOf(gateway).fetch("/plan");
  assert.equal(response.headers.get("content-type"), "application/json");
  assert.equal(response.url, `${gateway.url}/plan`);
});

test("a HEAD is sent again after a node's passing error, and throws its final one", async (t) => {
  const [busy, refusal] = [429, 401].map((status) => {
    const escaped = Buffer.from(JSON.stringify(problemOf(status)))
      .toString("hex")
      .replace(/../g, "%$&");
    return saying(`problem=${escaped}`, (it) => it.writeHead(status).end());
  }) as [Step, Step];
  const roost = clientOf(await gatewayDeafToProbes(t, busy, repeating(404), refusal));
  assert.equal((await roost.fetch("/plan", { method: "HEAD" })).status, 404);
  await assert.rejects(roost.fetch("/plan", { method: "HEAD" }), { code: "e401" });
});

test("a route's path is repeated if a proxy could change it", async (t) => {
  const roost = clientOf(await gatewayDeafToProbes(t, repeating(200)));
  const sent = await (await roost.fetch("/halls/a%2F..%2Fb?c=d")).text();
  assert.equal(sent, "/halls/a%2F..%2Fb?c=d&roost-path=%2Fhalls%2Fa%252F..%252Fb ");
});

test("an object's digest is the start of a SHA-256", () => {
  for (let length = 0; length < 400; length++) {
    const id = "aé€😀".repeat(length % 3) + "x".repeat(length);
    const expected = createHash("sha256").update(`log/${id}`).digest("hex").slice(0, 24);
    assert.equal(digestOf(`/v1/objects/log/${encodeURIComponent(id)}`), expected);
  }
});

const seeing = (seen: string) => saying(`seen=${seen}`, repeating(200));
const LOG = digestOf("/v1/objects/log/a");

test("a route's versions join the session, and one that is behind is asked again", async (t) => {
  const steps = [seeing(`${LOG}.7`), answer(null, 8), seeing(`${LOG}.8.7`), seeing(`${LOG}.8`)];
  const gateway = await gatewayDeafToProbes(t, ...steps);
  const roost = clientOf(gateway);
  await roost.fetch("/log", { json: {}, snapshot: true });
  await roost.object("log", "a").read("length", {}, { snapshot: true });
  for (const _ of [1, 2]) await roost.fetch("/log", { snapshot: true });
  const reads = gateway.requests.map((it) => it["roost-read"]);
  assert.deepEqual(reads, [undefined, "snapshot", "snapshot", undefined, "snapshot"]);
  assert.equal(gateway.requests[1]?.["roost-min-version"], "7");
});

test("a route is not behind a call from before the first route", async (t) => {
  const gateway = await gatewayDeafToProbes(
    t,
    answer(null, 8),
    seeing(`${LOG}.7`),
    seeing(`${LOG}.8`),
  );
  const roost = clientOf(gateway);
  await roost.object("log", "a").call("append");
  await roost.fetch("/log", { snapshot: true });
  assert.deepEqual(
    gateway.requests.map((it) => it["roost-read"]),
    [undefined, "snapshot", undefined],
  );
});

test("what a route could not name is read from its owner", async (t) => {
  for (const [seen, direct] of [
    ["hidden", "snapshot"],
    ["more", undefined],
  ] as const) {
    const gateway = await gatewayDeafToProbes(t, seeing(seen), answer(null, 8));
    const roost = clientOf(gateway);
    await roost.fetch("/log", { json: {} });
    await roost.fetch("/log", { snapshot: true });
    await roost.object("log", "a").read("length", {}, { snapshot: true });
    assert.deepEqual(
      gateway.requests.map((it) => it["roost-read"]),
      [undefined, undefined, direct],
    );
  }
});

for (const when of ["before", "after"]) {
  test(`a user who signs in ${when} a route's answer reads its hidden objects from owners`, async (t) => {
    let token = "visitor.default";
    const purchase: Step = async (response) => {
      if (when === "before") {
        token = "ann";
        await roost.object("log", "b").read("length");
      }
      seeing("hidden")(response);
    };
    const [copy, owner] = [answer("copy", 1), answer("owner", 2)];
    const gateway = await gatewayDeafToProbes(t, purchase, snapshotsApart(copy, owner));
    const roost = new Roost({ gateways: [gateway.url], token: () => token, fetch });
    await roost.fetch("/log", { json: {} });
    token = "ann";
    const read = () => roost.object("log", "a").read("length", {}, { snapshot: true });
    assert.equal((await read()).result, "owner");
    await read();
    assert.equal(gateway.requests.at(-2)?.["roost-min-version"], "2");
  });
}

test("a read that was under way does not stand for what a route could not name", async (t) => {
  let finishRead = () => {};
  let onRead = () => {};
  const held: Step = (response) => {
    finishRead = () => answer(null, 1)(response);
    onRead();
  };
  const gateway = await gatewayDeafToProbes(t, held, seeing("more"), answer(null, 2));
  const roost = new Roost({ gateways: [gateway.url], fetch });
  const [log, hasCome] = [roost.object("log", "a"), new Promise<void>((it) => (onRead = it))];
  const read = log.read("length");
  await hasCome;
  await roost.fetch("/log", { json: {} });
  finishRead();
  await read;
  await log.read("length", {}, { snapshot: true });
  assert.equal(gateway.requests[2]?.["roost-read"], undefined);
});

/** A step that answers only when told to. */
function heldBack(step: Step) {
  let onRequest = (_: () => void) => {};
  const release = new Promise<() => void>((it) => (onRequest = it));
  const hold: Step = (response) => onRequest(() => step(response));
  return { hold, release };
}

test("a write that was under way beside a wide route stays in the session", async (t) => {
  const [write, read] = [heldBack(seeing(`${LOG}.8`)), heldBack(seeing(`${LOG}.7`))];
  const steps = [write.hold, seeing("more"), read.hold, answer(null, 8)];
  const gateway = await gatewayDeafToProbes(t, ...steps);
  const roost = new Roost({ gateways: [gateway.url], fetch });
  const writing = roost.fetch("/log", { json: {} });
  const confirm = await write.release;
  await roost.fetch("/overview");
  const reading = roost.fetch("/log");
  const finishRead = await read.release;
  confirm();
  await writing;
  finishRead();
  await reading;
  await roost.object("log", "a").read("length", {}, { snapshot: true });
  assert.equal(gateway.requests[3]?.["roost-min-version"], "8");
});

test("a watch shows an owner read that a wide route overtakes, unless that may write", async (t) => {
  for (const [method, shown] of [
    ["GET", 1],
    ["POST", 2],
  ] as const) {
    const read = heldBack(answer(null, 1));
    const steps = [seeing("more"), read.hold, seeing("more"), answer(null, 2)];
    const gateway = await gatewayDeafToProbes(t, ...steps);
    const roost = new Roost({ gateways: [gateway.url], fetch });
    await roost.fetch("/overview");
    const watch = roost.object("log", "a").watch("length");
    const first = watch.next();
    const finishRead = await read.release;
    await roost.fetch("/overview", { method });
    finishRead();
    assert.equal((await first).value?.version, shown);
    await watch.return();
  }
});

test("a route's request is sent again once no node could still answer it", async (t) => {
  const [{ now }, wait] = [performance, setTimeout];
  let skippedMs = 0;
  t.mock.method(performance, "now", () => now() + skippedMs);
  t.mock.method(globalThis, "setTimeout", (ring: () => void, ms: number) =>
    wait(ring, Math.min(ms, 50)),
  );
  const frozen: Step = () => {
    skippedMs = 33_000;
  };
  const balancer = await gatewayDeafToProbes(t, frozen, repeating(201));
  const roost = new Roost({ gateways: [balancer.url], timeoutMs: 45_000 });
  assert.equal((await roost.fetch("/orders", { json: {} })).status, 201);
});

test("a problem throws, and a stale stamp is mended", async (t) => {
  const stale = problem(412, "not_applied", { retryable: true, time: 5_000_000 });
  const gateway = await gatewayDeafToProbes(t, stale, problem(409, "unknown", { code: "taken" }));
  const order = clientOf(gateway).fetch("/orders", { json: { seat: 7 }, key: "mine" });
  await assert.rejects(order, { name: "RoostError", code: "taken" });
  const { "roost-stamp": stamp, "idempotency-key": key } = gateway.requests[1] ?? {};
  assert.ok(Number(stamp) >= 5_000_000 && key === "mine");
  assert.equal(gateway.requests[1]?.["content-type"], "application/json");
});

test("a request that could never be sent fails at once", async (t) => {
  const gateway = await fakeGateway(t, repeating(200));
  const roost = clientOf(gateway);
  for (const path of ["orders", "@other.test/", "/a#b", "/a/../b", "/a/%2E?b", "/a\\b"]) {
    await assert.rejects(roost.fetch(path), TypeError);
  }
  for (const options of [{ method: "GET", json: 1 }, { body: {} as string }, { method: "TRACE" }]) {
    await assert.rejects(roost.fetch("/orders", options), TypeError);
  }
  assert.equal(gateway.requests.length, 0);
});

test("the nearest gateway comes first, and a dead, frozen or foreign one holds nothing up", async (t) => {
  const after = (ms: number) => fakeGateway(t, (it) => void sleep(ms).then(() => it.end("{}")));
  const [dead, frozen] = [await fakeGateway(t, hangUp), await after(0)];
  const portal = await fakeGateway(t, (response) => response.end("<h1>Sign in</h1>"));
  const [far, near] = [await after(1_000), await after(10)];
  frozen.freeze();
  const urls = [dead, frozen, portal, far, near].map(({ url }) => url);
  assert.deepEqual(await nearestFirst(urls), [near.url, ...urls.slice(0, 4)]);
  assert.deepEqual(await nearestFirst([dead.url, portal.url]), [dead.url, portal.url]);
});
