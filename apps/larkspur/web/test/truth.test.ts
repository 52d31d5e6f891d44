// What the page says when it cannot be sure: of its seats, and of an order that is under way.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type ServerResponse } from "node:http";
import { type AddressInfo, connect, createServer as createTcpServer } from "node:net";
import { after, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { Roost } from "roost-client";
import { startCluster } from "roost-client/testing";
import type { Api } from "../src/api.js";
import { BINARY } from "./binary.js";
import { browser } from "./browser.js";
import { test } from "./limited-test.js";

/** Charges wait for their answers until the bank is open. */
const bank = { isOpen: false, charges: new Set<unknown>(), waiting: [] as ServerResponse[] };
const server = createServer((request, response) => {
  request.resume();
  bank.charges.add(request.headers["idempotency-key"]);
  if (bank.isOpen) response.end();
  else bank.waiting.push(response);
}).listen(0, "127.0.0.1");
await once(server, "listening");
process.env.LARKSPUR_PAYMENT_URL = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;

const cluster = await startCluster(BINARY);
after(async () => {
  await cluster.stop();
  server.close();
});

const sites = cluster.nodes.map(({ site }) => site);
const [near, far] = [0, -1].map((node) => cluster.nodes.at(node)?.url) as [string, string];
const roost = new Roost<Api>({ gateways: [near] });

function fault(...words: string[]): void {
  execFileSync(BINARY, ["fault", "--dir", cluster.dir, ...words]);
}

function cutOffTheFarSite(): void {
  fault("partition", sites.slice(-1).join(), sites.slice(0, -1).join());
}

async function enter(sale: string, url: string): Promise<Page> {
  const page = await browser.newPage();
  page.on("pageerror", assert.fail);
  // With no other gateway to turn to, it must say so when this one fails it.
  await page.route("**/v1/cluster", (route) => route.fulfill({ json: { nodes: [] } }));
  await page.goto(`${url}/?${new URLSearchParams({ sale, buyer: "ann" })}`);
  await page.getByText("You’re in").waitFor();
  return page;
}

test("a reload during payment goes on with the same order", async () => {
  const ann = await enter("paying", near);
  await ann.getByRole("button", { name: "A1, free", exact: true }).click();
  await ann.getByRole("button", { name: "Buy 1 for $45.00" }).click();
  await ann.getByText("Taking payment").waitFor();
  await ann.reload();
  await ann.getByText("Taking payment").waitFor();
  assert.ok(await ann.locator("#buy").isDisabled());

  bank.isOpen = true;
  for (const response of bank.waiting) response.end();
  await ann.getByText("They’re yours").waitFor();
  assert.equal(bank.charges.size, 1);
  await ann.close();
});

test("the page says when its seat counts are not current, and when they are again", async () => {
  const sale = `stale@${sites[0]}`;
  const ann = await enter(sale, far);
  await ann.getByRole("button", { name: "A1, free", exact: true }).waitFor();
  const warning = ann.getByText("These seats and counts may be out of date");
  assert.ok(await warning.isHidden());

  cutOffTheFarSite();
  await roost.object("seatmap", sale).call("hold", { buyer: "bob", seats: [0], ttl_ms: 120_000 });
  await warning.waitFor();
  assert.equal(await ann.locator("#held").textContent(), "0");

  fault("heal");
  await warning.waitFor({ state: "hidden" });
  await ann.locator("#held", { hasText: "1" }).waitFor();
  await ann.close();
});

test("an EventSource hears when its watch stalls, and when that ends with no change", async () => {
  const id = `quiet@${sites[0]}`;
  await roost.object("seatmap", id).call("create", { seats: 2 });
  const page = await browser.newPage();
  await page.goto(`${far}/healthz`);
  await page.evaluate((path) => {
    const source = new EventSource(path);
    for (const type of ["message", "current", "stalled", "error"]) {
      source.addEventListener(type, () => {
        document.title += ` ${type}`;
      });
    }
  }, `/v1/objects/seatmap/${id}/counts`);
  const hears = (events: RegExp) =>
    page.waitForFunction((it) => new RegExp(it).test(document.title), events.source);
  await hears(/^message current/);
  cutOffTheFarSite();
  await hears(/stalled$/);
  fault("heal");
  await hears(/^message( current)+( stalled)+ current/);
  await page.close();
});

/** A way to the node on which all that the node sends comes `lagMs` late, as behind a queue. */
async function laggingLink(t: TestContext, url: string) {
  const link = { url: "", lagMs: 0 };
  const proxy = createTcpServer((page) => {
    const node = connect(Number(new URL(url).port), "127.0.0.1");
    let passed: Promise<unknown> = Promise.resolve();
    page.pipe(node).on("data", (bytes) => {
      const due = new Promise((resolve) => setTimeout(resolve, link.lagMs));
      passed = Promise.all([passed, due]).then(() => page.write(bytes));
    });
    for (const end of [page, node]) {
      end.on("error", () => {});
      t.after(() => end.destroy());
    }
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  t.after(() => proxy.close());
  link.url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  return link;
}

/** Shows on the page's body how many seats are held, and whether that is stale. */
async function watchAsInTheManual(page: Page, path: string): Promise<void> {
  const manual = readFileSync("../../../docs/reference/http.md", "utf8");
  await page.evaluate(`{ ${/```js\n(function watch.*?)```/s.exec(manual)?.[1]}
    watch("${path}",
      (result) => { document.body.dataset.held = result?.held; },
      (isStale) => { document.body.dataset.stale = isStale; document.title += " " + isStale; }); }`);
}

test("the manual's EventSource stays stale for as long as its method refuses", async () => {
  const id = `gone@${sites[0]}`;
  const [hall, page] = [roost.object("seatmap", id), await browser.newPage()];
  await hall.call("create", { seats: 2 });
  await page.goto(`${near}/healthz`);
  await watchAsInTheManual(page, `/v1/objects/seatmap/${id}/seat?seat=1`);
  await page.locator('body[data-stale="false"]').waitFor();
  await hall.delete();
  // The refusal, and two heartbeats.
  await page.waitForFunction(() => /false true true true$/.test(document.title));

  await hall.call("create", { seats: 2 });
  await page.locator('body[data-stale="false"]').waitFor();
  await page.close();
});

test("the manual's EventSource and the shop both say when their news comes late", async (t) => {
  const [link, sale] = [await laggingLink(t, near), `late@${sites[0]}`];
  const page = await enter(sale, link.url);
  await watchAsInTheManual(page, `/v1/objects/seatmap/${sale}/counts`);
  const warning = page.getByText("These seats and counts may be out of date");
  await page.locator('body[data-stale="false"]').waitFor();

  link.lagMs = 4_000;
  await page.locator('body[data-stale="true"]').waitFor();
  await roost.object("seatmap", sale).call("hold", { buyer: "bob", seats: [0], ttl_ms: 120_000 });
  await page.locator('body[data-held="1"]').waitFor();
  assert.equal(await page.locator("body").getAttribute("data-stale"), "true");
  await warning.waitFor();

  link.lagMs = 0;
  await page.locator('body[data-stale="false"]').waitFor();
  await warning.waitFor({ state: "hidden" });
  await page.close();
});
