// One WebSocket that carries a client's watches at one gateway, under one token. Browsers allow a
// site only six HTTP/1.1 connections, which a stream for each watch would soon use up.
//
// It never reconnects: when it breaks, every watch on it fails with a retryable error, and hears
// nothing after that.

import { WebSocket } from "#websocket";
import { type Answer, RoostError, unanswered } from "./answer.js";
import { type Edits, LastResult } from "./difference.js";
import { isAnswer, isProblem, isVersion, membersOf, type NodeProblem } from "./forms.js";
import { readJson } from "./json.js";
import { Moment } from "./moment.js";

/** A socket is `open` until a ping has been answered, and then `prompt` or `late` as its pings are. */
export type Contact = "open" | "prompt" | "late";

export interface Listener {
  onAnswer(answer: Answer): void;
  onError(error: RoostError): void;
  /** `at` is when the ping was sent, if the contact is `prompt`, and otherwise now. */
  onContact(contact: Contact, at: Moment): void;
}

type Frame = { id: number } & (
  | Answer
  | { edits: Edits[]; version: number }
  | { error: NodeProblem }
);

/** Watches are numbered from 1. */
const PING_ID = 0;
const PING_EVERY_SECONDS = 3;
/** If a ping takes this long, so do updates, whether the path is silent or backed up. */
const LATE_SECONDS = 2;
const MAX_SILENT_SECONDS = 9;
/** A gap this long between two ticks means that the page, or its machine, was asleep. */
const ASLEEP_MS = 5_000;
const NORMAL_CLOSURE = 1000;
const TOKEN_LAPSED = 1008;

export class Socket {
  readonly gateway: string;
  readonly #socket: InstanceType<typeof WebSocket>;
  readonly #onClosed: (isGatewayAtFault: boolean) => void;
  readonly #watches = new Map<number, { frame: string; listener: Listener; last: LastResult }>();
  readonly #ticker = setInterval(() => this.#tick(), 1000);
  #lastId = PING_ID;
  /** Ticks are counted, so that a page whose timers were held up keeps its socket. */
  #silentSeconds = 0;
  #secondsSincePing = 0;
  #pingedAt = new Moment();
  #awaitsPong = false;
  /** By the wall clock, since the other stands still while a machine sleeps. */
  #tickedAt = Date.now();
  #contact: Contact | undefined;
  #hasOpened = false;
  #isClosed = false;

  constructor(
    gateway: string,
    token: string | undefined,
    onClosed: (isGatewayAtFault: boolean) => void,
  ) {
    const url = new URL(`${gateway.replace(/^http/, "ws")}/v1/socket`);
    url.searchParams.set("differences", "on");
    if (token !== undefined) url.searchParams.set("access_token", token);
    this.gateway = gateway;
    this.#onClosed = onClosed;
    try {
      this.#socket = new WebSocket(url);
    } catch (error) {
      clearInterval(this.#ticker);
      throw error;
    }
    this.#socket.onopen = () => {
      this.#hasOpened = true;
      for (const [id, { frame }] of this.#watches) this.#send(id, frame);
      this.#silentSeconds = 0;
      this.#report("open");
    };
    this.#socket.onmessage = ({ data }) => this.#receive(data);
    this.#socket.onerror = () => this.break();
    this.#socket.onclose = ({ code }) => this.break(code !== TOKEN_LAPSED);
  }

  /** `frame` is the members less the `id`. Returns what ends the watch; the last closes the socket. */
  watch(frame: string, listener: Listener): () => void {
    const id = ++this.#lastId;
    this.#watches.set(id, { frame, listener, last: new LastResult() });
    this.#send(id, frame);
    // Only the next ping can vouch for this watch.
    if (this.#contact !== undefined && this.#contact !== "late")
      listener.onContact("open", new Moment());
    return () => {
      if (!this.#watches.delete(id)) return;
      if (this.#watches.size === 0) this.break(false);
      else this.#send(id, `"op":"cancel"`);
    };
  }

  get hasOpened(): boolean {
    return this.#hasOpened;
  }

  /** Fails every watch, as a break would. The socket stays open until each has been ended. */
  dismiss(): void {
    const error = unanswered(`${this.gateway} has fallen silent`);
    for (const { listener } of [...this.#watches.values()]) listener.onError(error);
  }

  break(isGatewayAtFault = true): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    clearInterval(this.#ticker);
    this.#socket.close(NORMAL_CLOSURE);
    // A proxy may pass no sockets to a healthy gateway. The watches' next reads will tell.
    this.#onClosed(isGatewayAtFault && this.#hasOpened);
    // `ws` goes on delivering messages while it closes, and they must find nobody.
    const watches = [...this.#watches.values()];
    this.#watches.clear();
    const error = unanswered(`the socket to ${this.gateway} broke`);
    for (const { listener } of watches) listener.onError(error);
  }

  #send(id: number, members: string): void {
    if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(`{"id":${id},${members}}`);
  }

  #receive(text: string): void {
    this.#silentSeconds = 0;
    try {
      const frame = readJson(text);
      // An error with no id is about some watch that the node does not have.
      if (!isFrame(frame)) throw new Error("a frame is not a node's answer to a request");
      if (frame.id === PING_ID) this.#onPong();
      const watch = this.#watches.get(frame.id);
      if (watch === undefined) return;
      const { listener, last } = watch;
      if ("error" in frame) {
        listener.onError(new RoostError(frame.error));
      } else if ("edits" in frame) {
        const result = readJson(last.onDifference(frame.edits));
        listener.onAnswer({ result, version: frame.version });
      } else {
        last.onWhole(text);
        listener.onAnswer({ result: frame.result, version: frame.version });
      }
    } catch {
      this.break();
    }
  }

  #report(contact: Contact, at = new Moment()): void {
    if (contact === "late" && this.#contact === "late") return;
    this.#contact = contact;
    for (const { listener } of this.#watches.values()) listener.onContact(contact, at);
  }

  /**
   * A quiet object and a dead gateway look alike, and browsers cannot send a WebSocket's own ping.
   * Any answer will do, even the error of a node that does not know the `op`.
   */
  #ping(): void {
    this.#awaitsPong = true;
    this.#secondsSincePing = 0;
    this.#pingedAt = new Moment();
    this.#send(PING_ID, `"op":"ping"`);
  }

  #onPong(): void {
    this.#awaitsPong = false;
    const tookSeconds = Math.max(this.#secondsSincePing, this.#pingedAt.ageMs / 1000);
    if (tookSeconds < LATE_SECONDS) this.#report("prompt", this.#pingedAt);
    else this.#ping();
  }

  #tick(): void {
    const hasSlept = Date.now() - this.#tickedAt >= ASLEEP_MS;
    this.#tickedAt = Date.now();
    if (++this.#silentSeconds >= MAX_SILENT_SECONDS) this.break();
    if (this.#socket.readyState !== WebSocket.OPEN) return;
    this.#secondsSincePing += hasSlept ? PING_EVERY_SECONDS : 1;
    if (hasSlept) this.#report("late");
    if (!this.#awaitsPong && this.#secondsSincePing >= PING_EVERY_SECONDS) this.#ping();
    if (this.#awaitsPong && this.#secondsSincePing >= LATE_SECONDS) this.#report("late");
  }
}

function isFrame(frame: unknown): frame is Frame {
  const { id, ...rest } = membersOf(frame);
  const isPong = id === PING_ID && Object.keys(rest).length === 0;
  const isDifference = Array.isArray(rest.edits) && isVersion(rest.version);
  return isVersion(id) && (isPong || isDifference || isAnswer(rest) || isProblem(rest.error));
}
