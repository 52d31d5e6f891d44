// An idempotency key belongs to its caller. So a retry that another caller sends is a new write.

/** Whether a node surely takes both tokens for one caller. It cannot be sure of any but JWTs. */
export function isSameCaller(one: string | undefined, other: string | undefined): boolean {
  if (one === other) return true;
  const caller = callerOf(one);
  return caller !== undefined && caller === callerOf(other);
}

function callerOf(token: string | undefined): string | undefined {
  try {
    const [header, claims] = (token ?? "").split(".", 2).map(decode);
    // The key, the audience and the issuer give the tenant that a token leaves out.
    const { aud, iss, tenant, role, sub } = claims;
    return JSON.stringify([header.kid, aud, iss, tenant, role, sub]);
  } catch {
    return undefined;
  }
}

function decode(part: string) {
  return JSON.parse(atob(part.replaceAll("-", "+").replaceAll("_", "/")));
}
