// Edge handlers: stateless async code behind HTTP routes, run in the caller's site.

import type { Caller, Claims, RequiredClaims } from "./host.js";
import type { Class, Remote } from "./stub.js";
import type { Output, Type } from "./types.js";

/** A failed call of an object. A route may throw one, and its caller gets it as Roost's usual error. */
export class Problem extends Error {
  /** `unknown` if a write may have taken effect. */
  readonly outcome: "not_applied" | "unknown" = "not_applied";
  readonly retryable: boolean = false;
  /** Of the object that refused. */
  readonly version?: number;

  constructor(
    readonly status: number,
    readonly code: string,
    readonly detail: string,
  ) {
    super(`${code}: ${detail}`);
  }
}

export interface CallOptions {
  /** Calls with a server's rights, for a handler that has made its own checks. */
  trusted?: boolean;
  /** Applies the write once, however often the request's caller sends it under this key. */
  key?: string | null;
  /**
   * Applies the write in each copy of a request. In a request with an `Idempotency-Key`, a write that
   * has neither this nor a key fails the request with 500 `unkeyed_write`.
   */
  eachTime?: boolean;
  /** Lets a nearby copy answer, at most two seconds stale, if the request has `Roost-Read: snapshot`. */
  snapshot?: boolean;
}

type ParameterNames<Path> = Path extends `${string}{${infer Name}}${infer Rest}`
  ? (Name extends `*${infer Tail}` ? Tail : Name) | ParameterNames<Rest>
  : never;

export interface Edge<Path = string, Body = unknown> {
  /** The decoded parts of the path that matched each `{name}`. */
  readonly params: Record<ParameterNames<Path>, string>;
  /** The checked JSON body, if the route declares one. */
  readonly body: Body;
  /** Null when a public route is called without a token. */
  readonly caller: Caller | null;
  /** Those of the calling user. Any other caller has none. */
  readonly claims: Claims;
  /** The name of the site that serves the request. */
  readonly site: string;
  /** That of the connection, or the one in `X-Forwarded-For` if the node's `trusted_proxies` sent it. */
  readonly clientAddress: string;
  /** Calls an object with the rights of the request's caller. A failure throws a `Problem`. */
  object<C extends Class>(target: C, id: string, options?: CallOptions): Remote<C>;
  /** A fresh id whose object is born in this site. */
  mintId(): string;
}

export interface RouteOptions<Path, Body> {
  method: "GET" | "POST" | "PUT" | "PATCH" | "DELETE";
  /** Such as `/sales/{sale}`. */
  path: Path;
  /** Only servers, by default. */
  allow?: "servers" | "users" | "anyone";
  /** With `allow: "users"`, what a user's token must say, such as `{ roles: "gate" }`. */
  claims?: RequiredClaims;
  /** Takes requests from any site's page, such as a bank's form. The handler must not go by cookies. */
  anyOrigin?: boolean;
  /** Which requests a node serves first when it cannot serve them all. Its calls of objects inherit it. */
  priority?: "low" | "normal" | "high";
  body?: Body;
  /** The type of its JSON response, for `openapi.json`. Nothing checks it. */
  returns?: Type;
  doc?: string;
}

export interface Route {
  readonly declared: RouteOptions<string, Type>;
  readonly handler: (request: Request, edge: never) => Response | Promise<Response>;
}

export function route<const Path extends string, Body extends Type = Type<undefined>>(
  options: RouteOptions<Path, Body>,
  handler: (request: Request, edge: Edge<Path, Output<Body>>) => Response | Promise<Response>,
): Route {
  return { declared: options, handler };
}
