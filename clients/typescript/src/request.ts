// One request and its reply, apart from how they travel.

import type { RoostError } from "./answer.js";

export interface HttpRequest {
  method: string;
  path: string;
  headers?: Record<string, string>;
  /** Text is JSON. */
  body?: string | Uint8Array<ArrayBuffer>;
  /** Its success is a `Response`, with whatever status and body its handler gave. */
  route?: { onSeen(versions: string): void };
  /** Whether a success has the form that a node gives it. The default is that of a call's answer. */
  isSuccess?: (body: unknown) => boolean;
}

/** Each form is made only if it is sent. Only a write uses the stamp. */
export interface Request {
  /** It has an idempotency key, which belongs to the caller who first sent it. */
  hasKey?: boolean;
  /** A write that is too large to be sent just to be refused with the time. */
  isLargeWrite?: boolean;
  /** So a gateway may rightly be silent about it for over five seconds. */
  isToRoute?: boolean;
  overHttp(stamp: bigint): HttpRequest;
  /** The members of a WebSocket frame, less its `id`, if a frame can say exactly the same. */
  asFrame?(stamp: bigint): string | undefined;
}

export interface Success<Body = unknown> {
  body: Body;
  owner: string | undefined;
  /** The cluster's time, if the gateway told it. */
  time?: string | undefined;
  /** If the gateway limps: its well neighbours' URLs, with a space between each two. */
  elsewhere?: string | undefined;
}

export interface Failure {
  error: RoostError;
  retryAfterMs: number;
  time?: string | undefined;
  /** If the attempt did nothing because of its stamp: the time that it should have had. */
  correction?: number | bigint | undefined;
}

/** One attempt. */
export interface Exchange {
  /** Rejects if no usable answer comes, and at once after `cancel`. */
  reply: Promise<Success | Failure>;
  cancel(): void;
  /** The length of what it sends. */
  length: number;
}
