// Reads what a node adds to the `Content-Type` of a route's answer, and takes it off again.
//
// Proxies keep that header and browsers show it. An answer with no content may lose it, and so has the
// same text in `Roost-Echo`.

import { tryJson } from "./forms.js";

/** Stands for the type of a handler that gave none. */
const UNTYPED = "roost/untyped";
const WITHOUT_CONTENT = [204, 205, 304];

export interface Proof {
  /** The versions that the handler has seen, for the session. */
  seen: string;
  /** The body that an error lacks, if the request was a `HEAD`. */
  problem: unknown;
}

/** `undefined` unless the answer echoes the word. */
export function proofIn({ headers }: Response, word: string): Proof | undefined {
  const found = additionFor(word).exec(
    `${headers.get("content-type")}; ${headers.get("roost-echo")}`,
  );
  if (found === null) return undefined;
  const [, seen = "", problem = ""] = found;
  return { seen, problem: problem && tryJson(decodeURIComponent(problem)) };
}

export function asHandlerGaveIt(response: Response, word: string, url: string): Response {
  const { status, statusText } = response;
  // No program can make a response with such a status.
  if (status > 599) return response;
  const headers = new Headers(response.headers);
  const type = headers.get("content-type")?.replace(additionFor(word), "") ?? UNTYPED;
  if (type === UNTYPED) headers.delete("content-type");
  else headers.set("content-type", type);
  headers.delete("roost-echo");
  const body = WITHOUT_CONTENT.includes(status) ? null : response.body;
  const restored = new Response(body, { status, statusText, headers });
  return Object.defineProperty(restored, "url", { value: url });
}

function additionFor(word: string): RegExp {
  return new RegExp(`; *echo=${word}\\b(?:; *seen=([\\w.]*))?(?:; *problem=([\\w%]*))?`);
}
