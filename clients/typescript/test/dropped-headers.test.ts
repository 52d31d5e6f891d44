// Calls stay safe behind a proxy that drops the headers that it does not know.

import assert from "node:assert/strict";
import { Roost } from "../src/index.js";
import { answer, fakeGateway, logAt, problem } from "./fake-gateway.js";
import { test } from "./steady-test.js";

test("a write's query repeats its headers", async (t) => {
  const gateway = await fakeGateway(t, (response) => {
    const { searchParams } = new URL(response.req.url ?? "", "http://node");
    answer(Object.fromEntries(searchParams), 1)(response);
  });
  const log = logAt(gateway);
  assert.deepEqual((await log.call("append")).result, {
    "roost-key": gateway.requests[0]?.["idempotency-key"],
    "roost-sequence": "1",
    "roost-stamp": "0",
  });
  const key = "é&b=c +%2F?#";
  assert.deepEqual((await log.call("append", {}, { key, birthSite: "nyc1" })).result, {
    "roost-key": key,
    "roost-stamp": "0",
    "roost-birth-site": "nyc1",
  });
});

test("a path that a proxy could change is repeated, and for a write in the query too", async (t) => {
  const gateway = await fakeGateway(t, (response) => {
    const { searchParams } = new URL(response.req.url ?? "", "http://node");
    answer([response.req.headers["roost-path"], searchParams.get("roost-path")], 1)(response);
  });
  const log = new Roost({ gateways: [gateway.url] }).object("log", "a/../b");
  const path = "/v1/objects/log/a%2F..%2Fb/last";
  assert.deepEqual((await log.call("last")).result, [path, path]);
  assert.deepEqual((await log.read("last")).result, [path, null]);
  assert.deepEqual((await logAt(gateway).read("last", { of: "a/b" })).result, [null, null]);
});

test("a read of such a path says so in its query", async (t) => {
  const gateway = await fakeGateway(t, (response) => {
    answer(response.req.url?.includes("?roost-args=%20%09%20"), 1)(response);
  });
  const log = new Roost({ gateways: [gateway.url] }).object("log", "a/../b");
  for (const args of [{ of: "a/b" }, { of: "a".repeat(50_000) }]) {
    assert.equal((await log.read("last", args)).result, true);
    assert.equal((await logAt(gateway).read("last", args)).result, false);
  }
});

test("a snapshot that is behind the session is replaced by the owner's answer", async (t) => {
  for (const behind of [answer(null, 6), problem(409, "not_applied", { version: 6 })]) {
    const gateway = await fakeGateway(t, answer(null, 7), behind, answer(null, 8));
    const log = logAt(gateway);
    await log.call("append");
    assert.equal((await log.read("length", {}, { snapshot: true })).version, 8);
    assert.equal(gateway.requests[2]?.["roost-read"], undefined);
  }
});
