// The page's chat in a real browser.

import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { browser } from "./browser.js";
import { through, urlOf } from "./cluster.js";
import { test } from "./limited-test.js";

async function enter(sale: string): Promise<Page> {
  const page = await browser.newPage();
  page.on("pageerror", assert.fail);
  await page.goto(`${urlOf(0)}/?sale=${sale}`);
  await page.getByText("You’re in").waitFor();
  return page;
}

test("lines keep their order though the first is held up, and a blank one is not sent", async () => {
  const page = await enter("order");
  let isHeldUp = true;
  await page.route("**/post*", (route) =>
    isHeldUp && route.request().postDataJSON()?.text === "m1" ? route.abort() : route.continue(),
  );
  for (const text of ["m1", "  ", "m2", "m3"]) {
    await page.getByLabel("Message").fill(text);
    await page.getByRole("button", { name: "Send" }).click();
  }
  isHeldUp = false;
  await page.locator("#unsent").waitFor({ state: "hidden" });
  const { result } = await through(0).object("chat", "order").read("read");
  assert.equal(result.map(({ text }) => text).join(), "m1,m2,m3");
  await page.close();
});

test("a new post leaves a reader who has scrolled up where they are", async () => {
  const post = (text: string) =>
    through(0).object("chat", "scroll").call("post", { user: "bob", text });
  for (let line = 0; line < 50; line++) await post(`line ${line}.`);
  const page = await enter("scroll");
  await page.getByText("line 49.").waitFor();
  const read = page.getByText("line 25.");
  await read.scrollIntoViewIfNeeded();
  const top = async () => (await read.boundingBox())?.y ?? Number.NaN;
  const before = await top();
  await post("the latest");
  await page.getByText("the latest").waitFor();
  assert.ok(Math.abs((await top()) - before) < 2);
  await page.close();
});
