// Fails the turns in which an app that carries the SDK of 0.3.0 would lose data in silence.
// The host runs this before each bundle, and calls the result once the bundle has run.

(() => {
  // Large constants would otherwise use up a turn's time. Past this, only sizes are compared.
  const MAX_WATCHED_VALUES = 4096;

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
    if (value === undefined && stored !== undefined) {
      const isChangedInPlace = JSON.stringify(stored) !== JSON.stringify(this.get());
      if (!meansToClear(String(change), isChangedInPlace)) {
        throw new TypeError("`update` got nothing back: return the new value, or `take` it to clear it");
      }
    }
    this.set(value);
    return value;
  }

  // Such an app may rightly clear a cell with `undefined`, so only its source tells that from a missing
  // `return`. The bundler spells it `void 0`, and starts each statement on a line, indented by its depth.
  function meansToClear(source, isChangedInPlace) {
    if (!/(=>|return|[?:|]) void 0/.test(source)) return false;
    const [head, ...body] = source.split("\n");
    if (!/(=>|\)) \{$/.test(head)) return true;
    const indent = /^ */.exec(body[0])[0];
    const last = body.findLast((line) => /^ *(?=[\w$])/.exec(line)?.[0] === indent);
    return /^ *return /.test(last) || (!isChangedInPlace && source.includes("return void 0"));
  }

  function guardPrivateFields(app, instance, methods) {
    const writes = methods.filter((it) => !it.declared.readOnly);
    const fields = writes.length > 0 ? privateFields(instance) : [];
    if (fields.every(([, value]) => typeof value === "function")) return;
    const asLoaded = fields.map(([, value]) => valuesIn(value));
    for (const { place, handler } of writes) {
      app.methods[place] = (...given) => {
        const result = handler(...given);
        privateFields(instance).forEach(([name, value], nth) => {
          if (!areSame(valuesIn(value), asLoaded[nth])) {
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

  // The value, and all that it holds at any depth.
  function valuesIn(root) {
    const [values, seen] = [[root], new Set()];
    for (const value of values) {
      if (typeof value !== "object" || value === null || seen.has(value)) continue;
      seen.add(value);
      for (const part of partsOf(value)) {
        if (values.push(part) > MAX_WATCHED_VALUES) break;
      }
    }
    return values;
  }

  // Its size comes first. No getter is run.
  function* partsOf(value) {
    if (value instanceof Date) {
      yield value.getTime();
    } else if (value instanceof Map) {
      yield value.size;
      for (const entry of value) yield* entry;
    } else if (value instanceof Set || Array.isArray(value) || value.BYTES_PER_ELEMENT) {
      yield value.size ?? value.length;
      yield* value;
    } else {
      const names = Object.keys(value);
      yield names.length;
      for (const name of names) yield* [name, Object.getOwnPropertyDescriptor(value, name).value];
      for (const [, field] of __roost.privateFields(value)) yield field;
    }
  }

  function areSame(values, others) {
    return values.length === others.length && values.every((it, nth) => Object.is(it, others[nth]));
  }
})();
