// What comes back from a request: an answer, or an error that says whether anything changed.

export interface Answer<Result = unknown> {
  result: Result;
  /** The object's version. It never falls. */
  version: number;
  /** The site that owns the object, if the gateway said. */
  owner?: string;
}

/** `not_applied` means that the write did not take effect and never will. */
export type Outcome = "not_applied" | "unknown";

export interface Problem {
  /** The HTTP status, or 0 if no gateway answered. */
  status: number;
  code: string;
  detail: string;
  retryable: boolean;
  outcome: Outcome;
  version?: number;
  elsewhere?: string;
}

export const UNAUTHORIZED = 401;
const REFUSED = 409;
export const STALE_STAMP = 412;
export const OVERLOADED = 429;
export const UNAVAILABLE = 503;

export class RoostError extends Error {
  override readonly name = "RoostError";
  readonly status: number;
  readonly code: string;
  readonly detail: string;
  readonly retryable: boolean;
  readonly outcome: Outcome;
  /** The version at which the object refused. */
  readonly version: number | undefined;
  /** The URL of a calm neighbour of a gateway that is too busy. */
  readonly elsewhere: string | undefined;

  constructor(problem: Problem, options?: ErrorOptions) {
    super(`${problem.code}: ${problem.detail}`, options);
    this.status = problem.status;
    this.code = problem.code;
    this.detail = problem.detail;
    this.retryable = problem.retryable;
    this.outcome = problem.outcome;
    this.version = problem.version;
    this.elsewhere = typeof problem.elsewhere === "string" ? problem.elsewhere : undefined;
  }

  /**
   * Whether the method itself said no, as opposed to the request failing. If it had first postponed
   * the call with changes, those stand, and the outcome is `unknown`.
   */
  get refused(): boolean {
    return (
      this.status === REFUSED && (this.outcome === "not_applied" || this.version !== undefined)
    );
  }
}

/** No usable answer came, so the request may or may not have run. */
export function unanswered(detail: string, cause?: unknown): RoostError {
  return new RoostError(
    { status: 0, code: "unanswered", detail, retryable: true, outcome: "unknown" },
    { cause },
  );
}

/** The time ran out before the request could be sent. */
export function unsent(detail: string): RoostError {
  return new RoostError({ ...unanswered(detail), outcome: "not_applied" });
}

/**
 * What the caller's own code threw, or aborted with. A `RoostError` from there is about another
 * request, so it is wrapped: its refusal, outcome and version must never pass for this one's.
 */
export function foreign(source: string, error: unknown): unknown {
  if (!(error instanceof RoostError)) return error;
  const [detail, { retryable }] = [`${source}: ${error.message}`, error];
  return new RoostError(
    { status: 0, code: "interrupted", detail, retryable, outcome: "unknown" },
    { cause: error },
  );
}

/** Accounts for an earlier attempt, or another call under the same key, that may have applied. */
export function afterDoubt(error: RoostError): RoostError {
  // A refusal is recorded under the key, so it speaks for the earlier attempts too.
  if (error.refused) return error;
  return new RoostError({ ...error, outcome: "unknown" }, { cause: error.cause });
}
