// What a writing method can do besides change its state. All of it commits with the turn's writes, or
// not at all. The turn's time is `Date.now()`, which stands still until the turn ends.

import type { Effect } from "./effect.js";
import { host, type TurnFacts } from "./host.js";
import { type Callable, type Callback, later, type Method, type Topic } from "./methods.js";
import { type ArgumentList, type Class, type Signatures, stub } from "./stub.js";

/** The methods whose result is a `Reply`. Each sends a message. */
export type Mailbox<C extends Class, Reply = unknown, Started = void> = {
  [Name in keyof Signatures<C>]: Signatures<C>[Name] extends { args: infer Args; result: Reply }
    ? (...args: ArgumentList<Args>) => Started
    : never;
};

export interface Turn extends TurnFacts {
  /** Calls a method of this object once, no earlier than `at`. Replaces any timer of the same name. */
  setTimer<Args>(
    name: string,
    at: number,
    method: Method<Args, unknown>,
    ...args: ArgumentList<NoInfer<Args>>
  ): void;

  cancelTimer(name: string): void;

  /** Calls another object: once, and in order with this object's other messages to it. */
  send<C extends Class>(to: C, id: string): Mailbox<C>;

  /**
   * Like `send`, and `then` receives the result or the refusal, with `context` as its arguments. If
   * `then` has `returns`, it answers the caller, and the method must return what this gives.
   */
  ask<C extends Class, Context, Reply, Started>(
    to: C,
    id: string,
    then: Callback<Context, Reply, Started>,
    ...context: ArgumentList<NoInfer<Context>>
  ): Mailbox<C, Reply, Started>;

  /** Runs the effect at least once, after this turn is durable. */
  run<Args>(effect: Effect<Args, unknown>, args: NoInfer<Args>): void;

  /** The same, and `then` receives the result once, with `context` as its arguments. It too may answer. */
  run<Args, Result, Context, Started>(
    effect: Effect<Args, Result>,
    args: NoInfer<Args>,
    then: Callback<Context, NoInfer<Result>, Started>,
    ...context: ArgumentList<NoInfer<Context>>
  ): Started;

  /** Tells those who are listening, once all that this turn has seen is durable. It may be lost. */
  broadcast<Event>(topic: Topic<unknown, Event>, event: NoInfer<Event>): void;

  /** Keeps the turn's changes, drops its result, and has the client's call run again shortly. */
  postpone(): void;

  /** Drops the object's state and timers. Its messages and effects still go out. */
  delete(): void;
}

const started = (then?: Callable) => (then?.declared.answers ? later : undefined);

/** One object serves every turn, since the host knows which is running. */
export const turn: Turn = {
  get id() {
    return host.fact("id");
  },
  get tenant() {
    return host.fact("tenant");
  },
  get caller() {
    return host.fact("caller");
  },
  get claims() {
    return host.fact("claims");
  },
  get version() {
    return host.fact("version");
  },
  get uniqueName() {
    return host.fact("uniqueName");
  },
  get lives() {
    return host.fact("lives");
  },
  get restoredFrom() {
    return host.fact("restoredFrom");
  },
  setTimer: (name: string, at: number, method: Callable, args: unknown = {}) =>
    host.setTimer(name, at, method.place, args),
  cancelTimer: (name) => host.cancelTimer(name),
  send: (to, id) => stub(to, (method, args) => host.send(method, id, args)),
  ask: <Stub>(to: Class, id: string, then: Callable, context: unknown = {}) =>
    stub<Stub>(to, (method, args) => {
      host.send(method, id, args, then.place, context);
      return started(then);
    }),
  run: (effect: Callable, args: unknown, then?: Callable, context: unknown = {}) => {
    host.run(effect.place, args, then?.place, context);
    return started(then);
  },
  broadcast: (topic, event) => host.broadcast(topic.place, event),
  postpone: () => host.postpone(),
  delete: () => host.deleteObject(),
};
