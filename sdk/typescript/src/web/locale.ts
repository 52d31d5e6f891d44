// The engine has no `Intl`, and its own methods would ignore a locale, a time zone or a currency.

/** Has the method throw if `isSupported` does not hold of its arguments. */
function guard(prototype: object, name: string, isSupported: (given: unknown[]) => boolean): void {
  const method: (...given: unknown[]) => unknown = Reflect.get(prototype, name);
  function guarded(this: unknown, ...given: unknown[]): unknown {
    if (isSupported(given)) return method.apply(this, given);
    throw new RangeError(`there is no \`Intl\`, so \`${name}\` takes no locale or options`);
  }
  Object.defineProperty(prototype, name, { value: guarded, writable: true, configurable: true });
}

const areLeftOut = (given: unknown[]) => given.every((it) => it === undefined);

for (const { prototype } of [Array, BigInt, Date, Number, Object.getPrototypeOf(Uint8Array)]) {
  guard(prototype, "toLocaleString", areLeftOut);
}
for (const name of ["toLocaleDateString", "toLocaleTimeString"]) {
  guard(Date.prototype, name, areLeftOut);
}
guard(String.prototype, "localeCompare", (given) => given.length < 2 || areLeftOut(given.slice(1)));
for (const name of ["toLocaleLowerCase", "toLocaleUpperCase"]) {
  // Only these languages have rules of their own for case.
  guard(String.prototype, name, ([locale]) => !/^(az|el|hy|lt|tr)\b/i.test(String(locale)));
}
