// The engine has no `Intl`, and its own methods would ignore a locale, a time zone or a currency.

import { DateTimeFormat } from "./dates.js";

export const intl = {
  // It may be called without `new`.
  DateTimeFormat: new Proxy(DateTimeFormat, {
    apply: (_, __, given) => new DateTimeFormat(...given),
  }),
};

function replace(prototype: object, name: string, value: unknown): void {
  Object.defineProperty(prototype, name, { value, writable: true, configurable: true });
}

/** Has the method throw if `isSupported` does not hold of its arguments. */
function guard(prototype: object, name: string, isSupported: (given: unknown[]) => boolean): void {
  const method: (...given: unknown[]) => unknown = Reflect.get(prototype, name);
  function guarded(this: unknown, ...given: unknown[]): unknown {
    if (isSupported(given)) return method.apply(this, given);
    throw new RangeError(`\`Intl\` has only dates here, so \`${name}\` takes no locale or options`);
  }
  replace(prototype, name, guarded);
}

const areLeftOut = (given: unknown[]) => given.every((it) => it === undefined);

for (const { prototype } of [Array, BigInt, Number, Object.getPrototypeOf(Uint8Array)]) {
  guard(prototype, "toLocaleString", areLeftOut);
}
for (const [name, wanted] of [
  ["toLocaleString", "both"],
  ["toLocaleDateString", "date"],
  ["toLocaleTimeString", "time"],
] as const) {
  const plain = Date.prototype[name];
  replace(Date.prototype, name, function (this: Date, locales?: string, options?: object) {
    if (areLeftOut([locales, options]) || Number.isNaN(+this)) return plain.call(this);
    return new DateTimeFormat(locales, options, wanted).format(this);
  });
}
guard(String.prototype, "localeCompare", (given) => given.length < 2 || areLeftOut(given.slice(1)));
for (const name of ["toLocaleLowerCase", "toLocaleUpperCase"]) {
  // Only these languages have rules of their own for case.
  guard(String.prototype, name, ([locale]) => !/^(az|el|hy|lt|tr)\b/i.test(String(locale)));
}
