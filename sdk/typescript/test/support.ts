import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";

// Inside the package, so that the files can import it by its name.
mkdirSync("dist", { recursive: true });
export const folder = mkdtempSync(join("dist", "apps-"));
after(() => rmSync(folder, { recursive: true }));
let files = 0;

/** Writes an app's entry file, in which the whole SDK is `r`, and returns its path. */
export function entry(code: string): string {
  const path = join(folder, `${++files}.ts`);
  writeFileSync(path, `import * as r from "roost-sdk"; const { t } = r;\n${code}`);
  return path;
}
