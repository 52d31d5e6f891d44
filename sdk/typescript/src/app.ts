import type { Effect } from "./effect.js";
import type { Route } from "./route.js";
import type { Class, Signatures } from "./stub.js";

/** Everything that a tenant deploys. */
export interface App<Classes extends Record<string, Class> = Record<string, Class>> {
  /** By the names that clients call them and that their objects are stored under. */
  readonly classes: Classes;
  readonly effects?: readonly Effect<never, unknown>[];
  readonly routes?: readonly Route[];
  /** The only hosts that `fetch` may call, such as `api.stripe.com`. */
  readonly hosts?: readonly string[];
}

/** For a client in the same project: `new Roost<ApiOf<typeof app>>(…)`. */
export type ApiOf<A extends App> = { [Name in keyof A["classes"]]: Signatures<A["classes"][Name]> };

/** The entry file's default export. */
export function app<Classes extends Record<string, Class>>(parts: App<Classes>): App<Classes> {
  return parts;
}
