// What the page says of a buyer's seats comes from the hall, in any tab and at any node.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, type TestContext } from "node:test";
import type { Page, Route } from "playwright-core";
import { Roost } from "roost-client";
import { startCluster } from "roost-client/testing";
import type { Api } from "../src/api.js";
import { BINARY } from "./binary.js";
import { browser } from "./browser.js";
import { test } from "./limited-test.js";

let verdict = Promise.resolve(200);
const bank = createServer(async (request, response) => {
  request.resume();
  response.writeHead(await verdict).end();
}).listen(0, "127.0.0.1");
await once(bank, "listening");
process.env.LARKSPUR_PAYMENT_URL = `http://127.0.0.1:${(bank.address() as AddressInfo).port}`;

const cluster = await startCluster(BINARY);
after(async () => {
  await cluster.stop();
  bank.close();
});
const urlOf = (node: number) => cluster.nodes.at(node)?.url as string;
const roost = new Roost<Api>({ gateways: [urlOf(0)] });

/** Charges wait until the returned function gives their status. */
function stallBank(): (status: number) => void {
  let answer = (_: number) => {};
  verdict = new Promise((resolve) => {
    answer = resolve;
  });
  return answer;
}

/** Returns a function that opens a tab of Ann's browser at a node. */
async function annAt(t: TestContext, sale: string): Promise<(node: number) => Promise<Page>> {
  verdict = Promise.resolve(200);
  const context = await browser.newContext();
  context.on("weberror", (error) => assert.fail(error.error()));
  t.after(() => context.close());
  return async (node) => {
    const page = await context.newPage();
    await page.goto(`${urlOf(node)}/?${new URLSearchParams({ sale, buyer: "ann" })}`);
    await page.getByText("You’re in").waitFor();
    return page;
  };
}

function button(page: Page, name: string) {
  return page.getByRole("button", { name, exact: true });
}

function hold(sale: string, buyer: string, seats: number[], ttl_ms = 120_000) {
  return roost.object("seatmap", sale).call("hold", { buyer, seats, ttl_ms });
}

test("another node shows the buyer's holds and order, and cannot free what is being paid for", async (t) => {
  const open = await annAt(t, "elsewhere");
  const [first, second] = [await open(0), await open(-1)];
  await button(first, "A1, free").click();
  await button(second, "A1, mine").waitFor();
  const answer = stallBank();
  await button(first, "Buy 1 for $45.00").click();
  await second.getByText("Taking payment").waitFor();
  await first.close();
  await button(second, "A1, mine").click();
  await second.getByText("Your order goes on").waitFor();
  assert.equal(await second.locator("#basket").textContent(), "A1");
  assert.ok(await second.locator("#buy").isDisabled());
  answer(200);
  await second.getByText("They’re yours: A1.").waitFor();
});

test("a tab that arrives by the menu of sites wipes no holds", async (t) => {
  const open = await annAt(t, "menu");
  const [first, second] = [await open(1), await open(-1)];
  await button(first, "A1, free").click();
  await button(first, "A1, mine").waitFor();
  await second.locator("#site").selectOption(urlOf(1));
  await second.waitForURL((url) => url.origin === urlOf(1));
  for (const page of [second, first]) await button(page, "A1, mine").waitFor();
});

for (const [where, node, orders] of [
  ["one node", 0, 1],
  ["two nodes", 1, 2],
] as const) {
  test(`Buy in two tabs at ${where} tells both of the one sale`, async (t) => {
    const open = await annAt(t, `both-${node}`);
    const tabs = [await open(0), await open(node)] as const;
    await button(tabs[0], "A1, free").click();
    const [mints, started] = [[] as Route[], new Set<string>()];
    for (const tab of tabs) {
      const asked = tab.waitForRequest("**/v1/ids");
      await tab.route("**/v1/ids", (route) => mints.push(route), { times: 1 });
      await button(tab, "Buy 1 for $45.00").click();
      await asked;
    }
    const answer = stallBank();
    for (const [index, tab] of tabs.entries()) {
      const start = tab.waitForRequest("**/start*");
      await mints[index]?.continue();
      started.add(new URL((await start).url()).pathname);
      await tab.getByText("Taking payment").waitFor();
    }
    answer(200);
    for (const tab of tabs) await tab.getByText("They’re yours: A1.").waitFor();
    assert.equal(started.size, orders);
  });
}

test("a seat stays the buyer's while its payment outlasts its hold", async (t) => {
  const page = await (await annAt(t, "outlasting"))(0);
  const answer = stallBank();
  await button(page, "A1, free").click();
  await button(page, "Buy 1 for $45.00").click();
  await page.getByText("Taking payment").waitFor();
  await page.evaluate(() => {
    const now = Date.now;
    Date.now = () => now() + 121_000;
  });
  await page.locator("#countdown:empty").waitFor({ state: "attached" });
  assert.ok(await button(page, "A1, mine").isVisible());
  answer(200);
  await page.getByText("They’re yours: A1.").waitFor();
});

test("a declined card says that its seats are gone", async (t) => {
  const page = await (await annAt(t, "declined"))(0);
  stallBank()(402);
  await button(page, "A1, free").click();
  await button(page, "Buy 1 for $45.00").click();
  await page.getByText(/declined.*You no longer hold A1/).waitFor();
  await button(page, "A1, free").waitFor();
});

test("seats that a server frees or sells are shown as the hall has them", async (t) => {
  const [page, hall] = [await (await annAt(t, "api"))(0), roost.object("seatmap", "api")];
  for (const seat of ["A1", "A2"]) {
    await button(page, `${seat}, free`).click();
    await button(page, `${seat}, mine`).waitFor();
  }
  await hall.call("release", { buyer: "ann", seats: [0] });
  await hall.call("buy", { buyer: "ann", seats: [1] });
  const { free } = (await hall.read("counts")).result;
  const seats = [...Array(free + 1).keys()].filter((seat) => seat !== 1);
  await hold("api", "bob", seats);
  await hall.call("buy", { buyer: "bob", seats });
  await button(page, "A1, sold").waitFor();
  await page.getByText("You no longer hold A1.").waitFor();
  await page.getByText("Sold out").waitFor();
  await button(page, "A2, bought").click();
  await page.getByText("A2 is yours already.").waitFor();
});

test("holds that run out one after the other are both named", async (t) => {
  const page = await (await annAt(t, "lapses"))(0);
  await button(page, "A1, free").waitFor();
  await hold("lapses", "ann", [0], 5_000);
  await hold("lapses", "ann", [1], 6_500);
  await page.getByText("Your hold on A1, A2 has run out.").waitFor();
});

test("a double click keeps its seat, however quickly the hall answers", async (t) => {
  const page = await (await annAt(t, "double"))(0);
  await button(page, "A1, free").click();
  await button(page, "A1, mine").dispatchEvent("click", { detail: 2 });
  await button(page, "A2, free").click();
  await button(page, "A2, mine").waitFor();
  assert.equal(await page.locator("#basket").textContent(), "A1A2");
});

test("no seat is drawn as sold before the hall has answered", async (t) => {
  const page = await (await annAt(t, "silent"))(0);
  await page.routeWebSocket(/./, () => {});
  await page.route("**/v1/objects/seatmap/**", () => {});
  await page.reload();
  assert.equal(await page.getByLabel(/^A1, /).getAttribute("aria-label"), "A1, unknown");
});

test("while a node of release 0.3 may own the hall, the page sells with no call of `view`", async (t) => {
  const page = await (await annAt(t, "upgrading"))(0);
  await hold("upgrading", "bob", [2]);
  const json = { takes_cards: true, seat_price_cents: 4500 };
  await page.route("**/shop/terms", (route) => route.fulfill({ json }));
  const sent: string[] = [];
  const url = page.url();
  await page.goto("about:blank");
  page.on("request", (request) => sent.push(request.url()));
  page.on("websocket", (socket) => socket.on("framesent", (it) => sent.push(String(it.payload))));
  for (const seat of ["A1", "A2"]) {
    await page.goto(url);
    await page.getByText("You’re in").waitFor();
    await button(page, `${seat}, free`).click();
    await button(page, "Buy 1 for $45.00").click();
    await page.getByText(`They’re yours: ${seat}`).waitFor();
  }
  assert.equal(await page.locator("#basket").textContent(), "A1A2");
  assert.deepEqual(
    sent.filter((text) => text.includes("view")),
    [],
  );
});
