// The parts of a class that are not stored fields: its methods, its migration and its expiry.

import { type RequiredClaims, type TurnFacts, UNLISTED } from "./host.js";
import type { Turn } from "./turn.js";
import {
  type Input,
  type Members,
  type NoMembers,
  type ObjectInput,
  type ObjectOutput,
  type Output,
  type Type,
  t,
} from "./types.js";

/**
 * Throw it to say no. The caller gets the code and the detail, and nothing changes. It is no `Error`,
 * since a sold-out hall refuses most of its calls, and a stack would cost more than the turn.
 */
export class Refusal {
  constructor(
    readonly code: string,
    readonly detail: string = code,
  ) {}

  toString(): string {
    return `Refusal ${this.code}: ${this.detail}`;
  }
}

/** A message's reply or an effect's result. */
export type Outcome<T> = { ok: true; value: T } | { ok: false; code: string; detail: string };

type StringNames<M extends Members> = {
  [Name in keyof M]: Input<M[Name]> extends string ? Name : never;
}[keyof M];

export interface MethodOptions<M extends Members, Code extends string, ReadOnly = false> {
  args?: M;
  /**
   * Servers and other objects, by default. `users` adds every user, `owner` the one whose name starts
   * the id, and `{ user }` the one named by that argument. `internal` admits no request at all.
   * `anyone`, which only `read` takes, needs no token.
   */
  allow?:
    | "servers"
    | "users"
    | "owner"
    | "internal"
    | { user: NoInfer<StringNames<M>> }
    | (ReadOnly extends true ? "anyone" : never);
  /** What a user's token must say besides, such as `{ roles: "gate" }`. */
  claims?: RequiredClaims;
  /** Which calls a node serves first when it cannot serve them all. */
  priority?: "low" | "normal" | "high";
  /** The codes that it may refuse with, for its callers' types. Any other then fails the turn. */
  refusals?: readonly Code[];
  /** How long an idempotency key is remembered: 15 minutes by default, and for ever with `Infinity`. */
  keyLifetimeMs?: number;
  /**
   * For `write`. Clients then attend the method, and do not call it. It runs as a visitor joins, and
   * this internal method runs with the same arguments once they have left. Declare that one first.
   */
  onLeave?: Method<NoInfer<ObjectInput<M>>, unknown>;
  /**
   * For a `write` that needs no arguments. The object with this id is sent it once at each time of the
   * cron expression, such as `0 10 * * FRI`, in a zone such as `America/New_York`.
   */
  schedule?: { cron: string; timeZone: string; id: string };
  doc?: string;
}

type Handler = (...parameters: never[]) => unknown;

export abstract class Callable {
  /** @internal */
  place: number = UNLISTED;
  /** @internal */
  readonly declared: { [option: string]: unknown };
  /** @internal */
  readonly handler: Handler;

  constructor(declared: { args?: Members; [option: string]: unknown }, handler: Handler) {
    this.declared = { returns: t.json(), ...declared, args: t.object(declared.args ?? {}) };
    this.handler = handler;
    if ("onLeave" in declared && !declared.onLeave) {
      throw new TypeError("declare a method before the one that names it as `onLeave`");
    }
  }

  /** @internal How the description of another method names this one. */
  toJSON(): number {
    return this.place;
  }
}

export class Method<Args, Result, Code = string, ReadOnly = boolean> extends Callable {
  declare readonly signature: { call: (args: Args) => Result; code: Code; readOnly: ReadOnly };
}

/** `Started` is what a turn gets for naming it: a `Later` if it answers. */
export class Callback<Context, Value, Started = void> extends Callable {
  declare readonly receives: (context: Context, value: Value) => Started;
}

/** Stands for what a callback will answer. Return it: the turn commits, and its caller waits. */
export class Later<Result, Code = string> {
  declare readonly answer: { result: Result; code: Code };
}

/** @internal A turn has at most one, so one object serves for all. */
export const later = new Later<never, never>();

/** A turn cannot wait, so its handler may not be `async`. */
type NoPromise<R> = R extends PromiseLike<unknown> ? never : R;

/** What the caller gets of a handler that returns `R`. */
type Answered<R> = R extends Later<infer Result> ? Result : R;
type OrNull<R> = undefined extends R ? Exclude<R, void> | null : R;

/** With `returns`, the result is checked and described to clients. Without, it is any JSON. */
interface DeclareMethod<Extra extends unknown[], ReadOnly> {
  <R extends Type, M extends Members = NoMembers, const Code extends string = string>(
    options: MethodOptions<M, Code, ReadOnly> & { returns: R },
    handler: (args: ObjectOutput<M>, ...extra: Extra) => Input<R> | Later<Input<R>, NoInfer<Code>>,
  ): Method<ObjectInput<M>, Output<R>, Code, ReadOnly>;
  <R, M extends Members = NoMembers, const Code extends string = string>(
    options: MethodOptions<M, Code, ReadOnly>,
    handler: (args: ObjectOutput<M>, ...extra: Extra) => NoPromise<R>,
  ): Method<ObjectInput<M>, OrNull<Answered<R>>, Code, ReadOnly>;
}

/** A method that only reads. It has no clock and no caller, so it can be watched or read from a copy. */
export const read: DeclareMethod<[], true> = (options: object, handler: Handler) =>
  new Method<unknown, never, never, true>({ ...options, readOnly: true }, handler);

/** A method that may write. */
export const write: DeclareMethod<[turn: Turn], false> = (options: object, handler: Handler) =>
  new Method<unknown, never, never, false>({ ...options }, handler);

/** A method that may only read and broadcast. A call of it touches no disk, and a retry may run it again. */
export const transient: DeclareMethod<[turn: Pick<Turn, keyof TurnFacts | "broadcast">], false> = (
  options: object,
  handler: Handler,
) => new Method<unknown, never, never, false>({ ...options, transient: true }, handler);

export class Topic<Out, In = Out> extends Method<NoMembers, { events: Out[] }, never, true> {
  declare readonly takes: (event: In) => void;
}

/** A name under which turns broadcast events. `allow` says who may listen. */
export function topic<T extends Type>(
  event: T,
  options: {
    allow?: "servers" | "users" | "owner" | "anyone";
    claims?: RequiredClaims;
    doc?: string;
  } = {},
): Topic<Output<T>, Input<T>> {
  const returns = t.object({ stream: t.int(), next: t.int(), events: t.array(event) });
  const none = () => ({ stream: 0, next: 0, events: [] });
  return new Topic({ ...options, event, returns, readOnly: true }, none);
}

/**
 * A method that hears how a message or an effect ended. `outcome` is the whole type of a success: one
 * with a property that it lacks is kept as failed work, since that property would be lost.
 */
export function callback<V extends Type, M extends Members = NoMembers>(
  options: { args?: M; outcome: V; returns?: never },
  handler: (args: ObjectOutput<M> & { outcome: Outcome<Output<V>> }, turn: Turn) => void,
): Callback<ObjectInput<M>, Input<V>>;
/**
 * With `returns`, it also answers the caller of the turn that named it. It refuses by returning a
 * `Refusal`, which keeps its changes: they should take back those of the call.
 */
export function callback<
  V extends Type,
  R extends Type,
  M extends Members = NoMembers,
  const Code extends string = string,
>(
  options: { args?: M; outcome: V; returns: R; refusals?: readonly Code[] },
  handler: (
    args: ObjectOutput<M> & { outcome: Outcome<Output<V>> },
    turn: Turn,
  ) => Input<R> | Refusal | Later<Input<R>, NoInfer<Code>>,
): Callback<ObjectInput<M>, Input<V>, Later<Output<R>, Code>>;
export function callback(options: { returns?: Type }, handler: Handler): Callable {
  const { returns = t.json() } = options;
  const answers = options.returns !== undefined;
  return new Callback({ ...options, returns, answers, allow: "internal" }, handler);
}

export class Migration {
  constructor(
    readonly schema: number,
    readonly handler: (from: number) => void,
  ) {}
}

/** Raises the class's schema from 1. `migrate` runs at the start of an older object's next turn. */
export function migration(options: { schema: number }, migrate: (from: number) => void): Migration {
  return new Migration(options.schema, migrate);
}

export class Expiry {
  constructor(readonly milliseconds: number) {}
}

/** Has each object of the class deleted once no turn has written it for this long. */
export function expireAfter(milliseconds: number): Expiry {
  return new Expiry(milliseconds);
}
