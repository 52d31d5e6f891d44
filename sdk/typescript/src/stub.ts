// Objects that have a function for each method of a class, so that a call to it reads as a call.

import type { Method } from "./methods.js";

export type Class = new () => object;

/** Arguments may be left out when none is required. */
export type ArgumentList<Args> = Record<never, never> extends Args ? [args?: Args] : [args: Args];

/** The arguments, result and refusals of each method of a class, by name. */
export type Signatures<C extends Class> = {
  [Name in keyof InstanceType<C> as InstanceType<C>[Name] extends Method<never, unknown>
    ? Name
    : never]: InstanceType<C>[Name] extends Method<infer Args, infer R, infer Code, infer ReadOnly>
    ? { args: Args; result: R; refusal: Code; readOnly: ReadOnly }
    : never;
};

/** Each method gives a promise of its result. */
export type Remote<C extends Class> = {
  [Name in keyof Signatures<C>]: Signatures<C>[Name] extends { args: infer Args; result: infer R }
    ? (...args: ArgumentList<Args>) => Promise<R>
    : never;
};

type Deliver = (method: number, args: unknown) => unknown;

const deliver = Symbol();
const prototypes = new Map<Class, object>();

export function defineStub(target: Class, methods: [name: string, place: number][]): void {
  const functions = methods.map(([name, place]) => {
    function call(this: { [deliver]: Deliver }, args: unknown = {}) {
      return this[deliver](place, args);
    }
    return [name, call];
  });
  prototypes.set(target, Object.fromEntries(functions));
}

export function stub<Stub>(target: Class, to: Deliver): Stub {
  const prototype = prototypes.get(target);
  if (!prototype) throw new TypeError(`the class \`${target.name}\` is not listed in the app`);
  const made = Object.create(prototype);
  made[deliver] = to;
  return made;
}
