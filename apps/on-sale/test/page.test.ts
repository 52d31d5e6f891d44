// The whole shop: a real cluster, the mock bank and a real browser. It needs `chromium` on the PATH,
// or CHROMIUM. With SCREENSHOTS, a folder, it saves pictures there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, type TestContext, test as testWithoutLimit } from "node:test";
import { chromium, type Page } from "playwright-core";
import { startCluster } from "roost-client/testing";
import { SEATS } from "../page/seats.js";
import { openShop, ROOST } from "../tools/shop.js";

const DESKTOP = { width: 1280, height: 800 };
const PHONE = { width: 390, height: 664 };

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? String(execFileSync("which", ["chromium"])).trim(),
});
const cluster = await startCluster(ROOST, ["--app", "."]);
const shop = await openShop(cluster.dir, 0).catch(async (error) => {
  await cluster.stop();
  throw error;
});
const { bank, roost } = shop;
after(() => Promise.all([browser.close(), shop.close(), cluster.stop()]));

/** In Node 20, `--test-timeout` is a limit for the whole file. */
function test(name: string, body: (t: TestContext) => Promise<void>): void {
  testWithoutLimit(name, { timeout: 300_000 }, body);
}

async function visit(t: TestContext, sale: string, viewport = DESKTOP): Promise<Page> {
  const page = await browser.newPage({ viewport });
  t.after(() => page.close());
  page.on("pageerror", assert.fail);
  await page.goto(`${shop.url}/?${new URLSearchParams({ sale })}`);
  return page;
}

function button(page: Page, name: string) {
  return page.getByRole("button", { name, exact: true });
}

async function chargesOf(page: Page): Promise<number[]> {
  const buyer = await page.evaluate(() => sessionStorage.buyer);
  return [...bank.charges].filter(([order]) => order.startsWith(buyer)).map(([, cents]) => cents);
}

async function photograph(page: Page, name: string): Promise<void> {
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: `${folder}/${name}.png` });
}

function gate() {
  let open = () => {};
  const opened = new Promise<void>((resolve) => {
    open = resolve;
  });
  return { open, opened };
}

test("buyers wait their turn, see each other's seats, and pay or are declined", async (t) => {
  await shop.openSale("turns", 0);
  const ann = await visit(t, "turns");
  await ann.getByText("You are number 1 in line.").waitFor();
  const bob = await visit(t, "turns");
  await bob.getByText("You are number 2 in line.").waitFor();
  assert.ok(await button(bob, "A1, free").isDisabled());

  await shop.openSale("turns", 1);
  await button(ann, "C5, free").click();
  await button(ann, "C6, free").click();
  await button(ann, "Buy 2 for $90.00").click();
  await ann.getByText("They’re yours: C5, C6.").waitFor();
  await button(bob, "C6, sold").waitFor();
  await button(bob, "D1, free").click();
  await button(ann, "D1, held").waitFor();
  await photograph(ann, "desktop");

  await bob.getByLabel("Card").selectOption("declined");
  await button(bob, "Buy 1 for $45.00").click();
  await bob.getByText("The card was declined").waitFor();
  await button(ann, "D1, free").waitFor();
  assert.deepEqual([await chargesOf(ann), await chargesOf(bob)], [[9000], [0]]);
});

test("the till says that an order is being placed, and a reload goes on with it", async (t) => {
  await shop.openSale("placing", 10);
  const [ann, arrival, payment] = [await visit(t, "placing"), gate(), gate()];
  bank.beforeAnswer = () => payment.opened;
  // The order arrives, and no answer to it comes back.
  await ann.route("**/start*", (route) => route.fetch().then(arrival.open, () => {}));
  await button(ann, "A1, free").click();
  await button(ann, "Buy 1 for $45.00").click();
  await arrival.opened;
  await ann.getByText("Placing your order").waitFor();
  assert.ok(await ann.locator("#buy").isDisabled());

  await ann.unrouteAll({ behavior: "ignoreErrors" });
  await ann.reload();
  await ann.getByText("Taking payment").waitFor();
  payment.open();
  await ann.getByText("They’re yours: A1.").waitFor();
  assert.deepEqual(await chargesOf(ann), [4500]);
});

test("a second tab tells its buyer that their own hold and order are theirs", async (t) => {
  await shop.openSale("tabs", 10);
  const [first, payment] = [await visit(t, "tabs"), gate()];
  const second = await browser.newPage();
  t.after(() => second.close());
  const buyer = await first.evaluate(() => sessionStorage.buyer);
  await second.addInitScript((buyer) => sessionStorage.setItem("buyer", buyer), buyer);
  await second.goto(first.url());
  /** Clicks in the second tab, and holds back the call until the first has done its part. */
  async function race(method: string, name: string, firstsPart: () => Promise<void>) {
    const [sent, overtaken] = [gate(), gate()];
    await second.route(`**/${method}*`, async (route) => {
      sent.open();
      await overtaken.opened;
      await route.continue().catch(() => {});
    });
    await button(second, name).click();
    await sent.opened;
    await button(first, name).click();
    await firstsPart();
    overtaken.open();
  }

  await race("hold", "A1, free", () => button(first, "A1, mine").waitFor());
  await second.getByText("A1: you have that seat already.").waitFor();
  bank.beforeAnswer = () => payment.opened;
  await race("start", "Buy 1 for $45.00", () => first.getByText("Taking payment").waitFor());
  await second.getByText("Another order of yours is taking payment").waitFor();
  payment.open();
  await second.getByText("They’re yours, by another order: A1.").waitFor();
  assert.deepEqual(await chargesOf(first), [4500]);
});

test("a phone shows an outage beside Buy, and an order made during it goes through", async (t) => {
  const signalAll = (signal: string) => cluster.nodes.map(({ pid }) => process.kill(pid, signal));
  await shop.openSale("outage", 10);
  const ann = await visit(t, "outage", PHONE);
  const [warning, buy] = [ann.getByText("The shop cannot be reached"), ann.locator("#buy")];
  await button(ann, "A1, free").click();
  await button(ann, "Buy 1 for $45.00").waitFor();
  await warning.waitFor({ state: "hidden" });
  assert.equal(await ann.evaluate(() => document.documentElement.scrollWidth), PHONE.width);

  signalAll("SIGSTOP");
  try {
    await warning.waitFor();
    await buy.click();
    await ann.getByText("Placing your order").waitFor();
    for (const top of [0, 10_000]) {
      await ann.evaluate((top) => scrollTo({ top }), top);
      for (const shown of [warning, buy]) {
        const box = await shown.boundingBox();
        assert.ok(box && box.y >= PHONE.height / 2 && box.y + box.height <= PHONE.height);
      }
    }
    await photograph(ann, "phone");
  } finally {
    signalAll("SIGCONT");
  }
  await ann.getByText("They’re yours: A1.").waitFor({ timeout: 90_000 });
  await warning.waitFor({ state: "hidden" });
  assert.deepEqual(await chargesOf(ann), [4500]);
});

test("an audit pays back this shop's charges that have no order, and no other shop's", async () => {
  const lost = Array.from({ length: 120 }, (_, nth) => `lost${nth}~1`);
  const charge = (owner: string, order: string) =>
    fetch(`${shop.bankUrl}/charges`, {
      method: "POST",
      headers: { authorization: `Bearer ${bank.key}` },
      body: JSON.stringify({ shop: owner, order, card: "good", cents: 4500 }),
    });
  const earlier = [...bank.charges];
  await charge("another", "stranger~1");
  for (const order of lost) await charge("default", order);

  await roost.object("audit", "trial").call("afterRestore", { since: Date.now() });
  for (const order of lost) {
    for await (const { result } of roost.object("order", order).watch("status")) {
      if (result.stage === "refunded") break;
    }
  }
  const expected = [...earlier, ["stranger~1", 4500], ...lost.map((order) => [order, 0])];
  assert.deepEqual([...bank.charges], expected);
});

// It comes last, since the node stays dead.
test("every seat and cent is kept when the bank loses answers and the hall's node dies", async () => {
  const hall = roost.object("hall", "rush");
  const { owner } = await hall.call("create", { seats: SEATS });
  const doomed = cluster.nodes.find(({ site }) => site === owner);
  assert.ok(doomed);
  const asked = new Set<string>();
  bank.beforeAnswer = (order) => {
    if (asked.has(order)) return;
    if (asked.add(order).size === SEATS / 4) process.kill(doomed.pid, "SIGKILL");
    throw new Error("the first answer to each order is lost");
  };

  /** Two buyers want each seat, and each sends their order twice. */
  async function tryToBuy(nth: number) {
    const [buyer, seats] = [`buyer${nth}`, [nth % SEATS]];
    const card = nth % 5 === 0 ? "declined" : "good";
    const id = `${buyer}~1`;
    const order = roost.object("order", id);
    await hall.attempt("hold", { buyer, seats, ttl_ms: 600_000 });
    await Promise.all([1, 2].map(() => order.attempt("start", { hall: "rush", seats, card })));
    for await (const { result } of order.watch("status")) {
      if (!["reserving", "paying", "refunding"].includes(result.stage ?? "reserving")) {
        return { id, buyer, seat: nth % SEATS, isSold: result.stage === "sold" };
      }
    }
    assert.fail("the watch ended");
  }
  const orders = await Promise.all(Array.from({ length: 2 * SEATS }, (_, nth) => tryToBuy(nth)));

  const sold = orders.filter(({ isSold }) => isSold);
  assert.ok(sold.length > SEATS / 2 && asked.size >= SEATS);
  for (const { id, isSold } of orders) assert.equal(bank.charges.get(id) ?? 0, isSold ? 4500 : 0);
  for (const { buyer, seat } of sold) {
    assert.deepEqual((await hall.read("seat", { seat })).result, { state: "sold", buyer });
  }
  assert.equal((await hall.read("counts")).result.sold, sold.length);
  // A declined order's word to free its seat may still be on its way.
  for await (const { result } of hall.watch("counts")) if (result.held === 0) break;
});

test("the mock bank is not installed on a cluster that wants tokens", async (t) => {
  const problem = { status: 401, code: "unauthenticated", detail: "no token", retryable: false };
  const headers = { "content-type": "application/problem+json" };
  t.mock.method(globalThis, "fetch", async () =>
    Response.json({ ...problem, outcome: "not_applied" }, { status: 401, headers }),
  );
  await assert.rejects(openShop(cluster.dir, 0), /Nothing was changed/);
});
