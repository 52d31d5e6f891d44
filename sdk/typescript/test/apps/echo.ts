// Routes for `crates/roost-sandbox/tests/sandbox/requests.rs`.

import { app, type Edge, read, route } from "roost-sdk";

class Seat {
  get = read({}, () => 1);
}

const open = { method: "POST", allow: "anyone" } as const;
const ask = (edge: Edge) => edge.object(Seat, "a", { trusted: true }).get();

const routes = [
  route({ ...open, path: "/echo/{name}" }, async (request, edge) => {
    await ask(edge).catch(() => {});
    const { method, url, headers } = request;
    const parts = { method, url, seat: headers.get("x-seat"), text: await request.clone().text() };
    const response = Response.json({ ...parts, ...edge }, { status: 201 });
    for (const cookie of ["a=1", "b=2"]) response.headers.append("set-cookie", cookie);
    return response;
  }),
  route({ ...open, path: "/plain" }, () => new Response("half 🎫".slice(0, -1))),
  route({ ...open, path: "/once" }, async (_, edge) => Response.json(await ask(edge))),
  route({ ...open, path: "/for-ever" }, async (_, edge) => {
    for (;;) await ask(edge).catch(() => {});
  }),
];

export default app({ classes: { seat: Seat }, routes });
