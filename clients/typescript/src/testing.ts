// Runs a real local cluster for a test, in a temporary folder and on free ports. Node only.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { sleep } from "./backoff.js";

export interface DevNode {
  name: string;
  site: string;
  url: string;
  pid: number;
}

export interface DevCluster {
  dir: string;
  nodes: DevNode[];
  /** Stops the nodes and deletes their data. */
  stop(): Promise<void>;
}

/** Starts `binary dev` with any further options, and resolves once the cluster serves. */
export async function startCluster(binary: string, options: string[] = []): Promise<DevCluster> {
  const dir = await mkdtemp(join(tmpdir(), "roost-"));
  const dev = spawn(binary, ["dev", "--port", "0", "--dir", dir, ...options], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  await once(dev, "spawn");
  const exited = once(dev, "exit");
  const stop = async () => {
    dev.kill();
    await exited;
    await rm(dir, { recursive: true });
  };

  const listing = join(dir, "cluster.json");
  while (!existsSync(listing)) {
    if (await Promise.race([exited, sleep(50)])) {
      await stop();
      throw new Error(`${binary} dev ended before the cluster served`);
    }
  }
  const { nodes } = JSON.parse(await readFile(listing, "utf8")) as { nodes: DevNode[] };
  return { dir, nodes, stop };
}
