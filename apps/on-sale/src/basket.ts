// The extras that one buyer has picked, such as a programme or a shirt. Its id starts with `BUYER~`.

import { expireAfter, read, t, table, write } from "roost-sdk";

const MONTH_MS = 30 * 24 * 60 * 60_000;
const item = t.string({ min: 1, max: 64 });

export class Basket {
  expiry = expireAfter(MONTH_MS);
  lines = table(t.string(), t.int());

  add = write(
    { args: { item, qty: t.int({ min: 1, max: 100 }) }, allow: "owner" },
    ({ item, qty }) => this.lines.set(item, (this.lines.get(item) ?? 0) + qty),
  );

  remove = write({ args: { item }, allow: "owner" }, ({ item }) => {
    if (this.lines.has(item)) this.lines.delete(item);
  });

  items = read({ allow: "owner" }, () => Object.fromEntries(this.lines));
}
