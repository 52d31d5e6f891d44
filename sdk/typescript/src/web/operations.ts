// Promises for what the host does on behalf of an effect or a route.

import { host, type Operation } from "../host.js";

const waiting = new Map<Operation, (...results: never[]) => void>();

/** The listener must not throw. */
export function onCompletion(operation: Operation, listener: (...results: never[]) => void): void {
  waiting.set(operation, listener);
}

export function completion<Results extends unknown[]>(operation: Operation): Promise<Results> {
  return new Promise((resolve) => onCompletion(operation, (...all) => resolve(all as never)));
}

/** Its promise then never settles. */
export function cancel(operation: Operation): void {
  if (waiting.delete(operation)) host.cancel(operation);
}

/** The host calls this when an operation has ended. */
export function settle(operation: Operation, first: never, second: never, third: never): void {
  waiting.get(operation)?.(first, second, third);
  waiting.delete(operation);
}
