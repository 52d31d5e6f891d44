// Each promise of a call, kept by a route too: with each client, directly and behind nginx.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { promisify } from "node:util";
import { build } from "esbuild";
import { startCluster } from "roost-client/testing";
import { BINARY } from "./binary.js";
import { browser } from "./browser.js";
import { test } from "./limited-test.js";
import { startNginx } from "./nginx.js";
import * as inNode from "./promise-steps.js";

type Step = inNode.Step;
type Perform = (step: Step) => Promise<inNode.Ending>;

const APP = `
  import { app, cell, Problem, Refusal, read, route, t, write } from "roost-sdk";
  class Hall {
    count = cell(t.int(), 0);
    sell = write({}, () => this.count.update((it) => it + 1));
    refuse = write({ refusals: ["sold_out"] }, () => { throw new Refusal("sold_out"); });
    sold = read({}, () => this.count.get());
  }
  // Neither header may change what a client makes of the answer.
  const headers = { "access-control-expose-headers": "x-bank", "cache-control": "max-age=60" };
  const writing = route({ method: "POST", path: "/halls/{id}/{method}" }, async (request, edge) => {
    const hall = edge.object(Hall, edge.params.id, { key: request.headers.get("idempotency-key") });
    return Response.json(await (edge.params.method === "sell" ? hall.sell() : hall.refuse()), { headers });
  });
  const reading = route({ method: "GET", path: "/halls/{id}/sold" }, async (_, edge) =>
    Response.json(await edge.object(Hall, edge.params.id, { snapshot: true }).sold(), { headers }));
  const plain = route({ method: "GET", path: "/plain/{status}" }, (_, { params: { status } }) => {
    if (status === "refused") throw new Problem(409, "closed", "the hall is closed");
    return new Response(null, { status: Number(status), headers });
  });
  export default app({ classes: { hall: Hall }, routes: [writing, reading, plain] });`;

const PATIENT_MS = 120_000;
/** For a request that can never succeed. */
const BRIEF_MS = 700;

const run = promisify(execFile);
const cluster = await startCluster(BINARY, ["--topology", "../../../topologies/one-room.json"]);
after(() => cluster.stop());
const [home, gateway, other] = cluster.nodes.map((it) => it.url) as [string, string, string];

async function deploy(): Promise<void> {
  const folder = await mkdtemp(join(tmpdir(), "roost-"));
  const app = join(folder, "hall");
  await run(BINARY, ["new", app, "--typescript"]);
  await run("npm", ["install", "--prefer-offline", "--no-audit"], { cwd: app });
  await writeFile(join(app, "src/app.ts"), APP);
  await run(BINARY, ["deploy", app, "--dir", cluster.dir]);
  await rm(folder, { recursive: true });
}

async function door(location: string, more = ""): Promise<string> {
  const { url, stop } = await startNginx(`location / { ${location} } ${more}`);
  after(stop);
  return url;
}

function inRust(): Perform {
  const program = spawn(join(dirname(BINARY), "examples/promise_steps"), {
    stdio: ["pipe", "pipe", "inherit"],
  });
  after(() => void program.kill());
  const lines = createInterface(program.stdout)[Symbol.asyncIterator]();
  return async (step) => {
    program.stdin.write(`${JSON.stringify(step)}\n`);
    return JSON.parse((await lines.next()).value);
  };
}

/** It comes from one node, so every gateway is another origin. */
async function openPage(): Promise<typeof inNode> {
  const page = await browser.newPage();
  await page.goto(`${home}/healthz`);
  const entryPoints = ["test/promise-steps.ts"];
  const bundle = await build({ entryPoints, bundle: true, globalName: "steps", write: false });
  await page.addScriptTag({ content: bundle.outputFiles[0]?.text });
  return {
    perform: (step) => page.evaluate(`steps.perform(${JSON.stringify(step)})`),
    describeRoute: (asked) => page.evaluate(`steps.describeRoute(${JSON.stringify(asked)})`),
  };
}

await deploy();
const pass = `proxy_pass ${gateway};`;
const DOORS = {
  plain: await door(pass),
  doubling: await door(
    `mirror /copy; ${pass}`,
    `location = /copy { internal; proxy_pass ${gateway}$request_uri; }`,
  ),
  sequencing: await door(`proxy_set_header idempotency-sequence 7; ${pass}`),
  delaying: await door(`proxy_set_header roost-stamp 1; ${pass}`),
  caching: await door(`proxy_cache answers; proxy_cache_key $uri; proxy_cache_valid 200 1h;
    proxy_ignore_headers cache-control vary; ${pass}`),
  queueing: await door(`if ($request_method = OPTIONS) { ${pass} break; }
    add_header access-control-allow-origin *; default_type application/json; return 200 '{"queued":true}';`),
  tidying: await door(`proxy_pass ${gateway}/;`),
  hangingUp: await door("return 444;"),
};
const inPage = await openPage();
const CLIENTS = { Node: inNode.perform, "a page": inPage.perform, Rust: inRust() };

interface Trial {
  /** The gateway, or a plain nginx before it. */
  front: string;
  way: Step["way"];
  id: string;
  send(method: Step["method"], more?: Partial<Step>): Promise<inNode.Ending>;
}

async function sold(id: string): Promise<unknown> {
  const answer = await fetch(`${other}/v1/objects/hall/${encodeURIComponent(id)}/sold`);
  return (await answer.json()).result;
}

const EITHER_FRONT: Record<string, (trial: Trial) => Promise<void>> = {
  async "keys: a repeat gets its first answer at any gateway"({ send, id }) {
    assert.deepEqual(await send("sell", { key: "order" }), { value: 1 });
    assert.deepEqual(await send("sell", { key: "order", gateways: [other] }), { value: 1 });
    const reused = await send("refuse", { key: "order" });
    assert.deepEqual([reused, await sold(id)], [{ code: "key_reused", outcome: "unknown" }, 1]);
  },

  async "sequences: each of a session's writes is made"({ send }) {
    for (const value of [1, 2, 3]) assert.deepEqual(await send("sell"), { value });
  },

  async "outcomes: a refusal has its code, and a route's may follow other writes"({ send, way }) {
    const outcome = way === "call" ? "not_applied" : "unknown";
    assert.deepEqual(await send("refuse"), { code: "sold_out", outcome });
  },

  async "sessions: no snapshot is behind a write that went either way"({ send, way, id }) {
    let value = 1;
    await send("sell", { gateways: [home] });
    const body = JSON.stringify({ site: cluster.nodes[0]?.site, pin: true });
    assert.ok((await fetch(`${home}/v1/placement/hall/${id}`, { method: "PUT", body })).ok);
    for (const writtenBy of ["call", "route", way, "call", "route"] as const) {
      await send("sell", { way: writtenBy });
      assert.deepEqual(await send("sold", { snapshot: true }), { value: ++value });
    }
  },

  async "proofs: a waiting room's answer is none"({ send, front, id }) {
    const held = await send("sell", { gateways: [DOORS.queueing], timeoutMs: BRIEF_MS });
    assert.deepEqual([Object(held).code, await sold(id)], ["unanswered", 0]);
    assert.deepEqual(await send("sell", { gateways: [DOORS.queueing, front] }), { value: 1 });
  },

  async "proofs: a cache's answer is none"({ send, front, way, id }) {
    const gateways = [DOORS.caching, front];
    assert.deepEqual(await send("sold", { gateways: [DOORS.caching] }), { value: 0 });
    await send("sell");
    const path = way === "call" ? `/v1/objects/hall/${id}/sold` : `/halls/${id}/sold`;
    const kept = await (await fetch(DOORS.caching + path)).json();
    assert.equal(kept.result ?? kept, 0, "the cache has kept the first answer");
    assert.deepEqual(await send("sold", { gateways }), { value: 1 });
  },

  async "paths: an id with slashes and dots is its own object"({ send, id }) {
    assert.deepEqual(await send("sell", { id: `ann/../${id}` }), { value: 1 });
    assert.deepEqual([await sold(`ann/../${id}`), await sold(id)], [1, 0]);
  },

  async "failover: a gateway that hangs up is left"({ send, front }) {
    assert.deepEqual(await send("sell", { gateways: [DOORS.hangingUp, front] }), { value: 1 });
  },
};

const ODD_FRONT: typeof EITHER_FRONT = {
  async "keys: a write that a proxy sends twice applies once"({ send }) {
    for (const value of [1, 2, 3]) {
      assert.deepEqual(await send("sell", { gateways: [DOORS.doubling] }), { value });
    }
  },

  async "sequences: one is heeded or refused"({ send, way }) {
    const ending = await send("sell", { gateways: [DOORS.sequencing], key: "session" });
    assert.deepEqual(
      ending,
      way === "call" ? { value: 1 } : { code: "bad_key", outcome: "unknown" },
    );
  },

  async "stamps: a late copy does nothing"({ send, id }) {
    const late = await send("sell", { gateways: [DOORS.delaying], timeoutMs: BRIEF_MS });
    assert.match(Object(late).code, /^(stale_stamp|unanswered)$/);
    assert.equal(await sold(id), 0);
  },

  async "paths: one that a proxy has tidied is refused"({ send, id }) {
    for (const method of ["sell", "sold"] as const) {
      const stray = await send(method, { id: `ann/../${id}`, gateways: [DOORS.tidying] });
      assert.deepEqual([Object(stray).code, await sold(id)], ["bad_path", 0]);
    }
  },
};

const TABLE = [
  ["directly", gateway, EITHER_FRONT],
  ["behind nginx", DOORS.plain, { ...EITHER_FRONT, ...ODD_FRONT }],
] as const;
let halls = 0;

for (const [where, front, promises] of TABLE) {
  for (const [promise, check] of Object.entries(promises)) {
    for (const [client, perform] of Object.entries(CLIENTS)) {
      for (const way of ["call", "route"] as const) {
        const id = `hall-${++halls}`;
        const usual = { trial: id, gateways: [front], timeoutMs: PATIENT_MS, way, id };
        const send: Trial["send"] = (method, more) => perform({ ...usual, method, ...more });
        test(`${promise} (a ${way} from ${client}, ${where})`, () =>
          check({ front, way, id, send }));
      }
    }
  }

  for (const [client, steps] of Object.entries({ Node: inNode, "a page": inPage })) {
    test(`an answer with no body is known for what it is (from ${client}, ${where})`, async () => {
      for (const [method, path, expected] of [
        ["GET", "/plain/204", [204, null, ""]],
        ["GET", "/plain/200", [200, null, ""]],
        ["HEAD", "/plain/404", [404, null, ""]],
        ["HEAD", "/halls/none/sold", [200, "application/json", ""]],
        ["HEAD", "/plain/refused", "closed"],
        ["HEAD", "/nowhere", "not_found"],
      ] as const) {
        assert.deepEqual(await steps.describeRoute([front, method, path]), expected, path);
      }
    });
  }
}
