import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import type app from "../src/app.js";

test("each id counts by itself", async () => {
  await using world = await World.create<typeof app>("src/app.ts");
  assert.equal(await world.object("counter", "a").increment(), 1);
  assert.equal(await world.object("counter", "a").increment(), 2);
  assert.equal(await world.object("counter", "b").get(), 0);
});
