// The entry point: one session with a cluster.

import { Gateways, MAX_TIMEOUT_MS, type Token } from "./gateways.js";
import { type Fetch, Http } from "./http.js";
import { optional, optionsOf } from "./inputs.js";
import { type IdPage, type ListOptions, listing } from "./list.js";
import { type Connection, type Method, type Methods, mintId, ObjectHandle } from "./object.js";
import { fetchRoute, type RouteOptions } from "./route.js";
import { Session } from "./session.js";
import { WatchSockets } from "./watch-sockets.js";

export interface Options {
  /** Nodes' URLs, nearest first, as `nearestFirst` gives them. The client moves to the next when one fails. */
  gateways: string[];
  /** A server's token or a user's JWT, or a function that gives the current one. */
  token?: Token;
  /** How long a call is retried: 30 seconds by default, and ten minutes at most. */
  timeoutMs?: number;
  // Unset by default, since a small write then takes 17 µs of CPU in Node, and 834 by `fetch`.
  // Set it to route or observe calls. See journal/call-cost.md.
  /** Carries every call, in place of the global `fetch` and of Node's WebSocket for calls. */
  fetch?: Fetch;
}

type Untyped = Record<string, Record<string, Method>>;

/** `Api` comes from `roost-types`. Without it, any class and method may be named. */
export class Roost<Api extends { [Name in keyof Api]: Methods<Api[Name]> } = Untyped> {
  readonly #connection: Connection;

  constructor({ gateways: urls, token, timeoutMs = 30_000, fetch }: Options) {
    if (!(typeof timeoutMs === "number" && timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS)) {
      throw new RangeError(`timeoutMs must be a number between 1 and ${MAX_TIMEOUT_MS}`);
    }
    const http = new Http(optional("fetch", "function", fetch));
    const gateways = new Gateways(urls, token, timeoutMs, http);
    const session = new Session();
    gateways.onNewToken = () => session.onNewToken();
    this.#connection = { gateways, session, sockets: new WatchSockets(gateways) };
  }

  /** The gateway in use. */
  get gateway(): string {
    return this.#connection.gateways.current;
  }

  /** Names an object, which need not exist yet. Nothing is sent. */
  object<Name extends keyof Api & string>(className: Name, id: string): ObjectHandle<Api[Name]> {
    return new ObjectHandle(this.#connection, className, id);
  }

  /**
   * Sends a request to one of the app's routes, with the key, retries and failover of a call. It gives
   * the handler's response, whatever its status. A `Problem`, Roost's or the handler's, throws.
   */
  fetch(path: string, options?: RouteOptions): Promise<Response> {
    return fetchRoute(this.#connection, path, options);
  }

  /** A page of the ids of the class's objects. It needs a server's token, and asks every shard. */
  async list(className: keyof Api & string, given?: ListOptions): Promise<IdPage> {
    const options = optionsOf(given);
    const { gateways } = this.#connection;
    return (await gateways.send<IdPage>(listing(className, options), options.signal)).body;
  }

  /** The ids of every page in turn. */
  async *ids(className: keyof Api & string, options?: ListOptions): AsyncGenerator<string, void> {
    let after = optionsOf(options).after;
    do {
      const page = await this.list(className, { ...options, after });
      yield* page.ids;
      after = page.next;
    } while (after !== null);
  }

  /** A fresh id whose object is born in the gateway's site, at local speed. */
  mintId(): Promise<string> {
    return mintId(this.#connection.gateways);
  }
}
