// The operators' console in a real browser.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { afterEach } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Page } from "playwright-core";
import { BINARY } from "./binary.js";
import { browser } from "./browser.js";
import { cluster, through, urlOf } from "./cluster.js";
import { test } from "./limited-test.js";

// An open console goes on asking every node and drawing its map, which slows the later tests.
afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

async function open(node: number): Promise<Page> {
  const page = await browser.newPage();
  page.on("pageerror", assert.fail);
  await page.goto(`${urlOf(node)}/console`);
  return page;
}

async function pin(id: string, site: string): Promise<void> {
  const url = `${urlOf(0)}/v1/placement/cart/${encodeURIComponent(id)}`;
  const reply = await fetch(url, { method: "PUT", body: JSON.stringify({ site, pin: true }) });
  assert.equal(reply.status, 200);
}

test("a hot object shows by its name, as text, and is seen to move", async (t) => {
  const id = `<b>hat</b>${"0".repeat(60)}`;
  await pin(id, "nyc2");
  const cart = through(1).object("cart", id);
  let isLoading = true;
  const load = (async () => {
    while (isLoading) {
      await cart.call("add", { item: "hat", qty: 1 });
      await setTimeout(20);
    }
  })();
  t.after(() => {
    isLoading = false;
    return load;
  });

  const page = await open(0);
  await page.getByText("10 of 10 nodes are up.").waitFor();
  await page.getByRole("row", { name: `cart/${id} nyc2` }).waitFor();
  const isCut = () =>
    Array.from(document.querySelectorAll("td")).some((it) => it.scrollWidth > it.clientWidth + 1);
  assert.ok(!(await page.evaluate(isCut)));
  const mark = page.locator("#map-objects g");
  const before = await mark.boundingBox();

  await pin(id, "lon3");
  await page.getByRole("row", { name: `cart/${id} nyc2 → lon3` }).waitFor();
  while (((await mark.boundingBox())?.x ?? 0) < (before?.x ?? 0) + 300) await setTimeout(50);
  assert.equal(await page.locator("b").count(), 0);
});

test("an object's data shows as text, with its numbers whole", async () => {
  const value = ["<b>bold</b>", 18446744073709551615n];
  await through(-2).object("register", "far").call("put", { value });
  const page = await open(0);
  await page.getByText("10 of 10 nodes are up.").waitFor();
  await page.getByLabel("Class").fill("register");
  for (const [id, shown] of Object.entries({ far: "18446744073709551615", none: "has no data" })) {
    await page.getByLabel("Id", { exact: true }).fill(id);
    await page.getByRole("button", { name: "Show data" }).click();
    await page
      .getByRole("dialog", { name: `register/${id}` })
      .getByText(shown)
      .waitFor();
    assert.equal(await page.locator("b").count(), 0);
    await page.getByRole("button", { name: "Close" }).click();
  }
});

async function showData(page: Page, kind: string, id: string): Promise<void> {
  await page.getByLabel("Class").fill(kind);
  await page.getByLabel("Id", { exact: true }).fill(id);
  await page.getByRole("button", { name: "Show data" }).click();
}

test("a misspelt class is not called an object with no data", async () => {
  const page = await open(0);
  await page.getByText("10 of 10 nodes are up.").waitFor();
  await showData(page, "regster", "far");
  await page.getByText("The tenant has no such class.").waitFor();
});

test("an object's data shows though only one node can reach it", async () => {
  await through(-2).object("register", "reached").call("put", { value: "within reach" });
  const page = await open(0);
  await page.route("**/v1/admin/put-back", (route) =>
    route
      .request()
      .url()
      .startsWith(`${urlOf(-2)}/`)
      ? route.continue()
      : route.abort(),
  );
  await page.getByText("10 of 10 nodes are up.").waitFor();
  await showData(page, "register", "reached");
  await page.getByText("within reach").waitFor();
});

const NO_TOKEN = { code: "unauthenticated", detail: "", retryable: false, outcome: "not_applied" };

test("the page asks for a token when the node does, and sends it from then on", async () => {
  const page = await browser.newPage();
  const token = String(execFileSync(BINARY, ["token", "--dir", cluster.dir, "admin", "a"])).trim();
  await page.route("**/v1/admin/node", (route) =>
    route.request().headers().authorization === `Bearer ${token}`
      ? route.continue()
      : route.fulfill({ status: 401, json: NO_TOKEN }),
  );
  await page.goto(`${urlOf(0)}/console`);
  await page.getByLabel("Admin token").fill(` ${token} `);
  await page.getByRole("button", { name: "Open" }).click();
  await page.getByText("10 of 10 nodes are up.").waitFor();
});

test("metros that are cut apart are named, though every node is up", async () => {
  const page = await browser.newPage();
  await page.route(`${urlOf(0)}/v1/admin/reach`, (route) =>
    route.fulfill({ json: ["lon1"], headers: { "roost-time": "0" } }),
  );
  await page.goto(`${urlOf(0)}/console`);
  await page.getByText("10 of 10 nodes are up. Calls fail from: nyc1 to lon1.").waitFor();
});

test("a proxy's 200 is not taken for a node's answer", async () => {
  const page = await browser.newPage();
  await page.route(`${urlOf(1)}/**`, (route) => route.fulfill({ json: { healthy: true } }));
  await page.route(`${urlOf(0)}/v1/admin/put-back`, (route) => route.fulfill({ json: {} }));
  await page.goto(`${urlOf(0)}/console`);
  await page.getByText("9 of 10 nodes are up. Down: nyc2-0.").waitFor();
  await showData(page, "register", "reached");
  await page.getByText("within reach").waitFor();
});

test("a node counts behind a proxy that drops its headers", async () => {
  const page = await browser.newPage();
  await page.route(`${urlOf(0)}/v1/**`, async (route) => {
    const response = await route.fetch();
    await route.fulfill({ status: response.status(), body: await response.body() });
  });
  await page.goto(`${urlOf(0)}/console`);
  await page.getByText("10 of 10 nodes are up.").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("the map shows a site go down, even the one that served the page", async () => {
  const page = await open(-1);
  await page.getByRole("img", { name: "lon5 is up" }).waitFor();
  process.kill(cluster.nodes.at(-1)?.pid as number, "SIGKILL");
  await page.getByRole("img", { name: "lon5 is down" }).waitFor();
  await page.getByText("9 of 10 nodes are up. Down: lon5-0.").waitFor();
});

test("with three of a metro's nodes dead, the page says that shards have stopped", async () => {
  const page = await open(0);
  for (const { pid } of cluster.nodes.slice(-4, -1)) process.kill(pid, "SIGKILL");
  await page.getByText(/Shards that have stopped: \d+\./).waitFor();
});
