// One watch, across broken sockets and gateways.
//
// Its feed runs whatever the user's loop is doing, and leaves only the newest answer for it. So a slow
// loop skips versions. An answer is yielded only if the session has seen nothing newer by then.

import { type Answer, foreign, RoostError, UNAUTHORIZED } from "./answer.js";
import { backoffMs, sleep } from "./backoff.js";
import { Moment } from "./moment.js";
import type { Contact } from "./socket.js";
import { unorderedText } from "./unordered.js";
import { Live, type WatchSockets } from "./watch-sockets.js";
import { GRACE_MS, StatusReporter, type WatchStatus } from "./watch-status.js";

/** A feed lags writes by less than this, so an answer that is behind is usually soon replaced. */
const CATCH_UP_AFTER_MS = 250;
/**
 * Each wait between reads is in this range, so that many watches do not read at once. A user's 100
 * watches then take under 60 of that user's 100 requests a second.
 */
const POLL_AFTER_MS = { least: 1_500, most: 2_000 };

/** What is watched, as one session sees it. */
export interface Subject {
  /** The members of a frame that asks for the versions above `after`. */
  frame(after: number): string;
  /** Only a socket can bring its answers, so a read just checks the gateway and the token. */
  needsSocket: boolean;
  read(snapshot: boolean, signal: AbortSignal): Promise<Answer | undefined>;
  /** The highest version that the session has seen, unless it has forgotten. */
  floor(): number | undefined;
  saw(shown: Answer | RoostError): void;
}

export interface WatchOptions {
  /** Told `current` with the first answer, `stalled` when it may be missing changes, and so on. */
  onStatus?: (status: WatchStatus) => void;
  signal?: AbortSignal;
}

export class Watch {
  readonly #subject: Subject;
  readonly #sockets: WatchSockets;
  readonly #status: StatusReporter;
  readonly #signal: AbortSignal | undefined;
  readonly #ended = new AbortController();
  /** The highest that has come. */
  #version = -1;
  /** The result at that version, as text, since the user may change the value. */
  #text: string | undefined;
  #newest: Answer | undefined;
  /** Nothing replaces it. */
  #failure: { error: unknown } | undefined;
  #wake = () => {};
  /** Since when each answer has been behind the session. */
  #behindSince: number | undefined;
  #isCatchingUp = false;
  #polling: AbortController | undefined;

  constructor(subject: Subject, sockets: WatchSockets, { onStatus, signal }: WatchOptions) {
    this.#subject = subject;
    this.#sockets = sockets;
    this.#signal = signal;
    const tell = (status: WatchStatus) => {
      try {
        onStatus?.(status);
      } catch (error) {
        this.#fail(foreign("onStatus failed", error));
      }
    };
    this.#status = new StatusReporter(onStatus && tell);
  }

  /** For a read that an answer is of no use without. The watch is stalled if that takes long. */
  async waitFor<Result>(read: () => Promise<Result>): Promise<Result> {
    this.#status.raiseSoon("unread");
    const result = await read();
    if (result !== undefined) this.#status.clear("unread");
    return result;
  }

  async *answers(): AsyncGenerator<Answer, void> {
    if (this.#signal?.aborted) return;
    const end = () => this.#end();
    this.#signal?.addEventListener("abort", end);
    // A program that takes one answer and drops the watch must be left with no socket open.
    let wantMore = () => {};
    const isMoreWanted = new Promise<void>((resolve) => {
      wantMore = resolve;
    });
    this.#feed(isMoreWanted).catch((error) => this.#fail(error));
    try {
      while (!this.#signal?.aborted) {
        if (this.#failure) throw this.#failure.error;
        const answer = this.#take();
        if (answer) {
          yield answer;
          wantMore();
        } else if (!this.#ended.signal.aborted) {
          await new Promise<void>((resolve) => {
            this.#wake = resolve;
          });
        }
      }
    } finally {
      this.#signal?.removeEventListener("abort", end);
      this.#end();
    }
  }

  /**
   * Reads over HTTP come before each connection, because a browser does not say why a socket
   * failed to open, and a bad token must not be retried for ever.
   */
  async #feed(isMoreWanted: Promise<void>): Promise<void> {
    const { signal } = this.#ended;
    const { needsSocket } = this.#subject;
    const live = needsSocket ? new Live(signal) : undefined;
    this.#status.raiseSoon("unfed");
    for (let failures = 0; ; failures++) {
      if (failures > 0) await sleep(backoffMs(failures), signal);
      if (this.#polling === undefined) {
        if ((failures > 0 || !needsSocket) && !(await this.#refresh(signal))) continue;
        if (!needsSocket) await isMoreWanted;
        this.#startPolling();
      }

      let hadContact = false;
      let lastVersion: number | undefined;
      const onAnswer = (answer: Answer) => {
        failures = 0;
        if (needsSocket && lastVersion === undefined) this.#status.prove(new Moment());
        // A node repeats a version on one socket only if the answer differs, if only in its order.
        if (answer.version === lastVersion && lastVersion === this.#version) this.#text = undefined;
        lastVersion = answer.version;
        this.#offer(answer, true);
      };
      const onContact = (contact: Contact, at: Moment) => {
        hadContact = true;
        this.#stopPolling();
        if (contact === "late") this.#status.raise("unfed");
        else if (needsSocket && lastVersion === undefined) return;
        // An open socket does not show that it has brought what was missed.
        else if (contact === "prompt" || !this.#status.has("unfed")) this.#status.prove(at);
      };
      try {
        // This version is asked for too, since a deploy may have changed its answer.
        // A pong waits only for the start of a watch that names a version, so 0 is named too.
        const frame = this.#subject.frame(needsSocket ? -1 : Math.max(this.#version - 1, 0));
        await this.#sockets.follow(frame, { onAnswer, onContact }, signal, live);
      } catch (error) {
        if (!this.#isPassing(error)) throw error;
        if (hadContact) this.#status.raise("unfed");
      }
    }
  }

  /** Where no socket can open, these reads keep the watch current. */
  async #refresh(signal: AbortSignal): Promise<boolean> {
    const sentAt = new Moment();
    if (!(await this.#read(true, signal)) || signal.aborted) return false;
    if (sentAt.ageMs >= GRACE_MS) this.#status.raise("unfed");
    else if (!this.#subject.needsSocket) this.#status.prove(sentAt);
    return true;
  }

  /** A socket can take seconds to open or fail, above all in a browser where others have failed. */
  #startPolling(): void {
    if (this.#ended.signal.aborted) return;
    this.#polling = new AbortController();
    const { signal } = this.#polling;
    this.#poll(signal).catch((error) => {
      if (!signal.aborted) this.#fail(error);
    });
  }

  async #poll(signal: AbortSignal): Promise<never> {
    const { least, most } = POLL_AFTER_MS;
    for (let read: Promise<unknown> = Promise.resolve(); ; read = this.#refresh(signal)) {
      await Promise.all([read, sleep(least + Math.random() * (most - least), signal)]);
    }
  }

  #stopPolling(): void {
    this.#polling?.abort();
    this.#polling = undefined;
  }

  /** Whether a socket's error may be over by the next read, which then decides. */
  #isPassing(error: unknown): boolean {
    if (!(error instanceof RoostError)) return false;
    const isOvertaken = error.version !== undefined && this.#isBehind(error.version);
    return error.retryable || error.status === UNAUTHORIZED || isOvertaken;
  }

  /** Says whether it was answered, and throws an error that no retry would mend. */
  async #read(snapshot: boolean, signal = this.#ended.signal): Promise<boolean> {
    try {
      const answer = await this.#subject.read(snapshot, signal);
      if (answer !== undefined) this.#offer(answer, snapshot);
      return true;
    } catch (error) {
      if (error instanceof RoostError && error.retryable) return false;
      throw error;
    }
  }

  /** Only the feed may answer a version anew. A read beside it may come from an older build. */
  #offer(answer: Answer, isFed: boolean): void {
    if (answer.version < this.#version) return;
    const text = unorderedText(answer.result);
    if (answer.version === this.#version && (!isFed || text === this.#text)) return;
    [this.#version, this.#text] = [answer.version, text];
    this.#newest = answer;
    this.#wake();
  }

  #take(): Answer | undefined {
    const answer = this.#newest;
    if (answer === undefined) return undefined;
    if (this.#isBehind(answer.version)) {
      this.#behindSince ??= performance.now();
      this.#status.raiseSoon("behind");
      this.#catchUp(this.#behindSince).catch((error) => this.#fail(error));
      return undefined;
    }
    this.#newest = this.#behindSince = undefined;
    this.#subject.saw(answer);
    this.#status.clear("behind");
    return answer;
  }

  #isBehind(version: number): boolean {
    return version < (this.#subject.floor() ?? Infinity);
  }

  /** A session that writes without a pause is always ahead of its feed, so it asks the owner. */
  async #catchUp(since: number): Promise<void> {
    if (this.#isCatchingUp) return;
    this.#isCatchingUp = true;
    const waitMs = since + CATCH_UP_AFTER_MS - performance.now();
    if (waitMs > 0) await sleep(waitMs, this.#ended.signal);
    if (this.#behindSince === since && !(await this.#read(false))) {
      await sleep(CATCH_UP_AFTER_MS, this.#ended.signal);
    }
    this.#isCatchingUp = false;
    this.#wake();
  }

  #fail(error: unknown): void {
    if (this.#ended.signal.aborted) return;
    if (error instanceof RoostError) this.#subject.saw(error);
    this.#failure = { error };
    // The loop may be busy, and hear of the error only later.
    this.#status.raise("unfed");
    this.#end();
  }

  #end(): void {
    this.#status.stop();
    this.#stopPolling();
    this.#ended.abort();
    this.#wake();
  }
}
