// One declaration gives a value its static type, its check and its stored shape. The declarations are
// plain data: the host does all the checking, so a gateway needs no app code to refuse a call.

/** What the host reads. `crates/roost-sandbox/src/types/mod.rs` has the other side. */
export interface Declaration {
  readonly kind: string;
  readonly [option: string]: unknown;
}

/** Code reads an `Out` and may write an `In`. They differ where a property has a default. */
export interface Type<Out = unknown, In = Out> extends Declaration {
  /** Only for the compiler: it is never set. */
  readonly types?: { readonly out: Out; readonly in: In };
}

export type Output<T extends Type> = NonNullable<T["types"]>["out"];
export type Input<T extends Type> = NonNullable<T["types"]>["in"];

export type Members = Readonly<Record<string, Type>>;
export type NoMembers = Record<never, never>;

type Flat<T> = { [Name in keyof T]: T[Name] } & {};
type WithOptionalKeys<T> = Flat<
  { [Name in keyof T as undefined extends T[Name] ? never : Name]: T[Name] } & {
    [Name in keyof T as undefined extends T[Name] ? Name : never]?: T[Name];
  }
>;
type Outputs<T> = { -readonly [At in keyof T]: T[At] extends Type ? Output<T[At]> : never };
type Inputs<T> = { -readonly [At in keyof T]: T[At] extends Type ? Input<T[At]> : never };

export type ObjectOutput<M extends Members> = WithOptionalKeys<Outputs<M>>;
export type ObjectInput<M extends Members> = WithOptionalKeys<Inputs<M>>;

type Variants = Readonly<Record<string, Members>>;
type UnionOutput<Tag extends string, V extends Variants> = {
  [Name in keyof V]: Flat<Record<Tag, Name> & ObjectOutput<V[Name]>>;
}[keyof V];
type UnionInput<Tag extends string, V extends Variants> = {
  [Name in keyof V]: Flat<Record<Tag, Name> & ObjectInput<V[Name]>>;
}[keyof V];

export type Json = null | boolean | number | string | Json[] | { [name: string]: Json };

/** Both ends are allowed. They bind arguments and writes, but not rows or work that are stored already. */
export interface Bounds {
  min?: number;
  max?: number;
}

export interface IntOptions extends Bounds {
  /** The Rust type to store it as, for data that a Rust class has written. The default is `i64`. */
  width?: "u8" | "u16" | "u32" | "u64" | "i8" | "i16" | "i32" | "i64";
}

/** Entries of a list that follow each other. The marks let a follower see that the list was replaced. */
export interface ListPage<Item> {
  length: number;
  previous: number;
  entries: { position: number; mark: number; value: Item }[];
}

/** The type of what `whole` has under `name`. */
function typeOfPart(type: Declaration, whole: object, name: string): Declaration | undefined {
  type Listed = ReturnType<typeof listed>;
  if (type.kind === "tuple") return (type.items as Type[])[Number(name)];
  const variants = type.variants as { name: string; members: Listed }[] | undefined;
  const variant = variants?.find((it) => it.name === Reflect.get(whole, type.tag as string));
  const members = variant?.members ?? (type.members as Listed | undefined);
  return members?.find((it) => it.name === name)?.value ?? ((type.item ?? type.value) as Type);
}

/**
 * @internal An initial value or a default reaches the host as JSON, which would drop an optional part
 * that is undefined. This makes each of those null, and refuses what JSON would change.
 */
export function withNulls(type: Declaration | undefined, value: unknown): unknown {
  if (type?.kind === "optional") return withNulls(type.value as Type, value) ?? null;
  if (type?.kind === "with_default") return withNulls(type.value as Type, value);
  if (
    value instanceof Map ||
    value instanceof Set ||
    (typeof value === "number" && !Number.isFinite(value))
  ) {
    throw new TypeError(`an initial value or a default cannot hold ${value}`);
  }
  if (typeof value !== "object" || value === null) return value;
  const part = (name: string, it: unknown) => withNulls(type && typeOfPart(type, value, name), it);
  if (Array.isArray(value)) return value.map((it, nth) => part(String(nth), it));
  if (typeof Reflect.get(value, "toJSON") === "function") return value;
  return Object.fromEntries(Object.entries(value).map(([name, it]) => [name, part(name, it)]));
}

const listed = (members: Members) =>
  Object.entries(members).map(([name, value]) => ({ name, value }));

export const t = {
  boolean: (): Type<boolean> => ({ kind: "boolean" }),

  /** A whole number that JavaScript holds exactly: one below 2⁵³ in size. */
  int: (options: IntOptions = {}): Type<number> => ({ kind: "int", ...options }),

  /** A finite number. */
  number: (bounds: Bounds = {}): Type<number> => ({ kind: "number", ...bounds }),

  /** Its length is counted in Unicode code points. */
  string: (length: Bounds = {}): Type<string> => ({ kind: "string", ...length }),

  /** One of these strings. */
  enum: <const Word extends string>(...words: Word[]): Type<Word> => ({ kind: "enum", words }),

  /** Any JSON value. The properties of its objects come back sorted by name. */
  json: (): Type<Json> => ({ kind: "json" }),

  /** It may be left out. JSON has `null` for that, and code sees `undefined`. */
  optional: <T extends Type>(
    value: T,
  ): Type<Output<T> | undefined, Input<T> | undefined | null> => ({
    kind: "optional",
    value,
  }),

  /**
   * A property that reads as `fallback` where it is left out, as in rows that are older than it.
   * If its type is optional, one that is there as `undefined` is not left out: it is stored as null.
   */
  withDefault: <T extends Type>(
    value: T,
    fallback: Input<T>,
  ): Type<Output<T>, Input<T> | undefined> => ({
    kind: "with_default",
    value,
    fallback: withNulls(value, fallback),
  }),

  array: <T extends Type>(
    item: T,
    length: Bounds = {},
  ): Type<Output<T>[], readonly Input<T>[]> => ({
    kind: "array",
    item,
    ...length,
  }),

  tuple: <T extends Type[]>(...items: T): Type<Outputs<T>, Inputs<T>> => ({ kind: "tuple", items }),

  /** An object with any names. They come back sorted. */
  record: <T extends Type>(
    value: T,
  ): Type<Record<string, Output<T>>, Record<string, Input<T>>> => ({
    kind: "record",
    value,
  }),

  /** Properties that are not listed are left out when a value is read or written. */
  object: <M extends Members>(members: M): Type<ObjectOutput<M>, ObjectInput<M>> => ({
    kind: "object",
    members: listed(members),
  }),

  /** What a list's `page` gives. */
  page: <T extends Type>(value: T): Type<ListPage<Output<T>>> => {
    const entries = t.array(t.object({ position: t.int(), mark: t.int(), value }));
    return { kind: "object", members: listed({ length: t.int(), previous: t.int(), entries }) };
  },

  /** One of several objects. Its property `tag` names which. */
  union: <const Tag extends string, V extends Variants>(
    tag: Tag,
    variants: V,
  ): Type<UnionOutput<Tag, V>, UnionInput<Tag, V>> => ({
    kind: "union",
    tag,
    variants: Object.entries(variants).map(([name, it]) => ({ name, members: listed(it) })),
  }),
};
