// The ids of a class, a page at a time.

import { segment } from "./call.js";
import { membersOf } from "./forms.js";
import { optional, optionalText, textOf } from "./inputs.js";
import type { Request } from "./request.js";

export interface ListOptions {
  prefix?: string;
  /** The `next` of the page before. */
  after?: string | null;
  /** Of each page: 1,000 by default, and 10,000 at most. */
  limit?: number;
  signal?: AbortSignal;
}

export interface IdPage {
  /** In the order of their UTF-8. There may be fewer than the limit, even none, before the last page. */
  ids: string[];
  /** Null on the last page. */
  next: string | null;
}

export function listing(className: string, { prefix, after, limit }: ListOptions): Request {
  const given = {
    prefix: optionalText("prefix", prefix),
    after: optionalText("after", after),
    limit: optional("limit", "number", limit),
  };
  const query = Object.entries(given).flatMap(([name, value]) =>
    value === undefined ? [] : [`${name}=${encodeURIComponent(value)}`],
  );
  const path = `/v1/objects/${segment(textOf("a class's name", className))}?${query.join("&")}`;
  return { overHttp: () => ({ method: "GET", path, isSuccess: isPage }) };
}

function isPage(body: unknown): boolean {
  const { ids, next } = membersOf(body);
  return Array.isArray(ids) && (next === null || typeof next === "string");
}
