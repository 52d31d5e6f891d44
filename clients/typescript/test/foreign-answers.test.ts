// What a proxy answers in a node's place is no answer.

import assert from "node:assert/strict";
import { Roost } from "../src/index.js";
import {
  answer,
  fakeGateway,
  gatewayDeafToProbes,
  logAt,
  problem,
  type Step,
  unechoed,
} from "./fake-gateway.js";
import { test } from "./steady-test.js";

function page(status: number, body: string, type = "application/json"): Step {
  return (response) => response.writeHead(status, { "content-type": type }).end(body);
}

function timed(step: Step): Step {
  return (response) => step(response.setHeader("roost-time", "5000000"));
}

function json(body: unknown): Step {
  return (response) => response.end(JSON.stringify(body));
}

const LIKE_ANY_ANSWER = JSON.stringify({
  result: "old",
  version: 9,
  id: `${"b".repeat(32)}@nyc1`,
  ids: [],
  next: null,
});

const FOREIGN: Record<string, Step> = {
  "a door with a node's exact form": page(200, LIKE_ANY_ANSWER),
  "a cache of another request's answer": timed(
    page(200, LIKE_ANY_ANSWER, "application/json; echo=7"),
  ),
  "a waiting room": page(200, '{"queued":true,"id":"7","minutes":4}'),
  "a JSON-RPC server": page(200, '{"version":"1.1","result":"queued"}'),
  "an empty success": page(204, ""),
  "a null": page(200, "null"),
  "a sign-in page": page(200, "<!doctype html>", "text/html"),
  "a page under a node's headers": timed(page(200, "{}")),
  "another server's problem": page(409, '{"title":"Conflict"}', "application/problem+json"),
  ...Object.fromEntries([401, 404, 408, 421, 500, 522].map((it) => [`a ${it}`, page(it, "gone")])),
};

for (const [what, foreign] of Object.entries(FOREIGN)) {
  test(`${what} sends each kind of request to the next gateway`, async (t) => {
    const door = await fakeGateway(t, foreign);
    const past = async (step: Step) => {
      const node = await gatewayDeafToProbes(t, step);
      return new Roost({ gateways: [door.url, node.url] });
    };
    const log = async () => (await past(answer("real", 3))).object("log", "a");
    assert.equal((await (await log()).call("append")).result, "real");
    assert.equal((await (await log()).read("length")).result, "real");
    const watch = (await log()).watch("length");
    assert.equal((await watch.next()).value?.result, "real");
    await watch.return();

    const id = `${"a".repeat(32)}@nyc1`;
    assert.equal(await (await past(json({ id }))).mintId(), id);
    const ids = { ids: ["a"], next: null };
    assert.deepEqual(await (await past(json(ids))).list("log"), ids);
  });

  test(`${what} leaves a write's outcome unknown`, async (t) => {
    const door = await fakeGateway(t, foreign);
    const log = new Roost({ gateways: [door.url], timeoutMs: 200 }).object("log", "a");
    await assert.rejects(log.attempt("append"), { code: "unanswered", outcome: "unknown" });
    await assert.rejects(log.delete(), { code: "unanswered", outcome: "unknown" });
    const node = await gatewayDeafToProbes(t, problem(403, "not_applied"));
    await assert.rejects(logAt(door, node).call("append"), { status: 403, outcome: "unknown" });
  });
}

for (const status of [301, 302, 303, 307, 308]) {
  test(`a ${status} is not followed, since a node would then answer another request`, async (t) => {
    const elsewhere = await fakeGateway(t, problem(404, "not_applied"));
    const location = `${elsewhere.url}/sorry`;
    const door = await fakeGateway(t, (response) => response.writeHead(status, { location }).end());
    const node = await gatewayDeafToProbes(t, answer("real", 3));
    assert.equal((await logAt(door, node).call("append")).result, "real");
    assert.equal(elsewhere.requests.length, 0);
  });
}

test("a success that lacks the header which its gateway used to send is not a node's", async (t) => {
  const lookAlike = unechoed(answer("queued", 1));
  for (const refusal of [lookAlike, timed(problem(404, "not_applied"))]) {
    const steps = [timed(answer(null, 1)), lookAlike, refusal, timed(answer("real", 2))];
    const log = logAt(await fakeGateway(t, ...steps));
    await log.call("append");
    assert.equal((await log.call("append")).result, "real");
  }
});

test("a proxy that begins to drop that header costs one more request", async (t) => {
  const steps = [
    timed(answer(null, 1)),
    ...[answer(null, 2), problem(404, "not_applied"), answer(null, 3)].map(unechoed),
  ];
  const gateway = await fakeGateway(t, ...steps);
  const log = logAt(gateway);
  for (const version of [1, 2, 3]) assert.equal((await log.call("append")).version, version);
  assert.equal(gateway.requests.length, 4);
});

test("a first answer with a node's form and headers is not a node's without the echo", async (t) => {
  for (const stale of [answer("old", 1), problem(409, "not_applied")]) {
    const steps = [unechoed(stale), problem(404, "not_applied"), answer("real", 2)].map(timed);
    assert.equal((await logAt(await fakeGateway(t, ...steps)).read("length")).result, "real");
  }
});

test("a proxy that drops the echo costs one more request", async (t) => {
  const steps = [answer(null, 1), problem(404, "not_applied"), answer(null, 2)];
  const gateway = await fakeGateway(t, ...steps.map(unechoed).map(timed));
  const log = logAt(gateway);
  for (const version of [1, 2]) assert.equal((await log.call("append")).version, version);
  assert.equal(gateway.requests.length, 3);
});

test("a mock of fetch needs no echo", async () => {
  const fetch = async () => Response.json({ result: "mock", version: 1 });
  const log = new Roost({ gateways: ["http://127.0.0.1:14499"], fetch }).object("log", "a");
  assert.equal((await log.call("append")).result, "mock");
});

test("assumed_: nothing on the way copies a node's echo", async (t) => {
  const [forger, node] = [
    await fakeGateway(t, answer("forged", 9)),
    await fakeGateway(t, answer("real", 1)),
  ];
  assert.equal((await logAt(forger, node).call("append")).result, "forged");
});

const FOREIGN_FRAMES: Record<string, (frame: { id: number }) => unknown> = {
  "an echo": (frame) => frame,
  "an answer with no version": ({ id }) => ({ id, result: "queued" }),
  "another server's error": ({ id }) => ({ id, error: { code: -32600, message: "no" } }),
  "an error of no request": () => ({
    id: null,
    error: { code: "bad_json", detail: "", retryable: false, outcome: "not_applied" },
  }),
};

for (const [what, foreign] of Object.entries(FOREIGN_FRAMES)) {
  test(`${what} on a socket answers no call and feeds no watch`, async (t) => {
    const door = await fakeGateway(t, answer("real", 1));
    let frames = 0;
    door.sockets.on("connection", (socket) =>
      socket.on("message", (data) => {
        frames++;
        socket.send(JSON.stringify(foreign(JSON.parse(data.toString()))));
      }),
    );
    const log = logAt(door);
    while (frames === 0) assert.equal((await log.call("append")).result, "real");

    const watch = logAt(door, await fakeGateway(t, answer("newer", 2))).watch("length");
    assert.equal((await watch.next()).value?.result, "real");
    assert.equal((await watch.next()).value?.result, "newer");
    await watch.return();
    for (const socket of door.sockets.clients) socket.terminate();
  });
}
