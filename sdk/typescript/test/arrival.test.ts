import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { entry } from "./support.js";

test("a route sees its site and its client's address", async () => {
  await using world = await World.create(
    entry(`
      const options = { method: "GET", path: "/whence", doc: "Says.", returns: t.array(t.string()) };
      const routes = [r.route(options, (_, edge) => Response.json([edge.site, edge.clientAddress]))];
      export default r.app({ classes: {}, routes });
    `),
  );
  assert.deepEqual(await (await world.request("/whence")).json(), ["test", "127.0.0.1"]);
  const far = await world.request("/whence", { site: "lon1", clientAddress: "2001:db8::1" });
  assert.deepEqual(await far.json(), ["lon1", "2001:db8::1"]);
});

test("an effect's timeout must be within the limit", async () => {
  for (const timeoutMs of [3_600_000, Number.NaN]) {
    const app = entry(`
      const effects = [r.effect({ name: "slow", timeoutMs: ${timeoutMs} }, async () => {})];
      export default r.app({ classes: {}, effects });
    `);
    await assert.rejects(World.create(app), /`slow` needs a timeout of 1 ms to 15 minutes/);
  }
});
