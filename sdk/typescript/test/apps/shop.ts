// A small ticket shop: rights, timers, messages, asks, effects, expiry and routes.

import {
  app,
  callback,
  cell,
  effect,
  expireAfter,
  list,
  Problem,
  Refusal,
  read,
  route,
  t,
  table,
  write,
} from "roost-sdk";

export const charge = effect(
  { name: "charge", args: { buyer: t.string() }, returns: t.boolean(), timeoutMs: 60_000 },
  async () => true,
);

export class Wallet {
  tickets = list(t.int());

  add = write({ args: { seat: t.int() }, returns: t.int(), allow: "internal" }, ({ seat }) => {
    if (this.tickets.length === 2) throw new Refusal("full", "a wallet holds two tickets");
    return this.tickets.push(seat);
  });

  all = read({ allow: "owner" }, () => [...this.tickets]);

  worth = read({ returns: t.number() }, () => 0 / this.tickets.length);
}

const order = { buyer: t.string({ max: 8 }), seat: t.int({ min: 0, max: 999 }) };

export class Hall {
  seats = table(t.int(), t.object({ buyer: t.string(), locked: t.boolean() }));
  heard = list(t.string());

  hold = write(
    {
      args: order,
      allow: { user: "buyer" },
      refusals: ["taken"],
      doc: "Holds a seat for a minute.",
    },
    ({ buyer, seat }, turn) => {
      turn.setTimer(`free-${seat}`, Date.now() + 60_000, this.free, { seat });
      if (this.seats.has(seat)) throw new Refusal("taken", `seat ${seat} is taken`);
      this.seats.set(seat, { buyer, locked: false });
    },
  );

  free = write({ args: { seat: t.int() }, allow: "internal" }, ({ seat }) =>
    this.seats.delete(seat),
  );

  buy = write(
    { args: order, allow: { user: "buyer" }, keyLifetimeMs: 3_600_000 },
    ({ buyer, seat }, turn) => {
      const claim = this.seats.get(seat);
      if (claim?.buyer !== buyer || claim.locked) throw new Refusal("not_held");
      this.seats.set(seat, { buyer, locked: true });
      turn.cancelTimer(`free-${seat}`);
      turn.run(charge, { buyer }, this.charged, { buyer, seat });
    },
  );

  charged = callback({ args: order, outcome: t.boolean() }, ({ buyer, seat, outcome }, turn) => {
    // A failed effect may still have charged the card, so the seat stays locked.
    if (!outcome.ok) this.heard.push(outcome.code);
    else if (outcome.value) turn.ask(Wallet, `${buyer}~main`, this.answered).add({ seat });
    else this.seats.delete(seat);
  });

  answered = callback({ outcome: t.number() }, ({ outcome }) => {
    this.heard.push(outcome.ok ? `ticket ${outcome.value}` : `${outcome.code}: ${outcome.detail}`);
  });

  gift = write({ args: order }, ({ buyer, seat }, turn) =>
    turn.send(Wallet, `${buyer}~main`).add({ seat }),
  );

  appraise = write({}, (_, turn) => turn.ask(Wallet, "nobody~main", this.answered).worth());

  holder = read(
    { args: { seat: t.int() }, returns: t.optional(t.string()), allow: "users" },
    ({ seat }) => this.seats.get(seat)?.buyer,
  );

  news = read({}, () => [...this.heard]);

  whoami = write({ allow: "users" }, (_, turn) => {
    const { id, tenant, caller, version, uniqueName, lives, restoredFrom } = turn;
    return { id, tenant, caller, version, uniqueName, lives, restoredFrom, now: Date.now() };
  });

  spin = write({}, () => {
    for (;;) this.seats.set(1, { buyer: "nobody", locked: true });
  });

  /** Fills the thread's stack before the engine's, which raises a signal. */
  overflow = write({}, () => new RegExp("(?:".repeat(100_000)).source);
}

export class Cart {
  expiry = expireAfter(1000);
  items = cell(t.int(), 0);

  add = write({}, () => this.items.update((count) => count + 1));

  add_until = write({ args: { count: t.int() } }, ({ count }, turn) => {
    if (this.items.update((items) => items + 1) < count) turn.postpone();
    return this.items.get();
  });

  clear = write({}, (_, turn) => turn.delete());

  remind = write({}, (_, turn) => turn.setTimer("check", Date.now(), this.check));

  check = write({ allow: "internal" }, () => {
    if (this.items.get() === 0) throw new Error("the cart is empty");
  });
}

const holdSeat = route(
  {
    method: "POST",
    path: "/halls/{hall}/holds",
    allow: "users",
    body: t.object({ seat: order.seat }),
  },
  async (request, edge) => {
    if (edge.caller?.kind !== "user") throw new Problem(403, "no_buyer", "only users buy");
    const hall = edge.object(Hall, edge.params.hall);
    await hall.hold({ buyer: edge.caller.name, seat: edge.body.seat });
    if (new URL(request.url).searchParams.has("crash")) throw new Error("after the write");
    return Response.json({ holder: await hall.holder(edge.body) }, { status: 201 });
  },
);

const news = route({ method: "GET", path: "/news", allow: "anyone" }, async (request, edge) => {
  await new Promise((resolve) => setTimeout(resolve, 1));
  const options = { trusted: request.headers.get("x-trusted") === "yes" };
  const halls = ["a", edge.mintId()].map((id) => edge.object(Hall, id, options).news());
  return Response.json(await Promise.all(halls));
});

export default app({
  classes: { hall: Hall, wallet: Wallet, cart: Cart },
  effects: [charge],
  routes: [holdSeat, news],
});
