// What a newcomer meets: a phone, a closed tab, a shared address, and outages.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { BrowserContext, Locator, Page } from "playwright-core";
import { browser, FORBIDDEN, refuseAsNode } from "./browser.js";
import { cluster, through, urlOf } from "./cluster.js";
import { test } from "./limited-test.js";

const PHONE = { width: 390, height: 664 };

async function newBrowser(t: TestContext, viewport?: typeof PHONE): Promise<BrowserContext> {
  const context = await browser.newContext(viewport && { viewport, hasTouch: true });
  context.on("weberror", (error) => assert.fail(error.error()));
  t.after(() => context.close());
  return context;
}

async function enter(context: BrowserContext, url: string): Promise<Page> {
  const page = await context.newPage();
  await page.goto(url);
  await page.getByText("You’re in").waitFor();
  return page;
}

function button(page: Page, name: string): Locator {
  return page.getByRole("button", { name, exact: true });
}

async function isInSight(shown: Locator): Promise<boolean> {
  const box = await shown.boundingBox();
  return box !== null && box.y >= 0 && box.y + box.height <= PHONE.height;
}

test("on a phone a seat fits a finger, and Buy and refusals are in sight", async (t) => {
  const page = await enter(await newBrowser(t, PHONE), `${urlOf(0)}/?sale=phone`);
  assert.ok(((await button(page, "A8, free").boundingBox())?.width ?? 0) >= 24);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.width);
  const hold = { buyer: "bob", seats: [0], ttl_ms: 600_000 };
  await through(0).object("seatmap", "phone").call("hold", hold);
  await button(page, "A1, held").tap();
  assert.ok(await isInSight(page.getByText("A1 is taken.")));
  await button(page, "M32, free").tap();
  assert.ok(await isInSight(button(page, "Buy 1 for $45.00")));
});

test("on a phone the till tells of an outage, and of an order that is being placed", async (t) => {
  const page = await enter(await newBrowser(t, PHONE), `${urlOf(0)}/?sale=phone-outage`);
  const [warning, buy] = [page.getByText("No news from the shop"), page.locator("#buy")];
  await button(page, "M32, free").tap();
  await button(page, "Buy 1 for $45.00").waitFor();
  await warning.waitFor({ state: "hidden" });
  await page.evaluate(() => scrollTo({ top: 10_000 }));

  for (const { pid } of cluster.nodes) process.kill(pid, "SIGSTOP");
  try {
    await warning.waitFor();
    await buy.tap();
    for (const shown of [page.getByText("Placing your order"), warning, buy]) {
      assert.ok(await isInSight(shown));
    }
  } finally {
    for (const { pid } of cluster.nodes) process.kill(pid, "SIGCONT");
  }
  await page.getByText("They’re yours: M32.").waitFor({ timeout: 90_000 });
  await warning.waitFor({ state: "hidden" });
});

test("tickets and holds outlast the tab, and do not go with its address", async (t) => {
  const own = await newBrowser(t);
  const first = await enter(own, `${urlOf(0)}/?sale=lasting`);
  await button(first, "A1, free").click();
  await button(first, "Buy 1 for $45.00").click();
  await first.getByText("They’re yours").waitFor();
  await first.locator("#site").selectOption(urlOf(1));
  await first.waitForURL(`${urlOf(1)}/?sale=lasting`);
  await first.getByText("You’re in").waitFor();
  await button(first, "A2, free").click();
  await button(first, "A2, mine").waitFor();
  const address = first.url();
  await first.close();

  const [again, beside] = [await enter(own, address), await enter(own, address)];
  await button(again, "A1, bought").waitFor();
  await button(beside, "A2, mine").waitFor();
  const stranger = await enter(await newBrowser(t), address);
  const [added] = await Promise.all([
    own.waitForEvent("page"),
    button(again, "Add a buyer").click(),
  ]);
  for (const other of [stranger, added]) await button(other, "A2, held").waitFor();
  await button(again, "A2, mine").click();
  await button(beside, "A2, free").waitFor();
  const { result } = await through(0).object("seatmap", "lasting").read("sold");
  assert.match(result[0]?.buyer ?? "", /[0-9a-f]{24}$/);
});

test("a page that opens during an outage enters the shop once that is over", async (t) => {
  const page = await (await newBrowser(t)).newPage();
  await page.route("**/v1/cluster", (route) => route.abort(), { times: 1 });
  await page.route("**/shop/sales/*", (route) => route.fulfill({ status: 503 }));
  const refused = page.waitForResponse((response) => response.status() === 503);
  await page.goto(`${urlOf(0)}/?sale=closed`);
  await Promise.all([refused, page.getByText("cannot be reached").waitFor()]);
  await page.unroute("**/shop/sales/*");
  await page.getByText("You’re in").waitFor();
});

test("a chat line that fails is kept, and is posted once however often it is tried", async (t) => {
  const page = await enter(await newBrowser(t), `${urlOf(0)}/?sale=unsent`);
  await page.route("**/post*", (route) => route.fetch().then(() => refuseAsNode(route, FORBIDDEN)));
  await page.getByLabel("Message").fill("anyone there?");
  await button(page, "Send").click();
  await page.locator("#unsent", { hasText: "anyone there?This may not have been sent" }).waitFor();
  await page.unroute("**/post*");
  await button(page, "Try again").click();
  await page.locator("#unsent").waitFor({ state: "hidden" });
  assert.equal((await through(0).object("chat", "unsent").read("length")).result, 1);
});

test("the page takes back its word to wait, and says when a hold has run out", async (t) => {
  const queue = through(0).object("queue", "waiting");
  await queue.call("pace", { per_second: 0 });
  const page = await (await newBrowser(t)).newPage();
  await page.goto(`${urlOf(0)}/?sale=waiting`);
  await page.getByText("Number 1 in line").waitFor();
  await button(page, "A1, free").click();
  await page.getByText("not your turn yet").waitFor();
  await queue.call("admit", { count: 1 });
  await page.getByText("not your turn yet").waitFor({ state: "hidden" });

  await page.route("**/hold*", (route) =>
    route.continue({ postData: { ...route.request().postDataJSON(), ttl_ms: 5_000 } }),
  );
  await button(page, "A1, free").click();
  await page.getByText("Your hold on A1 has run out.").waitFor();
});

test("with its node dead, the page names the site that it uses, and offers no dead one", async (t) => {
  const page = await enter(await newBrowser(t), `${urlOf(-1)}/?sale=orphan`);
  assert.equal(await page.locator("#site").inputValue(), urlOf(-1));
  process.kill(cluster.nodes.at(-1)?.pid as number, "SIGKILL");
  await page.locator("option:disabled", { hasText: "lon5 (down)" }).waitFor({ state: "attached" });
  await page.locator("option:checked:enabled").waitFor({ state: "attached" });
  const [added] = await Promise.all([
    page.context().waitForEvent("page"),
    button(page, "Add a buyer").click(),
  ]);
  await added.getByText("You’re in").waitFor();
});

test("an added buyer has their own seats at another node", async (t) => {
  const own = await newBrowser(t);
  const first = await enter(own, `${urlOf(0)}/?sale=added`);
  const [added] = await Promise.all([
    own.waitForEvent("page"),
    button(first, "Add a buyer").click(),
  ]);
  await added.getByText("You’re in").waitFor();
  await button(added, "A1, free").click();
  await button(added, "A1, mine").waitFor();
  const lookOf = (page: Page) => page.getByLabel(/^A1, (mine|held)/).getAttribute("aria-label");

  const address = added.url().replace(urlOf(0), urlOf(1));
  assert.equal(await lookOf(await enter(own, address)), "A1, mine");
  assert.equal(await lookOf(await enter(await newBrowser(t), address)), "A1, held");
  await added.goto(`${urlOf(2)}/?sale=added`);
  assert.equal(await lookOf(added), "A1, mine");

  const name = await added.locator("#buyer").textContent();
  await button(first, "A1, held").click();
  await first.getByText(`A1 belongs to ${name}, another buyer of this browser.`).waitFor();
});
