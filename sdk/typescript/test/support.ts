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

/** The value of an expression in a route, or the name of the error that it throws. */
export async function evaluate(code: string, imports = ""): Promise<unknown> {
  await using world = await World.create(
    entry(`${imports}
      const run = async () => ${code};
      const handler = async () => Response.json(await run().catch((error) => error.name));
      export default r.app({ classes: {}, routes: [r.route({ method: "GET", path: "/" }, handler)] });`),
  );
  return await (await world.request("/")).json();
}

/** Runs the function in the sandbox. It may use nothing from around it but its argument, which is JSON. */
export function inSandbox<T>(run: (given: T) => unknown, given: T, imports = ""): Promise<unknown> {
  return evaluate(`(${run})(${JSON.stringify(given)})`, imports);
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
