// The one child process that holds all of a test file's worlds. It compiles the engine only once.
// `crates/roost-sandbox/src/world.rs` has its commands.

import { spawn } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import type { Socket } from "node:net";
import { createInterface } from "node:readline";
import { Problem } from "../route.js";

type Answer = { Ok: unknown } | { Err: { status?: number; code?: string; detail: string } };

/** `roost new` writes its own path here. */
const NOTED_COMMAND = ".roost-command";

function findRoost(): string {
  const noted = existsSync(NOTED_COMMAND) ? readFileSync(NOTED_COMMAND, "utf8").trim() : "";
  return process.env.ROOST ?? (existsSync(noted) ? noted : "roost");
}

class WorldProcess {
  readonly #binary = findRoost();
  readonly #child = spawn(this.#binary, ["world"], { stdio: ["pipe", "pipe", "inherit"] });
  /** One for each command that has yet to be answered, oldest first. */
  readonly #waiting: ((answer: Answer) => void)[] = [];
  #ended?: Answer;

  constructor() {
    createInterface(this.#child.stdout).on("line", (line) => {
      this.#waiting.shift()?.(JSON.parse(line));
      this.#holdNodeOpen();
    });
    this.#child.on("error", (error) => this.#end(`${error.message}. Set ROOST to its path`));
    this.#child.stdin.on("error", (error) => this.#end(error.message));
    this.#child.on("close", (status, signal) => this.#end(`it ended with ${signal ?? status}`));
  }

  async send(command: object): Promise<unknown> {
    const line = `${JSON.stringify(command)}\n`;
    const answer = this.#ended ?? (await this.#exchange(line));
    if ("Ok" in answer) return answer.Ok;
    const { status, code, detail } = answer.Err;
    throw status && code !== undefined ? new Problem(status, code, detail) : new Error(detail);
  }

  #exchange(line: string): Promise<Answer> {
    return new Promise((resolve) => {
      this.#waiting.push(resolve);
      this.#holdNodeOpen();
      this.#child.stdin.write(line);
    });
  }

  /** Only while an answer is due. When Node exits, the child's input ends, and so does the child. */
  #holdNodeOpen(): void {
    for (const handle of [this.#child, this.#child.stdout as Socket]) {
      if (this.#waiting.length > 0) handle.ref();
      else handle.unref();
    }
  }

  #end(why: string): void {
    this.#ended ??= { Err: { detail: `cannot use ${this.#binary}: ${why}` } };
    for (const resolve of this.#waiting.splice(0)) resolve(this.#ended);
  }
}

let shared: WorldProcess | undefined;
/** Settles once all the commands so far are ready to be written. */
let ready: Promise<unknown> = Promise.resolve();

/**
 * Commands run in the order of these calls, even if one has yet to read a request's body. A failed call
 * of an object rejects with a `Problem`, and anything else with a plain `Error`.
 */
export async function send<Result>(command: object | Promise<object>): Promise<Result> {
  shared ??= new WorldProcess();
  const inTurn = Promise.allSettled([ready, command]).then(() => command);
  ready = inTurn;
  return shared.send(await inTurn) as Promise<Result>;
}
