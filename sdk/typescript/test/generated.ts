// Types and their values, made from a seed.

import type { Json } from "roost-sdk";

export interface Generated {
  /** The declaration, as an app would write it. */
  code: string;
  /** A value as a client gets it: every member is there, and an optional one may be null. */
  value(): Json;
}

/** One type in two releases. Its values are of the newer, which has one more member somewhere. */
export interface Grown extends Generated {
  olderCode: string;
}

const misencoded = (name: string) => Buffer.from(name).toString("latin1");
const NAMES = [
  ...["José", "王伟", "🎫"].flatMap((name) => [name, misencoded(name)]),
  ...["a", "", "a\0b", "0", "-0", "07", "4294967295", "length", "then", "toJSON"],
  ...["__proto__", "constructor", "toString", "valueOf"],
];
const INTEGERS = [0, -1, 2 ** 31, -(2 ** 31), 2 ** 53 - 1, 1 - 2 ** 53];
const NUMBERS = [...INTEGERS, 0.1 + 0.2, -1e21, Number.MIN_VALUE, Number.MAX_VALUE];

export class Generator {
  #state: number;

  constructor(seed: number) {
    this.#state = seed;
  }

  type(depth: number): Generated {
    const leaf = (code: string, values: Json[]) => () => ({
      code,
      value: () => this.#pick(values),
    });
    const leaves = [
      leaf("t.boolean()", [true, false]),
      leaf("t.int()", INTEGERS),
      leaf("t.number()", NUMBERS),
      leaf("t.string()", NAMES),
      leaf(`t.enum(...${JSON.stringify(NAMES)})`, NAMES),
      () => ({ code: "t.json()", value: () => this.type(1).value() }),
    ];
    let type = depth === 0 || this.#below(5) === 0 ? this.#pick(leaves)() : this.#whole(depth - 1);
    for (let wrappers = this.#below(4); wrappers > 0; wrappers--) type = this.#wrapped(type);
    return type;
  }

  grown(depth: number): Grown {
    const beside = this.#members(0);
    const members = beside.code.slice(1, -1).trim();
    const object = (more: string) => `{ ${[members, more].filter(Boolean)} }`;
    if (depth === 0) {
      const added = this.#wrapped(this.type(1));
      return {
        code: `t.object(${object(`added: ${added.code}`)})`,
        olderCode: `t.object(${beside.code})`,
        value: () => ({ ...beside.value(), added: added.value() }),
      };
    }
    const { code, olderCode, value } = this.grown(depth - 1);
    const [around, whole] = this.#pick<[(inner: string) => string, () => Json]>([
      [(it) => `t.optional(${it})`, value],
      [(it) => `t.array(${it})`, () => [value(), value()]],
      [(it) => `t.tuple(t.int(), ${it})`, () => [1, value()]],
      [(it) => `t.record(${it})`, () => ({ added: value(), other: value() })],
      [
        (it) => `t.object(${object(`inner: ${it}`)})`,
        () => ({ ...beside.value(), inner: value() }),
      ],
      [
        (it) => `t.union("é", { one: { added: t.int() }, other: { inner: ${it} } })`,
        (): Json =>
          this.#below(4) === 0 ? { é: "one", added: 1 } : { é: "other", inner: value() },
      ],
    ]);
    return { code: around(code), olderCode: around(olderCode), value: whole };
  }

  #wrapped({ code, value }: Generated): Generated {
    return this.#below(2) === 0
      ? { code: `t.optional(${code})`, value: () => (this.#below(3) === 0 ? null : value()) }
      : { code: `t.withDefault(${code}, ${literal(value())})`, value };
  }

  #whole(depth: number): Generated {
    const [first, second] = [this.type(depth), this.type(depth)];
    const [one, other] = [this.#members(depth), this.#members(depth)];
    return this.#pick<Generated>([
      { code: `t.array(${first.code})`, value: () => this.#names().map(first.value) },
      {
        code: `t.tuple(${first.code}, ${second.code})`,
        value: () => [first.value(), second.value()],
      },
      {
        code: `t.record(${first.code})`,
        value: () => Object.fromEntries(this.#names().map((name) => [name, first.value()])),
      },
      { code: `t.object(${one.code})`, value: one.value },
      {
        code: `t.union("é", { one: ${one.code}, other: ${other.code} })`,
        value: () =>
          this.#below(2) === 0 ? { é: "one", ...one.value() } : { é: "other", ...other.value() },
      },
    ]);
  }

  #members(depth: number) {
    const members = this.#names().map((name) => ({ name, ...this.type(depth) }));
    return {
      code: `{ ${members.map(({ name, code }) => `[${JSON.stringify(name)}]: ${code}`)} }`,
      value: () => Object.fromEntries(members.map(({ name, value }) => [name, value()])),
    };
  }

  /** They are neighbours in the list, so a name often meets its misencoded form. */
  #names(): string[] {
    const first = this.#below(NAMES.length);
    return NAMES.slice(first, first + this.#below(4));
  }

  #pick<T>(choices: T[]): T {
    return choices[this.#below(choices.length)] as T;
  }

  #below(limit: number): number {
    this.#state = (Math.imul(this.#state, 1664525) + 1013904223) >>> 0;
    return Math.floor((this.#state / 2 ** 32) * limit);
  }
}

/** Code for the value. In an object literal, `__proto__` would not be a member. */
export function literal(value: Json): string {
  return `JSON.parse(${JSON.stringify(JSON.stringify(value))})`;
}
