// Writes a JSON Schema as a TypeScript type.

export type Schema =
  | boolean
  | {
      $ref?: string;
      type?: string | string[];
      description?: string;
      const?: unknown;
      enum?: unknown[];
      oneOf?: Schema[];
      anyOf?: Schema[];
      allOf?: Schema[];
      items?: Schema;
      prefixItems?: Schema[];
      properties?: Record<string, Schema>;
      required?: string[];
      additionalProperties?: Schema;
      patternProperties?: Record<string, Schema>;
    };

type Shape = Exclude<Schema, boolean>;

export function typeOf(schema: Schema): string {
  if (typeof schema === "boolean") return schema ? "unknown" : "never";
  if ("const" in schema) return literal(schema.const);
  if (schema.enum) return union(schema.enum.map(literal));

  const parts = (schema.allOf ?? []).map(typeOf);
  if (schema.$ref) parts.push(typeName(decodeURIComponent(schema.$ref.replace(/.*\//, ""))));
  if (schema.type) parts.push(union([schema.type].flat().map((kind) => typeOfKind(kind, schema))));
  for (const choices of [schema.oneOf, schema.anyOf]) {
    if (choices) parts.push(union(choices.map(typeOf)));
  }
  return parts.length > 1 ? parts.map((part) => `(${part})`).join(" & ") : (parts[0] ?? "unknown");
}

function typeOfKind(kind: string, schema: Shape): string {
  switch (kind) {
    case "integer":
      return "number";
    case "array":
      if (schema.prefixItems) return `[${schema.prefixItems.map(typeOf).join(", ")}]`;
      return `Array<${typeOf(schema.items ?? true)}>`;
    case "object":
      return objectType(schema);
    default:
      return kind;
  }
}

function objectType({ properties = {}, required = [], ...rest }: Shape): string {
  const members = Object.entries(properties).map(
    ([name, schema]) =>
      `${memberName(name)}${required.includes(name) ? "" : "?"}: ${typeOf(schema)}`,
  );
  if (members.length > 0) return `{ ${members.join("; ")} }`;
  const values = Object.values(rest.patternProperties ?? {})[0] ?? rest.additionalProperties;
  return `{ [key: string]: ${typeOf(values ?? true)} }`;
}

export function union(choices: string[]): string {
  return choices.join(" | ") || "never";
}

export function literal(value: unknown): string {
  return JSON.stringify(value);
}

export function typeName(name: string): string {
  return name.replace(/\W/g, "_");
}

export function memberName(name: string): string {
  return /^[a-z_]\w*$/i.test(name) ? name : literal(name);
}
