// Tests an app with no cluster, under any test runner. The app runs in the real sandbox, in the same
// `World` as Rust classes do: time moves only when the test moves it, messages arrive before the call
// that sent them returns, and effects wait for the test to answer them.

import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { App } from "../app.js";
import type { Effect } from "../effect.js";
import type { Claims } from "../host.js";
import type { ArgumentList, Class, Remote, Signatures } from "../stub.js";
import { bundle } from "./bundle.js";
import { send } from "./world-process.js";

/** An effect whose result the test decides. */
export interface StartedEffect<Args, Result> {
  args: Args;
  succeed(output: Result): Promise<void>;
  /** Ends it as if all of its attempts had failed. */
  giveUp(): Promise<void>;
}

/** A message, a timer, a callback or an effect whose last try failed. */
export interface FailedWork {
  class: string;
  id: string;
  kind: string;
  /** Of the method or the effect. */
  name: string;
  cause: string;
  error: string;
  tries: number;
  retry(): Promise<void>;
  discard(): Promise<void>;
}

/** A result as a client gets it, where an optional value that is left out may be null. */
type AsJson<T> = T extends undefined ? T | null : { [At in keyof T]: AsJson<T[At]> };

export type TestObject<C extends Class> = {
  [Name in keyof Remote<C>]: Remote<C>[Name] extends (...args: infer Args) => Promise<infer Result>
    ? (...args: Args) => Promise<AsJson<Result>>
    : never;
};

/** What a route sees of where its request came in: `test` and 127.0.0.1 by default. */
export interface Arrival {
  site?: string;
  clientAddress?: string;
}

type ClassName<A extends App> = keyof A["classes"] & string;

type MethodName<C extends Class> = keyof Signatures<C> & string;
type EventOf<Signature> = Signature extends { result: { events: (infer E)[] } } ? AsJson<E> : never;
type ArgumentsOf<Signature> = Signature extends { args: infer Args } ? ArgumentList<Args> : never;

type Progress<Result> = { result: Result } | { waiting: number };

type Details = object | Promise<object>;

let worlds = 0;
/** Each wakes a call that waits for its callback, once the test has done something more. */
const waitingCalls: (() => void)[] = [];

/** An app's objects in memory, called as a server unless `user` says otherwise. */
export class World<A extends App> {
  readonly #identity: { world: number; user?: string; claims?: Claims };

  private constructor(world: number, user?: string, claims?: Claims) {
    this.#identity = { world, user, claims };
  }

  /** `entry` is the path of the file whose default export is the app. */
  static async create<A extends App>(entry: string): Promise<World<A>> {
    return new World<A>(++worlds).deploy<A>(entry);
  }

  /** Replaces the code and keeps the objects. It rejects if a cluster would refuse the new code. */
  async deploy<Next extends App>(entry: string): Promise<World<Next>> {
    const folder = await mkdtemp(join(tmpdir(), "roost-world-"));
    try {
      await bundle(entry, folder);
      await this.#send("deploy", { folder });
    } finally {
      await rm(folder, { recursive: true });
    }
    return new World(this.#identity.world, this.#identity.user, this.#identity.claims);
  }

  /** The same world, as that user sees it. */
  user(name: string, claims?: Claims): World<A> {
    return new World(this.#identity.world, name, claims);
  }

  /** The same world, as someone with no token sees it. */
  visitor(): World<A> {
    return this.user("");
  }

  /**
   * A call that is refused or fails rejects with a `Problem`. One that an effect's callback answers
   * settles once the test has ended that effect.
   */
  object<Name extends ClassName<A>>(name: Name, id: string): TestObject<A["classes"][Name]> {
    const call = (method: string, args: unknown = {}) =>
      this.#untilAnswered("call", { class: name, id, method, args: JSON.stringify(args) });
    // With a method `then`, the object would be taken for a promise.
    const get = (_: object, method: string | symbol) =>
      typeof method === "string" && method !== "then" ? call.bind(null, method) : undefined;
    return new Proxy({}, { get }) as never;
  }

  /** Listens to a topic. `take` gives the events that have come since its last call. */
  async listen<Name extends ClassName<A>, Topic extends MethodName<A["classes"][Name]>>(
    name: Name,
    id: string,
    topic: Topic,
  ): Promise<{ take(): Promise<EventOf<Signatures<A["classes"][Name]>[Topic]>[]> }> {
    const listener = await this.#send("listen", { class: name, id, method: topic, args: "{}" });
    return { take: () => this.#send("takeEvents", { listener }) };
  }

  /** Connects a visitor through a method that has `onLeave`. */
  async attend<Name extends ClassName<A>, Join extends MethodName<A["classes"][Name]>>(
    name: Name,
    id: string,
    method: Join,
    ...[args]: ArgumentsOf<Signatures<A["classes"][Name]>[Join]>
  ): Promise<{ leave(): Promise<void> }> {
    const join = { class: name, id, method, args: JSON.stringify(args ?? {}) };
    const attendance = await this.#send("attend", join);
    return { leave: () => this.#send("leave", { attendance }) };
  }

  /**
   * Sends a request to the app's routes. Idempotency keys are not modelled, and `fetch` fails. If an
   * effect's callback answers one of its calls, it settles once the test has ended that effect.
   */
  async request(path: string, init?: RequestInit & Arrival): Promise<Response> {
    const request = new Request(new URL(path, "http://localhost"), init);
    const { body, ...head } = await this.#untilAnswered<ResponseInit & { body: number[] }>(
      "request",
      request.arrayBuffer().then((bytes) => ({
        method: request.method,
        url: request.url,
        site: init?.site ?? "test",
        address: init?.clientAddress ?? "127.0.0.1",
        headers: [...request.headers],
        body: [...new Uint8Array(bytes)],
      })),
    );
    return new Response(body.length > 0 ? new Uint8Array(body) : null, head);
  }

  /** For the routes of this world. */
  setSecret(name: string, value: string): Promise<void> {
    return this.#send("setSecret", { name, value });
  }

  now(): Promise<number> {
    return this.#send("now");
  }

  /** Moves the clock on, running each timer and expiry at its own time. */
  advance(milliseconds: number): Promise<void> {
    return this.#send("advance", { milliseconds });
  }

  /** Removes and returns the oldest waiting effect of this kind. Its handler does not run. */
  async takeEffect<Args, Result>({
    name,
  }: Effect<Args, Result>): Promise<StartedEffect<Args, Result> | undefined> {
    const taken = await this.#send<{ effect: number; args: Args } | null>("takeEffect", { name });
    if (!taken) return undefined;
    const { effect, args } = taken;
    return {
      args,
      succeed: (output) => this.#send("succeed", { effect, output: output ?? null }),
      giveUp: () => this.#send("giveUp", { effect }),
    };
  }

  /** Oldest first, as `roost failed list` shows it. */
  async failed(): Promise<FailedWork[]> {
    const all = await this.#send<(FailedWork & { work: number })[]>("failed");
    return all.map(({ work, ...facts }) => ({
      ...facts,
      retry: () => this.#send("retry", { work }),
      discard: () => this.#send("discard", { work }),
    }));
  }

  /** Whether the object has been written, and not deleted since. */
  exists(name: ClassName<A>, id: string): Promise<boolean> {
    return this.#send("exists", { class: name, id });
  }

  /** Deletes the object, as a server can over HTTP. */
  delete(name: ClassName<A>, id: string): Promise<void> {
    return this.#send("delete", { class: name, id });
  }

  /** Lets later code leave out a class, a field or a property, as `roost retire` does. */
  retire(path: string): Promise<void> {
    return this.#send("retire", { path });
  }

  /** Rejects if a timer or a callback is still failing, and `failed` never showed it. */
  close(): Promise<void> {
    return this.#send("close");
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  async #untilAnswered<Result>(kind: "call" | "request", details: Details): Promise<Result> {
    const command = kind === "call" ? "answer" : "response";
    let asked = this.#send<Progress<Result>>(kind, details);
    for (;;) {
      const nextStep = new Promise<void>((wake) => waitingCalls.push(wake));
      const progress = await asked;
      if ("result" in progress) return progress.result;
      await nextStep;
      asked = send({ ...this.#identity, command, [kind]: progress.waiting });
    }
  }

  #send<Result>(command: string, details: Details = {}): Promise<Result> {
    const sent = send<Result>(
      Promise.resolve(details).then((it) => ({ ...this.#identity, command, ...it })),
    );
    for (const wake of waitingCalls.splice(0)) wake();
    return sent;
  }
}
