// The forms in which a node answers. Whatever has none of them is from something else on the way,
// such as a proxy or a waiting room, and says nothing of the request.

import type { Answer, Problem } from "./answer.js";
import type { Correction } from "./cluster-time.js";
import { readJson } from "./json.js";

/** A frame has no `Retry-After`, so `retry_after` says the seconds if they are more than one. */
export type NodeProblem = Problem & Correction & { retry_after?: number };

export function membersOf(body: unknown): Record<string, unknown> {
  return typeof body === "object" && body !== null ? (body as Record<string, unknown>) : {};
}

export function isVersion(value: unknown): value is number {
  return Number.isSafeInteger(value) && (value as number) >= 0;
}

export function isAnswer(body: unknown): body is Answer {
  const { result, version } = membersOf(body);
  return result !== undefined && isVersion(version);
}

export function isProblem(body: unknown): body is NodeProblem {
  const { code, detail, retryable, outcome, version } = membersOf(body);
  return (
    typeof code === "string" &&
    typeof detail === "string" &&
    typeof retryable === "boolean" &&
    (outcome === "not_applied" || outcome === "unknown") &&
    (version === undefined || isVersion(version))
  );
}

/** `undefined` if the text is not JSON. */
export function tryJson(text: string): unknown {
  try {
    return readJson(text);
  } catch {
    return undefined;
  }
}

/** Ends an attempt as a broken connection would. */
export class NotFromNode extends Error {
  constructor(status: number) {
    super(`something that is not a node answered ${status}`);
  }
}
