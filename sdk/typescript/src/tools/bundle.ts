// Turns an app into the files that a node needs to run it. Node.js only.

import { copyFile, mkdir, writeFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { basename, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

const ENGINE_FILES = [
  "quickjs.wasm",
  "crypto.so",
  "encoding.so",
  "headers.so",
  "structured-clone.so",
  "url.so",
];

/** Writes `app.js`, its source map and the engine to `folder`. Stacks name files from the current one. */
export async function bundle(entry: string, folder: string): Promise<void> {
  const own = (path: string) => JSON.stringify(fileURLToPath(new URL(path, import.meta.url)));
  const contents = `
    import ${own("../web/globals.js")};
    import { link } from ${own("../guest/link.js")};
    import app from ${JSON.stringify(resolve(entry))};
    globalThis.__roostApp = link(app);
  `;
  const { outputFiles } = await build({
    stdin: { contents, resolveDir: "." },
    bundle: true,
    format: "iife",
    target: "es2023",
    // Libraries then use web APIs, and none of Node's.
    platform: "browser",
    conditions: ["worker"],
    sourcemap: "external",
    sourcesContent: false,
    outfile: "app.js",
    write: false,
    logLevel: "silent",
  });
  await mkdir(folder, { recursive: true });
  const installed = createRequire(import.meta.url).resolve;
  await Promise.all([
    ...outputFiles.map((file) => writeFile(join(folder, basename(file.path)), file.contents)),
    ...ENGINE_FILES.map((name) => copyFile(installed(`quickjs-wasi/${name}`), join(folder, name))),
  ]);
}
