import { app, callback, cell, effect, Refusal, read, route, t, write } from "roost-sdk";

export const pay = effect({ name: "pay", args: {}, returns: t.boolean() }, async () => true);

class Till {
  open = cell(t.int(), 0);
  count = read({}, () => this.open.get());

  paid = callback({ outcome: t.boolean(), returns: t.string() }, ({ outcome }) => {
    this.open.update((open) => open - 1);
    if (!outcome.ok) throw new Refusal("thrown");
    return outcome.value ? "paid" : new Refusal("declined");
  });

  charge = write({}, (_, turn) => {
    this.open.update((open) => open + 1);
    return turn.run(pay, {}, this.paid);
  });

  forgets = write({}, (_, turn) => {
    turn.run(pay, {}, this.paid);
  });
}

class Order {
  charged = callback({ outcome: t.string(), returns: t.string() }, ({ outcome }) =>
    outcome.ok ? outcome.value : `heard ${outcome.code}`,
  );
  place = write({ returns: t.string() }, (_, turn) => turn.ask(Till, "t", this.charged).charge());
}

const ticket = t.object({ seat: t.string(), doorCode: t.string() });

class Desk {
  issued = callback({ outcome: t.boolean(), returns: ticket }, () => ({
    seat: "A1",
    doorCode: "4711",
  }));
  checked = callback({ outcome: t.boolean(), returns: ticket }, (_, turn) =>
    turn.run(pay, {}, this.issued),
  );
  reserve = write(
    { returns: t.object({ seat: t.string(), fee: t.withDefault(t.int(), 250) }) },
    (_, turn) => turn.run(pay, {}, this.checked),
  );
}

const seat = t.object({ seat: t.string() });

class Booth {
  issued = callback({ outcome: t.boolean(), returns: seat }, () => ({ seat: "A1" }));
  reserve = write({ returns: seat }, (_, turn) => turn.run(pay, {}, this.issued));
}

const optional = t.optional(t.int());
const orFour = t.withDefault(optional, 4);

class Plan {
  checked = callback(
    { outcome: t.boolean(), returns: t.object({ seats: optional, guests: optional }) },
    () => ({ seats: null }),
  );
  upgrade = write({ returns: t.object({ seats: orFour, guests: orFour }) }, (_, turn) =>
    turn.run(pay, {}, this.checked),
  );
}

const charge = route({ method: "POST", path: "/charges" }, async (request, edge) =>
  Response.json(await edge.object(Till, await request.text()).charge()),
);

export default app({
  classes: { till: Till, order: Order, desk: Desk, booth: Booth, plan: Plan },
  routes: [charge],
  effects: [pay],
});
