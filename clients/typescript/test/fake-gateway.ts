// A loopback server that fails in whichever way a test scripts.

import { once } from "node:events";
import {
  createServer,
  type IncomingHttpHeaders,
  type IncomingMessage,
  type ServerResponse,
} from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { WebSocketServer } from "ws";
import { Roost } from "../src/index.js";
import "./steady-clock.js";

export type Step = (response: ServerResponse) => void;

export function answer(result: unknown, version: number): Step {
  const body = JSON.stringify({ result, version });
  return (response) => response.end(response.req.url === "/healthz" ? "ok\n" : body);
}

/** A problem with all the members that a node gives it. */
export function problemOf(status: number, more: object = {}): object {
  const retryable = status === 429 || status === 503;
  return { status, code: `e${status}`, detail: "", retryable, outcome: "not_applied", ...more };
}

export function problem(status: number, outcome: string, more: object = {}): Step {
  return (response) => {
    response.writeHead(status);
    response.end(JSON.stringify(problemOf(status, { outcome, ...more })));
  };
}

/** A watch may poll whenever its socket is slow to open, so its snapshots get a step of their own. */
export function snapshotsApart(snapshot: Step, other: Step): Step {
  return (response) => (response.req.headers["roost-read"] ? snapshot : other)(response);
}

/** As a proxy or a cache would answer. */
export function unechoed(step: Step): Step {
  return (response) => step(response.setHeader("content-type", "application/json"));
}

export const hangUp: Step = (response) => response.destroy();

/** Answers each request with the next step, and with the last one from then on, until frozen. */
export function fakeGateway(test: TestContext, ...steps: Step[]) {
  return serve(test, steps, () => false);
}

/** The same, but the client's probes, which any delay can bring on, take no step and get no answer. */
export async function gatewayDeafToProbes(test: TestContext, ...steps: Step[]) {
  const probes: IncomingMessage[] = [];
  const setAside = (request: IncomingMessage) =>
    request.method === "GET" && request.url === "/healthz" && probes.push(request) > 0;
  return { ...(await serve(test, steps, setAside)), probes };
}

async function serve(test: TestContext, steps: Step[], setAside: (it: IncomingMessage) => boolean) {
  const requests: IncomingHttpHeaders[] = [];
  let isFrozen = false;
  const freeze = () => {
    isFrozen = true;
  };
  const server = createServer((request, response) => {
    if (isFrozen || setAside(request)) return;
    const word = /(?:; |roost-)echo=(\w+)/.exec(`${request.headers.accept} ${request.url}`)?.[1];
    const echo = word === undefined ? "" : `; echo=${word}`;
    response.setHeader("content-type", `application/json${echo}`);
    steps[Math.min(requests.push(request.headers), steps.length) - 1]?.(response);
  });
  const sockets = new WebSocketServer({ server });
  await once(server.listen(0, "127.0.0.1"), "listening");
  test.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { url, requests, sockets, freeze };
}

/** One object, through a new client of these gateways. */
export function logAt(...gateways: { url: string }[]) {
  return new Roost({ gateways: gateways.map(({ url }) => url) }).object("log", "a");
}
