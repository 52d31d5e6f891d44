// Starts the handler of an effect or a route, and keeps its result for the host. Each run has the
// memory to itself, so one variable is enough.

import { type Caller, host } from "../host.js";
import type { Callable } from "../methods.js";
import { type Edge, Problem, type Route } from "../route.js";
import { stub } from "../stub.js";
import { completion } from "../web/operations.js";

let ended: (() => unknown[]) | undefined;

/** The handler's results, or undefined while it is waiting. Throws what the handler threw. */
export function result(): unknown[] | undefined {
  return ended?.();
}

async function start(run: () => Promise<unknown[]>): Promise<void> {
  try {
    const results = await run();
    ended = () => results;
  } catch (error) {
    ended = () => {
      throw error;
    };
  }
}

export function effectRunner({ handler }: Callable) {
  return (args: never, key: string) => start(async () => [await handler(args, { key } as never)]);
}

export interface RequestHead {
  method: string;
  url: string;
  headers: [string, string][];
  params: Record<string, string>;
  caller: Caller | null;
  site: string;
  clientAddress: string;
}

async function callObject(...call: Parameters<typeof host.call>): Promise<unknown> {
  const [problem, value] = await completion<[Problem | undefined, unknown]>(host.call(...call));
  if (!problem) return value;
  throw Object.assign(new Problem(problem.status, problem.code, problem.detail), problem);
}

export function routeRunner({ handler }: Route) {
  return (head: RequestHead, bytes: Uint8Array<ArrayBuffer>, body: unknown) => {
    const { method, url, headers, params, caller, site, clientAddress } = head;
    const edge: Edge = {
      params,
      body,
      caller,
      site,
      clientAddress,
      object: (target, id, { eachTime = false, ...options } = {}) =>
        stub(target, (called, args) => callObject(called, id, args, options, eachTime)),
      mintId: () => host.mintId(),
    };
    return start(async () => {
      try {
        const request = new Request(url, { method, headers, body: bytes });
        const response = await handler(request, edge as never);
        if (!(response instanceof Response)) throw new TypeError("a route must return a Response");
        const answer = { response: { status: response.status, headers: [...response.headers] } };
        return [answer, await response.bytes()];
      } catch (error) {
        if (error instanceof Problem) return [{ problem: { ...error } }];
        throw error;
      }
    });
  };
}
