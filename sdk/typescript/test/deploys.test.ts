import assert from "node:assert/strict";
import { test } from "node:test";
import type { App, Method } from "roost-sdk";
import { World } from "roost-sdk/testing";
import type { ticketApp } from "./apps/tickets.js";
import { entry } from "./support.js";

type Tickets = ReturnType<typeof ticketApp>;

const tickets = (members: string) =>
  entry(
    `import { ticketApp } from "../../test/apps/tickets.js"; export default ticketApp({ ${members} });`,
  );
const plain = tickets("buyer: t.string()");
const noted = tickets("buyer: t.string(), note: t.optional(t.string())");

test("a deploy that would misread stored rows is refused, and the old code stays", async () => {
  await using world = await World.create<Tickets>(plain);
  await world.object("desk", "d").put({ at: 1, ticket: { buyer: "ann" } });
  await assert.rejects(
    world.deploy(tickets("buyer: t.int()")),
    /`desk.tickets.buyer` is stored as text/,
  );
  await assert.rejects(
    world.deploy(tickets("buyer: t.string(), row: t.int()")),
    /desk.tickets.row/,
  );
  assert.deepEqual(await world.object("desk", "d").get({ at: 1 }), { buyer: "ann" });
});

test("old rows and timers are read with a new member's default, and past a tighter bound", async () => {
  await using world = await World.create<Tickets>(plain);
  await world.object("desk", "d").put({ at: 1, ticket: { buyer: "ann" } });
  await world.object("desk", "d").put_later({ at: 2, ticket: { buyer: "bob" } });
  await world.deploy(tickets("buyer: t.string({ max: 2 }), row: t.withDefault(t.int(), 5)"));
  await world.advance(1000);
  // The timer ran, and only its write was held to the new bound.
  assert.match((await world.failed())[0]?.error ?? "", /^`tickets` was given a value/);
  assert.deepEqual(await world.object("desk", "d").get({ at: 1 }), { buyer: "ann", row: 5 });
});

test("after a rollback, whatever has a member that the code lacks waits and loses nothing", async () => {
  await using world = await World.create<Tickets>(plain);
  const [desk, ticket] = [world.object("desk", "d"), { buyer: "ann", note: "aisle" }];
  await world.deploy(noted);
  await desk.put({ at: 1, ticket });
  await desk.put({ at: 2, ticket: { buyer: "bob" } });
  await world.object("desk", "later").put_later({ at: 3, ticket });

  await world.deploy(plain);
  const waits = { code: "no_such_method" };
  await assert.rejects(desk.get({ at: 1 }), waits);
  assert.deepEqual(await desk.get({ at: 2 }), { buyer: "bob" });
  await assert.rejects(desk.put({ at: 1, ticket: { buyer: "cy" } }), waits);
  await assert.rejects(desk.put({ at: 4, ticket }), waits);
  await desk.put({ at: 2, ticket: { buyer: "cy" } });
  for (const path of ["/copy", "/post"]) {
    const response = await world.request(path, { method: "POST", body: JSON.stringify(ticket) });
    assert.equal((await response.json())?.code, "old_build", path);
  }
  await world.advance(1000);
  assert.match(
    (await world.failed())[0]?.error ?? "",
    /lacks the property `desk.put\(\).ticket.note`/,
  );

  await world.deploy(noted);
  assert.deepEqual(await desk.get({ at: 1 }), ticket);
  assert.deepEqual(await world.object("desk", "later").get({ at: 3 }), ticket);
});

test("a member can be dropped once it is retired", async () => {
  await using world = await World.create<Tickets>(noted);
  await world.object("desk", "d").put({ at: 1, ticket: { buyer: "ann", note: "aisle" } });
  await world.retire("desk.tickets.note");
  await world.deploy(plain);
  await world.object("desk", "d").put({ at: 1, ticket: { buyer: "cy" } });
  assert.deepEqual(await world.object("desk", "d").get({ at: 1 }), { buyer: "cy" });
});

test("a higher schema does not end the protection of a member that was rolled back", async () => {
  const desk = (members: string, rest = "") =>
    entry(
      `export default r.app({ classes: { desk: class { tag = r.cell(t.object({ ${members} }), {}); ${rest} } } });`,
    );
  const raised = desk("", "up = r.migration({ schema: 2 }, () => {});");
  await using world = await World.create(desk(""));
  await world.deploy(desk("note: t.optional(t.string())"));
  await world.deploy(desk(""));
  await assert.rejects(world.deploy(raised), /`roost retire desk.tag.note` first/);
  await world.retire("desk.tag.note");
  await world.deploy(raised);
});

test("a migration runs once, within an object's next turn, and one that throws changes nothing", async () => {
  type Wallet = Record<"add" | "total", Method<object, number>>;
  const wallet = (parts: string) =>
    entry(
      `export default r.app({ classes: { wallet: class { dollars = r.cell(t.int(), 0); ${parts} } } });`,
    );
  const inCents = (then: string) =>
    wallet(`
      cents = r.cell(t.int(), 0);
      upgrade = r.migration({ schema: 2 }, (from) => { this.cents.set(this.dollars.take() * 100 * from); ${then} });
      add = r.write({}, () => this.cents.update((it) => it + 1));
      total = r.read({}, () => this.cents.get());`);
  const inDollars = wallet("add = r.write({}, () => this.dollars.update((it) => it + 1));");
  await using world = await World.create<App<{ wallet: new () => Wallet }>>(inDollars);
  const ann = world.object("wallet", "ann");
  await ann.add();
  await world.deploy(inCents('throw new Error("halfway")'));
  await assert.rejects(ann.add(), /halfway/);
  await world.deploy(inCents(""));
  assert.deepEqual([await ann.total(), await ann.add(), await ann.add()], [100, 101, 102]);
});
