# Security, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Keys

- `iat`: `roost token` sets it. Once a removed tenant has been added again, its tokens must be from after that by the clock that ran `tenant set`, unless its own key signs them.

No tenant's key signs for admins or deployers. A key is refused if its `use`, `alg` or `key_ops` says that it is for something else.

## Replacing keys

None of this interrupts service. Each step can be run again if it stops halfway. Only one `roost certs` uses the operator's folder at a time.

- The authority, which lasts ten: `roost certs new-authority`, give the new `operator/trusted.pem` to clients, then `roost certs renew`. Until then `operator/earlier-authorities/` keeps the old key, for `certs reissue`.

A node that has just started may have outdated keys, so it answers tokens with 503 until it has heard from two peers or read the cluster's configuration. `roost status` works meanwhile.
When an authority is dropped, each node closes its links, and its peers must show their certificates again.

## Resumed TLS

A client that comes back within 12 hours costs no signature. Over TLS 1.3 it resumes at any node that has the same certificate and release, even after a restart,
since its ticket is sealed under the certificate's private key. A resumed session agrees fresh keys, so a stolen private key opens no recorded traffic. A new certificate ends all tickets.
Over TLS 1.2 it resumes only at the same process. Nodes take no early data, and every request still needs its token.

If stopped shards may still need a dead node's disk, `roost remove` revokes its certificate and leaves the fence for later. `roost certs reissue FOLDER` lets that disk back in under a new key.

A join token is a random secret. It decrypts the new node's key and certificate, which the cluster gives out once, within an hour.

## Dependencies

`scripts/advisories` fails if a locked dependency has a published advisory. It needs `cargo-audit` with a copy of RustSec's database (run `cargo audit` once, or set `ADVISORY_DB`), and an npm registry that answers `npm audit`.
It prints `NOT CHECKED` for a check that cannot run, and passes. **Neither check has ever run in this project's CI**, so run them before you deploy.

With RustSec's database of 1 January 2027, `cargo audit` found no vulnerability in the 424 crates of 0.3.0, and called `chrono` and `humantime` unmaintained.
The decompressors that have been added since were not checked, and the npm packages could not be.
