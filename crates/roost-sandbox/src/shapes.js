// Objects that keep the shapes of closures, iterators and their results in the image, as `keep_shapes` does
// for the types of the app.

(() => {
  const kept = [];
  const keep = (prototype, ...properties) => {
    for (let count = 0; count <= properties.length; count++) {
      kept.push(Object.create(prototype, Object.fromEntries(properties.slice(0, count))));
    }
  };
  const plain = (name) => [name, { writable: true, enumerable: true, configurable: true }];
  const fixed = (name) => [name, { configurable: true }];
  const { getPrototypeOf } = Object;
  keep(Object.prototype, plain("value"), plain("done"));
  keep(Function.prototype, fixed("length"), fixed("name"));
  for (const sample of [[].values(), new Set(), new Map(), Promise.resolve()]) {
    keep(getPrototypeOf(sample));
  }
  return kept;
})();
