// Keeps the result of an effect's or a route's handler for the host. Each run has the memory to itself,
// so plain variables are enough.

import type { Callable } from "../methods.js";

let results: unknown[] | undefined;
let failure: { error: unknown } | undefined;

/** The handler's results, or undefined while it is waiting. Throws what the handler threw. */
export function result(): unknown[] | undefined {
  if (failure) throw failure.error;
  return results;
}

export function succeed(values: unknown[]): void {
  results = values;
}

export function fail(error: unknown): void {
  failure = { error };
}

export function effectRunner({ handler }: Callable) {
  return (args: never, key: string): void => {
    try {
      Promise.resolve(handler(args, { key } as never)).then((it) => succeed([it]), fail);
    } catch (error) {
      fail(error);
    }
  };
}
