import { app, callback, cell, effect, read, t, write } from "roost-sdk";

export const charge = effect({ name: "charge", args: {}, returns: t.boolean() }, async () => true);

class Order {
  state = cell(t.string(), "absent");

  stage = read({ returns: t.string() }, () => this.state.get());

  place = write({}, (_, turn) => {
    this.state.set("paying");
    turn.run(charge, {}, this.paid);
    turn.setTimer("lapse", Date.now() + 5000, this.lapse);
  });

  paid = callback({ outcome: t.boolean() }, ({ outcome }, turn): void => {
    if (outcome.ok && outcome.value) turn.setTimer("book", Date.now() + 200, this.book);
  });

  book = write({ allow: "internal" }, (_, turn) => {
    this.state.set("booked");
    turn.cancelTimer("lapse");
  });

  lapse = write({ allow: "internal" }, (_, turn) => turn.delete());
}

export default app({ classes: { order: Order }, effects: [charge] });
