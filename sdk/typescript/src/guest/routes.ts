// Runs a route's handler. Each run starts from the image, so one `Request` and one `Edge` are made as the
// bundle loads, and serve them all. They ask the host for a part only when it is read.

import { host, type RequestParts } from "../host.js";
import { type CallOptions, type Edge, Problem, type Route } from "../route.js";
import { stub } from "../stub.js";
import { content, outgoing, Request, Response } from "../web/fetch.js";
import { onCompletion } from "../web/operations.js";
import { fail, succeed } from "./tasks.js";

/** A node of release 0.4.0 cannot be asked. It gives all the parts at the start. */
let given: RequestParts | undefined;

function part<Name extends keyof RequestParts>(name: Name): RequestParts[Name] {
  return given ? given[name] : host.request(name);
}

function defineLazily(object: object, name: PropertyKey, make: () => unknown): void {
  let value: unknown;
  const get = () => (value ??= make());
  const set = (assigned: unknown) => {
    value = assigned;
  };
  Object.defineProperty(object, name, { get, set, enumerable: true, configurable: true });
}

const request = new Request("http://localhost");
defineLazily(request, "method", () => part("method").toUpperCase());
defineLazily(request, "url", () => new URL(part("url")).href);
defineLazily(request, "headers", () => new Headers(part("headers")));
defineLazily(request, content, () => part("bytes"));

const NO_OPTIONS: CallOptions = {};

const edge = {
  body: undefined as unknown,
  object(target, id, chosen = NO_OPTIONS) {
    const { eachTime = false, ...options } = chosen;
    return stub(target, (method, args) => {
      return new Promise((resolve, reject) => {
        const call = host.call(method, id, args, options, eachTime);
        onCompletion(call, (problem: Problem | undefined, value: unknown) => {
          if (!problem) return resolve(value);
          reject(Object.assign(new Problem(problem.status, problem.code, problem.detail), problem));
        });
      });
    });
  },
  mintId: () => host.mintId(),
} satisfies Partial<Edge>;
for (const name of ["params", "caller", "site", "clientAddress"] as const) {
  defineLazily(edge, name, () => part(name));
}
// They are personal, so a handler that logs its `edge` leaves them out.
Object.defineProperty(edge, "claims", { get: () => part("claims") });

function respond(response: unknown): void {
  try {
    if (!(response instanceof Response)) throw new TypeError("a route must return a Response");
    const { status } = response;
    if (given)
      succeed([{ response: { status, headers: [...response.headers] } }, response[content]]);
    else succeed(outgoing(response, status | 0));
  } catch (error) {
    fail(error);
  }
}

function refuse(error: unknown): void {
  if (error instanceof Problem) succeed([{ problem: { ...error } }]);
  else fail(error);
}

export function routeRunner({ handler }: Route) {
  return (head: RequestParts | undefined, bytes: RequestParts["bytes"], body: unknown): void => {
    if (head) given = { ...head, bytes };
    edge.body = body;
    try {
      Promise.resolve(handler(request as never, edge as never)).then(respond, refuse);
    } catch (error) {
      refuse(error);
    }
  };
}
