// One request and its reply, apart from how they travel.

import type { RoostError } from "./answer.js";

export interface HttpRequest {
  method: "GET" | "QUERY" | "POST" | "DELETE";
  path: string;
  headers?: Record<string, string>;
  body?: string;
}

/** Each form is made only if it is sent. */
export interface Request {
  overHttp(): HttpRequest;
  /** The members of a WebSocket frame, less its `id`, if a frame can say exactly the same. */
  asFrame?(): string | undefined;
}

export interface Success<Body = unknown> {
  body: Body;
  owner: string | undefined;
}

export interface Failure {
  error: RoostError;
  retryAfterMs: number;
}

/** One attempt. */
export interface Exchange {
  /** Rejects if no usable answer comes, and at once after `cancel`. */
  reply: Promise<Success | Failure>;
  cancel(): void;
  /** The length of what it sends. */
  length: number;
}
