import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import type deadlines from "./apps/deadlines.js";
import { charge } from "./apps/deadlines.js";

test("a deadline waits for a callback and its steps, and calls get 503 meanwhile", async () => {
  await using world = await World.create<typeof deadlines>("test/apps/deadlines.ts");
  for (const isPaid of [true, false]) {
    const order = world.object("order", String(isPaid));
    await order.place();
    await world.advance(3_600_000);
    await assert.rejects(order.stage(), { status: 503, code: "unavailable" });
    await (await world.takeEffect(charge))?.succeed(isPaid);
    await world.advance(200);
    assert.equal(await order.stage(), isPaid ? "booked" : "absent");
  }
});
