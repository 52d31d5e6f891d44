// Checks what the compiler cannot check for plain JavaScript. Left alone, a wrong value would become
// text such as "null" or "[object Promise]", and so one key or one object for many callers.

/** A name or a key. A number stands for its digits, unless it may have been rounded. */
export function textOf(what: string, value: unknown): string {
  if (typeof value === "string") return value;
  const isExact = typeof value === "number" && Math.abs(value) <= Number.MAX_SAFE_INTEGER;
  if (isExact || typeof value === "bigint") return String(value);
  throw wrong(what, "a string", value);
}

/** Null means that it was left out, as `headers.get` and many others use it. */
export function optionalText(what: string, value: unknown): string | undefined {
  return value === undefined || value === null ? undefined : textOf(what, value);
}

export function optional<Value>(
  what: string,
  type: "string" | "number" | "boolean" | "function",
  value: Value | null | undefined,
): Value | undefined {
  if (value === undefined || value === null) return undefined;
  if (typeof value === type) return value;
  throw wrong(what, `a ${type}`, value);
}

/** A key or a signal in place of the options would otherwise be ignored. */
export function optionsOf<Options extends { signal?: AbortSignal }>(
  given: Options | undefined,
): Partial<Options> {
  const options: Partial<Options> = given ?? {};
  if (tagOf(options) !== "Object") throw wrong("the options", "an object", options);
  const { signal } = options;
  if (signal != null && typeof signal.throwIfAborted !== "function") {
    throw wrong("signal", "an AbortSignal", signal);
  }
  return options;
}

/** Shows no text, which might be a secret in the wrong place. */
export function kindOf(value: unknown): string {
  const isShown = value === null || value === undefined || typeof value === "number";
  return isShown ? String(value) : `a value of type ${tagOf(value)}`;
}

function tagOf(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

function wrong(what: string, expected: string, value: unknown): TypeError {
  return new TypeError(`${what} must be ${expected}, not ${kindOf(value)}`);
}
