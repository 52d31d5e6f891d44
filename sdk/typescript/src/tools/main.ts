#!/usr/bin/env node
import { bundle } from "./bundle.js";

const [entry, folder, ...rest] = process.argv.slice(2);
try {
  if (!entry || !folder || rest.length > 0) throw new Error("usage: roost-bundle ENTRY FOLDER");
  await bundle(entry, folder);
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
