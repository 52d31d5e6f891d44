import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { entry } from "./support.js";

test("a route gets the secrets of its world, and a method that it calls gets none", async () => {
  await using world = await World.create(
    entry(`
      class Safe { peek = r.read({}, () => r.secret("KEY")); }
      const routes = [
        r.route({ method: "GET", path: "/key" }, () => new Response(r.secret("KEY"))),
        r.route({ method: "GET", path: "/peek" }, async (_, edge) =>
          new Response(await edge.object(Safe, "a").peek())),
      ];
      export default r.app({ classes: { safe: Safe }, routes });
    `),
  );
  assert.equal((await world.request("/key")).status, 500);
  await world.setSecret("KEY", "open sesame");
  assert.equal(await (await world.request("/key")).text(), "open sesame");
  assert.equal((await world.request("/peek")).status, 500);
});
