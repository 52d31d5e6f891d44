// Describes an app to the host, and hands it the functions to call. This runs once, when the bundle
// is loaded. `crates/roost-sandbox/src/description.rs` reads the description.

import type { App } from "../app.js";
import { host, UNLISTED } from "../host.js";
import { type Callable, Callback, Expiry, later, Method, Migration, Refusal } from "../methods.js";
import { Field } from "../state.js";
import { type Class, defineStub } from "../stub.js";
import { turn } from "../turn.js";
import { settle } from "../web/operations.js";
import { routeRunner } from "./routes.js";
import { effectRunner, result } from "./tasks.js";

class Listing {
  readonly fields: object[] = [];
  readonly methods: object[] = [];
  readonly handlers: unknown[] = [];
  readonly migrations: unknown[] = [];

  addClass(name: string, target: Class): object {
    const stubs: [string, number][] = [];
    let migration: Migration | undefined;
    let expiry: Expiry | undefined;
    const instance = new target();
    for (const [member, part] of Object.entries(instance)) {
      const [path, names] = [`${name}.${member}`, { class: name, name: member }];
      if (part instanceof Field) {
        place(part, path, this.fields, names);
      } else if (part instanceof Method || part instanceof Callback) {
        place(part, path, this.methods, names);
        this.handlers.push(synchronous(part.handler, path));
        if (part instanceof Method) stubs.push([member, part.place]);
      } else if (part instanceof Migration && !migration) {
        migration = part;
        synchronous(part.handler, path);
      } else if (part instanceof Expiry && !expiry) {
        expiry = part;
      } else if (part instanceof Migration || part instanceof Expiry) {
        throw new TypeError(`\`${path}\`: a class has one migration and one expiry at most`);
      } else {
        refuseState(path, part);
      }
    }
    seal(name, instance, []);
    for (let it = target; it !== Function.prototype; it = Object.getPrototypeOf(it)) {
      // Once the class is frozen, a static number or string is a constant.
      seal(
        name,
        it,
        Object.entries(it).filter(([, value]) => value instanceof Object),
      );
    }
    defineStub(target, stubs);
    this.migrations.push(migration?.handler);
    // JSON would turn a NaN into null, which means no expiry. The host refuses zero.
    const expireAfterMs = expiry && (expiry.milliseconds || 0);
    return { name, schema: migration?.schema ?? 1, expireAfterMs };
  }
}

function refuseState(path: string, value: unknown): void {
  if (typeof value === "function") return;
  // Nodes know an SDK of 0.4.0 or later by this message: see `old_sdk.rs`.
  throw new TypeError(
    `\`${path}\` would be forgotten after each turn: make it a cell with a plain name, or a constant outside the class`,
  );
}

/** Refuses state in its `#` fields and in `others`. To assign it a property then throws. */
function seal(name: string, holder: object, others: [string, unknown][]): void {
  for (const [member, value] of [...host.privateFields(holder), ...others]) {
    refuseState(`${name}.${member}`, value);
  }
  Object.freeze(holder);
}

/** JSON writes an infinity as null. For these options, the host reads that as "no limit". */
const UNLIMITED = new Map([
  ["min", -Infinity],
  ["max", Infinity],
  ["expireAfterMs", Infinity],
  ["keyLifetimeMs", Infinity],
  ["maxAttempts", Infinity],
  ["maxAtOnce", Infinity],
  ["maxPerSecond", Infinity],
]);

function refuseLostNumber(option: string, value: unknown): unknown {
  if (typeof value !== "number" || Number.isFinite(value) || UNLIMITED.get(option) === value) {
    return value;
  }
  throw new RangeError(`\`${option}\` cannot be ${value}`);
}

function place(part: Field | Callable, path: string, list: object[], names: object): void {
  if (part.place !== UNLISTED) throw new TypeError(`\`${path}\` is listed in the app twice`);
  part.place = list.length;
  list.push({ ...part.declared, ...names });
}

function synchronous(handler: object, path: string): object {
  if (handler.constructor === Function) return handler;
  throw new TypeError(
    `\`${path}\` cannot be async: a turn never waits, so use an effect or \`ask\``,
  );
}

export function link(app: App | undefined) {
  if (!app?.classes) throw new TypeError("the entry file must `export default app({ classes })`");
  const listing = new Listing();
  const classes = Object.entries(app.classes).map(([name, it]) => listing.addClass(name, it));
  const { effects = [], routes = [], hosts = [] } = app;
  const listedEffects: object[] = [];
  for (const effect of effects) place(effect, effect.name, listedEffects, {});
  const { fields, methods, handlers, migrations } = listing;
  return {
    description: JSON.stringify(
      {
        classes,
        fields,
        methods,
        effects: listedEffects,
        routes: routes.map((route) => route.declared),
        hosts,
      },
      refuseLostNumber,
    ),
    methods: handlers,
    migrations,
    effects: effects.map(effectRunner),
    routes: routes.map(routeRunner),
    asksForRequests: true,
    storesWholeValues: true,
    turn,
    later,
    isRefusal: (thrown: unknown) => thrown instanceof Refusal,
    settle,
    result,
  };
}
