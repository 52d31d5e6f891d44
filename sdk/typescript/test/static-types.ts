// Mistakes that the compiler must catch. `tsc` fails if any of these lines compiles.

import { callback, cell, read, route, t, table, topic, write } from "roost-sdk";
import { charge, Wallet } from "./apps/shop.js";

export class Mistakes {
  seats = table(t.tuple(t.string(), t.int()), t.object({ buyer: t.string() }));
  free = write({ args: { seat: t.int() } }, () => {});
  onText = callback({ outcome: t.string() }, () => {});

  // @ts-expect-error: the initial value has another type.
  count = cell(t.int(), "0");
  // @ts-expect-error: a turn cannot wait.
  waits = write({}, async () => 1);
  // @ts-expect-error: a read-only method has no turn.
  peeks = read({}, (_: object, turn: object) => turn);
  // @ts-expect-error: the user must be named by a string argument.
  admits = write({ args: { seat: t.int() }, allow: { user: "seat" } }, () => {});
  // @ts-expect-error: the result has another type.
  returns = read({ returns: t.int() }, () => "1");

  onPaid = callback({ outcome: t.json(), returns: t.int(), refusals: ["declined"] }, () => 1);
  // @ts-expect-error: the callback answers with another type.
  pays = write({ returns: t.string() }, (_, turn) => turn.run(charge, { buyer: "" }, this.onPaid));

  typing = topic(t.string());
  // @ts-expect-error: the topic has another type.
  tells = write({}, (_, turn) => turn.broadcast(this.typing, 7));
  // @ts-expect-error: that method has other arguments.
  joins = write({ args: { user: t.string() }, onLeave: this.free }, () => {});

  others = write({}, (_, turn) => {
    // @ts-expect-error: a member is missing.
    this.seats.set(["a", 1], {});
    // @ts-expect-error: a key starts with a string.
    this.seats.range({ from: [1] });
    // @ts-expect-error: a range has one start.
    this.seats.range({ from: ["a"], after: ["a"] });
    // @ts-expect-error: the timer's argument has another type.
    turn.setTimer("free", 0, this.free, { seat: "7" });
    // @ts-expect-error: the timer's argument is missing.
    turn.setTimer("free", 0, this.free);
    // @ts-expect-error: the class has no such method.
    turn.send(Wallet, "w").ad({ seat: 1 });
    // @ts-expect-error: the callback takes another reply.
    turn.ask(Wallet, "w", this.onText).add({ seat: 1 });
    // @ts-expect-error: the callback takes another result.
    turn.run(charge, { buyer: "ann" }, this.onText);
  });
}

// @ts-expect-error: the path has no such parameter.
route({ method: "GET", path: "/halls/{hall}" }, (_, edge) => new Response(edge.params.sale));
