// The page keeps track of its buyer's holds and order, through outages and from site to site.

import assert from "node:assert/strict";
import type { Page, Route } from "playwright-core";
import { browser, FORBIDDEN, refuseAsNode } from "./browser.js";
import { through, urlOf } from "./cluster.js";
import { test } from "./limited-test.js";

async function enter(sale: string, fragment = ""): Promise<Page> {
  const page = await browser.newPage();
  page.on("pageerror", assert.fail);
  await page.goto(`${urlOf(0)}/?${new URLSearchParams({ sale, buyer: "ann" })}${fragment}`);
  await page.getByText("You’re in").waitFor();
  return page;
}

function button(page: Page, name: string) {
  return page.getByRole("button", { name, exact: true });
}

async function buy(page: Page, seat: string): Promise<void> {
  await button(page, `${seat}, free`).click();
  await button(page, "Buy 1 for $45.00").click();
}

async function soldIn(sale: string): Promise<number[]> {
  const { result } = await through(0).object("seatmap", sale).read("sold");
  return result.map(({ seat }) => seat);
}

/** The next call of the method arrives, and then its link drops for longer than a call may take. */
async function loseAnswerTo(page: Page, method: string): Promise<void> {
  const lose = async (route: Route) => {
    await route.fetch();
    await page.evaluate(() => {
      const now = performance.now.bind(performance);
      performance.now = () => now() + 31_000;
    });
    await route.abort();
  };
  await page.route(`**/${method}*`, lose, { times: 1 });
}

async function switchSite(page: Page): Promise<void> {
  await page.locator("#site").selectOption(urlOf(1));
  await page.waitForURL((url) => url.origin === urlOf(1));
  await page.getByText("You’re in").waitFor();
}

test("an order whose answer was lost is followed to its end, and the next is a new one", async () => {
  const ann = await enter("outage");
  await loseAnswerTo(ann, "start");
  await buy(ann, "A1");
  await ann.getByText("They’re yours: A1.").waitFor();
  await buy(ann, "A2");
  await ann.getByText("They’re yours: A2.").waitFor();
  assert.deepEqual(await soldIn("outage"), [0, 1]);
  await ann.close();
});

test("an order that an error has stopped is not offered as a purchase of other seats", async () => {
  const ann = await enter("stopped");
  ann.off("pageerror", assert.fail);
  await ann.route("**/start*", (route) => refuseAsNode(route, FORBIDDEN));
  await buy(ann, "A1");
  await ann.getByText("Something went wrong").waitFor();
  await ann.unroute("**/start*");
  await button(ann, "A2, free").click();
  await button(ann, "A2, mine").waitFor();
  await button(ann, "Go on with your order for A1").click();
  await ann.getByText("They’re yours: A1.").waitFor();
  await button(ann, "Buy 1 for $45.00").click();
  await ann.getByText("They’re yours: A2.").waitFor();
  assert.deepEqual(await soldIn("stopped"), [0, 1]);
  await ann.close();
});

test("a hold whose answer was lost is not called taken", async () => {
  const ann = await enter("doubt");
  ann.off("pageerror", assert.fail);
  await loseAnswerTo(ann, "hold");
  await button(ann, "A1, free").click();
  await ann.getByText("Something went wrong, but the shop is back").waitFor();
  await button(ann, "A1, mine").waitFor();
  await ann.close();
});

test("a hold whose answer has not come is the buyer's after a reload, and at another site", async () => {
  const ann = await enter("unanswered");
  for (const [seat, leave] of [
    ["A1", () => ann.reload()],
    ["A2", () => switchSite(ann)],
  ] as const) {
    await ann.route("**/hold*", (route) => void route.fetch().catch(() => {}));
    await button(ann, `${seat}, free`).click();
    await button(ann, `${seat}, free`).waitFor({ state: "detached" });
    await leave();
    await button(ann, `${seat}, mine`).waitFor();
    await ann.getByText("You’re in").waitFor();
  }
  await ann.close();
});

test("a seat whose release got no answer is not shown as the buyer's", async () => {
  const ann = await enter("released");
  ann.off("pageerror", assert.fail);
  await button(ann, "A1, free").click();
  await button(ann, "A1, mine").waitFor();
  await loseAnswerTo(ann, "release");
  await button(ann, "A1, mine").click();
  await ann.getByText("Something went wrong").waitFor();
  await button(ann, "A1, free").waitFor();
  await ann.close();
});

test("an order that was sold and cleared away while its buyer was gone is called sold", async () => {
  const ann = await enter("cleared");
  await ann.route("**/start*", (route) => void route.fetch().catch(() => {}));
  const sent = ann.waitForRequest("**/start*");
  await buy(ann, "A1");
  await button(ann, "A1, bought").waitFor();
  const shop = ann.url();
  await ann.goto(`${urlOf(0)}/shop/terms`);
  await ann.unroute("**/start*");
  const order = decodeURIComponent((await sent).url().split("/").at(-2) as string);
  await through(0).object("checkout", order).delete();
  await ann.goto(shop);
  await ann.getByText("They’re yours: A1.").waitFor();
  await ann.close();
});

test("a buyer's holds follow them to another site", async () => {
  const ann = await enter("switch");
  await button(ann, "A1, free").click();
  await button(ann, "A1, mine").waitFor();
  await switchSite(ann);
  await button(ann, "A1, mine").click();
  await button(ann, "A1, free").waitFor();
  await ann.reload();
  await button(ann, "A1, free").waitFor();
  await ann.close();
});

test("an order that is under way follows its buyer to another site", async () => {
  const ann = await enter("moving");
  await ann.route(`${urlOf(0)}/**/start*`, () => {});
  const sent = ann.waitForRequest("**/start*");
  await buy(ann, "A1");
  await sent;
  await switchSite(ann);
  await ann.getByText("They’re yours: A1.").waitFor();
  assert.deepEqual(await soldIn("moving"), [0]);
  await ann.close();
});

test("a link with a damaged fragment still opens the shop", async () => {
  const ann = await enter("damaged", `#{"holds":[1],"order":7}`);
  await buy(ann, "A1");
  await button(ann, "A1, bought").waitFor();
  await ann.close();
});

test("an order that never arrived is not sent again once its seats have been put back", async () => {
  const ann = await enter("abandoned");
  await ann.route("**/start*", () => {});
  const sent = ann.waitForRequest("**/start*");
  await buy(ann, "A1");
  await sent;
  const shop = ann.url();
  await ann.goto(`${urlOf(1)}/?sale=abandoned&buyer=ann`);
  await ann.unroute("**/start*");
  await ann.getByText("You’re in").waitFor();
  for (const look of ["mine", "free"]) await button(ann, `A1, ${look}`).click();
  await button(ann, "A1, mine").waitFor();

  await ann.goto(shop);
  await ann.getByText(/no record of your order for A1|They’re yours/).waitFor();
  assert.deepEqual(await soldIn("abandoned"), []);
  await button(ann, "Buy 1 for $45.00").click();
  await ann.getByText("They’re yours: A1.").waitFor();
  await ann.close();
});
