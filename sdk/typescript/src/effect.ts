// Work in the outside world, which a turn records and a handler later performs.

import { host } from "./host.js";
import { Callable } from "./methods.js";
import type {
  Input,
  Members,
  NoMembers,
  ObjectInput,
  ObjectOutput,
  Output,
  Type,
} from "./types.js";

export class Effect<Args, Result> extends Callable {
  declare readonly performs: (args: Args) => Result;
  readonly name: string;

  constructor(options: EffectOptions<Members>, handler: (...parameters: never[]) => unknown) {
    // JSON would turn a NaN or an infinity into null, which means the default. The host refuses zero.
    const timeoutMs = Number.isFinite(options.timeoutMs ?? 0) ? options.timeoutMs : 0;
    super({ ...options, timeoutMs }, handler);
    this.name = options.name;
  }
}

export interface EffectOptions<M extends Members> {
  /** Effects that are waiting are stored under it. */
  name: string;
  args?: M;
  /** After the handler has thrown this many times, the callback hears that it failed. Ten by default, and `Infinity` never gives up. */
  maxAttempts?: number;
  /** An attempt that takes longer is dropped, as if it had thrown. 10 s by default, and 15 minutes at most. */
  timeoutMs?: number;
  /** Each node runs at most this many attempts at once. The others wait, oldest first. */
  maxAtOnce?: number;
  /** Each node begins at most this many in any second, evenly spaced. */
  maxPerSecond?: number;
}

export interface Attempt {
  /** The same in every attempt at one effect. Pass it on, so that the service can ignore repeats. */
  key: string;
}

/** To throw means "try again". Return a final answer, such as a declined card, as the result. */
export function effect<R extends Type, M extends Members = NoMembers>(
  options: EffectOptions<M> & { returns: R },
  handler: (args: ObjectOutput<M>, attempt: Attempt) => Promise<Input<R>>,
): Effect<ObjectInput<M>, Output<R>>;
export function effect<M extends Members = NoMembers>(
  options: EffectOptions<M>,
  handler: (args: ObjectOutput<M>, attempt: Attempt) => Promise<void>,
): Effect<ObjectInput<M>, null>;
export function effect(options: EffectOptions<Members>, handler: (...all: never[]) => unknown) {
  return new Effect<unknown, never>(options, handler);
}

/**
 * The value that `roost secret set` has given the name. Only an effect or a route may ask. If it is not
 * set, the route fails, or the effect is kept until it is.
 */
export function secret(name: string): string {
  return host.secret(name);
}
