// `npm start [-- --dir FOLDER --port PORT]`: opens the shop on a cluster of `roost dev --app .`.

import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { openShop } from "./shop.js";

const { dir = ".roost", port = "7080" } = parseArgs({
  options: { dir: { type: "string" }, port: { type: "string" } },
}).values;

const isServing = () => existsSync(`${dir}/cluster.json`);
if (!isServing()) console.log("Waiting for `roost dev --app .`, in another terminal.");
while (!isServing()) await sleep(200);

const shop = await openShop(dir, Number(port));
shop.bank.beforeAnswer = (order) =>
  console.log(`The bank holds ${shop.bank.charges.get(order)} cents for ${order}.`);
await shop.openSale("night-herons", 2);
console.log(`The sale is open at ${shop.url}. Each tab is another buyer.`);
