// Turns an app into the files that a node needs to run it. Node.js only.

import { copyFile, mkdir, readFile, writeFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { basename, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { build, transform } from "esbuild";
import { findLostState } from "./lost-state.js";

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
  const { outputFiles, metafile } = await build({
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
    metafile: true,
    logLevel: "silent",
  });
  await refuseLostState(Object.keys(metafile.inputs));
  await mkdir(folder, { recursive: true });
  const installed = createRequire(import.meta.url).resolve;
  await Promise.all([
    ...outputFiles.map((file) => writeFile(join(folder, basename(file.path)), file.contents)),
    ...ENGINE_FILES.map((name) => copyFile(installed(`quickjs-wasi/${name}`), join(folder, name))),
  ]);
}

async function refuseLostState(inputs: string[]): Promise<void> {
  const sdk = fileURLToPath(new URL("..", import.meta.url));
  const isOwn = (path: string) =>
    /\.m?[jt]sx?$/.test(path) &&
    !/(^|\/)node_modules\/|^\(disabled\)/.test(path) &&
    !resolve(path).startsWith(sdk);
  const sources = inputs.filter(isOwn).map(async (path) => {
    const text = await readFile(path, "utf8");
    const loader = path.endsWith("x") ? "tsx" : "ts";
    // It has been bundled, so it can fail here only for want of an option of the app's `tsconfig.json`.
    const made = await transform(text, { loader, target: "es2023", format: "esm" }).catch(
      () => undefined,
    );
    return { path, text, javascript: made?.code ?? "" };
  });
  const complaints = findLostState(await Promise.all(sources));
  if (complaints.length > 0) throw new Error(complaints.join("\n"));
}
