// The audit that `roost resume` runs. The test plays a bank that remembers more than the objects do.

import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import type app from "../src/app.js";
import { charge, listCharges, refund } from "../src/payments.js";

const purchase = { hall: "show", seats: [0], card: "good" };

/** `books` has the cents that the bank holds for each order. Ann holds a seat. */
async function restoreShop(books: Record<string, number>) {
  const world = await World.create<typeof app>("src/app.ts");
  const hall = world.object("hall", "show");
  await hall.create({ seats: 10 });
  await hall.hold({ buyer: "ann", seats: [0], ttl_ms: 600_000 });
  const [since, refunds] = [await world.now(), [] as string[]];

  /** It lists one order on each page. */
  async function answerAsBank(): Promise<void> {
    const [listing, payment] = [
      await world.takeEffect(listCharges),
      await world.takeEffect(refund),
    ];
    if (payment) {
      books[payment.args.order] = 0;
      refunds.push(payment.args.order);
      await payment.succeed(null);
    }
    if (!listing) return;
    assert.ok(listing.args.since <= since && listing.args.shop === "default");
    const all = Object.entries(books).map(([order, cents]) => ({ order, cents }));
    const end = Number(listing.args.page ?? 0) + 1;
    const next = end < all.length ? `${end}` : undefined;
    await listing.succeed({ charges: all.slice(end - 1, end), next });
  }

  /** As `roost resume` does. Says whether the shop opens within that time. */
  async function resume(id: string, seconds: number, accept?: ("unlisted" | "unpaid")[]) {
    for (let second = 0; second < seconds; second++) {
      if (await world.object("audit", id).afterRestore({ since, accept })) return true;
      await answerAsBank();
      await world.advance(1000);
    }
    return false;
  }

  const order = (id: string) => world.object("order", id);
  return { world, hall, order, refunds, resume, [Symbol.asyncDispose]: () => world.close() };
}

test("a lost order is paid back before the shop opens, and a sold one is not", async () => {
  await using shop = await restoreShop({ "ann~1": 4500, "bob~1": 4500, "cy~1": 0, "di~1": 9000 });
  await shop.order("ann~1").start(purchase);
  await (await shop.world.takeEffect(charge))?.succeed(true);
  assert.ok(await shop.resume("first", 100));
  assert.ok(await shop.resume("again", 100));
  assert.deepEqual(shop.refunds, ["bob~1", "di~1"]);
  assert.equal((await shop.order("ann~1").status()).stage, "sold");

  // Bob's page sends his order again, and learns what became of it.
  await assert.rejects(shop.order("bob~1").start(purchase), { code: "started" });
  assert.equal((await shop.order("bob~1").status()).stage, "refunded");
});

test("an order whose hold lapsed in the restore gets back what the old cluster charged", async () => {
  await using shop = await restoreShop({ "ann~1": 4500 });
  await shop.world.advance(600_000);
  await shop.order("ann~1").start(purchase);
  assert.equal((await shop.order("ann~1").status()).stage, "not_held");
  assert.ok(await shop.resume("first", 100));
  assert.deepEqual(shop.refunds, ["ann~1"]);
});

test("the shop waits for an order that was paying, which keeps its charge and its seat", async () => {
  await using shop = await restoreShop({ "ann~1": 4500 });
  await shop.order("ann~1").start(purchase);
  assert.ok(!(await shop.resume("first", 100)));
  await (await shop.world.takeEffect(charge))?.succeed(true);
  assert.ok(await shop.resume("first", 10));
  assert.deepEqual([shop.refunds, (await shop.hall.counts()).sold], [[], 1]);
});

test("a charge that reaches the bank after the first listing is paid back", async () => {
  const books: Record<string, number> = {};
  await using shop = await restoreShop(books);
  assert.ok(!(await shop.resume("first", 50)));
  books["bob~1"] = 4500;
  assert.ok(await shop.resume("first", 50));
  assert.deepEqual(shop.refunds, ["bob~1"]);
});

test("the shop stays shut if the bank lists nothing, unless the operator accepts that", async () => {
  await using shop = await restoreShop({});
  await shop.world.object("audit", "first").afterRestore({ since: 0 });
  await (await shop.world.takeEffect(listCharges))?.giveUp();
  await assert.rejects(shop.resume("first", 1), { code: "unlisted" });
  assert.ok(await shop.resume("first", 1, ["unlisted"]));
});

test("so it does if the restore of an older file has paid back an order that is sold", async () => {
  await using shop = await restoreShop({ "ann~1": 0 });
  await shop.order("ann~1").start(purchase);
  await (await shop.world.takeEffect(charge))?.succeed(true);
  await assert.rejects(shop.resume("first", 100), { code: "unpaid" });
  assert.ok(await shop.resume("again", 100, ["unpaid"]));
});
