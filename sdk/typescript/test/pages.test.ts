// Whatever a list has accepted can be read in a page, and so followed.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Json, ListPage } from "roost-sdk";
import { objectOf } from "./support.js";

const BOARD = `
  strokes = r.list(t.json());
  draw = r.write({ args: { stroke: t.json() } }, ({ stroke }) => this.strokes.push(stroke));
  wrap = r.write({ args: { position: t.int() } }, ({ position }) => this.strokes.push([this.strokes.get(position)]));
  history = r.read({ args: { from: t.optional(t.int()) } }, ({ from }) => this.strokes.page(from));
  spin = r.read({}, () => { for (this.strokes.page(0); ; ); });`;

test("a page of entries with many values has fewer of them, and the pages have all", async () => {
  const call = await objectOf(BOARD);
  const strokes = Array.from({ length: 300 }, (_, nth) => Array(170).fill([nth % 10, 1]));
  for (const stroke of strokes) await call("draw", { stroke });
  const read: Json[] = [];
  while (read.length < strokes.length) {
    const { entries } = (await call("history", { from: read.length })) as ListPage<Json>;
    assert.ok(entries.length > 0 && entries.length <= 17, `a page has ${entries.length} strokes`);
    read.push(...entries.map((entry) => entry.value));
  }
  assert.deepEqual(read, strokes);
});

test("only a heavy page gets more time", async () => {
  const call = await objectOf(BOARD);
  await call("draw", { stroke: [0] });
  await assert.rejects(call("spin"), /its limit of 35 ms/);
  await call("draw", { stroke: Array(2100).fill(0) });
  await assert.rejects(call("spin"), /its limit of 175 ms/);
});

test("the deepest entry that a list accepts fits in a page", async () => {
  const call = await objectOf(BOARD);
  const stroke = JSON.parse("[".repeat(119) + "]".repeat(119));
  await call("draw", { stroke });
  await call("wrap", { position: 0 });
  await assert.rejects(call("wrap", { position: 1 }), /over 120 levels/);
  const { entries } = (await call("history", { from: 1 })) as ListPage<Json>;
  assert.deepEqual(entries[0]?.value, [stroke]);
});
