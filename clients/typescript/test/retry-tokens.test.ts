import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { Roost } from "../src/index.js";
import { answer, fakeGateway, hangUp, problem, type Step } from "./fake-gateway.js";
import { test } from "./steady-test.js";

function jwt(claims: object, kid = "k"): string {
  const part = (json: object) => Buffer.from(JSON.stringify(json)).toString("base64url");
  return `${part({ kid })}.${part({ sub: "zoë???", exp: 1, ...claims })}.signature`;
}

/** The tokens that one write is sent with, if `token` gives each of `given` in turn. */
async function tokensSent(t: TestContext, given: string[], ...failures: Step[]) {
  const gateway = await fakeGateway(t, ...failures, answer(null, 1));
  const left = [...given];
  const roost = new Roost({ gateways: [gateway.url], token: () => left.shift() as string });
  await roost.object("log", "a").call("append");
  return gateway.requests.map(({ authorization }) => authorization?.replace("Bearer ", ""));
}

test("a write that may have applied is never retried as another caller", async (t) => {
  const first = jwt({});
  const others = [{ sub: "bob" }, { role: "server" }, { tenant: "b" }, { aud: "b" }].map((it) =>
    jwt(it),
  );
  for (const other of [...others, jwt({}, "another key"), "opaque"]) {
    assert.deepEqual(await tokensSent(t, [first, other], hangUp), [first, first]);
  }
});

test("a retry takes the same caller's newer token", async (t) => {
  const [first, renewed, other] = [jwt({}), jwt({ exp: 2 }), jwt({ sub: "bob" })];
  const sent = await tokensSent(t, [first, renewed, other], hangUp, hangUp);
  assert.deepEqual(sent, [first, renewed, renewed]);
});

test("a write that was not applied may be retried as anyone", async (t) => {
  const given = [jwt({}), jwt({ sub: "bob" })];
  assert.deepEqual(await tokensSent(t, given, problem(429, "not_applied")), given);
});

test("an unanswered read takes any newer token, and a deletion does not", async (t) => {
  const [first, next] = [jwt({}), jwt({}, "the next key")];
  for (const isRead of [true, false]) {
    const gateway = await fakeGateway(t, hangUp, answer(null, 1));
    const left = [first, next];
    const roost = new Roost({ gateways: [gateway.url], token: () => left.shift() as string });
    const log = roost.object("log", "a");
    await (isRead ? log.read("length") : log.delete());
    assert.equal(gateway.requests[1]?.authorization, `Bearer ${isRead ? next : first}`);
  }
});
