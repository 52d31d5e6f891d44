// One object's methods, typed by the description that `roost-types` generates.

import { type Answer, afterDoubt, foreign, RoostError } from "./answer.js";
import { Call, deletion, type Target, targetOf, type Write } from "./call.js";
import { entriesFrom, type ListEntry, type ListPage } from "./follow.js";
import { membersOf } from "./forms.js";
import type { Gateways } from "./gateways.js";
import { optional, optionalText, optionsOf } from "./inputs.js";
import { readJson, writeJson } from "./json.js";
import { type Attendance, attendance, type Events, listener } from "./live.js";
import type { Request } from "./request.js";
import type { Session } from "./session.js";
import { traced } from "./trace.js";
import { type Subject, Watch, type WatchOptions } from "./watch.js";
import type { WatchSockets } from "./watch-sockets.js";

export interface Method {
  args: object;
  result: unknown;
  refusal: string;
  readOnly: boolean;
}

export type Methods<Class> = Record<keyof Class, Method>;

type ReadOnlyName<Class extends Methods<Class>> = {
  [Name in keyof Class & string]: true extends Class[Name]["readOnly"] ? Name : never;
}[keyof Class & string];

/** An integer that is too large for a `number` is given as a `bigint`. */
type Given<Value> = number extends Value
  ? Value | bigint
  : Value extends object
    ? { [Name in keyof Value]: Given<Value[Name]> }
    : Value;

/** The arguments may be left out if none is required. */
type Rest<M extends Method, Options> =
  Record<string, never> extends M["args"]
    ? [args?: Given<M["args"]>, options?: Options]
    : [args: Given<M["args"]>, options?: Options];

type Item<M extends Method> = M["result"] extends ListPage<infer Value> ? Value : unknown;
type EventOf<M extends Method> = M["result"] extends Events<infer Event> ? Event : unknown;

/** A result, or one of the method's own refusals. */
export type Attempt<M extends Method> =
  ({ ok: true } & Answer<M["result"]>) | { ok: false; code: M["refusal"]; detail: string };

interface CallOptions {
  /** Names the call in the nodes' logs, with all that it causes: a `traceparent`, or any 64 characters. */
  trace?: string;
  signal?: AbortSignal;
}

export interface WriteOptions extends CallOptions {
  /** Your own idempotency key, for a write that must apply once even if this program restarts. */
  key?: string;
  /** Where the object is born, if this write creates it. The default is the gateway's site. */
  birthSite?: string;
}

export interface ReadOptions extends CallOptions {
  /** Lets a nearby copy answer: up to two seconds stale, but never behind what this client saw. */
  snapshot?: boolean;
}

export interface Connection {
  gateways: Gateways;
  session: Session;
  sockets: WatchSockets;
}

/** It changes nothing and needs a good token, so it also serves to check one. */
export async function mintId(gateways: Gateways, signal?: AbortSignal): Promise<string> {
  const isSuccess = (body: unknown) => /^[\da-f]{32}@/.test(String(membersOf(body).id));
  const overHttp = () => ({ method: "POST", path: "/v1/ids", isSuccess }) as const;
  return (await gateways.send<{ id: string }>({ overHttp }, signal)).body.id;
}

export class ObjectHandle<Class extends Methods<Class>> {
  readonly #connection: Connection;
  readonly #target: Target;
  readonly id: string;

  constructor(connection: Connection, className: string, id: string) {
    this.#connection = connection;
    this.#target = targetOf(className, id);
    this.id = this.#target.id;
  }

  /** Calls any method. However often it has to be sent, it applies once. A refusal throws. */
  async call<Name extends keyof Class & string>(
    method: Name,
    ...[args, options]: Rest<Class[Name], WriteOptions>
  ): Promise<Answer<Class[Name]["result"]>> {
    const call = new Call(this.#target, method, args);
    return this.#write((write) => call.write(write), options);
  }

  /** Like `call`, but a refusal is returned, with its code typed. */
  async attempt<Name extends keyof Class & string>(
    method: Name,
    ...rest: Rest<Class[Name], WriteOptions>
  ): Promise<Attempt<Class[Name]>> {
    try {
      return { ok: true, ...(await this.call(method, ...rest)) };
    } catch (error) {
      if (!(error instanceof RoostError && error.refused)) throw error;
      return { ok: false, code: error.code, detail: error.detail };
    }
  }

  /** Calls a read-only method. It sees every finished write, unless `snapshot` is set. */
  async read<Name extends ReadOnlyName<Class>>(
    method: Name,
    ...[args, options]: Rest<Class[Name], ReadOptions>
  ): Promise<Answer<Class[Name]["result"]>> {
    const { snapshot, signal, trace } = optionsOf(options);
    const call = new Call(this.#target, method, args);
    return this.#read(call, optional("snapshot", "boolean", snapshot) ?? false, signal, trace);
  }

  /**
   * Yields a read-only method's answer now and after changes, until the loop ends or `signal`
   * aborts. It outlasts lost connections, and throws only errors that no retry would mend.
   */
  watch<Name extends ReadOnlyName<Class>>(
    method: Name,
    ...[args, options]: Rest<Class[Name], WatchOptions>
  ): AsyncGenerator<Answer<Class[Name]["result"]>, void> {
    return this.#watch(new Call(this.#target, method, args), options).answers();
  }

  /**
   * Yields a list's entries, each once and in order, through a method that returns its pages. They
   * begin at the argument `from`, or 0. A negative one counts back from the end. It ends as a watch
   * does, or throws `list_replaced` if a delete or a restore has taken away what it had come to.
   */
  follow<Name extends ReadOnlyName<Class>>(
    method: Name,
    ...[args, options]: Rest<Class[Name], WatchOptions>
  ): AsyncGenerator<ListEntry<Item<Class[Name]>>, void> {
    type Page = Answer<ListPage<Item<Class[Name]>>>;
    const { from: given, ...rest } = (args ?? {}) as { from?: unknown };
    const from = typeof given === "bigint" ? Number(given) : (given ?? 0);
    if (!Number.isSafeInteger(from)) throw new TypeError("from must be a whole number");
    const { signal } = optionsOf(options);
    // Later pages are of the same list even if the caller changes its arguments.
    const others = readJson(writeJson(rest)) as object;
    const page = (from?: number) => new Call(this.#target, method, { ...others, from });
    const end = this.#watch(page(), options);
    return entriesFrom(from as number, {
      ends: end.answers() as AsyncIterable<Page>,
      waitFor: (read) => end.waitFor(read),
      read: (from, snapshot) => this.#read(page(from), snapshot, signal) as Promise<Page>,
      signal,
    });
  }

  /**
   * Resolves once the topic's events are being sent here. They come in order and never twice, but any
   * may be lost, and a loop that falls over a second behind misses some. It needs a WebSocket.
   */
  async listen<Name extends ReadOnlyName<Class>>(
    topic: Name,
    options?: WatchOptions,
  ): Promise<AsyncIterableIterator<EventOf<Class[Name]>>> {
    return listener(...this.#watchLive<Events<EventOf<Class[Name]>>>(topic, {}, options));
  }

  /**
   * Joins through a method that has `onLeave`, and resolves once the visitor is present. They stay so,
   * through lost connections and gateways, until `leave` or `signal`. It needs a WebSocket.
   */
  async attend<Name extends keyof Class & string>(
    method: Name,
    ...[args, options]: Rest<Class[Name], WatchOptions>
  ): Promise<Attendance> {
    return attendance(...this.#watchLive(method, args, options), options?.signal);
  }

  async delete(options?: WriteOptions): Promise<void> {
    await this.#write((write) => deletion(this.#target, write), options);
  }

  #watch(call: Call, options: WatchOptions | undefined, own?: Partial<Subject>) {
    const { onStatus, signal } = optionsOf(options);
    const { session, sockets } = this.#connection;
    const { era } = session;
    const { path } = this.#target;
    // Wide routes may answer more often than an owner can. So an owner read is good for one answer
    // in the era in which it ends, unless a write may have overtaken it.
    let eraOfOwnerRead: number | undefined;
    const subject: Subject = {
      frame: (after) => call.watch(after),
      needsSocket: false,
      read: async (snapshot, signal) => {
        const [began, asksOwner] = [session.era, !snapshot || session.floor(path) === undefined];
        const answer = await this.#read(call, snapshot, signal);
        if (asksOwner && !session.hasUnnamedWriteSince(began)) eraOfOwnerRead = session.era;
        return answer;
      },
      floor: () =>
        eraOfOwnerRead === session.era ? session.highestNamed(path) : session.floor(path),
      saw: (shown) => {
        eraOfOwnerRead = undefined;
        this.#saw(shown, era);
      },
      ...own,
    };
    const checked = { onStatus: optional("onStatus", "function", onStatus), signal };
    return new Watch(subject, sockets, checked);
  }

  /** A watch that stands outside the session, and what stops it. */
  #watchLive<Result>(method: string, args: unknown, given: WatchOptions | undefined) {
    const options = optionsOf(given);
    const stopped = new AbortController();
    const { signal } = stopped;
    const stop = () => stopped.abort();
    options.signal?.addEventListener("abort", stop, { signal });
    if (options.signal?.aborted) stop();
    const read = (_: boolean, signal: AbortSignal) =>
      mintId(this.#connection.gateways, signal).then(() => undefined);
    const call = new Call(this.#target, method, args);
    const answers = this.#watch(
      call,
      { ...options, signal },
      { needsSocket: true, read, floor: () => 0, saw: () => {} },
    ).answers();
    return [answers as AsyncGenerator<Answer<Result>, void>, stop] as const;
  }

  #write(request: (write: Write) => Request, given: WriteOptions | undefined): Promise<Answer> {
    const options = optionsOf(given);
    const key = optionalText("key", options.key);
    const birthSite = optionalText("birthSite", options.birthSite);
    const send = (key: string, sequence?: number) =>
      this.#send(traced(request({ key, sequence, birthSite }), options.trace), options.signal);
    if (key === undefined) return this.#connection.session.withKey(send);
    return send(key).catch((error) => {
      // Another call under the caller's own key may have applied.
      throw error instanceof RoostError ? afterDoubt(error) : error;
    });
  }

  async #read(
    call: Call,
    snapshot: boolean,
    signal: AbortSignal | undefined,
    trace?: string,
  ): Promise<Answer> {
    const { session } = this.#connection;
    const [floor, era] = [snapshot ? session.floor(this.#target.path) : undefined, session.era];
    const isBehind = ({ version }: Answer | RoostError) =>
      floor !== undefined && ((version ?? Infinity) < floor || session.hasRevealedSince(era));
    try {
      const answer = await this.#send(traced(call.read(floor), trace), signal);
      if (!isBehind(answer)) return answer;
    } catch (error) {
      if (!(error instanceof RoostError && error.refused && isBehind(error))) throw error;
    }
    // The token is new, or a proxy has dropped the header that names the least version.
    return this.#send(traced(call.read(undefined), trace), signal);
  }

  async #send(request: Request, signal: AbortSignal | undefined): Promise<Answer> {
    const { era } = this.#connection.session;
    try {
      const { body, owner } = await this.#connection.gateways.send<Answer>(request, signal);
      this.#saw(body, era);
      return { result: body.result, version: body.version, owner };
    } catch (error) {
      if (signal?.aborted && error === signal.reason) throw foreign("the call was aborted", error);
      if (error instanceof RoostError) this.#saw(error, era);
      throw error;
    }
  }

  /** A refusal shows the object at a version too, and later reads must not fall behind it. */
  #saw({ version }: Answer | RoostError, era: number): void {
    if (version !== undefined) this.#connection.session.saw(this.#target.path, version, era);
  }
}
