// The handlers that `cargo run --example turn_cost` times.

import { app, cell, Refusal, read, t, table, write } from "roost-sdk";

const claim = t.object({ buyer: t.string(), until: t.int() });

export class Seats {
  hall = cell(t.object({ seats: t.int(), held: t.int(), sold: t.int() }), {
    seats: 1e9,
    held: 0,
    sold: 0,
  });
  seats = table(t.int(), claim);
  barred = table(t.string(), t.object({ until: t.int() }));
  text = cell(t.string(), "");
  claims = cell(t.array(claim), []);

  /** Three reads, two writes and a timer. */
  hold = write(
    { args: { buyer: t.string(), seat: t.int(), ttl_ms: t.int() }, allow: { user: "buyer" } },
    ({ buyer, seat, ttl_ms }, turn) => {
      const hall = this.hall.get();
      const now = Date.now();
      if (seat >= hall.seats) throw new Refusal("no_such_seat");
      if ((this.barred.get(buyer)?.until ?? 0) > now) throw new Refusal("barred");
      const held = this.seats.get(seat);
      if (held && held.until > now && held.buyer !== buyer) throw new Refusal("taken");
      const until = now + ttl_ms;
      this.seats.set(seat, { buyer, until });
      if (!held) hall.held++;
      this.hall.set(hall);
      turn.setTimer(`seat-${seat}`, until, this.expire, { seat });
      return { free: hall.seats - hall.held - hall.sold, seat, until };
    },
  );

  expire = write({ args: { seat: t.int() }, allow: "internal" }, ({ seat }) => {
    this.seats.delete(seat);
  });

  nothing = read({}, () => null);

  scan = read({ args: { rows: t.int() } }, ({ rows }) => {
    let held = 0;
    for (const [, { until }] of this.seats.range({ before: rows })) if (until > 0) held++;
    return held;
  });

  swap_text = write({ args: { text: t.string() }, returns: t.string() }, ({ text }) => {
    this.text.set(text);
    return this.text.get();
  });

  swap_claims = write(
    { args: { claims: t.array(claim) }, returns: t.array(claim) },
    ({ claims }) => {
      this.claims.set(claims);
      return this.claims.get();
    },
  );
}

export default app({ classes: { seats: Seats } });
