// Code that must be stopped or contained, for the tests in `crates/roost-sandbox`. They find each
// line that a stack must name by its comment.

import { app, cell, Refusal, read, t, write } from "roost-sdk";

let calls = 0; // roost-scratch: calls, kept
const kept: unknown[] = [];
const view = new DataView(new ArrayBuffer(256 * 1025));

const hidden = new (class {
  #count = 0;
  next = () => this.#count++;
})();

function descend(depth: number): number {
  return descend(depth + 1) + 1; // recursion
}

// It makes no call, so a stack can name only the line where it starts.
function spinInTry(/* caught_loop */): never {
  for (;;) {
    try {
      for (;;) calls++;
    } catch {}
  }
}

const runaways: Record<string, () => unknown> = {
  loop() {
    calls = Date.now();
    for (;;) calls++; // loop
  },
  caught_loop: spinInTry,
  regex: () => /^(a+)+$/.test(`${"a".repeat(60)}b`), // regex
  search: () => "a".repeat(400_000).indexOf(`${"a".repeat(40_000)}b`), // search
  sort: () => new Float64Array(2_000_000).fill(1, 0, 900_000).sort().reverse().sort().sort(), // sort
  bigint: () => (7n ** 300_000n).toString().length, // bigint
  copies() {
    const bytes = new Uint8Array(8 << 20);
    for (;;) bytes.copyWithin(1, 0); // copies
  },
  recursion: () => descend(0),
  nesting: () => JSON.parse("[".repeat(100_000)), // nesting
  groups: () => new RegExp("(?:".repeat(100_000)), // groups
  large_buffers() {
    for (;;) kept.push(new Uint8Array(1 << 20)); // large_buffers
  },
  one_buffer: () => new Uint8Array(1 << 30), // one_buffer
  small_objects() {
    for (let chain = {}; ; ) chain = Object.freeze({ chain }); // small_objects
  },
};

export class Mistakes {
  count = cell(t.int(), 0);
  anything = cell(t.json(), null);

  run_away = write({ args: { name: t.string() } }, ({ name }) => {
    this.count.set(99);
    if (name !== "doubling") return runaways[name]?.();
    let doubled: never[] = [];
    for (let level = 0; level < 60; level++) doubled = [doubled, doubled] as never[];
    return this.anything.set(doubled); // doubling
  });

  /** Changes memory in every way that it can, and returns what it found there. */
  litter = write({ args: { bytes: t.int() } }, ({ bytes }) => {
    const found = [calls++, hidden.next(), kept.length, "leak" in globalThis, "leak" in []];
    kept.push(
      new Uint8Array(bytes).fill(7),
      "x".repeat(bytes % 5000),
      new URL(`http://a/${bytes}`),
    );
    // Some of these lie across the end of a card, and nothing else touches the next card.
    for (let nth = 0; nth < 256; nth++) view.setFloat64(nth * 1025, Math.PI);
    Object.assign(globalThis, { leak: new Map([[bytes, Math.random()]]) });
    Object.assign(Array.prototype, { leak: crypto.randomUUID() });
    return [...found, this.count.get()];
  });

  depth = read({}, () => {
    let depth = 0;
    const down = (): number => ++depth + down();
    try {
      down();
    } catch {}
    return depth;
  });

  random = write({}, () => [
    Math.random(),
    crypto.randomUUID(),
    crypto.getRandomValues(new Uint32Array(4)).join(),
  ]);
  date = write({}, () => [Date.now(), new Date().getTimezoneOffset()]);
  read_time = read({}, () => new Date().getFullYear());
  read_random = read({}, () => Math.random());

  unawaited = write({}, () => {
    const check = async () => {
      throw new Error("nobody would hear this");
    };
    check();
    this.count.set(1);
  });
  microtask = write({}, () => queueMicrotask(() => this.count.set(1)));
  unthrown = write({}, () => {
    this.count.set(1);
    return new Refusal("taken");
  });
  timeout = write({}, () => void setTimeout(() => {}, 1));
}

export default app({ classes: { mistakes: Mistakes } });
