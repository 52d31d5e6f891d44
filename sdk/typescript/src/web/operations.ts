// Promises for what the host does on behalf of an effect or a route.

import { host, type Operation } from "../host.js";

const waiting = new Map<Operation, (results: never) => void>();

export function completion<Results extends unknown[]>(operation: Operation): Promise<Results> {
  return new Promise((resolve) => waiting.set(operation, resolve));
}

/** Its promise then never settles. */
export function cancel(operation: Operation): void {
  if (waiting.delete(operation)) host.cancel(operation);
}

/** The host calls this when an operation has ended. */
export function settle(operation: Operation, ...results: unknown[]): void {
  waiting.get(operation)?.(results as never);
  waiting.delete(operation);
}
