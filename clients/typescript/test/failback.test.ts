import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { sleep } from "../src/backoff.js";
import { Roost } from "../src/index.js";
import { answer, fakeGateway, hangUp, problem, type Step } from "./fake-gateway.js";
import { test } from "./steady-test.js";

/** Returns a function that moves the clock on. */
function skippingClock(t: TestContext): (ms: number) => void {
  const now = performance.now.bind(performance);
  let skippedMs = 0;
  t.mock.method(performance, "now", () => now() + skippedMs);
  return (ms) => {
    skippedMs += ms;
  };
}

const FAILURES = { "a 503": problem(503, "unknown"), "a lost connection": hangUp };
for (const [name, failure] of Object.entries(FAILURES)) {
  test(`after ${name}, calls come back to the nearest gateway that is healthy`, {
    timeout: 30_000,
  }, async (t) => {
    const skip = skippingClock(t);
    const unhealthy = await fakeGateway(t, problem(503, "not_applied"));
    const near = await fakeGateway(t, failure, answer(null, 1));
    const far = await fakeGateway(t, answer(null, 1));
    const roost = new Roost({ gateways: [unhealthy.url, near.url, far.url] });
    const append = () => roost.object("log", "a").call("append");
    await append();
    assert.equal(roost.gateway, far.url);

    skip(10_000);
    await append();
    while (roost.gateway === far.url || unhealthy.requests.length < 2) await sleep(1, t.signal);
    await append();
    assert.equal(roost.gateway, near.url);
    assert.equal(unhealthy.requests.filter((headers) => headers["idempotency-key"]).length, 1);
  });
}

test("a slow call gets past healthy gateways that cannot reach its object", async (t) => {
  const skip = skippingClock(t);
  const cutOff: Step = async (response) => {
    if (!response.req.url?.includes("/far/")) return answer(null, 1)(response);
    skip(5_000);
    await roost.object("log", "near").call("append");
    problem(503, "unknown")(response);
  };
  const steps = [cutOff, cutOff, cutOff, cutOff, answer(7, 1)];
  const gateways = await Promise.all(steps.map((step) => fakeGateway(t, step)));
  const roost = new Roost({ gateways: gateways.map(({ url }) => url) });
  assert.equal((await roost.object("log", "far").call("append")).result, 7);
});
