// Follows a list: watches its end, and reads whatever lies between that and the last entry given.

import { type Answer, RoostError } from "./answer.js";

export interface ListEntry<Value> {
  position: number;
  value: Value;
}

export interface ListPage<Value> {
  length: number;
  /** The mark of the entry before these. Marks are hashes, which show that a list was replaced. */
  previous: number;
  entries: (ListEntry<Value> & { mark: number })[];
}

export interface Pages<Value> {
  ends: AsyncIterable<Answer<ListPage<Value>>>;
  read(from: number, snapshot: boolean): Promise<Answer<ListPage<Value>>>;
  /** Keeps the status true while a page is awaited. */
  waitFor<Result>(read: () => Promise<Result>): Promise<Result>;
  signal: AbortSignal | undefined;
}

/** A negative `from` counts back from the end. */
export async function* entriesFrom<Value>(
  from: number,
  pages: Pages<Value>,
): AsyncGenerator<ListEntry<Value>, void> {
  let next = from;
  let lastMark: number | undefined;
  for await (const { result: end } of pages.ends) {
    if (!Array.isArray(end?.entries)) throw misfit();
    if (next < 0) next = Math.max(end.length + next, 0);
    do {
      let page: ListPage<Value> | undefined = end;
      // A list that is too short may only be stale, so then the owner is asked.
      if (markBefore(end, next) === undefined) {
        page = await pages.waitFor(() => read(pages, next, next < end.length));
      }
      if (page === undefined) return;
      const before = markBefore(page, next);
      lastMark ??= before;
      if (page.length >= next && before === undefined) throw misfit();
      if (page.length < next || before !== lastMark) throw replaced();
      const unseen = page.entries.filter(({ position }) => position >= next);
      if (unseen.length === 0 && next < page.length) throw misfit();
      for (const { position, mark, value } of unseen) {
        if (pages.signal?.aborted) return;
        [next, lastMark] = [position + 1, mark];
        yield { position, value };
      }
      if (unseen.length === 0) break;
    } while (next < end.length);
  }
}

/** Undefined unless the page reaches that position. */
function markBefore({ length, previous, entries }: ListPage<unknown>, position: number) {
  const start = entries[0]?.position ?? length;
  return position === start ? previous : entries[position - start - 1]?.mark;
}

/** It outlasts outages, as a watch does. Undefined once it has been aborted. */
async function read<Value>(pages: Pages<Value>, from: number, snapshot: boolean) {
  while (!pages.signal?.aborted) {
    try {
      return (await pages.read(from, snapshot)).result;
    } catch (error) {
      if (!(error instanceof RoostError && error.retryable) && !pages.signal?.aborted) throw error;
    }
  }
  return undefined;
}

function misfit(): TypeError {
  return new TypeError("the method must return the list's page at `from`");
}

function replaced(): RoostError {
  const detail = "the list lacks what came before this position, as after a delete or a restore";
  return new RoostError({
    status: 0,
    code: "list_replaced",
    detail,
    retryable: false,
    outcome: "not_applied",
  });
}
