import { app, callback, cell, effect, Refusal, read, t, write } from "roost-sdk";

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

export default app({ classes: { till: Till, order: Order }, effects: [pay] });
