import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import type shop from "./apps/shop.js";
import { charge } from "./apps/shop.js";

const open = () => World.create<typeof shop>("test/apps/shop.ts");
const order = { buyer: "ann", seat: 7 };

test("a hold ends at its time, and a refused one does not move its timer", async () => {
  await using world = await open();
  const hall = world.object("hall", "gala");
  await hall.hold(order);
  await world.advance(59_999);
  const refusal = { status: 409, code: "taken", detail: "seat 7 is taken" };
  await assert.rejects(hall.hold({ buyer: "bob", seat: 7 }), refusal);
  assert.equal(await hall.holder({ seat: 7 }), "ann");
  await world.advance(1);
  assert.equal(await hall.holder({ seat: 7 }), null);
});

test("a paid seat becomes a ticket, and its hold no longer ends", async () => {
  await using world = await open();
  const hall = world.object("hall", "gala");
  await hall.hold(order);
  await hall.buy(order);
  const payment = await world.takeEffect(charge);
  assert.deepEqual(payment?.args, { buyer: "ann" });
  assert.equal(await world.takeEffect(charge), undefined);
  await payment.succeed(true);
  await world.advance(60_000);
  assert.equal(await hall.holder({ seat: 7 }), "ann");
  assert.deepEqual(await world.object("wallet", "ann~main").all(), [7]);
  assert.deepEqual(await hall.news(), ["ticket 0"]);
});

test("a callback hears of a failed effect, a refused message and an unfit reply", async () => {
  await using world = await open();
  const hall = world.object("hall", "gala");
  for (const seat of [1, 2]) {
    await hall.gift({ buyer: "ann", seat });
    await hall.hold({ buyer: "ann", seat });
    await hall.buy({ buyer: "ann", seat });
  }
  await (await world.takeEffect(charge))?.giveUp();
  await (await world.takeEffect(charge))?.succeed(true);
  await hall.appraise();
  assert.deepEqual(await hall.news(), [
    "effect_failed",
    "full: a wallet holds two tickets",
    "unfit_reply: the result does not fit its type: expected a finite number, found NaN",
  ]);
});

test("a message to an id that no object can have fails its turn", async () => {
  await using world = await open();
  const gift = world.object("hall", "gala").gift({ buyer: "a\nb", seat: 1 });
  await assert.rejects(gift, { code: "bad_arguments", detail: /no message can reach the wallet/ });
});

test("each method admits only the callers that it allows", async () => {
  await using world = await open();
  const [ann, forbidden] = [world.user("ann"), { code: "forbidden" }];
  await ann.object("hall", "gala").hold(order);
  await ann.object("hall", "gala").holder({ seat: 7 });
  await ann.object("wallet", "ann~main").all();
  await assert.rejects(ann.object("hall", "gala").hold({ buyer: "bob", seat: 8 }), forbidden);
  await assert.rejects(ann.object("hall", "gala").gift(order), forbidden);
  await assert.rejects(ann.object("wallet", "bob~main").all(), forbidden);
  await assert.rejects(world.object("hall", "gala").free({ seat: 7 }), forbidden);
  await assert.rejects(
    // @ts-expect-error: a callback is no method that a client can call.
    world.object("hall", "gala").charged({ ...order, outcome: { Ok: true } }),
    forbidden,
  );
});

test("a turn knows its object, its caller and its time", async () => {
  await using world = await open();
  const hall = world.user("ann").object("hall", "gala");
  const before = await hall.whoami();
  await hall.hold(order);
  await world.advance(5);
  const { uniqueName, lives, ...facts } = await hall.whoami();
  const [caller, now] = [{ kind: "user", name: "ann" }, await world.now()];
  assert.deepEqual(facts, {
    id: "gala",
    tenant: "default",
    caller,
    version: before.version + 1,
    restoredFrom: null,
    now,
  });
  assert.equal(now, before.now + 5);
  assert.notEqual(uniqueName, before.uniqueName);
  assert.equal(lives.length, 1);
});

test("an object ends by expiry, by its own turn or by a server", async () => {
  await using world = await open();
  const cart = world.object("cart", "c");
  for (const end of [() => world.advance(1), cart.clear, () => world.delete("cart", "c")]) {
    assert.equal(await cart.add(), 1);
    await world.advance(999);
    assert.ok(await world.exists("cart", "c"));
    await end();
    assert.ok(!(await world.exists("cart", "c")));
  }
});

test("a postponed call keeps its changes and runs again", async () => {
  await using world = await open();
  assert.equal(await world.object("cart", "c").add_until({ count: 3 }), 3);
});

test("a timer that throws is kept with its source line, until it is retried or discarded", async () => {
  await using world = await open();
  await world.object("cart", "a").remind();
  await world.object("cart", "b").remind();
  const [first, second] = await world.failed();
  assert.match(first?.error ?? "", /^Error: the cart is empty\n.*test\/apps\/shop.ts:\d+:\d+/);
  await world.object("cart", "a").add();
  await first?.retry();
  await second?.discard();
  assert.deepEqual(await world.failed(), []);
});

test("a failing timer that the test never looked at fails the test", async () => {
  const world = await open();
  await world.object("cart", "a").remind();
  await assert.rejects(world.close(), /cart\/a\/check failed: Error: the cart is empty/);
  await assert.rejects(world.now(), /the world is closed/);
});

test("a route calls objects with its caller's rights, and passes their problems on", async () => {
  await using world = await open();
  const hold = async (as: typeof world, body: string, query = "") => {
    const response = await as.request(`/halls/the%20gala/holds${query}`, { method: "POST", body });
    const { holder, code, outcome } = await response.json();
    return [response.status, holder ?? `${code} ${outcome}`];
  };
  const ann = world.user("ann");
  assert.deepEqual(await hold(ann, '{"seat": 7}'), [201, "ann"]);
  // A final error of a POST leaves it in doubt, since an earlier send may have written under the same key.
  assert.deepEqual(await hold(ann, '{"seat": 7}'), [409, "taken unknown"]);
  assert.deepEqual(await hold(ann, '{"seat": "7"}'), [422, "bad_arguments unknown"]);
  assert.deepEqual(await hold(ann, "{"), [400, "bad_json unknown"]);
  assert.deepEqual(await hold(world, '{"seat": 8}'), [403, "no_buyer unknown"]);
  assert.deepEqual(await hold(ann, '{"seat": 8}', "?crash"), [500, "handler_failed unknown"]);
  assert.equal(await world.object("hall", "the gala").holder({ seat: 8 }), "ann");

  const refused = await ann.request("/news");
  assert.deepEqual([refused.status, (await refused.json()).outcome], [403, "not_applied"]);
  const trusted = await ann.request("/news", { headers: { "X-Trusted": "yes" } });
  assert.equal(trusted.headers.get("content-type"), "application/json");
  assert.deepEqual(await trusted.json(), [[], []]);
});
