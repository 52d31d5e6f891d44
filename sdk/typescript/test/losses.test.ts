// A write that would succeed while part of it is gone is refused, with the cause.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { bundle } from "../src/tools/bundle.js";
import { entry, folder, objectOf } from "./support.js";

test("a row with a property that its type does not list is not stored", async () => {
  const call = await objectOf(`
    orders = r.table(t.int(), t.object({ seats: t.array(t.object({ row: t.int() })) }));
    claim = r.cell(t.union("kind", { free: {}, held: { until: t.int() } }), { kind: "held", until: 1 });
    put = r.write({ args: { order: t.json() } }, ({ order }) => this.orders.set(1, { ...order, gone: undefined }));
    free = r.write({ args: { more: t.json() } }, ({ more }) =>
      this.claim.update((it) => ({ ...it, ...more, kind: "free" })));
    order = r.read({ returns: t.object({}) }, () => this.orders.get(1));`);
  await call("put", { order: { seats: [{ row: 1 }] } });
  const inRow = call("put", { order: { seats: [{ row: 1, aisle: 2 }] } });
  await assert.rejects(inRow, /at `seats.0`: `aisle` would be lost/);
  await assert.rejects(call("free", { more: { why: "late" } }), /`why` would be lost/);
  await call("free", { more: {} });
  assert.deepEqual(await call("order"), {});
});

test("a route's body is refused if `t.json()` would round a number in it", async () => {
  await using world = await World.create(
    entry(`const body = t.object({ price: t.number(), notes: t.array(t.json()) });
      const echo = r.route({ method: "POST", path: "/", body }, (_, edge) => Response.json(edge.body));
      export default r.app({ classes: {}, routes: [echo] });`),
  );
  const long = "0.1234567890123456789012";
  const post = (body: string) => world.request("/", { method: "POST", body });
  assert.equal((await post(`{"price":${long},"notes":["${long}",0.1]}`)).status, 200);
  const refusal = await post(`{"price":1,"notes":[1,{"rate":${long}}]}`);
  assert.equal(refusal.status, 422);
  assert.match(await refusal.text(), /789012 would be rounded/);
});

function bundleOf(outside: string, handler: string): Promise<void> {
  const app = `${outside}
    class Hall {
      sell = r.write({}, () => { ${handler} });
      mark() { marks.add(1); }
    }
    export default r.app({ classes: { hall: Hall } });`;
  return bundle(entry(app), join(folder, "bundled"));
}

test("an app whose handler changes a variable of a module is not bundled", async () => {
  writeFileSync(join(folder, "shared.ts"), "export const holds = new Map<number, string>();");
  for (const [name, outside, handler] of [
    ["sold", "let sold = 0;", "sold++"],
    ["last", "let last: string;", "last = 'ann'"],
    ["holds", "const holds = new Map<number, string>();", "holds.set(1, 'ann')"],
    ["holds", "const holds = {};", "holds[1] ??= 'ann'"],
    ["state", "const state = { line: [] };", "state.line.push('ann')"],
    [
      "line",
      "const line = []; function add() { line.push(1); } const join = () => add();",
      "join()",
    ],
    ["marks", "const marks = new Set();", ""],
    ["held", "import { holds as held } from './shared.js';", "held.clear()"],
    [
      "hits",
      "let hits = 0; r.route({ method: 'GET', path: '/' }, () => Response.json(++hits));",
      "",
    ],
  ] as const) {
    await assert.rejects(
      bundleOf(outside, handler),
      RegExp(`changes .${name}., which is forgotten`),
    );
  }
});

test("constants, local variables and declared scratch are no state", async () => {
  for (const [outside, handler] of [
    [
      "const prices = new Map(); [1, 2].forEach((it) => prices.set(it, it));",
      "return prices.get(1)",
    ],
    ["let sold = 0;", "let sold = 1; sold++"],
    ["let format;", "format ??= new Intl.DateTimeFormat()"],
    ["const sums = { add: (a, b) => a + b };", "sums.add(1, 2)"],
    ["let depth = 0; // roost-scratch: depth", "depth++"],
  ] as const) {
    await bundleOf(outside, handler);
  }
});

test("known_bug_: a change of a module's variable through an alias is refused too", async () => {
  await assert.doesNotReject(
    bundleOf("const holds = new Map();", "const all = holds; all.set(1, 'ann')"),
    "the known bug is fixed, so this should expect a refusal",
  );
});

test("known_bug_: a write loses no unlisted property of an argument", async () => {
  const call = await objectOf(`
    seat = r.cell(t.json(), null);
    put = r.write({ args: { seat: t.object({ row: t.int() }) } }, ({ seat }) => this.seat.set(seat));
    get = r.read({}, () => this.seat.get());`);
  await call("put", { seat: { row: 1, aisle: 2 } });
  assert.deepEqual(await call("get"), { row: 1 }, "the known bug is fixed");
});
