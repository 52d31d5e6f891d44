// The client as installed from its archive, against Larkspur's classes on a real cluster.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { subscribe } from "node:diagnostics_channel";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { Roost, type RoostError } from "roost-client";
import { cluster, through, urlOf } from "./cluster.js";
import { test } from "./limited-test.js";

function run(command: string, ...args: string[]): string {
  const env = { ...process.env, ROOST_URL: urlOf(0) };
  return execFileSync(command, args, { encoding: "utf8", env });
}

let fetches = 0;
subscribe("undici:request:create", () => fetches++);

/** A client that has made enough calls to send the next on its socket. */
async function busyClient(): Promise<Roost> {
  const busy = new Roost({ gateways: [urlOf(0)] });
  for (let before = -1; before < fetches; await busy.object("log", "warm").read("length"))
    before = fetches;
  return busy;
}

test("the page's types are what the cluster's classes generate", () => {
  assert.equal(run("roost-types", urlOf(0)), readFileSync("src/api.ts", "utf8"));
});

test("the manual's example compiles and runs", () => {
  const manual = readFileSync("../../../docs/reference/typescript-client.md", "utf8");
  writeFileSync("build/example.ts", /```ts\n(.*?)```/s.exec(manual)?.[1] ?? "");
  copyFileSync("src/api.ts", "build/api.ts");
  run(
    "tsc",
    ..."--ignoreConfig --strict --module nodenext --types node build/example.ts".split(" "),
  );
  assert.match(run("node", "build/example.js"), /seats are free.*\nThe hold has lapsed/);
});

test("ids are listed by their prefix, in order and over pages", async () => {
  const wanted = ["a&b +é1", "a&b +é2", "a&b +é3"];
  for (const [node, id] of [...wanted, "a&b"].entries()) {
    await through(3 * node)
      .object("register", id)
      .call("put", { value: 1 });
  }
  const listed: string[] = [];
  for await (const id of through(0).ids("register", { prefix: "a&b +é", limit: 2 }))
    listed.push(id);
  assert.deepEqual(listed, wanted);
  await assert.rejects(through(0).list("register", { limit: 0 }), { status: 422 });
});

test("wrong calls fail to compile, and at the cluster too", async () => {
  const hall = through(0).object("seatmap", "typed");
  // @ts-expect-error: seats is a number.
  await assert.rejects(hall.call("create", { seats: "many" }), { status: 422 });
  // @ts-expect-error: there is no such method.
  await assert.rejects(hall.call("demolish"), { status: 404 });
  // @ts-expect-error: only read-only methods can be watched.
  await assert.rejects(hall.watch("create", { seats: 1 }).next(), { code: "not_read_only" });
  // @ts-expect-error: only read-only methods can be read.
  await assert.rejects(hall.read("create", { seats: 1 }), { code: "not_read_only" });
  const hold = await hall.attempt("hold", { buyer: "ann", seats: [0], ttl_ms: 1 });
  assert.equal(!hold.ok && hold.code, "no_such_seat");
});

test("only an object tells the client that a keyed write did not apply", async () => {
  const assertOutcomes = async (roost: Roost, id: string) => {
    const args = { buyer: "ann", seats: [0] };
    for (const [kind, method, code, outcome] of [
      ["abacus", "add", "no_such_class", "unknown"],
      ["seatmap", "demolish", "no_such_method", "unknown"],
      ["seatmap", "buy", "no_such_seat", "not_applied"],
    ] as const) {
      for (const options of [{}, { key: method }])
        await assert.rejects(roost.object(kind, id).call(method, args, options), { code, outcome });
    }
    const hall = roost.object("seatmap", id);
    const code = "no_such_seat";
    await assert.rejects(hall.call("seat", { seat: 0 }), { code, outcome: "not_applied" });
    const keyedRead = hall.call("seat", { seat: 0 }, { key: "seat" });
    await assert.rejects(keyedRead, { code, outcome: "unknown" });
  };
  await assertOutcomes(new Roost({ gateways: [urlOf(0)], fetch }), "outcomes");
  const busy = await busyClient();
  const before = fetches;
  await assertOutcomes(busy, "outcomes by socket");
  assert.equal(fetches, before);
});

test("a read's arguments arrive as they were given, however long", async () => {
  const queue = through(0).object("queue", "arguments");
  for (const [position, buyer] of ["7", "a+b&c=d é%#", "é".repeat(100)].entries()) {
    await queue.call("join", { buyer });
    assert.equal((await queue.read("position", { buyer })).result?.position, position);
  }
  assert.deepEqual((await queue.read("buyers", { after: "ÿ".repeat(1_500) })).result, {});
});

test("one key applies once through any site, whatever the id holds", async () => {
  const id = "a/b?c é%#";
  const appends = [0, 4, 9].map((node) =>
    through(node).object("log", id).call("append", { value: 1 }, { key: "once" }),
  );
  assert.deepEqual(
    (await Promise.all(appends)).map(({ result }) => result),
    [0, 0, 0],
  );
  const log = through(2).object("log", id);
  assert.deepEqual((await log.read("read")).result, [1]);
  await log.delete();
  assert.deepEqual((await log.read("read", {}, { snapshot: true })).result, []);
});

test("a key beyond ASCII is the same key as in UTF-8 over plain HTTP", async () => {
  const log = through(0).object("log", "keys");
  for (const [position, key] of ["é", "Ã©", "注文"].entries()) {
    assert.equal((await log.call("append", { value: 1 }, { key })).result, position);
    const headers = { "idempotency-key": Buffer.from(key).toString("latin1") };
    const init = { method: "POST", headers, body: `{"value":1}` };
    const repeat = await fetch(`${urlOf(0)}/v1/objects/log/keys/append`, init);
    assert.equal((await repeat.json()).result, position);
  }
  await assert.rejects(log.call("append", { value: 1 }, { key: "\ud800" }), TypeError);
});

test("a call gets the same answer on a busy client's socket as over HTTP", async () => {
  const answersBy = async (roost: Roost, id: string) => {
    const [log, register] = [roost.object("log", id), roost.object("register", id)];
    const calls = [
      () => log.call("append", { value: 'é"\\\u2028😀' }),
      () => log.call("append", { value: 2 }, { key: '"quoted"' }),
      () => log.call("append", { value: 2 }, { key: "quoted" }),
      () => log.call("append", { value: 3 }, { key: "quoted" }),
      () => log.call("append", { value: 3 }, { key: "k".repeat(300) }),
      () => log.call("append", { valve: 1 }),
      () => log.call("append", []),
      () => log.call("length"),
      () => log.call("demolish"),
      () => log.read("append", { value: 1 }),
      () => log.read("read", {}, { snapshot: true }),
      () => register.call("cas", { expect: 1, value: 2 }),
      () => roost.object("nothing", id).read("get"),
      () => roost.object("log", "a\nb").read("length"),
    ];
    const answers = [];
    const brief = ({ status, code, outcome, version }: RoostError) => [
      status,
      code,
      outcome,
      version,
    ];
    for (const call of calls)
      answers.push(await call().then((it) => [it.result, it.version], brief));
    return answers;
  };
  const gateways = [urlOf(0)];
  const overHttp = await answersBy(new Roost({ gateways, fetch }), "by/http é");
  const busy = await busyClient();
  const before = fetches;
  assert.deepEqual(await answersBy(busy, "by/socket é"), overHttp);
  assert.equal(fetches, before);
});

test("writes and a watch carry on when their gateway, which owns the object, dies", async () => {
  const roost = through(0, 1);
  const log = roost.object("log", await roost.mintId());
  const values = Array.from({ length: 60 }, (_, value) => value);
  const lengths: number[] = [];
  const watch = async () => {
    for await (const { result } of log.watch("length")) {
      if (lengths.push(result) && result === values.length) return;
    }
  };
  const write = async () => {
    for (const value of values) {
      const append = log.call("append", { value });
      if (value === 30) process.kill(cluster.nodes[0]?.pid as number, "SIGKILL");
      assert.equal((await append).result, value);
    }
  };
  await Promise.all([watch(), write()]);
  assert.deepEqual((await log.read("read")).result, values);
  assert.deepEqual(
    lengths,
    lengths.toSorted((a, b) => a - b),
  );
});
