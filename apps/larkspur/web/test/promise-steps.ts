// One request of the table of promises, as the TypeScript client makes it in Node or in a page.
// crates/roost-client/examples/promise_steps.rs does the same in Rust.

import { Roost, RoostError } from "roost-client";

export interface Step {
  /** Steps of one trial with the same gateways and time share a client, and so a session. */
  trial: string;
  gateways: string[];
  timeoutMs: number;
  way: "call" | "route";
  method: "sell" | "refuse" | "sold";
  id: string;
  key?: string;
  snapshot?: boolean;
}

export type Ending = { value: unknown } | { code: string; outcome: string };

const clients = new Map<string, Roost>();

async function send({ trial, gateways, timeoutMs, way, method, id, key, snapshot }: Step) {
  const name = `${trial} ${gateways} ${timeoutMs}`;
  const roost = clients.get(name) ?? new Roost({ gateways, timeoutMs });
  clients.set(name, roost);
  if (way === "route") {
    const options = method === "sold" ? { snapshot } : { method: "POST", key };
    return (await roost.fetch(`/halls/${encodeURIComponent(id)}/${method}`, options)).json();
  }
  const hall = roost.object("hall", id);
  const answer =
    method === "sold" ? hall.read(method, {}, { snapshot }) : hall.call(method, {}, { key });
  return (await answer).result;
}

export async function perform(step: Step): Promise<Ending> {
  try {
    return { value: await send(step) };
  } catch (error) {
    if (!(error instanceof RoostError)) throw error;
    return { code: error.code, outcome: error.outcome };
  }
}

/** A route's status, type and body, as far as the client shows them. */
export async function describeRoute([gateway, method, path]: string[]): Promise<unknown> {
  const asked = new Roost({ gateways: [gateway as string] }).fetch(path as string, { method });
  return asked.then(
    async (it) => [it.status, it.headers.get("content-type"), await it.text()],
    (error) => error.code,
  );
}
