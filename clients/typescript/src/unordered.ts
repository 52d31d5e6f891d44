// Tells whether two answers differ. Each run of a method writes a hash map in another order, so that
// of members does not count. That of items does, since JSON does not tell a set from a ranking.

/** The same for any order of each object's members. */
export function unorderedText(value: unknown): string {
  if (typeof value === "string") return JSON.stringify(value);
  // A long decimal is an object too.
  if (typeof value !== "object" || value === null || value instanceof Number) return String(value);
  if (Array.isArray(value)) return `[${value.map(unorderedText)}]`;
  const members = Object.entries(value).map(
    ([name, member]) => `${JSON.stringify(name)}:${unorderedText(member)}`,
  );
  return `{${members.sort()}}`;
}
