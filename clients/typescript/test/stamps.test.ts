// Each try of a write says when it was sent, by the cluster's time.

import assert from "node:assert/strict";
import { answer, fakeGateway, hangUp, logAt, problem, type Step } from "./fake-gateway.js";
import { test } from "./steady-test.js";

/** Far from the machine's own time. */
const TIME = 5_000_000;
const A_MINUTE_MS = 60_000;

function stale(time: number) {
  return problem(412, "unknown", { code: "stale_stamp", retryable: true, time });
}

test("a first write asks for the time, and every later one bears it", async (t) => {
  const gateway = await fakeGateway(t, stale(TIME), answer(null, 1));
  const log = logAt(gateway);
  await log.call("append", {});
  await log.delete();
  const [first, ...rest] = gateway.requests.map((it) => Number(it["roost-stamp"]));
  assert.deepEqual([first, rest.length], [0, 2]);
  assert.ok(rest.every((stamp) => stamp >= TIME && stamp < TIME + A_MINUTE_MS));
});

test("a refused stamp leaves no doubt", async (t) => {
  const gateway = await fakeGateway(t, stale(TIME), problem(403, "not_applied"));
  await assert.rejects(logAt(gateway).call("append", {}), { outcome: "not_applied" });
});

test("a write in doubt is given up once the cluster says its key may have expired", async (t) => {
  const later = stale(TIME + 17 * A_MINUTE_MS);
  const gateway = await fakeGateway(t, stale(TIME), hangUp, later, answer(null, 1));
  await assert.rejects(logAt(gateway).call("append", {}), { outcome: "unknown" });
  assert.equal(gateway.requests.length, 3);
});

test("a frame has a stamp though its socket's handshake told no time", async (t) => {
  const gateway = await fakeGateway(t, stale(TIME), answer(null, 1));
  const frames: { stamp?: number }[] = [];
  gateway.sockets.on("connection", (socket) => {
    socket.on("message", (data) => {
      const frame = JSON.parse(data.toString());
      frames.push(frame);
      socket.send(JSON.stringify({ id: frame.id, result: null, version: 1 }));
    });
  });
  const log = logAt(gateway);
  while (frames.length === 0) await log.call("append", {});
  assert.equal((frames[0]?.stamp ?? 0) >= TIME, true);
  for (const socket of gateway.sockets.clients) socket.terminate();
});

test("a large first write is sent once, whether or not its node tells the time", async (t) => {
  for (const tellsTime of [false, true]) {
    const first = tellsTime ? stale(TIME) : problem(404, "not_applied");
    const gateway = await fakeGateway(t, first, answer(null, 1));
    await logAt(gateway).call("append", { text: "x".repeat(100_000) });
    const types = gateway.requests.map((it) => it["content-type"]);
    assert.deepEqual(types, [undefined, "application/json"]);
    assert.equal(Number(gateway.requests[1]?.["roost-stamp"]) >= TIME, tellsTime);
  }
});

test("a proxy's own page in place of the time holds up no large first write", async (t) => {
  const page: Step = (response) => void response.end("<!doctype html>");
  const gateway = await fakeGateway(t, page, answer(null, 1));
  await logAt(gateway).call("append", { text: "x".repeat(100_000) });
  const types = gateway.requests.map((it) => it["content-type"]);
  assert.deepEqual(types, [undefined, "application/json"]);
});

test("a node that has no time does not set the client's", async (t) => {
  const timeless: Step = (response) => answer(null, 1)(response.setHeader("roost-time", "0"));
  const gateway = await fakeGateway(t, timeless, hangUp, stale(TIME), answer(null, 2));
  const log = logAt(gateway);
  await log.read("length", {});
  assert.equal((await log.call("append", {})).version, 2);
});

test("no stamp is below a time that any answer has told", async (t) => {
  const at =
    (time: number): Step =>
    (response) =>
      answer(null, 1)(response.setHeader("roost-time", time));
  const gateway = await fakeGateway(t, stale(TIME), at(TIME + 30_000), at(TIME + 29_500));
  const log = logAt(gateway);
  for (let write = 0; write < 3; write++) await log.call("append", {});
  const stamps = gateway.requests.slice(2).map((it) => Number(it["roost-stamp"]));
  assert.deepEqual(
    stamps.map((it) => it >= TIME + 30_000),
    [true, true],
  );
});
