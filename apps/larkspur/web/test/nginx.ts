// A real nginx, with one server on a free port of the loopback address.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export interface Nginx {
  url: string;
  stop(): Promise<void>;
}

const TEMPORARY = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
/** Another program may take the port before nginx does. */
const TRIES = 3;

async function freePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

/** `server` is the body of its block, and may use the cache `answers`. */
export async function startNginx(server: string): Promise<Nginx> {
  const dir = await mkdtemp(join(tmpdir(), "nginx-"));
  for (let tries = 0; tries < TRIES; tries++) {
    const port = await freePort();
    const settings = `daemon off; master_process off; pid ${dir}/pid; events {}
      http {
        access_log off;
        ${TEMPORARY.map((it) => `${it}_temp_path ${dir}/${it};`).join(" ")}
        proxy_cache_path ${dir}/cache keys_zone=answers:1m;
        server { listen 127.0.0.1:${port}; ${server} }
      }`;
    await writeFile(join(dir, "nginx.conf"), settings);
    const env = { PATH: `${process.env.PATH}:/usr/sbin` };
    const options = ["-p", dir, "-e", "error.log", "-c", "nginx.conf"];
    const nginx = spawn("nginx", options, { env, stdio: ["ignore", "ignore", "inherit"] });
    const exited = once(nginx, "exit");
    const stop = async () => {
      nginx.kill("SIGKILL");
      await exited;
      await rm(dir, { recursive: true });
    };
    // It writes that file once it listens.
    while (!(await Promise.race([exited, sleep(20)]))) {
      if (existsSync(join(dir, "pid"))) return { url: `http://127.0.0.1:${port}`, stop };
    }
  }
  throw new Error(`nginx did not start: see ${dir}`);
}
