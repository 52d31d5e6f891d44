// The sockets that a client's watches share. A watch joins the one for the gateway in use and the
// present token, so it never runs under a token that has lapsed or was another user's.

import { type RoostError, UNAVAILABLE } from "./answer.js";
import { backoffMs, sleep } from "./backoff.js";
import type { Gateways } from "./gateways.js";
import { type Listener, Socket } from "./socket.js";

export class WatchSockets {
  readonly #gateways: Gateways;
  readonly #open = new Map<string, Socket>();
  /** Of sockets that did not open. All watches share one wait, since each try counts as a request. */
  #failures = 0;
  #retryAt = 0;

  constructor(gateways: Gateways) {
    this.#gateways = gateways;
    gateways.onGone = (url) => {
      for (const socket of [...this.#open.values()]) if (socket.gateway === url) socket.break();
    };
  }

  /** Passes on what the gateway says until the watch fails, and rejects with the reason. */
  async follow(
    frame: string,
    listener: Omit<Listener, "onError">,
    signal: AbortSignal,
  ): Promise<never> {
    while (this.#retryAt > performance.now()) {
      await sleep(this.#retryAt - performance.now(), signal);
    }
    const token = await this.#gateways.token(signal);
    signal.throwIfAborted();
    const socket = this.#socketFor(this.#gateways.current, token);
    return new Promise((_, reject) => {
      const end = (reason: unknown) => {
        signal.removeEventListener("abort", onAbort);
        cancel();
        reject(reason);
      };
      const onAbort = () => end(signal.reason);
      const onError = (error: RoostError) => {
        // Another gateway may reach this object. The socket's other watches are not affected.
        if (error.status === UNAVAILABLE) this.#gateways.abandon(socket.gateway);
        end(error);
      };
      const cancel = socket.watch(frame, { ...listener, onError });
      signal.addEventListener("abort", onAbort);
      // The listener may have aborted it just now.
      if (signal.aborted) onAbort();
    });
  }

  #socketFor(gateway: string, token: string | undefined): Socket {
    const name = JSON.stringify([gateway, token]);
    const socket: Socket =
      this.#open.get(name) ??
      new Socket(gateway, token, (isGatewayAtFault) => {
        this.#open.delete(name);
        this.#failures = socket.hasOpened ? 0 : this.#failures + 1;
        this.#retryAt = socket.hasOpened ? 0 : performance.now() + backoffMs(this.#failures);
        if (isGatewayAtFault) this.#gateways.abandon(gateway);
      });
    this.#open.set(name, socket);
    return socket;
  }
}
