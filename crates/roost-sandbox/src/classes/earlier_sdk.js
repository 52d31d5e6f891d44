// Fails turns in which an app that carries the SDK of 0.3.0 would lose data in silence.
// The host runs this before each bundle, and calls the result once the bundle has run.

(() => {
  // A bundle hides its instances, but the SDK passes each to this function as it lists its members.
  const { entries } = Object;
  let listings = [];
  Object.entries = (holder) => {
    const members = entries(holder);
    if (Object.getPrototypeOf(holder) !== Object.prototype) listings?.push([holder, members]);
    return members;
  };

  return (app) => {
    Object.entries = entries;
    const guardedCells = new Set();
    // A later SDK freezes its instances, and has checks of its own.
    for (const [instance, members] of listings.filter(([it]) => !Object.isFrozen(it))) {
      const parts = members.map(([, it]) => it).filter((it) => it?.declared && it.place >= 0);
      for (const cell of parts.filter((it) => it.declared.layout && it.update)) {
        guardedCells.add(Object.getPrototypeOf(cell));
      }
      const methods = parts.filter((it) => it.handler && app.methods[it.place] === it.handler);
      guardPrivateFields(app, instance, methods);
    }
    for (const prototype of guardedCells) prototype.update = update;
    listings = undefined;
  };

  function update(change) {
    const stored = this.get();
    const value = change(stored);
    if (value === undefined && stored !== undefined && forgetsToReturn(String(change))) {
      throw new TypeError("`update` got nothing back: return the new value, or `take` it to clear it");
    }
    this.set(value);
    return value;
  }

  // Such an app may rightly clear a cell with `undefined`, so only a certain mistake counts: a function
  // that takes the value, and whose body is a block with no `return`. A bound function hides its body.
  function forgetsToReturn(source) {
    const isBlock = /^(function[\w$ ]*\([^()]+\)|\([^()]+\) =>) \{/.test(source);
    return isBlock && !/\breturn\b|\[native code\]/.test(source);
  }

  function guardPrivateFields(app, instance, methods) {
    const writes = methods.filter((it) => !it.declared.readOnly);
    const fields = writes.length > 0 ? privateFields(instance) : [];
    if (fields.every(([, value]) => typeof value === "function")) return;
    const isAsLoaded = fields.map(([, value]) => comparerWith(value));
    for (const { place, handler } of writes) {
      app.methods[place] = (...given) => {
        const result = handler(...given);
        privateFields(instance).forEach(([name, value], nth) => {
          if (!isAsLoaded[nth](value)) {
            throw new TypeError(`this change of \`${name}\` would be forgotten: make it a cell`);
          }
        });
        return result;
      };
    }
  }

  function privateFields(instance) {
    const fields = __roost.privateFields(instance);
    for (let it = instance.constructor; it instanceof Function; it = Object.getPrototypeOf(it)) {
      fields.push(...__roost.privateFields(it));
    }
    return fields;
  }

  // Every write pays for the comparison, so it never looks at what a constant holds.
  function comparerWith(loaded) {
    const measure = measureFor(loaded);
    const measured = measure(loaded);
    return (value) => Object.is(value, loaded) && Object.is(measure(value), measured);
  }

  function measureFor(loaded) {
    if (loaded instanceof Date) return (it) => it.getTime();
    if (loaded instanceof Map || loaded instanceof Set) return (it) => it.size;
    if (Array.isArray(loaded) || ArrayBuffer.isView(loaded)) return (it) => it.length;
    // To count keys is to list them, which costs nothing only while there are none.
    const countKeys = (it) => Object.keys(it).length;
    const isEmpty = typeof loaded === "object" && loaded !== null && countKeys(loaded) === 0;
    return isEmpty ? countKeys : () => 0;
  }
})();
