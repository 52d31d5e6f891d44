import assert from "node:assert/strict";
import { once } from "node:events";
import type { ServerResponse } from "node:http";
import type { WebSocket, WebSocketServer } from "ws";
import { sleep } from "../src/backoff.js";
import { answer, fakeGateway, logAt, problem, problemOf, snapshotsApart } from "./fake-gateway.js";
import { test } from "./steady-test.js";

/** The next socket to open, once it has sent its first frame. */
async function nextWatch(sockets: WebSocketServer) {
  const [socket] = (await once(sockets, "connection")) as [WebSocket];
  const { id, after } = JSON.parse(String((await once(socket, "message"))[0]));
  const push = (version: number) => socket.send(JSON.stringify({ id, result: null, version }));
  return { socket, id, after, push };
}

function versionsOf(log: ReturnType<typeof logAt>, signal?: AbortSignal) {
  const watch = log.watch("length", {}, { signal });
  return async () => (await watch.next()).value?.version;
}

function watchAt(gateways: { url: string }[], signal?: AbortSignal) {
  return versionsOf(logAt(...gateways), signal);
}

test("a watch resumes at the next gateway with no step back", async (t) => {
  const first = await fakeGateway(t, answer(null, 5));
  const second = await fakeGateway(t, answer(null, 5));
  const stop = new AbortController();
  t.after(() => stop.abort());
  const nextVersion = watchAt([first, second], stop.signal);
  assert.equal(await nextVersion(), 5);

  const resumed = nextVersion();
  (await nextWatch(first.sockets)).socket.terminate();
  const { after, push, socket } = await nextWatch(second.sockets);
  // If the first gateway was slow, the second has been probed too.
  const firstRead = second.requests.find((headers) => headers["roost-read"]);
  assert.deepEqual([after, firstRead?.["roost-min-version"]], [4, "5"]);
  for (const version of [4, 5, 6]) push(version);
  assert.equal(await resumed, 6);

  stop.abort();
  await once(socket, "close");
  assert.equal(await nextVersion(), undefined);
});

test("a watch takes a new build's answer for the version that it has", async (t) => {
  const gateway = await fakeGateway(t, answer(46, 5));
  const stop = new AbortController();
  t.after(() => stop.abort());
  const watch = logAt(gateway).watch("length", {}, { signal: stop.signal });
  assert.equal((await watch.next()).value?.result, 46);

  const next = watch.next();
  const { socket, id, after } = await nextWatch(gateway.sockets);
  assert.equal(after, 4);
  for (const result of [46, 52]) socket.send(JSON.stringify({ id, result, version: 5 }));
  assert.equal((await next).value?.result, 52);
});

test("a watch asks for differences, and applies them to its socket's last result", async (t) => {
  const gateway = await fakeGateway(t, answer(null, 5));
  const stop = new AbortController();
  t.after(() => stop.abort());
  const watch = logAt(gateway).watch("length", {}, { signal: stop.signal });
  await watch.next();

  const [whole, opened] = [watch.next(), once(gateway.sockets, "connection")];
  const { socket, id } = await nextWatch(gateway.sockets);
  assert.equal((await opened)[1].url, "/v1/socket?differences=on");
  socket.send(`{"id":${id},"result":{"é":"..","version":18446744073709551615},"version":6}`);
  await whole;
  const edits = [
    [7, -1, "💺"],
    [11, -1, "h", 31, -1, "4"],
  ];
  const result = { é: "💺h", version: 18446744073709551614n };
  for (const [version, steps] of [edits, []].entries()) {
    socket.send(JSON.stringify({ id, edits: steps, version: 7 + version }));
    assert.deepEqual((await watch.next()).value, { result, version: 7 + version });
  }

  socket.send(JSON.stringify({ id, edits: [[1000]], version: 9 }));
  await once(socket, "close");
});

test("a watch does not repeat a version whose answer has only changed the order of its members", async (t) => {
  const gateway = await fakeGateway(t, answer({ a: [1, 2], b: 3 }, 5));
  const stop = new AbortController();
  t.after(() => stop.abort());
  const watch = logAt(gateway).watch("length", {}, { signal: stop.signal });
  await watch.next();

  const next = watch.next();
  const { socket, id, push } = await nextWatch(gateway.sockets);
  socket.send(JSON.stringify({ id, result: { b: 3, a: [1, 2] }, version: 5 }));
  // Otherwise the next version could replace it before it is taken.
  socket.ping();
  await new Promise((resolve) => socket.once("pong", resolve));
  push(6);
  assert.equal((await next).value?.version, 6);
});

test("a watch takes a new order of items that a new connection brings", async (t) => {
  const gateway = await fakeGateway(t, answer([1, 2], 5));
  const stop = new AbortController();
  t.after(() => stop.abort());
  const watch = logAt(gateway).watch("length", {}, { signal: stop.signal });
  await watch.next();

  const next = watch.next();
  const { socket, id, push } = await nextWatch(gateway.sockets);
  socket.send(JSON.stringify({ id, result: [2, 1], version: 5 }));
  socket.ping();
  await once(socket, "pong");
  push(6);
  assert.deepEqual((await next).value?.result, [2, 1]);
});

test("a slow reader gets the newest version and skips the rest", async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1));
  const stop = new AbortController();
  t.after(() => stop.abort());
  const nextVersion = watchAt([gateway], stop.signal);
  await nextVersion();
  const [second, { push, socket }] = [nextVersion(), await nextWatch(gateway.sockets)];
  push(2);
  await second;
  for (const version of [3, 4, 5]) push(version);
  socket.ping();
  await once(socket, "pong");
  assert.equal(await nextVersion(), 5);
});

test("a watch leaves a gateway that has gone silent", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const frozen = await fakeGateway(t, answer(null, 1));
  const healthy = await fakeGateway(t, answer(null, 2));
  const nextVersion = watchAt([frozen, healthy], t.signal);
  await nextVersion();
  const resumed = nextVersion();
  await nextWatch(frozen.sockets);
  t.mock.timers.tick(12_000);
  assert.equal(await resumed, 2);
});

test("a watch follows the calls that have left a frozen gateway", {
  timeout: 30_000,
}, async (t) => {
  // The socket's own probes never fire.
  t.mock.timers.enable({ apis: ["setInterval"] });
  const frozen = await fakeGateway(t, answer(null, 1), () => {});
  const healthy = await fakeGateway(t, answer(null, 2));
  const log = logAt(frozen, healthy);
  const nextVersion = versionsOf(log, t.signal);
  await nextVersion();
  const resumed = nextVersion();
  await nextWatch(frozen.sockets);
  await log.call("append");
  assert.equal(await resumed, 2);
});

test("a watch stays through a stall that moves a call", { timeout: 30_000 }, async (t) => {
  const held: ServerResponse[] = [];
  const hold = (response: ServerResponse) => held.push(response);
  const stalled = await fakeGateway(t, snapshotsApart(answer(null, 1), hold));
  const spare = await fakeGateway(t, (response) => {
    // Only a write is a POST, and the stall ends as it arrives here.
    if (response.req.method === "POST") held.forEach(answer(null, 1));
    answer(null, 2)(response);
  });
  const log = logAt(stalled, spare);
  const nextVersion = versionsOf(log, t.signal);
  await nextVersion();
  const [changed, { push }] = [nextVersion(), await nextWatch(stalled.sockets)];
  await log.call("append");
  await sleep(1_000);
  push(3);
  assert.equal(await changed, 3);
});

test("a refusal that ends a watch counts as seen", async (t) => {
  const gateway = await fakeGateway(t, (response) => {
    answer(null, Number(response.req.headers["roost-min-version"]) || 1)(response);
  });
  const log = logAt(gateway);
  const nextVersion = versionsOf(log);
  await nextVersion();
  const [refused, { socket, id }] = [nextVersion(), await nextWatch(gateway.sockets)];
  socket.send(JSON.stringify({ id, error: problemOf(409, { version: 9 }) }));
  await assert.rejects(refused, { status: 409 });
  await log.read("length", {}, { snapshot: true });
  assert.equal(gateway.requests.at(-1)?.["roost-min-version"], "9");
});

test("a watch that is not allowed fails at once", async (t) => {
  const gateway = await fakeGateway(t, problem(403, "not_applied"));
  await assert.rejects(watchAt([gateway])(), { status: 403 });
});

test("a watch leaves a gateway that says it is stalled", async (t) => {
  const cutOff = await fakeGateway(t, answer(null, 1));
  const healthy = await fakeGateway(t, answer(null, 2));
  const nextVersion = watchAt([cutOff, healthy], t.signal);
  await nextVersion();
  const [resumed, { socket, id }] = [nextVersion(), await nextWatch(cutOff.sockets)];
  socket.send(JSON.stringify({ id, error: problemOf(503) }));
  assert.equal(await Promise.race([resumed, once(cutOff.sockets, "connection")]), 2);
});

test("the last watch closes its socket with a code", async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1));
  const stop = new AbortController();
  const nextVersion = watchAt([gateway], stop.signal);
  await nextVersion();
  const [, { socket }] = [nextVersion(), await nextWatch(gateway.sockets)];
  stop.abort();
  assert.equal((await once(socket, "close"))[0], 1000);
});
