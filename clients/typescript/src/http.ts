// Single attempts over HTTP, by the caller's `fetch` or the global one.
//
// An answer counts only if it echoes a word that was made up for its request. A call's answer has a node's
// form too, so it may lack the echo once a node's refusal has come that way without one, as through a proxy
// that rewrites headers. A success then needs `Roost-Time`, unless the refusal lacked that too.

import { RoostError, STALE_STAMP } from "./answer.js";
import { isAnswer, isProblem, type NodeProblem, NotFromNode, tryJson } from "./forms.js";
import { randomText } from "./random.js";
import type { Exchange, Failure, HttpRequest, Success } from "./request.js";
import { asHandlerGaveIt, proofIn } from "./route-answer.js";
import type { Trickle } from "./trickle.js";

export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

const FETCH_AT_IMPORT = globalThis.fetch;
const FRAGILE_PATH = /^\/v1\/[^?]*%2F[^?]*/;
const FRAGILE_ROUTE = /^[^?]*(?:%2f|\/\/)[^?]*/i;
/** Every node refuses what is under it, and every proxy that passes calls passes that. */
const NO_OBJECT = "/v1/objects/-/-/-";
const ECHO = /; *echo=(\w*)/;

/** The best sign that a node's answers have on the way from one gateway. */
type Sign = "echo" | "time" | "form";

export class Http {
  readonly #custom: Fetch | undefined;
  readonly #signs = new Map<string, Sign>();
  #wordPrefix: string | undefined;
  #words = 0;

  constructor(custom: Fetch | undefined) {
    this.#custom = custom;
  }

  /** Whoever supplies a `fetch`, or replaces the global one as mocks do, expects every call. */
  get isCustom(): boolean {
    return this.#custom !== undefined || globalThis.fetch !== FETCH_AT_IMPORT;
  }

  fetch(url: string, init: RequestInit): Promise<Response> {
    // A browser may otherwise answer a read from its cache, or queue it behind an equal one.
    // Only a proxy redirects. To follow it would change the path or turn a write into a GET, and a
    // node's refusal of that request would pass for one of this.
    return (this.#custom ?? fetch)(url, { ...init, cache: "no-store", redirect: "manual" });
  }

  /** Throws if a header cannot be written, which no retry would mend. */
  send(
    gateway: string,
    token: string | undefined,
    request: HttpRequest,
    trickle: Trickle,
  ): Exchange {
    const { method, path, body } = request;
    const headers = new Headers(request.headers);
    // A proxy that unescapes and tidies the path would name another object, which the node can then see.
    const fragilePath = path.includes("%2F") && FRAGILE_PATH.exec(path);
    if (fragilePath) headers.set("roost-path", fragilePath[0]);
    if (typeof body === "string") headers.set("content-type", "application/json");
    if (token !== undefined) headers.set("authorization", `Bearer ${token}`);
    const attempt = new AbortController();
    const init = { method, headers, body, signal: attempt.signal };
    const reply = request.route
      ? this.#exchangeWithRoute(gateway, request, init, trickle)
      : this.#exchange(gateway, request, init, trickle);
    return { reply, cancel: () => attempt.abort(), length: body?.length ?? 0 };
  }

  async #exchange(
    gateway: string,
    { path, isSuccess = isAnswer }: HttpRequest,
    init: RequestInit & { headers: Headers },
    trickle: Trickle,
  ): Promise<Success | Failure> {
    const word = this.#askForEcho(init.headers);
    const response = await this.fetch(gateway + path, init);
    const { ok, status, headers } = response;
    const body = tryJson(await readText(response, trickle));
    const time = headers.get("roost-time") ?? undefined;
    const problem = !ok && isProblem(body) ? body : undefined;
    if (problem === undefined && !(ok && isSuccess(body))) throw new NotFromNode(status);
    const echo = echoIn(headers);
    if (echo === word) this.#signs.set(gateway, "echo");
    else if (
      echo !== undefined ||
      !(needsNoEcho(problem, status) || (await this.#mayLackEcho(gateway, response, init)))
    ) {
      throw new NotFromNode(status);
    }
    if (problem !== undefined) return failure(response, problem);
    const elsewhere = headers.get("roost-elsewhere") ?? undefined;
    return { body, owner: headers.get("roost-owner") ?? undefined, time, elsewhere };
  }

  async #exchangeWithRoute(
    gateway: string,
    { path, route }: HttpRequest,
    init: RequestInit & { headers: Headers },
    trickle: Trickle,
  ): Promise<Success | Failure> {
    const isRoosts = path.startsWith("/v1/");
    const word = isRoosts ? this.#askForEcho(init.headers) : this.#nextWord();
    const response = await this.fetch(gateway + (isRoosts ? path : withWord(path, word)), init);
    const { ok, status, headers, url } = response;
    const text = await readText(response.clone(), trickle);
    const proof = proofIn(response, word);
    const body = ok ? undefined : proof?.problem || tryJson(text);
    const problem = isProblem(body) ? body : undefined;
    const mayLackIt = needsNoEcho(problem, status) || this.#isMocks(gateway, url);
    if (!proof && !(mayLackIt && echoIn(headers) === undefined)) throw new NotFromNode(status);
    if (proof && !this.#signs.has(gateway)) this.#signs.set(gateway, "echo");
    route?.onSeen(proof?.seen ?? "");
    if (problem !== undefined) return failure(response, problem);
    return {
      body: proof ? asHandlerGaveIt(response, word, gateway + path) : response,
      owner: undefined,
      time: headers.get("roost-time") ?? undefined,
      elsewhere: headers.get("roost-elsewhere") ?? undefined,
    };
  }

  #nextWord(): string {
    // Some runtimes give no random numbers while a module loads.
    this.#wordPrefix ??= randomText().slice(0, 12);
    return this.#wordPrefix + (this.#words++).toString(36);
  }

  /** It goes in `Accept` and comes back in `Content-Type`, which proxies keep and browsers allow. */
  #askForEcho(headers: Headers): string {
    const word = this.#nextWord();
    headers.set("accept", `*/*; echo=${word}`);
    return word;
  }

  /** No network has brought a response with no URL, so it is the program's own. */
  #isMocks(gateway: string, url: string): boolean {
    return !url && !this.#signs.has(gateway);
  }

  async #mayLackEcho(
    gateway: string,
    { ok, url, headers }: Response,
    init: RequestInit,
  ): Promise<boolean> {
    const isTimed = headers.has("roost-time");
    if (this.#isMocks(gateway, url)) return true;
    if (isTimed && this.#signs.get(gateway) === "form") this.#signs.set(gateway, "time");
    const isUsual = () => {
      const sign = this.#signs.get(gateway);
      return sign === "form" || (sign === "time" && (isTimed || !ok));
    };
    if (isUsual()) return true;
    const refusal = await this.refusalAt(gateway, init);
    if (refusal === undefined) return false;
    const sign = refusal.has("roost-time") ? "time" : "form";
    this.#signs.set(gateway, echoIn(refusal) === undefined ? sign : "echo");
    return isUsual();
  }

  /** Asks for what only a node would say, and gives its headers if it comes. */
  async refusalAt(gateway: string, init: RequestInit): Promise<Headers | undefined> {
    const headers = new Headers(init.headers);
    const word = this.#askForEcho(headers);
    // No cache has an answer under a new path.
    const response = await this.fetch(`${gateway}${NO_OBJECT}/${word}`, {
      headers,
      signal: init.signal,
    });
    const isRefusal = isProblem(tryJson(await response.text()));
    return isRefusal && (echoIn(response.headers) ?? word) === word ? response.headers : undefined;
  }
}

/** One is tried again either way, and the other is of a node that has not read the request's head. */
function needsNoEcho(problem: NodeProblem | undefined, status: number): boolean {
  return problem !== undefined && (problem.retryable || status === 431);
}

/** `Accept` is the handler's to read. And a route may allow caching, but no cache has a new URL. */
function withWord(target: string, word: string): string {
  const fragilePath = FRAGILE_ROUTE.exec(target)?.[0];
  const repeated = fragilePath ? `&roost-path=${encodeURIComponent(fragilePath)}` : "";
  return `${target}${target.includes("?") ? "&" : "?"}roost-echo=${word}${repeated}`;
}

function failure({ status, headers }: Response, problem: NodeProblem): Failure {
  const time = headers.get("roost-time") ?? undefined;
  const retryAfterMs = (Number(headers.get("retry-after")) || 0) * 1000;
  const correction = status === STALE_STAMP ? problem.time : undefined;
  return { error: new RoostError({ ...problem, status }), retryAfterMs, time, correction };
}

function echoIn(headers: Headers): string | undefined {
  return ECHO.exec(headers.get("content-type") ?? "")?.[1];
}

async function readText(response: Response, trickle: Trickle): Promise<string> {
  // The responses of some mocks and polyfills have no stream.
  const reader = response.body?.getReader?.();
  if (reader === undefined) return response.text();
  const [began, decoder] = [performance.now(), new TextDecoder()];
  let text = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    trickle.onPart(began);
    text += decoder.decode(part.value, { stream: true });
  }
  return text + decoder.decode();
}
