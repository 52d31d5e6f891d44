// One WebSocket that carries all of a client's watches. Browsers allow a site only six HTTP/1.1
// connections, which a stream for each watch would soon use up.
//
// It never reconnects: when it breaks, every watch on it fails with a retryable error.

import { WebSocket } from "#websocket";
import { type Answer, type Problem, RoostError, unanswered } from "./answer.js";
import { ATTEMPT_TIMEOUT_MS } from "./gateways.js";

export interface Query {
  class: string;
  object: string;
  method: string;
  args: unknown;
}

type Listener = (event: Answer | RoostError) => void;
type Frame = { id: number } & (Answer | { error: Problem });

/** Watches are numbered from 1. */
const PROBE_ID = 0;
const UNAVAILABLE = 503;
const NORMAL_CLOSURE = 1000;

export class Socket {
  readonly #socket: InstanceType<typeof WebSocket>;
  readonly #gateway: string;
  readonly #onBroken: () => void;
  readonly #watches = new Map<number, { query: Query; after: number; listener: Listener }>();
  readonly #probeTimer = setInterval(() => this.#probe(), ATTEMPT_TIMEOUT_MS);
  #lastId = PROBE_ID;
  #awaitingGateway = true;
  #closed = false;

  constructor(gateway: string, token: string | undefined, onBroken: () => void) {
    const url = new URL(`${gateway.replace(/^http/, "ws")}/v1/socket`);
    if (token !== undefined) url.searchParams.set("access_token", token);
    this.#gateway = gateway;
    this.#onBroken = onBroken;
    this.#socket = new WebSocket(url);
    this.#socket.onopen = () => {
      this.#awaitingGateway = false;
      for (const id of this.#watches.keys()) this.#subscribe(id);
    };
    this.#socket.onmessage = ({ data }) => this.#receive(JSON.parse(data) as Frame);
    this.#socket.onerror = this.#socket.onclose = () => this.#break();
  }

  get closed(): boolean {
    return this.#closed;
  }

  /** Hears of versions above `after`. Returns what ends the watch; the last closes the socket. */
  watch(query: Query, after: number, listener: Listener): () => void {
    const id = ++this.#lastId;
    this.#watches.set(id, { query, after, listener });
    this.#subscribe(id);
    return () => {
      this.#watches.delete(id);
      if (this.#watches.size === 0) this.#close();
      else this.#send({ id, op: "cancel" });
    };
  }

  /** Breaks the socket if it leads to this gateway. */
  leave(gateway: string): void {
    if (gateway === this.#gateway) this.#break();
  }

  #subscribe(id: number): void {
    const watch = this.#watches.get(id);
    if (watch) this.#send({ id, op: "watch", ...watch.query, after: watch.after });
  }

  #send(frame: object): void {
    if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(frame));
  }

  #receive(frame: Frame): void {
    // The gateway cannot reach some object, which another gateway may.
    if ("error" in frame && frame.error.status === UNAVAILABLE) {
      this.#break();
      return;
    }
    if (frame.id === PROBE_ID) {
      this.#awaitingGateway = false;
      return;
    }
    const listener = this.#watches.get(frame.id)?.listener;
    if ("error" in frame) listener?.(new RoostError(frame.error));
    else listener?.({ result: frame.result, version: frame.version });
  }

  /** A quiet object and a dead gateway look alike, and browsers cannot ping, so it asks. */
  #probe(): void {
    const [watch] = this.#watches.values();
    if (this.#awaitingGateway) {
      this.#break();
    } else if (watch) {
      this.#awaitingGateway = true;
      this.#send({ id: PROBE_ID, op: "call", ...watch.query, read: "snapshot" });
    }
  }

  #break(): void {
    if (this.#closed) return;
    this.#close();
    this.#onBroken();
    const error = unanswered(`the socket to ${this.#gateway} broke`);
    for (const { listener } of this.#watches.values()) listener(error);
  }

  #close(): void {
    this.#closed = true;
    clearInterval(this.#probeTimer);
    this.#socket.close(NORMAL_CLOSURE);
  }
}
