# Signatures, time zones and forms in the sandbox

## The problem

A token with ES256 took tens of milliseconds to check, since the engine does its arithmetic in WebAssembly. Ed25519, time zones and forms were missing, so luxon and Hono's forms did not run.
Apps were checked against a browser's and Node's types, so `tsc` passed what then failed in the sandbox. A model did this work.

CPU of a node for a whole request that imports a key and checks a token with jose, over 40 requests in turn on a busy machine:

| | Before | After |
|---|---|---|
| ES256 | 49 ms | 1.9 ms |
| RS256 | 3.6 ms | 1.5 ms |
| EdDSA | Refused | 1.2 ms |

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Signatures | `ring` checks the usual kinds, and does Ed25519. Keys stay the engine's, and so do all other kinds | All of `subtle` in the host: far more code. So to import a private key and sign with ECDSA or RSA still takes tens of milliseconds |
| Zones | `jiff`, with its rules compiled in | The system's rules, which differ between nodes. A change of the law now needs a new build |
| `Intl` | `DateTimeFormat` in `en-US`, which is how libraries ask for offsets. It throws at all else. A test compares 224 sets of options with Node.js | ICU4X, for every locale. It was not tried. A library that only tests whether `Intl` exists will now miss `NumberFormat` |
| Multipart forms | `multer` reads them | A parser in JavaScript, which would scan each byte in the interpreter |
| Types | `src/tsconfig.json` has the SDK's own list of globals, and no `dom` or `node` | Taking globals away from those, which TypeScript cannot do. For the same reason all of `Intl` still passes, as it is among the language's own types |

Fuel is counted in passes of loops, and a signature can take a millisecond. So each one looks at the budget, or a loop could run for half a minute between two looks.

luxon formats the present time to test a zone's name. A `read` has no clock, so it cannot use luxon with a zone. A node of 0.4.0 checks signatures in the engine, and lacks Ed25519, zones and multipart bodies.
