// `console`, whose lines go to the log of the node that runs the code.

import { host } from "../host.js";

function show(value: unknown): string {
  if (value instanceof Error) return `${value}\n${value.stack}`;
  if (typeof value !== "object") return String(value);
  try {
    return JSON.stringify(value instanceof Map || value instanceof Set ? [...value] : value);
  } catch {
    // It has a cycle or a BigInt, which is no reason to fail a turn.
    return Object.prototype.toString.call(value);
  }
}

function logger(level: string) {
  return (...values: unknown[]): void => host.log(level, values.map(show).join(" "));
}

export const console = {
  debug: logger("debug"),
  log: logger("info"),
  info: logger("info"),
  warn: logger("warn"),
  error: logger("error"),
};
