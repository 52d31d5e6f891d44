// Listening and being present. Each is a watch whose answers are of no version of the object.

import { type Answer, foreign } from "./answer.js";

/** A topic's latest events. `next` counts them from the start of the stream. */
export interface Events<Event> {
  stream: number;
  next: number;
  events: Event[];
}

export interface Attendance {
  leave(): void;
  /** Resolves after `leave`. It rejects if the visitor has to join again, and is refused. */
  ended: Promise<void>;
}

type Answers<Result> = AsyncGenerator<Answer<Result>, void>;

export async function listener<Event>(
  updates: Answers<Events<Event>>,
  stop: () => void,
): Promise<AsyncIterableIterator<Event>> {
  let last = (await updates.next()).value?.result;
  if (last !== undefined && !Array.isArray(last?.events)) {
    stop();
    throw new TypeError("the method is no topic");
  }
  async function* unheard() {
    for await (const { result } of updates) {
      // Another node's stream may begin with events that the last one brought.
      const count = result.stream === last?.stream ? result.next - last.next : 0;
      last = result;
      if (count > 0) yield* result.events.slice(-count);
    }
  }
  const events = unheard();
  // A generator that has not begun, or that is waiting, would not end its watch.
  const end = events.return.bind(events);
  events.return = (value) => {
    stop();
    return end(value);
  };
  return events;
}

export async function attendance(
  answers: Answers<unknown>,
  leave: () => void,
  signal: AbortSignal | undefined,
): Promise<Attendance> {
  if ((await answers.next()).done) throw foreign("the join was aborted", signal?.reason);
  const stay = async () => {
    while (!(await answers.next()).done);
  };
  const ended = stay();
  // `onStatus` hears of it too, so nobody need await it.
  ended.catch(() => {});
  return { leave, ended };
}
