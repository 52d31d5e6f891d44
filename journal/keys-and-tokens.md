# Stricter keys and tokens that leave the old ones working

**Keys.** `k1` and `"k1"` applied twice, and two 21-digit numbers under one key passed for a repeat, because a fingerprint
took each number as an `f64`. Both fixes change what is stored, and a retry may straddle the upgrade.

- Stripping the quotes at the gateway would miss a record that 0.1.0 stored with them. So the owner strips them, and for a
  quoted key alone looks at the old row first. Keys that come by WebSocket or from an edge handler get the same treatment.
- A repeat matches the new fingerprint or the rounded one. The first idea was to keep the rounded one for every number that
  survives rounding. Then a new record of `1e20` would match `100000000000000000001`. So every fraction and long integer
  gets a new digest, and only records of 0.1.0 can match the rounded one. A call with only ordinary integers is read once,
  as before, and keeps its fingerprint.

**Audience.** Any `aud` was accepted, on the reasoning that a key is registered for Roost alone. A tenant's login service
signs for many services with one key. Requiring `aud` would refuse every token made by the released manual, which names none.
So a token with no `aud` passes, one with an `aud` must name Roost, and a key can demand an audience and an issuer.

**`jsonwebtoken` 12** no longer uses `ring`. Its providers bring either `aws-lc-rs` or six RustCrypto crates into a binary
that has `ring` for TLS. Neither was built: a provider that only verifies, with `ring`, is 50 lines. The library refuses
`"nbf": null`, so the node judges `nbf` itself, as it does `exp`.

**Advisories.** `cargo audit` fetches its database from GitHub, and CI may reach only package registries. So the script
uses a copy if there is one and says so if there is not. It was seen to fail on a made-up advisory in a local database. The
registry mirror that was at hand answered `npm audit` with 405, so no real advisory data has been checked yet.
