import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { World } from "roost-sdk/testing";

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

type Call = (method: string, args?: object) => Promise<unknown>;

/** Loads such an app. The result opens one object of a class, whose methods are called by name. */
export async function objectsOf(code: string): Promise<(name: string) => Call> {
  const world = await World.create(entry(code));
  return (name) => (method, args) => Reflect.get(world.object(name, "one"), method)(args);
}

/** An object of a class that has these properties. */
export async function objectOf(parts: string): Promise<Call> {
  return (await objectsOf(`export default r.app({ classes: { it: class It { ${parts} } } });`))(
    "it",
  );
}
