// Finds handlers that keep state in a variable of a module, which is forgotten after each run.
//
// It reads the app's own files, and reports only what is surely a change. At run time such a change looks
// like a library's filling of a cache, which does no harm.

import { type AnyNode, type Identifier, type Program, parse } from "acorn";

const DECLARE_HANDLERS = ["read", "write", "transient", "callback", "migration", "route", "effect"];
const COLLECTIONS = ["Map", "Set", "WeakMap", "WeakSet", "Array"];
const CHANGE_COLLECTIONS = [
  "set",
  "add",
  "delete",
  "clear",
  "push",
  "pop",
  "shift",
  "unshift",
  "splice",
];
const SCRATCH = /\/\/ roost-scratch:(.*)/g;

export interface Source {
  path: string;
  text: string;
  /** The text without its types. */
  javascript: string;
}

/** One complaint for each variable of each file. */
export function findLostState(sources: Source[]): string[] {
  const modules = sources.map((it) => new Module(it));
  const exported = new Set(modules.flatMap((it) => it.exportedCollections()));
  return modules.flatMap((module) =>
    module
      .changedVariables(exported)
      .map(
        (name) =>
          `${module.path}: a handler changes \`${name}\`, which is forgotten after each run. Keep it in a cell or a table, or add the comment \`// roost-scratch: ${name}\` if it need not last.`,
      ),
  );
}

class Module {
  readonly path: string;
  readonly #program: Program;
  readonly #scratch: string[];
  /** What each top-level name is declared by: an import, a function, a class or a variable's value. */
  readonly #declared = new Map<string, AnyNode | null | undefined>();
  /** The SDK's own name for each import of it, or `*`. */
  readonly #ofSdk = new Map<string, string>();

  constructor({ path, text, javascript }: Source) {
    this.path = path;
    this.#program = parse(javascript, { ecmaVersion: "latest", sourceType: "module" });
    this.#scratch = [...text.matchAll(SCRATCH)].flatMap((it) => it[1]?.split(/[\s,]+/) ?? []);
    for (const node of this.#topLevel()) {
      if (node.type === "VariableDeclarator") {
        for (const name of namesIn(node.id))
          this.#declared.set(name, node.id.type === "Identifier" ? node.init : null);
      } else if (node.type === "FunctionDeclaration" || node.type === "ClassDeclaration") {
        if (node.id) this.#declared.set(node.id.name, node);
      } else if (node.type === "ImportDeclaration") {
        for (const it of node.specifiers) {
          this.#declared.set(it.local.name, it);
          if (node.source.value === "roost-sdk")
            this.#ofSdk.set(it.local.name, importedName(it) ?? "*");
        }
      }
    }
  }

  exportedCollections(): string[] {
    const isExported = (name: string) =>
      this.#program.body.some((it) => it.type === "ExportNamedDeclaration" && mentions(it, name));
    return [...this.#declared]
      .filter(([name, it]) => isCollection(it) && isExported(name))
      .map(([name]) => name);
  }

  changedVariables(exportedCollections: Set<string>): string[] {
    const changed = new Set<string>();
    // Each piece of code that a handler runs, with the top-level declaration that it is in.
    const reached = new Map<AnyNode, AnyNode>();
    for (const top of this.#topLevel()) {
      for (const handler of this.#handlersIn(top)) reached.set(handler, top);
    }
    for (const [code, top] of reached) {
      const local = localNames(top);
      const isOfModule = (name: string) => this.#declared.has(name) && !local.has(name);
      for (const node of within(code)) {
        if (
          node.type === "CallExpression" &&
          node.callee.type === "Identifier" &&
          isOfModule(node.callee.name)
        ) {
          const helper = this.#declared.get(node.callee.name);
          if (isFunction(helper)) reached.set(helper, helper);
        }
        const name = this.#changedBy(node, exportedCollections)?.name;
        if (name !== undefined && isOfModule(name)) changed.add(name);
      }
    }
    return [...changed].filter((name) => !this.#scratch.includes(name));
  }

  #topLevel(): AnyNode[] {
    return this.#program.body.flatMap((statement): AnyNode[] => {
      const node = ("declaration" in statement && statement.declaration) || statement;
      return node.type === "VariableDeclaration" ? node.declarations : [node];
    });
  }

  /** The functions that are given to the SDK, and the methods of the classes that have any. */
  #handlersIn(top: AnyNode): AnyNode[] {
    const givenIn = (outer: AnyNode) =>
      within(outer).flatMap((it) =>
        it.type === "CallExpression" && this.#declaresHandler(it.callee)
          ? it.arguments.map((given) =>
              given.type === "Identifier" ? this.#declared.get(given.name) : given,
            )
          : [],
      );
    const classes = within(top).filter((it) => it.type === "ClassBody" && givenIn(it).length > 0);
    const members = classes
      .flatMap(children)
      .map((it) =>
        ("kind" in it && it.kind === "constructor") || !("value" in it) ? null : it.value,
      );
    return [...givenIn(top), ...members].filter(isFunction);
  }

  #declaresHandler(callee: AnyNode): boolean {
    const [root, ...path] = pathOf(callee);
    const imported = root && this.#ofSdk.get(root.name);
    return DECLARE_HANDLERS.includes(
      String(imported === "*" ? path : path.length === 0 && imported),
    );
  }

  #changedBy(node: AnyNode, exportedCollections: Set<string>): Identifier | undefined {
    if (node.type === "AssignmentExpression") {
      const isLazyConstant =
        ["??=", "||="].includes(node.operator) && node.left.type === "Identifier";
      return isLazyConstant ? undefined : pathOf(node.left)[0];
    }
    if (
      node.type === "UpdateExpression" ||
      (node.type === "UnaryExpression" && node.operator === "delete")
    ) {
      return pathOf(node.argument)[0];
    }
    if (node.type !== "CallExpression") return undefined;
    const [root, ...path] = pathOf(node.callee);
    if (root === undefined || !CHANGE_COLLECTIONS.includes(path.pop() ?? "")) return undefined;
    const declared = this.#declared.get(root.name);
    const isImported = path.length === 0 && exportedCollections.has(importedName(declared) ?? "");
    return isImported || isCollection(path.reduce(propertyOf, declared)) ? root : undefined;
  }
}

function isNode(value: unknown): value is AnyNode {
  return value instanceof Object && "type" in value;
}

function isFunction(value: unknown): value is AnyNode {
  return isNode(value) && value.type.includes("Function");
}

function isCollection(node: AnyNode | null | undefined): boolean {
  if (node?.type !== "NewExpression") return node?.type === "ArrayExpression";
  return node.callee.type === "Identifier" && COLLECTIONS.includes(node.callee.name);
}

function children(node: AnyNode): AnyNode[] {
  return Object.values(node).flat().filter(isNode);
}

function within(node: AnyNode): AnyNode[] {
  const all = [node];
  for (const next of all) for (const child of children(next)) all.push(child);
  return all;
}

function mentions(node: AnyNode, name: string): boolean {
  return namesIn(node).includes(name);
}

function namesIn(node: AnyNode): string[] {
  return within(node).flatMap((it) => (it.type === "Identifier" ? [it.name] : []));
}

function importedName(node: AnyNode | null | undefined): string | undefined {
  return node?.type === "ImportSpecifier" && node.imported.type === "Identifier"
    ? node.imported.name
    : undefined;
}

/** Of `a.b[c]` it is `a`, then `"b"` and `""`. It is empty if no variable comes first. */
function pathOf(node: AnyNode): [Identifier?, ...string[]] {
  if (node.type === "Identifier") return [node];
  if (node.type !== "MemberExpression") return [];
  const [root, ...path] = pathOf(node.object);
  const name = !node.computed && node.property.type === "Identifier" ? node.property.name : "";
  return root ? [root, ...path, name] : [];
}

function propertyOf(node: AnyNode | null | undefined, name: string): AnyNode | undefined {
  const properties = node?.type === "ObjectExpression" ? node.properties : [];
  return properties.flatMap((it) =>
    it.type === "Property" && mentions(it.key, name) ? [it.value] : [],
  )[0];
}

/** Every name that may hide a module's, anywhere in a top-level declaration. */
function localNames(top: AnyNode): Set<string> {
  const patterns = within(top).flatMap((node): AnyNode[] => {
    if (node.type === "VariableDeclarator" && node !== top) return [node.id];
    if (node.type === "CatchClause" && node.param) return [node.param];
    return "params" in node ? node.params : [];
  });
  return new Set(patterns.flatMap(namesIn));
}
