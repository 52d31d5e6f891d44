// One WebSocket that carries calls under one token. Node only.
//
// It never reconnects: when it breaks, every call on it goes unanswered. It does not keep the
// process alive, and closes itself once it is idle.

import type { Socket } from "node:net";
import WebSocket from "ws";
import { RoostError } from "./answer.js";
import { isAnswer, isProblem, membersOf } from "./forms.js";
import { readJson } from "./json.js";
import type { Exchange, Failure, Success } from "./request.js";
import type { Trickle } from "./trickle.js";

/** As long as `fetch` keeps an idle connection. Past that, a proxy may have dropped it unheard. */
export const IDLE_MS = 4_000;
/** A call that gives up leaves its frame in the buffer, so a slow link could fill it without end. */
const MAX_UNSENT_BYTES = 16 << 20;

interface Waiter {
  resolve(reply: Success | Failure): void;
  reject(cause: unknown): void;
}

export class CallSocket {
  readonly #socket: WebSocket;
  readonly #waiters = new Map<number, Waiter>();
  #connection: Socket | undefined;
  #lastId = 0;
  #heardAt = Date.now();
  /** When the first bytes since the last whole message came. */
  #arrivingSince: number | undefined;
  #hasAnswered = false;
  #isRetired = false;

  constructor(gateway: string, token: string | undefined, trickle: Trickle) {
    this.#socket = new WebSocket(`${gateway.replace(/^http/, "ws")}/v1/socket`, {
      headers: token === undefined ? {} : { authorization: `Bearer ${token}`.trim() },
      handshakeTimeout: IDLE_MS,
      perMessageDeflate: false,
      finishRequest: (request) => {
        request.once("socket", (connection) => {
          this.#connection = connection.unref();
        });
        request.end();
      },
    });
    this.#socket.on("open", () => {
      this.#connection?.setTimeout(IDLE_MS, () => this.retire());
      // Ahead of the listener of `ws`, which may find a message's end in these bytes.
      this.#connection?.prependListener("data", () => {
        this.#arrivingSince ??= performance.now();
        trickle.onPart(this.#arrivingSince);
      });
    });
    this.#socket.on("ping", () => {
      this.#arrivingSince = undefined;
    });
    this.#socket.on("message", (data) => this.#receive(data.toString()));
    this.#socket.on("error", (error) => this.#break(error));
    this.#socket.on("close", (code) => this.#break(new Error(`the socket closed with ${code}`)));
  }

  get hasAnswered(): boolean {
    return this.#hasAnswered;
  }

  get isReady(): boolean {
    const { readyState, bufferedAmount } = this.#socket;
    return readyState === WebSocket.OPEN && bufferedAmount < MAX_UNSENT_BYTES;
  }

  /** Whether it has closed, or has been silent for too long to be trusted with another call. */
  isSpent(now: number): boolean {
    return this.#isRetired || now - this.#heardAt >= IDLE_MS;
  }

  send(members: string): Exchange {
    const id = ++this.#lastId;
    const reply = new Promise<Success | Failure>((resolve, reject) => {
      this.#waiters.set(id, { resolve, reject });
    });
    this.#gatherWrites();
    this.#socket.send(`{"id":${id},${members}}`);
    const cancel = () => this.#take(id)?.reject(new Error("the call was given up"));
    return { reply, cancel, length: members.length };
  }

  /** Closes it as soon as no call waits. */
  retire(): void {
    this.#isRetired = true;
    // A closing handshake would keep the process alive, for half a minute at a frozen gateway.
    if (this.#waiters.size === 0) this.#socket.terminate();
  }

  /** The calls of one turn of the event loop leave in one system call. */
  #gatherWrites(): void {
    const connection = this.#connection;
    if (connection === undefined || connection.writableCorked) return;
    connection.cork();
    process.nextTick(() => connection.uncork());
  }

  #receive(text: string): void {
    this.#arrivingSince = undefined;
    try {
      const frame = membersOf(readJson(text));
      // Nothing says which call this is about, so all of them must be sent again.
      if (typeof frame.id !== "number") throw new Error("the gateway could not read a frame");
      const reply = replyIn(frame);
      this.#heardAt = Date.now();
      this.#hasAnswered = true;
      this.#take(frame.id)?.resolve(reply);
    } catch (cause) {
      this.#break(cause);
    }
  }

  #take(id: number): Waiter | undefined {
    const waiter = this.#waiters.get(id);
    this.#waiters.delete(id);
    if (this.#isRetired) this.retire();
    return waiter;
  }

  #break(cause: unknown): void {
    for (const { reject } of this.#waiters.values()) reject(cause);
    this.#waiters.clear();
    this.retire();
  }
}

function replyIn(frame: Record<string, unknown>): Success | Failure {
  const { error, time } = frame;
  const elsewhere = typeof frame.elsewhere === "string" ? frame.elsewhere : undefined;
  if (isAnswer(frame))
    return { body: frame, owner: frame.owner, time: time?.toString(), elsewhere };
  if (!isProblem(error)) throw new Error("a frame is not a node's");
  return {
    error: new RoostError(error),
    retryAfterMs: (error.retry_after ?? 1) * 1000,
    time: time?.toString(),
    correction: error.time,
  };
}
