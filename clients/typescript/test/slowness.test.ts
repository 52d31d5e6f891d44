// Slow tokens and slow links.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { sleep } from "../src/backoff.js";
import { Roost } from "../src/index.js";
import { answer, fakeGateway, logAt } from "./fake-gateway.js";
import { test } from "./steady-test.js";

const never = () => new Promise<string>(() => {});

test("a token that never comes outlasts neither the timeout nor a signal", {
  timeout: 20_000,
}, async (t) => {
  const gateways = [(await fakeGateway(t, answer(null, 1))).url];
  const log = (timeoutMs: number) =>
    new Roost({ gateways, token: never, timeoutMs }).object("log", "a");
  await assert.rejects(log(20).call("append"), { code: "unanswered", outcome: "not_applied" });
  const soon = () => ({ signal: AbortSignal.timeout(20) });
  await assert.rejects(log(600_000).call("append", {}, soon()), { name: "TimeoutError" });
  assert((await log(600_000).watch("length", {}, soon()).next()).done);
});

test("a write is not sent once its time is up", async (t) => {
  const fetch = t.mock.fn(async () => Response.json({ result: null, version: 1 }));
  const token = () => {
    const readyAt = performance.now() + 50;
    while (performance.now() < readyAt);
    return "late";
  };
  const roost = new Roost({ gateways: ["http://127.0.0.1"], fetch, token, timeoutMs: 20 });
  await assert.rejects(roost.object("log", "a").call("append"), { outcome: "not_applied" });
  assert.equal(fetch.mock.callCount(), 0);
});

/** Takes longer than a gateway may be silent. */
async function drip(write: (part: string) => void): Promise<void> {
  for (let part = 0; part < 70; part++) {
    write(" ");
    await sleep(100);
  }
}

describe("on a slow link", { concurrency: true }, () => {
  const once = { timeoutMs: 12_000 };

  test("an answer that flows is waited for, but not beyond the timeout", async (t) => {
    const gateway = await fakeGateway(t, async (response) => {
      await drip((part) => response.write(part));
      answer(7, 1)(response);
    });
    const log = (timeoutMs: number) =>
      new Roost({ gateways: [gateway.url], timeoutMs }).object("log", "a");
    await assert.rejects(log(1_000).read("read"), { code: "unanswered" });
    assert.equal((await log(once.timeoutMs).read("read")).result, 7);
  });

  test("so is one on a busy client's socket", async (t) => {
    const gateway = await fakeGateway(t, answer("http", 1));
    gateway.sockets.on("connection", (socket) => {
      t.after(() => socket.terminate());
      socket.on("message", async (data) => {
        const { id, method } = JSON.parse(String(data));
        if (method === "read") await drip((part) => socket.send(part, { fin: false }));
        socket.send(JSON.stringify({ id, result: "socket", version: 1 }));
      });
    });
    const log = logAt(gateway);
    while ((await log.read("length")).result !== "socket");
    assert.equal((await log.read("read")).result, "socket");
  });

  test("a large upload gets time for its size", async (t) => {
    const gateway = await fakeGateway(t, async (response) => {
      if (response.req.method === "POST") await drip(() => {});
      answer(7, 1)(response);
    });
    const log = new Roost({ gateways: [gateway.url], ...once }).object("log", "a");
    assert.equal((await log.call("append", { value: "x".repeat(1 << 20) })).result, 7);
  });
});
