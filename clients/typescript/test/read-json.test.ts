import assert from "node:assert/strict";
import { test } from "node:test";
import { readJson, writeJson } from "../src/json.js";

test("a number that a double would change is kept wherever it stands", () => {
  for (const number of [
    "9007199254740993",
    "-9007199254740993",
    "0.10000000000000000001",
    "1e400",
  ]) {
    for (const form of ["N", " N", "[N]", "[1,\n\tN]", '{"a": N}', '{"N":"N","b":N}']) {
      const text = form.replaceAll("N", number);
      assert.equal(writeJson(readJson(text)), text.replace(/\s/g, ""));
    }
  }
});
