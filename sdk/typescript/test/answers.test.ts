import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import type answers from "./apps/answers.js";
import { pay } from "./apps/answers.js";

const open = () => World.create<typeof answers>("test/apps/answers.ts");

test("a call waits for the object that it asked, which waits for its effect", async () => {
  await using world = await open();
  const order = world.object("order", "o");
  const both: Promise<string[]> = Promise.all([order.place(), order.place()]);
  await (await world.takeEffect(pay))?.succeed(true);
  await (await world.takeEffect(pay))?.succeed(false);
  assert.deepEqual(await both, ["paid", "heard declined"]);
});

test("a refusal that a callback returns keeps its changes", async () => {
  await using world = await open();
  const till = world.object("till", "t");
  const refused = assert.rejects(till.charge(), { status: 409, code: "declined" });
  assert.equal(await till.count(), 1);
  await (await world.takeEffect(pay))?.succeed(false);
  await refused;
  assert.equal(await till.count(), 0);
});

test("one that it throws is kept as failed work, and discarding that tells the caller", async () => {
  await using world = await open();
  const ended = assert.rejects(world.object("till", "t").charge(), { code: "callback_dropped" });
  await (await world.takeEffect(pay))?.giveUp();
  const [work] = await world.failed();
  assert.match(work?.error ?? "", /`paid` threw a Refusal: return it/);
  await work?.discard();
  await ended;
});

test("a method that does not return the callback's answer fails, and starts nothing", async () => {
  await using world = await open();
  await assert.rejects(world.object("till", "t").forgets(), { detail: /must return what/ });
  assert.equal(await world.takeEffect(pay), undefined);
});

test("an answer that comes through two callbacks has the type of the method that was called", async () => {
  await using world = await open();
  const reserved = world.object("desk", "d").reserve();
  for (let step = 0; step < 2; step++) await (await world.takeEffect(pay))?.succeed(true);
  assert.deepEqual(await reserved, { seat: "A1", fee: 250 });
});

test("a route waits for an answer that follows an effect", async () => {
  await using world = await open();
  const response = world.request("/charges", { method: "POST", body: "t" });
  await (await world.takeEffect(pay))?.succeed(true);
  assert.equal(await (await response).json(), "paid");
});

test("an id that a cluster would refuse is refused, in a call and in a route", async () => {
  await using world = await open();
  await assert.rejects(world.object("till", "").count(), { status: 400, code: "bad_id" });
  const response = await world.request("/charges", { method: "POST" });
  assert.deepEqual([response.status, (await response.json()).code], [400, "bad_id"]);
});

test("a test cannot give an effect an output that a cluster would refuse", async () => {
  await using world = await open();
  const placed = world.object("order", "o").place();
  const effect = await world.takeEffect(pay);
  assert.ok(effect);
  await assert.rejects(effect.succeed("yes" as never), /does not fit its type/);
  await effect.succeed(true);
  assert.equal(await placed, "paid");
});
