// The waiting room of the hall that has the same id. Buyers are admitted in the order that they joined.

import { cell, Refusal, read, t, table, write } from "roost-sdk";
import { Hall } from "./hall.js";
import { buyer } from "./types.js";

const line = t.object({ joined: t.int(), admitted: t.int() });

export class Room {
  line = cell(line, { joined: 0, admitted: 0 });
  positions = table(t.string(), t.int());

  /** Gives the buyer's position, counting from 0. It is the same if they join again. */
  join = write({ args: { buyer }, returns: t.int(), allow: { user: "buyer" } }, ({ buyer }) => {
    const known = this.positions.get(buyer);
    if (known !== undefined) return known;
    const { joined, admitted } = this.line.get();
    this.positions.set(buyer, joined);
    this.line.set({ joined: joined + 1, admitted });
    return joined;
  });

  /** Admits the next in line, and gives how many are admitted in all. */
  admit = write({ args: { count: t.int({ min: 0 }) }, returns: t.int() }, ({ count }) =>
    this.advance(count),
  );

  /** Admits this many each second from now on. Zero stops the line. */
  pace = write({ args: { per_second: t.int({ min: 0 }) } }, ({ per_second }, turn): void => {
    this.advance(per_second);
    if (per_second === 0) turn.cancelTimer("pace");
    else turn.setTimer("pace", Date.now() + 1000, this.pace, { per_second });
  });

  /** Tells the hall that this buyer's turn has come. It may be repeated. */
  enter = write({ args: { buyer }, allow: { user: "buyer" } }, ({ buyer }, turn): void => {
    if (!this.placeOf(buyer)?.admitted)
      throw new Refusal("not_admitted", "it is not your turn yet");
    turn.send(Hall, turn.id).welcome({ buyer });
  });

  /** A crowd should watch this and not `position`, since one answer serves everybody. */
  progress = read({ returns: line, allow: "users" }, () => this.line.get());

  position = read({ args: { buyer }, allow: { user: "buyer" } }, ({ buyer }) =>
    this.placeOf(buyer),
  );

  advance(count: number): number {
    const { joined, admitted } = this.line.get();
    const next = Math.min(joined, admitted + count);
    if (next > admitted) this.line.set({ joined, admitted: next });
    return next;
  }

  placeOf(buyer: string) {
    const position = this.positions.get(buyer);
    if (position === undefined) return null;
    return { position, admitted: position < this.line.get().admitted };
  }
}
