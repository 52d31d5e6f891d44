import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import type { TestContext } from "node:test";
import { promisify } from "node:util";
import type { WebSocket } from "ws";
import { type Options, Roost } from "../src/index.js";
import { answer, fakeGateway, problem, type Step } from "./fake-gateway.js";
import { test } from "./steady-test.js";

type Frame = Record<string, unknown>;
type Log = ReturnType<Roost["object"]>;

/** Its results say how a call came. A frame's method says how that frame fares. */
async function socketGateway(t: TestContext, overHttp: Step = answer("http", 1)) {
  const gateway = await fakeGateway(t, overHttp);
  const frames: Frame[] = [];
  const tokens: unknown[] = [];
  const serve = (socket: WebSocket, frame: Frame) => {
    const reply = (members: object) => socket.send(JSON.stringify({ id: frame.id, ...members }));
    const fail = (status: number, more: object) =>
      reply({ error: { status, code: "no", detail: "", outcome: "not_applied", ...more } });
    frames.push(frame);
    if (frame.method === "hang_up") socket.terminate();
    else if (frame.method === "garble") reply({ id: null, error: {} });
    else if (frame.method === "refuse") fail(409, { retryable: false, version: 9 });
    else if (frame.method === "crowd") fail(429, { retryable: true });
    else if (frame.method === "freeze") gateway.freeze();
    else reply({ result: "socket", version: frame.min_version ?? 1, owner: "nyc1" });
  };
  gateway.sockets.on("connection", (socket, request) => {
    tokens.push(request.headers.authorization);
    socket.on("message", (data) => serve(socket, JSON.parse(String(data))));
    t.after(() => socket.terminate());
  });
  return { ...gateway, frames, tokens };
}

async function callUntilOnSocket(log: Log): Promise<void> {
  for (let calls = 0; calls < 2_000; calls++) {
    if ((await log.call("append").catch(() => undefined))?.result === "socket") return;
  }
  assert.fail("the calls stayed on HTTP");
}

async function busyClient(gateways: { url: string }[], options: Partial<Options> = {}) {
  const roost = new Roost({ gateways: gateways.map(({ url }) => url), ...options });
  const log = roost.object("log", "a");
  await callUntilOnSocket(log);
  return { roost, log };
}

test("a busy client's calls move to a socket, and keep their session", async (t) => {
  const gateway = await socketGateway(t);
  const { log } = await busyClient([gateway]);
  assert.deepEqual(await log.read("length"), { result: "socket", version: 1, owner: "nyc1" });
  assert.deepEqual(await log.attempt("refuse"), { ok: false, code: "no", detail: "" });
  await log.read("length", {}, { snapshot: true });
  const modes = gateway.frames.slice(-3).map(({ read, min_version }) => [read, min_version]);
  assert.deepEqual(modes, [
    ["linearizable", undefined],
    [undefined, undefined],
    ["snapshot", 9],
  ]);
});

for (const method of ["hang_up", "garble"]) {
  test(`after ${method} on a socket, a write goes by HTTP with its key and gateway`, async (t) => {
    const [gateway, spare] = [await socketGateway(t), await socketGateway(t)];
    const { roost, log } = await busyClient([gateway, spare]);
    assert.equal((await log.call(method)).result, "http");
    const [frame, headers] = [gateway.frames.at(-1), gateway.requests.at(-1)];
    assert.equal(headers?.["idempotency-key"], frame?.key);
    assert.equal(headers?.["idempotency-sequence"], String(frame?.sequence));
    assert.equal(roost.gateway, gateway.url);
    await callUntilOnSocket(log);
  });
}

test("a write whose socket broke is in doubt", async (t) => {
  const { log } = await busyClient([await socketGateway(t, problem(401, "not_applied"))]);
  await assert.rejects(log.call("hang_up"), { status: 401, outcome: "unknown" });
});

test("a call on a socket leaves a frozen gateway, under its key", async (t) => {
  const [frozen, spare] = [await socketGateway(t), await socketGateway(t)];
  // Too short for the attempt to time out first.
  const { log } = await busyClient([frozen, spare], { timeoutMs: 5_900 });
  assert.equal((await log.call("freeze")).result, "http");
  assert.equal(spare.requests.at(-1)?.["idempotency-key"], frozen.frames.at(-1)?.key);
});

test("a call on a socket ends at its signal", async (t) => {
  const { log } = await busyClient([await socketGateway(t)]);
  const signal = AbortSignal.timeout(20);
  await assert.rejects(log.call("freeze", {}, { signal }), { name: "TimeoutError" });
});

test("overload on a socket is waited out for as long as Retry-After would say", async (t) => {
  const { log } = await busyClient([await socketGateway(t)], { timeoutMs: 999 });
  await assert.rejects(log.call("crowd"), { status: 429, outcome: "not_applied" });
});

test("a call never goes under an earlier token", async (t) => {
  const gateway = await socketGateway(t);
  let token = "ann";
  const { log } = await busyClient([gateway], { token: () => token });
  const closed = once([...gateway.sockets.clients][0] as WebSocket, "close");
  token = "bob";
  assert.equal((await log.call("append")).result, "http");
  await Promise.all([closed, callUntilOnSocket(log)]);
  assert.deepEqual(gateway.tokens, ["Bearer ann", "Bearer bob"]);
});

test("what a frame cannot say goes by HTTP", async (t) => {
  const { log } = await busyClient([await socketGateway(t)]);
  const answers = await Promise.all([
    log.call("append", { value: "x".repeat(300_000) }),
    log.call("append", {}, { birthSite: "nyc1" }),
    log.call("append", {}, { key: "order 1 " }),
    log.call("append", {}, { key: "order-1" }),
  ]);
  assert.deepEqual(
    answers.map(({ result }) => result),
    ["http", "http", "http", "socket"],
  );
});

test("a gateway that refuses sockets is asked ever less often", async (t) => {
  const gateway = await socketGateway(t);
  let asked = 0;
  gateway.sockets.shouldHandle = () => asked++ < 0;
  const log = new Roost({ gateways: [gateway.url] }).object("log", "a");
  for (let calls = 0; calls < 300; calls++) await log.call("append");
  assert(asked >= 1 && asked <= 4, `asked ${asked} times`);
});

test("a fetch that was given, or put in the global one's place, carries every call", async (t) => {
  const gateway = await socketGateway(t);
  const given = t.mock.fn(fetch);
  const callOften = async (options: Partial<Options>) => {
    const log = new Roost({ gateways: [gateway.url], ...options }).object("log", "a");
    for (let calls = 0; calls < 100; calls++) await log.call("append");
  };
  await callOften({ fetch: given });
  const replaced = t.mock.method(globalThis, "fetch");
  await callOften({});
  assert.deepEqual([given.mock.callCount(), replaced.mock.callCount()], [100, 100]);
  assert.deepEqual(gateway.tokens, []);
});

test("an open socket does not keep its process alive", async (t) => {
  const gateway = await socketGateway(t);
  // Pings keep the socket from ever falling idle.
  const pings = setInterval(() => gateway.sockets.clients.values().next().value?.ping(), 100);
  t.after(() => clearInterval(pings));
  const program = `
    import { Roost } from "${new URL("../src/index.js", import.meta.url)}";
    const log = new Roost({ gateways: ["${gateway.url}"] }).object("log", "a");
    while ((await log.call("append")).result !== "socket");`;
  const args = ["--input-type=module", "--eval", program];
  await promisify(execFile)(process.execPath, args, { timeout: 30_000 });
});

test("a trace id goes with a call over HTTP and on a socket, whatever it holds", async (t) => {
  const gateway = await socketGateway(t);
  const log = new Roost({ gateways: [gateway.url] }).object("log", "l");
  await log.read("length", {}, { trace: "r-1\né" });
  assert.equal(gateway.requests.at(-1)?.["x-request-id"], "r-1??");
  await callUntilOnSocket(log);
  await log.call("append", {}, { trace: 'r-"2"' });
  assert.equal(gateway.frames.at(-1)?.trace, 'r-"2"');
});
