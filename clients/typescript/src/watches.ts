// Keeps each watch alive across broken sockets and gateways, with versions that only rise.

import { type Answer, RoostError } from "./answer.js";
import { backoffMs, sleep } from "./backoff.js";
import type { Gateways } from "./gateways.js";
import { type Query, Socket } from "./socket.js";

export class Watches {
  readonly #gateways: Gateways;
  #socket: Socket | undefined;

  constructor(gateways: Gateways) {
    this.#gateways = gateways;
    gateways.onGone = (url) => this.#socket?.leave(url);
  }

  /**
   * Each connection starts with `read`, over HTTP, because a browser does not say why a socket
   * failed to open, and a bad token must not be retried for ever.
   */
  async *watch(query: Query, read: () => Promise<Answer>, signal?: AbortSignal) {
    let version = -1;
    for (let failures = 0; !signal?.aborted; failures++) {
      try {
        if (failures > 0) await sleep(backoffMs(failures), signal);
        const present = await read();
        if (present.version > version) {
          version = present.version;
          yield present;
        }
        for await (const answer of this.#changes(query, version, signal)) {
          if (answer.version <= version) continue;
          version = answer.version;
          failures = 0;
          yield answer;
        }
      } catch (error) {
        if (!signal?.aborted && !(error instanceof RoostError && error.retryable)) throw error;
      }
    }
  }

  /** Holds only the newest answer, so a slow reader skips versions and never falls behind. */
  async *#changes(query: Query, after: number, signal?: AbortSignal) {
    let newest: Answer | RoostError | undefined;
    let wake = () => {};
    const token = await this.#gateways.token();
    const cancel = this.#openSocket(token).watch(query, after, (event) => {
      newest = event;
      wake();
    });
    const onAbort = () => {
      cancel();
      wake();
    };
    signal?.addEventListener("abort", onAbort);
    try {
      while (!signal?.aborted) {
        const event = newest;
        newest = undefined;
        if (event instanceof RoostError) throw event;
        if (event) yield event;
        else
          await new Promise<void>((resolve) => {
            wake = resolve;
          });
      }
    } finally {
      signal?.removeEventListener("abort", onAbort);
      cancel();
    }
  }

  #openSocket(token: string | undefined): Socket {
    if (this.#socket === undefined || this.#socket.closed) {
      const gateway = this.#gateways.current;
      this.#socket = new Socket(gateway, token, () => this.#gateways.abandon(gateway));
    }
    return this.#socket;
  }
}
