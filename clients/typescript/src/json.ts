// JSON that changes no value in silence, as `JSON.parse` and `JSON.stringify` do.
//
// An integer beyond ±(2⁵³ - 1) is a `bigint`, both ways. A `number` of that size is a double that
// may have been rounded, so it is written with an exponent, which no integer parameter takes.
// Any other number that a double would change is a `LongDecimal`, both ways.

import { kindOf } from "./inputs.js";
import { LongDecimal, survivesAsDouble } from "./long-decimal.js";
import { randomText } from "./random.js";

/** A double holds every number that has neither this many digits nor this long an exponent. */
const LONG_DIGITS = /[\d.]{16}|\d[eE][+-]?\d{3}/;
/** The same, where a number can begin. Ids in hex have such digits too, but within strings. */
const LONG_NUMBER = /(?:^|[:,[])\s*-?(?:[\d.]{16}|[\d.]+[eE][+-]?\d{3})/;
/** Enough of JSON's tokens to tell a number from digits in a string. */
const TOKENS = /\\.|"|-?\d[\d.eE+-]*/g;
const INTEGER = /^-?\d+$/;

let secretMark: string | undefined;

/** Begins a string that stands in for a number. It is never sent, so no data can imitate it. */
function numberMark(): string {
  secretMark ??= `#${randomText()}`;
  return secretMark;
}

export function readJson(text: string): unknown {
  if (!LONG_NUMBER.test(text)) return JSON.parse(text);
  const mark = numberMark();
  let isInString = false;
  const marked = text.replace(TOKENS, (token) => {
    if (token === '"') isInString = !isInString;
    return !isInString && wouldChange(token) ? `"${mark}${token}"` : token;
  });
  if (marked.length === text.length) return JSON.parse(text);
  return JSON.parse(marked, (_, value: unknown) => {
    if (typeof value !== "string" || !value.startsWith(mark)) return value;
    const number = value.slice(mark.length);
    return INTEGER.test(number) ? BigInt(number) : new LongDecimal(number);
  });
}

function wouldChange(token: string): boolean {
  if (!LONG_DIGITS.test(token)) return false;
  return INTEGER.test(token) ? !Number.isSafeInteger(Number(token)) : !survivesAsDouble(token);
}

/** Throws a `TypeError` for a value that would arrive as another, such as NaN or a promise. */
export function writeJson(args: unknown): string {
  let mark: string | undefined;
  const verbatim = (number: string) => {
    mark = numberMark();
    return mark + number;
  };
  const text = JSON.stringify(args, function (this: Record<string, unknown>, name, value: unknown) {
    if (value instanceof LongDecimal) return verbatim(value.text);
    if (isLost(this, name, value)) {
      const place = name === "" ? "the arguments" : `"${name}" in the arguments`;
      throw new TypeError(`JSON cannot hold ${kindOf(this[name])}, given as ${place}`);
    }
    if (typeof value === "bigint") return verbatim(String(value));
    const isUnsafe = typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER;
    return isUnsafe ? verbatim(value.toExponential()) : value;
  });
  return mark === undefined ? text : text.replace(new RegExp(`"${mark}([^"]+)"`, "g"), "$1");
}

/** `value` is what `toJSON` made of the member, if it has that. */
function isLost(holder: Record<string, unknown>, name: string, value: unknown): boolean {
  switch (typeof value) {
    case "number":
      return !Number.isFinite(value);
    case "undefined":
      // An object's member is left out, as it should be, but an array's would become null.
      return Array.isArray(holder) || name === "";
    case "object":
      if (value === null) return holder[name] instanceof Date;
      return !Array.isArray(value) && Object.prototype.toString.call(value) !== "[object Object]";
    default:
      return typeof value === "function" || typeof value === "symbol";
  }
}
