// A watch answers what was asked, never goes back, and is current or says that it is not.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { TestContext } from "node:test";
import type { WebSocket } from "ws";
import { Roost } from "../src/index.js";
import {
  answer,
  fakeGateway,
  logAt,
  problem,
  problemOf,
  type Step,
  snapshotsApart,
} from "./fake-gateway.js";
import { test } from "./steady-test.js";

const LIMIT = { timeout: 20_000 };
const STALLED = problemOf(503);

/** Waits by turns of the event loop, so that it works under mocked timers. */
async function until(t: TestContext, isDone: () => unknown): Promise<void> {
  while (!isDone()) {
    t.signal.throwIfAborted();
    await new Promise(setImmediate);
  }
}

interface Subscription {
  socket: WebSocket;
  token: string | null;
  args: unknown;
  after: unknown;
  send(members: object): void;
}

/** Keeps each watch that it is asked for, and each ping. */
async function watchedGateway(t: TestContext, ...steps: Step[]) {
  const gateway = await fakeGateway(t, ...steps);
  const [watches, pings]: [Subscription[], Subscription[]] = [[], []];
  gateway.sockets.on("connection", (socket, request) => {
    const token = new URL(request.url ?? "", gateway.url).searchParams.get("access_token");
    t.after(() => socket.terminate());
    socket.on("message", (data) => {
      const { id, op, args, after } = JSON.parse(String(data));
      const send = (members: object) => {
        const result = "version" in members ? null : undefined;
        socket.send(JSON.stringify({ id, result, ...members }));
      };
      if (op !== "cancel")
        (op === "watch" ? watches : pings).push({ socket, token, args, after, send });
    });
  });
  const nth = (list: Subscription[]) => async (index: number) => {
    await until(t, () => list[index]);
    return list[index] as Subscription;
  };
  return { ...gateway, watches, watch: nth(watches), ping: nth(pings) };
}

/** Runs a watch's loop, and keeps the versions and the statuses that it is given. */
function follow(t: TestContext, log: ReturnType<typeof logAt>) {
  const [versions, statuses]: [number[], string[]] = [[], []];
  const options = { signal: t.signal, onStatus: (status: string) => statuses.push(status) };
  (async () => {
    for await (const { version } of log.watch("length", {}, options)) versions.push(version);
  })().catch((error) => statuses.push(`threw ${error.status}`));
  return { versions, statuses };
}

/** Resolves once the client has read all that was sent. */
async function delivered({ socket }: Subscription): Promise<void> {
  socket.ping();
  await once(socket, "pong");
}

test("a watch keeps the arguments that it was given", LIMIT, async (t) => {
  const urls: unknown[] = [];
  const gateway = await watchedGateway(t, (response) => {
    urls.push(decodeURIComponent(response.req.url ?? ""));
    answer(null, 1)(response);
  });
  const args = { seat: 1 };
  const watch = logAt(gateway).watch("seat", args, { signal: t.signal });
  args.seat = 2;
  await watch.next();
  watch.next();
  (await gateway.watch(0)).socket.terminate();
  await gateway.watch(1);
  assert.deepEqual(new Set(urls), new Set(['/v1/objects/log/a/seat?roost-args={"seat":1}']));
  for (const watch of gateway.watches) assert.deepEqual(watch.args, { seat: 1 });
});

test("a follower keeps the arguments that it was given", LIMIT, async (t) => {
  const urls: string[] = [];
  const entries = ["a", "b"].map((value, position) => ({ position, mark: position + 1, value }));
  const gateway = await watchedGateway(t, (response) => {
    const url = decodeURIComponent(response.req.url ?? "");
    urls.push(url);
    const start = url.includes("from") ? 0 : 1;
    answer({ length: 2, previous: start, entries: entries.slice(start) }, 1)(response);
  });
  const of = { team: "red" };
  const follower = logAt(gateway).follow("page", { of }, { signal: t.signal });
  of.team = "blue";
  await follower.next();
  assert.equal(urls.at(-1), '/v1/objects/log/a/page?roost-args={"of":{"team":"red"},"from":0}');
});

test("a follower is stalled while it cannot read a page", LIMIT, async (t) => {
  const entries = ["a", "b"].map((value, position) => ({ position, mark: position + 1, value }));
  let isRefused = true;
  const gateway = await watchedGateway(t, (response) => {
    const start = decodeURIComponent(response.req.url ?? "").includes("from") ? 0 : 1;
    const page = answer({ length: 2, previous: start, entries: entries.slice(start) }, 1);
    (start === 0 && isRefused ? problem(429, "not_applied") : page)(response);
  });
  gateway.sockets.on("connection", (socket) => {
    socket.on("message", (data) => {
      const { id, op } = JSON.parse(String(data));
      if (op === "ping") socket.send(JSON.stringify({ id, result: null }));
    });
  });
  const statuses: string[] = [];
  const options = { signal: t.signal, onStatus: (status: string) => statuses.push(status) };
  const first = logAt(gateway).follow("page", {}, options).next();
  await until(t, () => statuses.includes("stalled"));
  isRefused = false;
  assert.deepEqual((await first).value, { position: 0, value: "a" });
  await until(t, () => statuses.at(-1) === "current");
});

test("a watch of an unborn object names its version, so that pongs wait", LIMIT, async (t) => {
  const gateway = await watchedGateway(t, answer(null, 0));
  follow(t, logAt(gateway));
  assert.equal((await gateway.watch(0)).after, 0);
});

test("a visitor whose join is aborted is not told that they are present", LIMIT, async (t) => {
  const [gateway, aborter] = [await watchedGateway(t, answer(null, 1)), new AbortController()];
  const joining = logAt(gateway).attend("join", {}, { signal: aborter.signal });
  await gateway.watch(0);
  aborter.abort();
  await assert.rejects(joining, { name: "AbortError" });
});

const minted: Step = (response) => response.end(JSON.stringify({ id: `${"0".repeat(32)}@a` }));

for (const trouble of ["stalls", "leaves a call unanswered"]) {
  test(`a visit whose gateway ${trouble} lasts until the next has begun`, LIMIT, async (t) => {
    const first = await watchedGateway(t, () => {});
    const second = await watchedGateway(t, (response) =>
      (response.req.url === "/v1/ids" ? minted : answer(null, 1))(response),
    );
    const room = logAt(first, second);
    const joining = room.attend("join", {}, { signal: t.signal });
    const old = await first.watch(0);
    old.send({ version: 0 });
    await joining;
    if (trouble === "stalls") old.send({ error: STALLED });
    else await room.read("length");
    const next = await second.watch(0);
    assert.equal(old.socket.readyState, old.socket.OPEN);
    next.send({ version: 0 });
    await once(old.socket, "close");
  });
}

test("an attendee goes past a gateway with no sockets, and its calls stay", LIMIT, async (t) => {
  const [plain, other] = [await watchedGateway(t, minted), await watchedGateway(t, minted)];
  plain.sockets.close();
  const roost = new Roost({ gateways: [plain.url, other.url] });
  const joining = roost.object("log", "a").attend("join", {}, { signal: t.signal });
  (await other.watch(0)).send({ version: 0 });
  await joining;
  assert.equal(roost.gateway, plain.url);
});

test("a watch takes a new order that its socket brings for the same version", LIMIT, async (t) => {
  const gateway = await watchedGateway(t, answer([1, 2], 5));
  const { versions } = follow(t, logAt(gateway));
  const watch = await gateway.watch(0);
  watch.send({ result: [1, 2], version: 5 });
  watch.send({ result: [2, 1], version: 5 });
  await delivered(watch);
  assert.deepEqual(versions, [5, 5]);
});

test("a watch yields nothing behind its client's write, and asks the owner", LIMIT, async (t) => {
  const gateway = await watchedGateway(t, snapshotsApart(answer(null, 1), answer(null, 5)));
  const log = logAt(gateway);
  const { versions } = follow(t, log);
  const watch = await gateway.watch(0);
  await log.call("append");
  watch.send({ version: 4 });
  await until(t, () => versions.length > 1);
  assert.deepEqual(versions, [1, 5]);
  const ownerCalls = gateway.requests.filter((it) => it["roost-read"] === undefined);
  assert.equal(ownerCalls.length, 2, "the write and one read");
});

test("an answer that waited for a slow loop is held to the session too", LIMIT, async (t) => {
  const gateway = await watchedGateway(t, snapshotsApart(answer(null, 1), answer(null, 5)));
  const log = logAt(gateway);
  const answers = log.watch("length", {}, { signal: t.signal });
  await answers.next();
  const [second, watch] = [answers.next(), await gateway.watch(0)];
  watch.send({ version: 2 });
  await second;
  watch.send({ version: 4 });
  await delivered(watch);
  await log.call("append");
  assert.equal((await answers.next()).value?.version, 5);
});

test("an update that follows an error does not stop a busy loop's watch", LIMIT, async (t) => {
  let read = answer(null, 1);
  const gateway = await watchedGateway(t, (response) => read(response));
  const answers = logAt(gateway).watch("length", {}, { signal: t.signal });
  await answers.next();
  const [second, watch] = [answers.next(), await gateway.watch(0)];
  watch.send({ version: 2 });
  await second;
  read = answer(null, 9);
  watch.send({ error: STALLED });
  watch.send({ version: 3 });
  await once(watch.socket, "close");
  for await (const { version } of answers) if (version === 9) return;
  assert.fail("the watch ended");
});

test("one object's stall leaves the socket's other watches alone", LIMIT, async (t) => {
  const gateway = await watchedGateway(t, answer(null, 1));
  const log = logAt(gateway);
  const [far, farWatch] = [follow(t, log), await gateway.watch(0)];
  const [near, nearWatch] = [follow(t, log), await gateway.watch(1)];
  farWatch.send({ error: STALLED });
  nearWatch.send({ version: 2 });
  await until(t, () => gateway.watches.length > 2 && near.versions.includes(2));
  assert.deepEqual([near.statuses, far.statuses], [["current"], ["current", "stalled", "current"]]);
  assert.equal(gateway.sockets.clients.size, 1);
});

test("a new watch runs under the present token", LIMIT, async (t) => {
  const gateway = await watchedGateway(t, answer(null, 1));
  let token = "first";
  const log = new Roost({ gateways: [gateway.url], token: () => token }).object("log", "a");
  follow(t, log);
  await gateway.watch(0);
  token = "second";
  follow(t, log);
  assert.equal((await gateway.watch(1)).token, "second");
});

test(
  "a token that lapses on a socket costs neither the watch nor its gateway",
  LIMIT,
  async (t) => {
    const gateway = await watchedGateway(t, answer(null, 1));
    const spare = await fakeGateway(t, answer(null, 1));
    follow(t, logAt(gateway, spare));
    (await gateway.watch(0)).send({ error: problemOf(401) });
    (await gateway.watch(1)).socket.close(1008);
    await gateway.watch(2);
    assert.equal(spare.requests.length, 0);
  },
);

test("a watch is stalled until it has reconnected, even to no change", LIMIT, async (t) => {
  let isCutOff = false;
  const gateway = await watchedGateway(t, (response) => {
    (isCutOff ? problem(503, "not_applied") : answer(null, 1))(response);
  });
  const { versions, statuses } = follow(t, logAt(gateway));
  const watch = await gateway.watch(0);
  isCutOff = true;
  watch.socket.terminate();
  await until(t, () => gateway.requests.length > 3);
  assert.deepEqual(statuses, ["current", "stalled"]);
  isCutOff = false;
  await gateway.watch(1);
  assert.deepEqual([versions, statuses], [[1], ["current", "stalled", "current"]]);
});

test("a watch is stalled while its path is silent or backed up", LIMIT, async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const gateway = await watchedGateway(t, answer(null, 1));
  const { statuses } = follow(t, logAt(gateway));
  await gateway.watch(0);
  t.mock.timers.tick(5_000);
  assert.deepEqual(statuses, ["current", "stalled"]);
  (await gateway.ping(0)).send({});
  const second = await gateway.ping(1);
  assert.equal(statuses.at(-1), "stalled");
  // An older node does not know the ping, and says so.
  second.send({ error: problemOf(400) });
  await until(t, () => statuses.length > 2);
  assert.deepEqual([statuses.at(-1), gateway.watches.length], ["current", 1]);
});

test("a watch is stalled as soon as its machine wakes from sleep", LIMIT, async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const gateway = await watchedGateway(t, answer(null, 1));
  const { statuses } = follow(t, logAt(gateway));
  await gateway.watch(0);
  const inAnHour = Date.now() + 3_600_000;
  t.mock.method(Date, "now", () => inAnHour);
  t.mock.timers.tick(1_000);
  assert.deepEqual(statuses, ["current", "stalled"]);
  (await gateway.ping(0)).send({});
  await until(t, () => statuses.at(-1) === "current");
});

test("neither a slow read nor an open socket vouches for a watch", LIMIT, async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const gateway = await watchedGateway(t, (response) => {
    setTimeout(answer(null, 1), 3_100, response);
  });
  const { versions, statuses } = follow(t, logAt(gateway));
  await gateway.watch(0);
  assert.deepEqual([versions, statuses], [[1], ["stalled"]]);
  t.mock.timers.tick(3_000);
  (await gateway.ping(0)).send({});
  await until(t, () => statuses.at(-1) === "current");
});

test("with no socket, a user's 100 watches leave room in the user's rate", LIMIT, async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1));
  let sockets = 0;
  gateway.sockets.shouldHandle = () => ++sockets < 0;
  const [log, began] = [logAt(gateway), performance.now()];
  for (let watches = 0; watches < 100; watches++) follow(t, log);
  await until(t, () => gateway.requests.length >= 300);
  const seconds = (performance.now() - began) / 1000;
  assert(seconds >= 3, `each watch read three times in ${seconds} s`);
  assert(sockets <= 20 + 2 * seconds, `${sockets} sockets were tried in ${seconds} s`);
});

test("where no socket can open, reads keep a watch current", LIMIT, async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1), answer(null, 1), answer(null, 2));
  gateway.sockets.shouldHandle = () => false;
  const { versions, statuses } = follow(t, logAt(gateway));
  await until(t, () => versions.includes(2));
  assert.deepEqual(statuses, ["current"]);
});

test("a socket that cannot open moves no call off its gateway", LIMIT, async (t) => {
  const [near, far] = [
    await fakeGateway(t, answer(null, 1)),
    await fakeGateway(t, answer(null, 1)),
  ];
  near.sockets.shouldHandle = () => false;
  follow(t, logAt(near, far));
  await until(t, () => near.requests.length + far.requests.length > 2);
  assert.equal(far.requests.length, 0);
});

test("a watch that lives on reads is stalled as its machine wakes", LIMIT, async (t) => {
  const gateway = await fakeGateway(t, answer(null, 1));
  gateway.sockets.shouldHandle = () => false;
  const { statuses } = follow(t, logAt(gateway));
  await until(t, () => statuses.length > 0);
  const inAnHour = Date.now() + 3_600_000;
  t.mock.method(Date, "now", () => inAnHour);
  await until(t, () => statuses.length > 2);
  assert.deepEqual(statuses, ["current", "stalled", "current"]);
});

test("what waited in a socket through a sleep is not called current", LIMIT, async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const gateway = await watchedGateway(t, answer(null, 1));
  const { versions, statuses } = follow(t, logAt(gateway));
  const watch = await gateway.watch(0);
  t.mock.timers.tick(3_000);
  const ping = await gateway.ping(0);
  const inAnHour = Date.now() + 3_600_000;
  t.mock.method(Date, "now", () => inAnHour);
  ping.send({});
  watch.send({ version: 2 });
  await until(t, () => versions.includes(2));
  assert.deepEqual(statuses, ["current", "stalled"]);
});
