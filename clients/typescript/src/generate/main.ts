#!/usr/bin/env node
// `roost-types URL > api.ts` writes the types of a running cluster's classes.

import { membersOf, NotFromNode, tryJson } from "../forms.js";
import { type Description, declarations } from "./declarations.js";

const USAGE = `Usage: roost-types URL > api.ts

Prints TypeScript types for the classes of the cluster at URL, such as http://127.0.0.1:7100.
Set ROOST_TOKEN if the cluster needs a token.`;

async function describe(gateway: string): Promise<Description> {
  const token = process.env.ROOST_TOKEN?.trim();
  const headers = token ? { authorization: `Bearer ${token}` } : undefined;
  const response = await fetch(`${gateway.replace(/\/$/, "")}/v1/openapi.json`, { headers });
  if (!response.ok) throw new Error(`it answered ${response.status} ${response.statusText}`);
  const body = tryJson(await response.text());
  const { openapi, tags } = membersOf(body);
  if (openapi === undefined || !Array.isArray(tags)) throw new NotFromNode(response.status);
  return body as Description;
}

const [gateway, ...extra] = process.argv.slice(2);
if (gateway === "--help" || gateway === "-h") {
  console.log(USAGE);
} else if (gateway === undefined || extra.length > 0 || !/^https?:\/\//.test(gateway)) {
  console.error(USAGE);
  process.exitCode = 2;
} else {
  try {
    process.stdout.write(declarations(await describe(gateway)));
  } catch (error) {
    const { message } = ((error as Error).cause ?? error) as Error;
    console.error(`roost-types: cannot read the classes of ${gateway}: ${message}`);
    process.exitCode = 1;
  }
}
