import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { entry } from "./support.js";

test("a write that ignores its request's key fails the request, even if the handler goes on", async () => {
  await using world = await World.create(
    entry(`
      class Hall {
        taken = r.cell(t.int(), 0);
        take = r.write({ returns: t.int() }, () => (this.taken.set(this.taken.get() + 1), this.taken.get()));
      }
      const seat = r.route({ method: "PUT", path: "/seat/{how}" }, async (request, edge) => {
        const key = request.headers.get("idempotency-key");
        const options = { keyed: { key }, each: { eachTime: true } }[edge.params.how];
        return Response.json(await edge.object(Hall, "h", options).take().catch(() => "caught"));
      });
      export default r.app({ classes: { hall: Hall }, routes: [seat] });
    `),
  );
  const put = (how: string, headers = {}) =>
    world.request(`/seat/${how}`, { method: "PUT", headers });
  const key = { "idempotency-key": "k" };
  const refusal = await put("heedless", key);
  assert.equal(refusal.status, 500);
  assert.match(await refusal.text(), /unkeyed_write.*hall\.take/);
  const answers = [
    await put("keyed", key),
    await put("each", key),
    await put("keyed"),
    await put("heedless"),
  ];
  assert.deepEqual(await Promise.all(answers.map((it) => it.json())), [1, 2, 3, 4]);
});
