import assert from "node:assert/strict";
import { sleep } from "../src/backoff.js";
import { nearestFirst, Roost } from "../src/index.js";
import { fakeGateway, gatewayDeafToProbes, hangUp, problem, type Step } from "./fake-gateway.js";
import { test } from "./steady-test.js";

const clientOf = (...all: { url: string }[]) => new Roost({ gateways: all.map(({ url }) => url) });

/** A route that answers with its request's URL and body. */
function repeating(status: number): Step {
  return async (response) => {
    const parts = [`${response.req.url} `];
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
  const refusal = problem(404, "not_applied");
  const waitingRoom: Step = (response) =>
    response.req.url?.startsWith("/v1/")
      ? refusal(response.setHeader("roost-timed", "routes"))
      : response.end("Please wait");
  const [first, second] = [await fakeGateway(t, waitingRoom), await fakeGateway(t, repeating(500))];
  const response = await clientOf(first, second).fetch("/plan");
  assert.deepEqual([response.status, await response.text()], [500, "/plan "]);
  assert.equal(second.requests[0]?.["idempotency-key"], undefined);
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
  for (const path of ["orders", "@other.test/", "/a#b"]) {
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
