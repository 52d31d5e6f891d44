import assert from "node:assert/strict";
import { test } from "node:test";
import { type Schema, typeOf } from "../src/generate/schema.js";

test("each shape that Rust types take has its TypeScript type", () => {
  const text = { type: "string" };
  const cases: [Schema, string][] = [
    [true, "unknown"],
    [{ type: ["integer", "null"] }, "number | null"],
    [{ type: "string", enum: ["a", 'b"'] }, '"a" | "b\\""'],
    [{ anyOf: [{ $ref: "#/components/schemas/Seat" }, { type: "null" }] }, "Seat | null"],
    [{ type: "array", items: { type: ["string", "null"] } }, "Array<string | null>"],
    [{ type: "array", prefixItems: [text, true] }, "[string, unknown]"],
    [{ type: "object", additionalProperties: text }, "{ [key: string]: string }"],
    [
      { type: "object", patternProperties: { "^\\d+$": text }, additionalProperties: false },
      "{ [key: string]: string }",
    ],
    [
      { type: "object", properties: { a: text, "b-c": { const: null } }, required: ["a"] },
      '{ a: string; "b-c"?: null }',
    ],
    [
      { type: "object", properties: { a: text }, oneOf: [{ $ref: "#/B" }, { $ref: "#/C" }] },
      "({ a?: string }) & (B | C)",
    ],
  ];
  for (const [schema, expected] of cases) assert.equal(typeOf(schema), expected);
});
