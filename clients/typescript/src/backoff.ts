// The waits between attempts, and the limit on a wait.

/** Random, so that clients that failed together do not return together. */
export function backoffMs(failures: number): number {
  return Math.random() * Math.min(2_000, 25 * 2 ** failures);
}

export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abort = () => {
      clearTimeout(timer);
      reject(signal?.reason);
    };
    const timer = setTimeout(() => {
      signal?.removeEventListener("abort", abort);
      resolve();
    }, ms);
    signal?.addEventListener("abort", abort, { once: true });
  });
}

/** Settles as `promise` does, unless `ms` pass or `signal` aborts first. */
export async function within<Value>(
  promise: Promise<Value>,
  ms: number,
  late: () => Error,
  signal?: AbortSignal,
): Promise<Value> {
  let giveUp = (_: unknown) => {};
  const limit = new Promise<never>((_, reject) => {
    giveUp = reject;
  });
  const abort = () => giveUp(signal?.reason);
  const timer = setTimeout(() => giveUp(late()), ms);
  signal?.addEventListener("abort", abort);
  try {
    return await Promise.race([promise, limit]);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", abort);
  }
}
