// A call of a method, written for HTTP or for a WebSocket. The node takes both to mean the same.

import { textOf } from "./inputs.js";
import { writeJson } from "./json.js";
import type { HttpRequest, Request } from "./request.js";

/** A longer write is not sent just to be refused with the time. */
export const SMALL_WRITE_LENGTH = 16 << 10;
/** Proxies often refuse a URL of over 8 KiB. */
const MAX_URL_ARGUMENTS_BYTES = 6 << 10;
/** A frame delays those behind it, and one of over 2 MiB would close the socket. */
const MAX_FRAME_LENGTH = 256 << 10;
/** A header trims or recodes other keys, and a retry over HTTP would then apply a second time. */
const PLAIN_KEY = /^[!-~]+$/;

export interface Target {
  /** The object's URL path. */
  path: string;
  className: string;
  id: string;
}

export interface Write {
  key: string;
  sequence?: number | undefined;
  birthSite?: string | undefined;
}

export class Call {
  readonly #target: Target;
  readonly #method: string;
  readonly #path: string;
  /** Written at once, so that a retry is the same call even if the caller changes its arguments. */
  readonly #args: string;

  constructor(target: Target, method: string, args: unknown) {
    this.#target = target;
    this.#method = textOf("a method's name", method);
    this.#path = `${target.path}/${segment(this.#method)}`;
    this.#args = writeJson(args ?? {});
  }

  write(write: Write): Request {
    const { key, sequence, birthSite } = write;
    return {
      hasKey: true,
      isLargeWrite: this.#args.length > SMALL_WRITE_LENGTH,
      overHttp: (stamp) => ({
        method: "POST",
        ...headOf(this.#path, write, stamp),
        body: this.#args,
      }),
      asFrame: (stamp) => {
        if (birthSite !== undefined || !PLAIN_KEY.test(key)) return undefined;
        return this.#frame(`"key":${quote(key)},"sequence":${sequence ?? null},"stamp":${stamp}`);
      },
    };
  }

  /**
   * A read is repeated with no key, so it goes in a form under which a node runs no write. With a
   * `floor` a copy may answer, from that version or a later one.
   */
  read(floor: number | undefined): Request {
    if (floor === undefined) {
      return { overHttp: () => this.#get({}), asFrame: () => this.#frame(`"read":"linearizable"`) };
    }
    return {
      overHttp: () => this.#get({ "roost-read": "snapshot", "roost-min-version": String(floor) }),
      asFrame: () => this.#frame(`"read":"snapshot","min_version":${floor}`),
    };
  }

  /** The members of a frame that asks for the versions above `after`. */
  watch(after: number): string {
    return this.#members("watch", `"after":${after < 0 ? null : after}`);
  }

  #get(headers: Record<string, string>): HttpRequest {
    const [path, body] = [this.#path, this.#args];
    const escaped = body.length > MAX_URL_ARGUMENTS_BYTES ? body : encodeURIComponent(body);
    // The spacing tells a node that the path had an escaped slash, in case a proxy has tidied that away.
    const spacing = path.includes("%2F") ? "%20%09%20" : "";
    const start = `${path}?roost-args=${spacing}`;
    return escaped.length > MAX_URL_ARGUMENTS_BYTES
      ? { method: "QUERY", path: spacing ? start : path, headers, body }
      : { method: "GET", path: start + escaped, headers };
  }

  #frame(mode: string): string | undefined {
    const frame = this.#members("call", mode);
    return frame.length <= MAX_FRAME_LENGTH ? frame : undefined;
  }

  #members(op: string, mode: string): string {
    const { className, id } = this.#target;
    const names = `"class":${quote(className)},"object":${quote(id)},"method":${quote(this.#method)}`;
    return `"op":"${op}",${names},${mode},"args":${this.#args}`;
  }
}

export function targetOf(givenClass: string, givenId: string): Target {
  const [className, id] = [textOf("a class's name", givenClass), textOf("an id", givenId)];
  return { path: `/v1/objects/${segment(className)}/${segment(id)}`, className, id };
}

export function deletion({ path }: Target, write: Write): Request {
  return {
    hasKey: true,
    overHttp: (stamp) => ({ method: "DELETE", ...headOf(path, write, stamp) }),
  };
}

/** The query repeats each header, since a proxy may drop those that it does not know. */
export function headOf(
  path: string,
  write: Write,
  stamp: bigint,
): Pick<HttpRequest, "path" | "headers"> {
  const { key, sequence, birthSite } = write;
  const headers: Record<string, string> = {};
  const query = new URLSearchParams();
  const add = (header: string, parameter: string, value: string) => {
    headers[header] = asUtf8(value);
    query.set(parameter, value);
  };
  add("idempotency-key", "roost-key", key);
  if (sequence !== undefined) add("idempotency-sequence", "roost-sequence", String(sequence));
  add("roost-stamp", "roost-stamp", String(stamp));
  if (birthSite !== undefined) add("roost-birth-site", "roost-birth-site", birthSite);
  if (path.includes("%2F") && path.startsWith("/v1/")) query.set("roost-path", path);
  return { path: `${path}${path.includes("?") ? "&" : "?"}${query}`, headers };
}

/** `fetch` sends each character of a header as one byte, and a node reads UTF-8. */
function asUtf8(key: string): string {
  if (PLAIN_KEY.test(key)) return key;
  // The encoder would turn every one of these into the same character.
  if (/\p{Surrogate}/u.test(key)) throw new TypeError("a key must not have a lone surrogate");
  return Array.from(new TextEncoder().encode(key), (byte) => String.fromCharCode(byte)).join("");
}

function quote(text: string): string {
  return JSON.stringify(text);
}

export function segment(text: string): string {
  // URLs drop these even when they are escaped, which would address something else.
  if (/^\.{0,2}$/.test(text)) throw new TypeError(`"${text}" cannot be used in a URL's path`);
  return encodeURIComponent(text);
}
