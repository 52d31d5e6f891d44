// Timeouts within one run of an effect or a route. Those that are left when it ends never fire.

import { host } from "../host.js";
import { cancel, completion } from "./operations.js";

const timeouts = new Set<number>();

export function setTimeout<Args extends unknown[]>(
  handler: (...args: Args) => void,
  milliseconds = 0,
  ...args: Args
): number {
  const timeout = host.sleep(milliseconds);
  timeouts.add(timeout);
  completion(timeout)
    .then(() => timeouts.delete(timeout) && handler(...args))
    .catch(console.error);
  return timeout;
}

export function clearTimeout(timeout: number): void {
  if (timeouts.delete(timeout)) cancel(timeout);
}
