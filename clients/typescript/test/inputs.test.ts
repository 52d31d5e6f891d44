// What plain JavaScript can pass, and what JSON would change.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { LongDecimal, Roost } from "../src/index.js";
import { answer, fakeGateway, hangUp, logAt, problem, type Step } from "./fake-gateway.js";
import { test } from "./steady-test.js";

/** Gets past the compiler, as plain JavaScript does. */
const loose = (value: unknown) => value as never;

/** Answers each write with its own arguments, and keeps their text. */
async function echoGateway(t: TestContext) {
  const bodies: string[] = [];
  const gateway = await fakeGateway(t, async (response) => {
    bodies.push(await text(response.req));
    response.end(`{"result":${bodies.at(-1)},"version":1}`);
  });
  return { ...gateway, bodies };
}

test("a null key is no key, so each write and deletion has its own", async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1));
  const options = loose({ key: null, birthSite: null, signal: null });
  for (let round = 0; round < 2; round++) {
    await logAt(gateway).call("append", {}, options);
    await logAt(gateway).delete(options);
  }
  assert.equal(new Set(gateway.requests.map((it) => it["idempotency-key"])).size, 4);
  assert(gateway.requests.every((it) => it["roost-birth-site"] === undefined));
});

test("a key, id or name that would become another's text is refused unsent", async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1));
  const [roost, log] = [new Roost({ gateways: [gateway.url] }), logAt(gateway)];
  const values = [Promise.resolve("k"), new ArrayBuffer(1), {}, [], NaN, 2 ** 53, true, () => "k"];
  for (const value of values.map(loose)) {
    await assert.rejects(log.call("append", {}, { key: value }), TypeError);
    await assert.rejects(log.call("append", {}, { birthSite: value }), TypeError);
    await assert.rejects(log.delete({ key: value }), TypeError);
  }
  for (const value of [...values, null, undefined].map(loose)) {
    assert.throws(() => roost.object("log", value), TypeError);
    assert.throws(() => roost.object(value, "a"), TypeError);
    assert.throws(() => log.watch(value), TypeError);
    await assert.rejects(log.call(value), TypeError);
  }
  assert.equal(gateway.requests.length, 0);
  await roost.object("log", loose(7)).call("append", {}, { key: loose(8) });
  assert.equal(gateway.requests[0]?.["idempotency-key"], "8");
});

test("options and settings of the wrong kind are refused, not ignored", async (t) => {
  const gateway = await fakeGateway(t, (it) => it.end(`{"id":"${"0".repeat(32)}@nyc1"}`));
  const [log, gateways] = [logAt(gateway), [gateway.url]];
  for (const options of ["order-1", t.signal, { signal: new AbortController() }].map(loose)) {
    await assert.rejects(log.call("append", {}, options), TypeError);
    await assert.rejects(log.delete(options), TypeError);
  }
  await assert.rejects(log.read("length", {}, { snapshot: loose("false") }), TypeError);
  assert.throws(() => new Roost({ gateways, timeoutMs: loose("5000") }), /timeoutMs/);
  assert.throws(() => new Roost({ gateways: loose(gateway.url) }), /an array/);
  await assert.rejects(new Roost({ gateways, token: () => loose({}) }).mintId(), TypeError);
  assert.equal(gateway.requests.length, 0);
  await new Roost({ gateways, token: loose(null) }).mintId();
  assert.equal(gateway.requests[0]?.authorization, undefined);
});

test("arguments that JSON would change are refused unsent", async (t) => {
  const gateway = await echoGateway(t);
  const log = logAt(gateway);
  const objects = [Promise.resolve(1), new Map([[1, 2]]), new Set([1]), Uint8Array.of(1)];
  for (const value of [...objects, NaN, -Infinity, [undefined], () => 1, new Date(NaN)]) {
    await assert.rejects(log.call("append", { value }), TypeError);
  }
  await assert.rejects(log.call("append", Promise.resolve({})), TypeError);
  await log.call("append", { absent: undefined, none: null, at: new Date(0) });
  assert.deepEqual(gateway.bodies, ['{"none":null,"at":"1970-01-01T00:00:00.000Z"}']);
});

test("every digit of a large integer is read, and written back", async (t) => {
  const stored =
    '{"order":9007199254740993,"low":[-18446744073709551615],"safe":9007199254740991,' +
    '"text":"\\\\\\"9007199254740993\\\\","part":0.30000000000000004}';
  const source = await fakeGateway(t, (it) => it.end(`{"result":${stored},"version":1}`));
  const { result } = await logAt(source).read("get");
  assert.deepEqual(result, {
    order: 9007199254740993n,
    low: [-18446744073709551615n],
    safe: 9007199254740991,
    text: '\\"9007199254740993\\',
    part: 0.1 + 0.2,
  });
  const echo = await echoGateway(t);
  await logAt(echo).call("put", result as object);
  assert.deepEqual(echo.bodies, [stored]);
});

test("every digit of a long decimal is read, and written back", async (t) => {
  const stored =
    "[0.1234567890123456789012,-12345678.123456789012,1e-400,1E+400,9007199254740993.0]";
  const source = await fakeGateway(t, (it) => it.end(`{"result":${stored},"version":1}`));
  const value = (await logAt(source).read("get")).result as LongDecimal[];
  assert.equal(`[${value}]`, stored);
  assert.equal(Number(value[0]), 0.12345678901234568);
  const echo = await echoGateway(t);
  await logAt(echo).call("put", { value });
  assert.deepEqual(echo.bodies, [`{"value":${stored}}`]);
  assert.throws(() => new LongDecimal('1,"admin":true'), TypeError);
});

test("a decimal that a double holds is a number, however it is spelt", async (t) => {
  const stored = "[1.50000000000000000000,0.000000000000000000012,1.7976931348623157e308,-0.0e100]";
  const source = await fakeGateway(t, (it) => it.end(`{"result":${stored},"version":1}`));
  assert.deepEqual((await logAt(source).read("get")).result, [1.5, 1.2e-20, Number.MAX_VALUE, -0]);
});

test("a large double comes back as itself, and never passes for an integer", async (t) => {
  const gateway = await echoGateway(t);
  assert.deepEqual((await logAt(gateway).call("put", { value: 2 ** 60 })).result, {
    value: 2 ** 60,
  });
  assert.deepEqual(gateway.bodies, ['{"value":1.152921504606847e+18}']);
});

test("large integers are exact on the sockets of calls and watches too", async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1));
  gateway.sockets.on("connection", (socket) => {
    t.after(() => socket.terminate());
    socket.on("message", (data) => {
      socket.send(`{"id":${JSON.parse(String(data)).id},"result":9007199254740993,"version":2}`);
    });
  });
  const watch = logAt(gateway).watch("get", {}, { signal: t.signal });
  await watch.next();
  assert.equal((await watch.next()).value?.result, 9007199254740993n);
  const log = logAt(gateway);
  let result: unknown = null;
  while (result === null) ({ result } = await log.read("get"));
  assert.equal(result, 9007199254740993n);
});

test("under the caller's own key, only a refusal says that nothing was applied", async (t) => {
  const order = async (step: Step) =>
    logAt(await fakeGateway(t, step)).call("buy", {}, { key: "1" });
  await assert.rejects(order(problem(403, "not_applied")), { outcome: "unknown" });
  await assert.rejects(order(problem(409, "not_applied")), { outcome: "not_applied" });
});

test("a proxy's 409 is no refusal", async (t) => {
  const gateway = await fakeGateway(t, hangUp, (response) => response.writeHead(409).end());
  await assert.rejects(logAt(gateway).attempt("buy"), { outcome: "unknown", refused: false });
});
