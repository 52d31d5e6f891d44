// Tells whether two answers differ. Each run of a method writes a hash map or a hash set in another
// order, and JSON does not tell a set from a list, so no order counts.

/** The same for any order of each object's members and each array's items. */
export function unorderedText(value: unknown): string {
  if (typeof value === "string") return JSON.stringify(value);
  // A long decimal is an object too.
  if (typeof value !== "object" || value === null || value instanceof Number) return String(value);
  if (Array.isArray(value)) return `[${value.map(unorderedText).sort()}]`;
  const members = Object.entries(value).map(
    ([name, member]) => `${JSON.stringify(name)}:${unorderedText(member)}`,
  );
  return `{${members.sort()}}`;
}
