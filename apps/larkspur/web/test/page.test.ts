// The page in a real browser.

import assert from "node:assert/strict";
import type { Page, Route } from "playwright-core";
import { browser, refuseAsNode } from "./browser.js";
import { through, urlOf } from "./cluster.js";
import { test } from "./limited-test.js";

async function enter(sale: string, buyer: string, node: number): Promise<Page> {
  const page = await browser.newPage();
  page.on("pageerror", assert.fail);
  await page.goto(`${urlOf(node)}/?${new URLSearchParams({ sale, buyer })}`);
  await page.getByText("You’re in").waitFor();
  return page;
}

function seat(page: Page, name: string, look: string) {
  return page.getByRole("button", { name: `${name}, ${look}`, exact: true });
}

test("buyers on two continents see each other's holds and purchases", async () => {
  const [ann, bob] = await Promise.all([enter("gig", "ann", 0), enter("gig", "bob", -1)]);
  await seat(ann, "A1", "free").click();
  await seat(bob, "A2", "free").click();
  await seat(ann, "A2", "held").waitFor();
  await seat(bob, "A1", "held").click();
  await bob.getByText("A1 is taken.").waitFor();

  await seat(bob, "A2", "mine").click();
  await seat(ann, "A2", "free").waitFor();

  await ann.getByRole("button", { name: "Buy 1 for $45.00" }).click();
  await seat(ann, "A1", "bought").waitFor();
  await seat(bob, "A1", "sold").waitFor();
  const { result } = await through(3).object("seatmap", "gig").read("sold");
  assert.deepEqual(result, [{ seat: 0, buyer: "ann" }]);
});

test("a buyer's holds are still theirs after a reload", async () => {
  const ann = await enter("reload", "ann", 1);
  await seat(ann, "B3", "free").click();
  await seat(ann, "B3", "mine").waitFor();
  await ann.reload();
  await ann.getByRole("button", { name: "Buy 1 for $45.00" }).click();
  await seat(ann, "B3", "bought").waitFor();
});

test("a double click asks for a seat once, so a buyer does not race themselves", async () => {
  const ann = await enter("twice", "ann", 1);
  const holds: Route[] = [];
  await ann.route("**/hold*", (route) => holds.push(route));
  await seat(ann, "A1", "free").dblclick();
  await seat(ann, "A2", "free").click();
  const seats = () => holds.flatMap((hold) => hold.request().postDataJSON().seats);
  while (!seats().includes(1)) await ann.waitForTimeout(10);
  const keys = holds.map((hold) => hold.request().headers()["idempotency-key"]);
  assert.equal(new Set(keys).size, 2);
  await ann.close();
});

test("a buyer who holds too many seats is told that, and not that the seat is taken", async () => {
  const ann = await enter("greed", "ann", 1);
  // Only a signed-in user is rationed, and under `roost dev` nobody signs in.
  const detail = "a user may hold 10 seats at once";
  const json = { code: "too_many_seats", detail, retryable: false, outcome: "not_applied" };
  await ann.route("**/hold*", (route) => refuseAsNode(route, { status: 409, json }));
  await seat(ann, "A1", "free").click();
  await ann.getByText(`Sorry: ${detail}.`).waitFor();
});

test("the page fits a laptop and a phone", async () => {
  const page = await enter("fit", "ann", 2);
  for (const width of [1360, 390]) {
    await page.setViewportSize({ width, height: 800 });
    const chat = await page.locator(".chat").boundingBox();
    assert.ok(chat && chat.x + chat.width < width);
  }
});

test("chat reaches the other browser as text", async () => {
  const [ann, bob] = await Promise.all([enter("talk", "<i>ann", 0), enter("talk", "bob", -1)]);
  await ann.getByLabel("Message").fill("<b>hi</b> & bye");
  await ann.getByRole("button", { name: "Send" }).click();
  assert.equal(await bob.locator("#posts li").textContent(), "<i>ann<b>hi</b> & bye");
});
