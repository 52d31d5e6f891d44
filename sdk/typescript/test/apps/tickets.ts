// One class whose tickets have the given members, for tests of deploys.

import { app, read, route, type Type, t, table, write } from "roost-sdk";

export function ticketApp(members: Record<string, Type>) {
  const ticket = t.object(members);

  class Desk {
    tickets = table(t.int(), ticket);
    put = write({ args: { at: t.int(), ticket } }, ({ at, ticket }) =>
      this.tickets.set(at, ticket),
    );
    get = read({ args: { at: t.int() } }, ({ at }) => this.tickets.get(at));
    put_later = write({ args: { at: t.int(), ticket } }, (args, turn) => {
      turn.setTimer("put", Date.now() + 1000, this.put, args);
    });
  }

  const copy = route({ method: "POST", path: "/copy" }, async (_, edge) => {
    const desk = edge.object(Desk, "d");
    return Response.json(await desk.put({ at: 9, ticket: (await desk.get({ at: 1 })) ?? {} }));
  });
  const post = route({ method: "POST", path: "/post", body: ticket }, async (_, edge) =>
    Response.json(await edge.object(Desk, "d").put({ at: 9, ticket: edge.body })),
  );
  return app({ classes: { desk: Desk }, routes: [copy, post] });
}
