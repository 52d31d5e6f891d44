// One real cluster for the tests of a file.

import { after, before } from "node:test";
import { Roost } from "roost-client";
import { type DevCluster, startCluster } from "roost-client/testing";
import type { Api } from "../src/api.js";
import { BINARY } from "./binary.js";
import { LIMIT } from "./limited-test.js";

export let cluster: DevCluster;

before(async () => {
  cluster = await startCluster(BINARY);
}, LIMIT);
after(() => cluster.stop(), LIMIT);

export function urlOf(node: number): string {
  return cluster.nodes.at(node)?.url as string;
}

export function through(...nodes: number[]): Roost<Api> {
  return new Roost<Api>({ gateways: nodes.map(urlOf) });
}
