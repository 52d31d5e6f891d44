// A `RoostError` of another call, which the caller's own code hands to the client.

import assert from "node:assert/strict";
import { Roost, RoostError } from "../src/index.js";
import { answer, fakeGateway, logAt, type Step } from "./fake-gateway.js";
import { test } from "./steady-test.js";

const FOREIGN = new RoostError({
  status: 409,
  code: "mismatch",
  detail: "of another object",
  retryable: false,
  outcome: "not_applied",
  version: 50,
});
const INTERRUPTED = { status: 0, code: "interrupted", outcome: "unknown", cause: FOREIGN };

function throwForeign(): never {
  throw FOREIGN;
}

async function floorOf(log: ReturnType<typeof logAt>, requests: Record<string, unknown>[]) {
  await log.read("length", {}, { snapshot: true });
  return requests.at(-1)?.["roost-min-version"];
}

const SIGN_INS = { throws: throwForeign, rejects: async () => throwForeign() };
for (const [how, signIn] of Object.entries(SIGN_INS)) {
  test(`a sign-in that ${how} a refusal speaks for no call or watch`, async (t) => {
    const { url, requests } = await fakeGateway(t, answer(null, 1));
    let isSignedIn = false;
    const token = () => (isSignedIn ? "token" : signIn());
    const log = new Roost({ gateways: [url], token }).object("log", "a");
    await assert.rejects(log.attempt("append"), INTERRUPTED);
    await assert.rejects(log.watch("length").next(), INTERRUPTED);
    isSignedIn = true;
    assert.equal(await floorOf(log, requests), "0");
  });
}

test("a write that is aborted because another was refused may have applied", async (t) => {
  const siblings = new AbortController();
  const abort: Step = () => siblings.abort(FOREIGN);
  const gateway = await fakeGateway(t, abort, answer(null, 1));
  const log = logAt(gateway);
  await assert.rejects(log.attempt("append", {}, { signal: siblings.signal }), INTERRUPTED);
  assert.equal(await floorOf(log, gateway.requests), "0");
});

test("a refusal that onStatus throws ends the watch and shows no version", async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1));
  const log = logAt(gateway);
  await assert.rejects(async () => {
    for await (const _ of log.watch("length", {}, { onStatus: throwForeign }));
  }, INTERRUPTED);
  assert.ok(Number(await floorOf(log, gateway.requests)) <= 1);
});
