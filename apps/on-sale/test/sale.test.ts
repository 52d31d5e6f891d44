// The classes in the real sandbox, with no cluster. The test plays the bank and moves the clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import type app from "../src/app.js";
import { charge, refund } from "../src/payments.js";

const TTL_MS = 60_000;
const purchase = { hall: "show", seats: [0, 1], card: "good" };

/** Ann has come through the waiting room, and holds the first two seats. */
async function openSale() {
  const world = await World.create<typeof app>("src/app.ts");
  const [hall, ann] = [world.object("hall", "show"), world.user("ann")];
  await hall.create({ seats: 10, per_buyer: 3, has_room: true });
  await ann.object("room", "show").join({ buyer: "ann" });
  await world.object("room", "show").pace({ per_second: 1 });
  await ann.object("room", "show").enter({ buyer: "ann" });
  await ann.object("hall", "show").hold({ buyer: "ann", seats: [0, 1], ttl_ms: TTL_MS });
  const order = ann.object("order", "ann~1");
  return { world, hall, ann, order, [Symbol.asyncDispose]: () => world.close() };
}

test("a buyer holds nothing before their turn, and then no seat that is taken", async () => {
  await using sale = await openSale();
  const bob = sale.world.user("bob");
  const [room, hall] = [bob.object("room", "show"), bob.object("hall", "show")];
  const hold = (...seats: number[]) => hall.hold({ buyer: "bob", seats, ttl_ms: TTL_MS });
  assert.equal(await room.join({ buyer: "bob" }), 1);
  assert.equal(await room.join({ buyer: "bob" }), 1);
  await assert.rejects(room.enter({ buyer: "bob" }), { code: "not_admitted" });
  await assert.rejects(hold(5), { code: "not_admitted" });

  await sale.world.advance(1000);
  await room.enter({ buyer: "bob" });
  await assert.rejects(hold(2, 1), { code: "taken" });
  await assert.rejects(hold(10), { code: "no_such_seat" });
  await assert.rejects(hold(2, 3, 4, 5), { code: "too_many" });
  await assert.rejects(hall.release({ buyer: "bob", seats: [0] }), { code: "not_held" });
  await hold(3);
  assert.equal(await hall.chart({ first: 0, count: 100 }), "hh.h......");
});

test("a visitor sees which seats are free, and not who has the others", async () => {
  await using sale = await openSale();
  const hall = sale.world.visitor().object("hall", "show");
  assert.equal(await hall.chart({ first: 0, count: 4 }), "hh..");
  await assert.rejects(hall.seat({ seat: 0 }), { code: "forbidden" });
  await assert.rejects(hall.mine({ buyer: "" }), { code: "forbidden" });
});

test("a user cannot act for another, skip the line or skip the payment", async () => {
  await using sale = await openSale();
  const bob = sale.world.user("bob");
  const [seats, forbidden] = [{ buyer: "ann", seats: [0] }, { status: 403 }];
  await assert.rejects(bob.object("hall", "show").release(seats), forbidden);
  await assert.rejects(bob.object("order", "ann~1").start(purchase), forbidden);
  await assert.rejects(bob.object("hall", "show").welcome({ buyer: "bob" }), forbidden);
  await assert.rejects(sale.ann.object("hall", "show").buy(seats), forbidden);
});

test("an order charges once, and keeps its seats however slow the bank is", async () => {
  await using sale = await openSale();
  const { world, hall, order } = sale;
  await order.start(purchase);
  await assert.rejects(order.start(purchase), { code: "started" });
  const second = sale.ann.object("order", "ann~2");
  await second.start(purchase);
  assert.equal((await second.status()).stage, "not_held");

  const payment = await world.takeEffect(charge);
  assert.deepEqual(payment?.args, { shop: "default", order: "ann~1", card: "good", cents: 9000 });
  assert.equal(await world.takeEffect(charge), undefined);
  await world.advance(2 * TTL_MS);
  await payment?.succeed(true);
  assert.equal((await order.status()).stage, "sold");
  assert.deepEqual(await hall.counts(), { free: 8, held: 0, sold: 2 });
});

test("seats whose hold has lapsed are free, and are not charged for", async () => {
  await using sale = await openSale();
  await sale.world.advance(TTL_MS);
  await sale.order.start(purchase);
  assert.equal((await sale.order.status()).stage, "not_held");
  assert.equal(await sale.world.takeEffect(charge), undefined);
  assert.deepEqual(await sale.hall.counts(), { free: 10, held: 0, sold: 0 });
  assert.deepEqual((await sale.hall.mine({ buyer: "ann" })).seats, []);
});

test("a seat that an order names twice is not charged twice", async () => {
  await using sale = await openSale();
  await sale.order.start({ ...purchase, seats: [0, 0] });
  assert.equal(await sale.world.takeEffect(charge), undefined);
  assert.deepEqual(await sale.hall.counts(), { free: 8, held: 2, sold: 0 });
});

test("a declined card frees the seats", async () => {
  await using sale = await openSale();
  await sale.order.start(purchase);
  await (await sale.world.takeEffect(charge))?.succeed(false);
  assert.equal((await sale.order.status()).stage, "declined");
  assert.deepEqual(await sale.hall.counts(), { free: 10, held: 0, sold: 0 });
});

test("a charge that was never answered is paid back", async () => {
  await using sale = await openSale();
  await sale.order.start(purchase);
  await (await sale.world.takeEffect(charge))?.giveUp();
  assert.deepEqual(await sale.hall.counts(), { free: 10, held: 0, sold: 0 });
  await (await sale.world.takeEffect(refund))?.succeed(null);
  assert.equal((await sale.order.status()).stage, "refunded");
});

test("a charge for a hall that is gone is paid back", async () => {
  await using sale = await openSale();
  await sale.order.start(purchase);
  await sale.world.delete("hall", "show");
  await (await sale.world.takeEffect(charge))?.succeed(true);
  assert.deepEqual((await sale.world.takeEffect(refund))?.args, { order: "ann~1" });
});
