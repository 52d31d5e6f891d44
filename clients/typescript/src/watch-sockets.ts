// The sockets that a client's watches share. A watch joins the one for the gateway in use and the
// present token, so it never runs under a token that has lapsed or was another user's.

import { UNAVAILABLE } from "./answer.js";
import { backoffMs, sleep } from "./backoff.js";
import type { Gateways } from "./gateways.js";
import { type Listener, Socket } from "./socket.js";

/** What a listener or an attendee takes from one try to the next. Only a socket can serve those. */
export class Live {
  /** Ends its last watch. A gap between two would be a leave, and a stalled one may recover. */
  #endLast: (() => void) | undefined;
  /** Calls do well at a gateway that passes no sockets, so they will not lead the way. */
  #detour: { from: string; places: number } | undefined;

  constructor(signal: AbortSignal) {
    signal.addEventListener("abort", () => this.keep(undefined));
  }

  keep(end: (() => void) | undefined): void {
    const last = this.#endLast;
    this.#endLast = end;
    last?.();
  }

  /** How far to look beyond the gateway that calls use. */
  placesAfter(current: string): number {
    return this.#detour?.from === current ? this.#detour.places : 0;
  }

  onFailure(current: string, hasOpened: boolean): void {
    const places = this.placesAfter(current);
    this.#detour = hasOpened && places === 0 ? undefined : { from: current, places: places + 1 };
  }
}

export class WatchSockets {
  readonly #gateways: Gateways;
  readonly #open = new Map<string, Socket>();
  /** Of sockets that did not open. All watches share one wait, since each try counts as a request. */
  #failures = 0;
  #retryAt = 0;

  constructor(gateways: Gateways) {
    this.#gateways = gateways;
    // It may be a balancer, with a frozen node beside this socket's.
    gateways.onGone = (url) => {
      for (const [name, socket] of [...this.#open]) {
        if (socket.gateway !== url) continue;
        this.#open.delete(name);
        if (socket.hasOpened) gateways.abandon(url);
        socket.dismiss();
      }
    };
  }

  /**
   * Passes on what the gateway says until the watch fails, and rejects with the reason. One that is
   * `live` and has begun goes on unheard until the next has begun.
   */
  async follow(
    frame: string,
    listener: Omit<Listener, "onError">,
    signal: AbortSignal,
    live?: Live,
  ): Promise<never> {
    while (this.#retryAt > performance.now()) {
      await sleep(this.#retryAt - performance.now(), signal);
    }
    const token = await this.#gateways.token(signal);
    signal.throwIfAborted();
    const { current } = this.#gateways;
    const socket = this.#socketFor(this.#gateways.after(live?.placesAfter(current) ?? 0), token);
    return new Promise((_, reject) => {
      let [isKept, isOver] = [false, false];
      const end = (reason: unknown) => {
        isOver = true;
        signal.removeEventListener("abort", onAbort);
        if (!isKept) cancel();
        reject(reason);
      };
      const onAbort = () => end(signal.reason);
      const cancel = socket.watch(frame, {
        onAnswer: (answer) => {
          if (isOver) return;
          if (live !== undefined && !isKept) {
            isKept = true;
            live.keep(cancel);
          }
          listener.onAnswer(answer);
        },
        onContact: (contact, at) => {
          if (!isOver) listener.onContact(contact, at);
        },
        onError: (error) => {
          if (isOver) return;
          live?.onFailure(current, socket.hasOpened);
          // The last watch may hold the very place that this one needs.
          if (error.code === "too_many_watches") live?.keep(undefined);
          // Another gateway may reach this object. The socket's other watches are not affected.
          if (error.status === UNAVAILABLE) this.#gateways.abandon(socket.gateway);
          end(error);
        },
      });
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
        const wasInUse = this.#open.get(name) === socket && this.#open.delete(name);
        this.#failures = socket.hasOpened ? 0 : this.#failures + 1;
        this.#retryAt = socket.hasOpened ? 0 : performance.now() + backoffMs(this.#failures);
        if (isGatewayAtFault && wasInUse) this.#gateways.abandon(gateway);
      });
    this.#open.set(name, socket);
    return socket;
  }
}
