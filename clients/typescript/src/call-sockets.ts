// Decides when a Node process carries its calls on a WebSocket, which costs far less than `fetch`.
//
// No call waits for a socket. One is opened in the background after a run of calls to one gateway
// with one token, and until it is open, or if it never opens, calls go by HTTP. So a bad token, a
// proxy that allows no WebSockets and a token that changes with each call need no special care.

import { CallSocket, IDLE_MS } from "./call-socket.js";
import type { Exchange, Request } from "./request.js";
import type { Trickle } from "./trickle.js";

/** A handshake costs about as much as a few calls. */
const FIRST_RUN = 16;
const MAX_RUN = 1 << 16;

export function callSockets(): CallSockets | undefined {
  return new CallSockets();
}

class CallSockets {
  #gateway = "";
  #token: string | undefined;
  #lastCallAt = 0;
  /** Calls with that gateway and token, with no long pause between, that found no socket. */
  #run = 0;
  /** Doubles with each socket that answers nothing. */
  #runToOpen = FIRST_RUN;
  #socket: CallSocket | undefined;

  /** Sends the request on a socket, unless it has to go by HTTP. */
  send(
    gateway: string,
    token: string | undefined,
    request: Request,
    stamp: bigint,
    trickle: Trickle,
  ): Exchange | undefined {
    // The wall clock, since the other stands still while a machine is suspended.
    const now = Date.now();
    const isSameRun =
      gateway === this.#gateway && token === this.#token && now - this.#lastCallAt < IDLE_MS;
    if (!isSameRun || this.#socket?.isSpent(now)) this.#startRun(gateway, token);
    this.#lastCallAt = now;

    if (this.#socket === undefined && ++this.#run >= this.#runToOpen) {
      this.#runToOpen = Math.min(2 * this.#runToOpen, MAX_RUN);
      this.#socket = new CallSocket(gateway, token, trickle);
    }
    if (!this.#socket?.isReady) return undefined;
    const frame = request.asFrame?.(stamp);
    return frame === undefined ? undefined : this.#socket.send(frame);
  }

  #startRun(gateway: string, token: string | undefined): void {
    if (this.#socket?.hasAnswered) this.#runToOpen = FIRST_RUN;
    this.#socket?.retire();
    this.#socket = undefined;
    this.#gateway = gateway;
    this.#token = token;
    this.#run = 0;
  }
}
