// Gives a test's process a clock that stands still while the process does.
//
// The client judges gateways by time, and the fake ones share its process. On a busy machine a
// stall would pass for their silence, and the probes that follow would use up scripted steps.

/** A longer time between two looks at the clock is a stall. */
const MAX_STEP_MS = 2;

const realNow = performance.now.bind(performance);
// Kept now, since some tests mock them.
const { setInterval, clearInterval } = globalThis;

let lookedAt = realNow();
let steadyMs = lookedAt;

function now(): number {
  const time = realNow();
  steadyMs += Math.min(time - lookedAt, MAX_STEP_MS);
  lookedAt = time;
  return steadyMs;
}

function setSteadyTimeout(ring: (...args: unknown[]) => void, ms = 0, ...args: unknown[]) {
  const dueAt = now() + ms;
  const timer = setInterval(() => {
    if (now() < dueAt) return;
    clearInterval(timer);
    ring(...args);
  }, 1);
  return timer;
}

function setSteadyInterval(ring: () => void, ms: number) {
  let dueAt = now() + ms;
  return setInterval(() => {
    if (now() < dueAt) return;
    dueAt += ms;
    ring();
  }, 1);
}

function abortAfter(ms: number): AbortSignal {
  const controller = new AbortController();
  const reason = new DOMException("The operation was aborted due to timeout", "TimeoutError");
  setSteadyTimeout(() => controller.abort(reason), ms).unref();
  return controller.signal;
}

setInterval(now, 1).unref();
performance.now = now;
// If the wall clock ran on, the client would take a stall for a machine's sleep.
Date.now = () => Math.floor(performance.timeOrigin + now());
AbortSignal.timeout = abortAfter;
Object.assign(globalThis, { setTimeout: setSteadyTimeout, setInterval: setSteadyInterval });
