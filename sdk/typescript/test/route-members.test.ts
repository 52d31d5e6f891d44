// Routes of a release that lacks a member which another release has, as in a trial or after a rollback.

import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { entry } from "./support.js";

const shop = ({ member = "", argument = "" }) =>
  entry(`
    const ticket = t.object({ seat: t.int(), ${member} });
    const fan = t.object({ email: t.string() });
    class Hall {
      ticket = r.cell(ticket, { seat: 0 });
      put = r.write({ args: { ticket, ${argument} } }, ({ ticket }) => this.ticket.set(ticket));
    }
    class Club {
      fan = r.cell(fan, { email: "ann@example.com" });
      join = r.write({ args: { fan } }, ({ fan }) => this.fan.set(fan));
      typed = r.read({ returns: fan }, () => this.fan.get());
      untyped = r.read({}, () => ({ ...this.fan.get(), seat: 1 }));
    }
    const hall = (edge) => edge.object(Hall, "h");
    const club = (edge) => edge.object(Club, "c");
    const post = (path, body, work) =>
      r.route({ method: "POST", path, body }, async (request, edge) => Response.json((await work(edge, request)) ?? null));
    const routes = [
      post("/hall/raw", undefined, async (edge, request) => hall(edge).put({ ticket: await request.json() })),
      post("/hall/picked", undefined, async (edge, request) => hall(edge).put({ ticket: { seat: (await request.json()).seat } })),
      post("/hall/json", t.json(), (edge) => hall(edge).put({ ticket: edge.body })),
      post("/hall/record", t.record(t.json()), (edge) => hall(edge).put({ ticket: edge.body })),
      post("/hall/texts", t.record(t.string()), (edge) => hall(edge).put({ ticket: { ...edge.body, seat: 1 } })),
      post("/hall/listed", fan, (edge) => hall(edge).put({ ticket: { ...edge.body, seat: 1 } })),
      post("/hall/listed-result", t.object({}), async (edge) => hall(edge).put({ ticket: { ...(await club(edge).typed()), seat: 1 } })),
      post("/hall/declared", ticket, (edge) => hall(edge).put({ ticket: edge.body })),
      post("/hall/result", t.json(), async (edge) => hall(edge).put({ ticket: await club(edge).untyped() })),
      post("/club/raw", undefined, async (edge, request) => club(edge).join({ fan: await request.json() })),
      post("/club/declared", fan, (edge) => club(edge).join({ fan: edge.body })),
      post("/club/then-hall", fan, (edge) => hall(edge).put({ ticket: { seat: 1 } })),
      post("/club/typed", undefined, async (edge) => club(edge).join({ fan: await club(edge).typed() })),
      post("/club/untyped", undefined, async (edge) => club(edge).join({ fan: await club(edge).untyped() })),
    ];
    export default r.app({ classes: { hall: Hall, club: Club }, routes });`);

const email = "email: t.optional(t.string())";
const plain = shop({});

for (const [what, newer] of [
  ["a member", shop({ member: email })],
  ["an argument", shop({ argument: email })],
] as const) {
  const rolledBack = async () => {
    const world = await World.create(plain);
    await world.deploy(newer);
    await world.deploy(plain);
    return world;
  };
  const post = async (
    world: Awaited<ReturnType<typeof rolledBack>>,
    path: string,
    body: object,
  ) => {
    const response = await world.request(path, { method: "POST", body: JSON.stringify(body) });
    return response.ok ? "ok" : (await response.json()).code;
  };

  test(`a route that lacks ${what} never leaves it out of a write, however it reads its body`, async () => {
    await using world = await rolledBack();
    for (const way of ["raw", "picked", "json", "record", "declared"]) {
      assert.equal(await post(world, `/hall/${way}`, { seat: 1, email: "a" }), "old_build", way);
      assert.equal(await post(world, `/hall/${way}`, { seat: 1, email: null }), "ok", way);
    }
    assert.equal(await post(world, "/hall/result", {}), "old_build");
  });

  test(`a route that lacks ${what} does not trim it from a value whose own type kept it`, async () => {
    await using world = await rolledBack();
    for (const way of ["texts", "listed"]) {
      assert.equal(await post(world, `/hall/${way}`, { email: "a" }), "old_build", way);
    }
    assert.equal(await post(world, "/hall/listed-result", {}), "old_build");
  });

  test(`known_bug_: a route that lacks ${what} serves a body with that name for another purpose`, async () => {
    await using world = await rolledBack();
    const outcome = await post(world, "/hall/picked", { seat: 1, receiptTo: { email: "a" } });
    assert.equal(outcome, "old_build", "the known bug is fixed, so this should expect `ok`");
  });

  test(`${what} that a route lacks stops none that has its own of that name`, async () => {
    await using world = await rolledBack();
    for (const way of ["raw", "declared", "then-hall", "typed", "untyped"]) {
      assert.equal(await post(world, `/club/${way}`, { email: "a" }), "ok", way);
    }
  });
}
