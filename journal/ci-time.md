# The time that CI takes

A cold run took 22 minutes on 32 cores, and there was no shorter one to use while editing. A model's study of the build found that most cores were idle: stages ran one after
another, `cargo test` ran 30 binaries in turn and waited for each one's slowest test, and the 300 seeds and the model checks used two threads on any machine.

## What the work costs

One cold run, held to 12 cores of a machine whose load average was 50 to 95. Its wall times mean little, so these are CPU seconds. It took 19 min 38 s even so, of which the last four minutes were
browser tests timing out on a bug that had nothing to do with load.

| First phase | CPU s | Second phase | CPU s |
|---|---|---|---|
| Build the tests | 1,837 | 609 Rust tests in real time | 931 |
| 1,210 simulated tests | 1,248 | The TypeScript client and the pages | 154 |
| Build the last release | 985 | Upgrades | 47 |
| Lints | 851 | The tutorial | 18 |
| Build the tutorial | 277 | | |
| The SDK with all of serde_json's features, timed by itself | 208 | | |
| Build the next release | 148 | | |

The first phase is 5,600 s, or three minutes of 32 cores. Its longest chain is the build and then one story of about a minute. The second phase mostly waits: its Rust tests took 2,600 s of wall time between them and the
longest 93 s, so the TypeScript client and the pages should bound it. With that bug fixed, they took 143 s. That predicts seven or eight minutes in all.

## What each change gains

| Change | By itself |
|---|---|
| Lints and the last release build beside the tests' build, at a low priority | 1,800 CPU s leave the longest chain, and use the cores that the chain of core crates leaves idle |
| nextest, with the longest tests first | Two waits for a slowest test, in place of 30 |
| Seeds and model checks use every core | The 300 seeds need 247 CPU s, which was two minutes on two threads |
| The next release builds only its binary, after the tests and beside the simulations | It leaves the longest chain, and the `cluster` tests are no longer compiled twice. Naming an example keeps the tests' features, so only two crates are built |
| The tutorial builds in the first phase, unoptimised, in a folder that its real run uses again | That run takes 19 s |
| The serde_json stage is unoptimised | 648 CPU s fell to 208, though its tests take 43 s in place of 12 |
| CI keeps no incremental cache and no debug lines | The study measured 2,091 CPU s and 6 GB for the build with them, on an earlier commit |

`--quick` runs 1,352 of the 1,822 Rust tests, and the doctests, in 490 CPU s once they are built.

**No test was dropped.** Cargo listed 1,829 tests. The three nextest stages ran 1,822, and the other seven were ignored before too. Their filters are complements, so a new package or binary runs in the second phase unless it is listed as simulated.

## Rejected

| Option | Why |
|---|---|
| All stages at once, with `nice` on the compilers | It would save up to three minutes. But priority protects neither syncs nor memory bandwidth, and a starved lease fails a test for no fault of the code. Not tried |
| Retries in nextest | They would hide the rare failures that matter most here |
| `lto = "off"` | The study found that a story then ran 45% slower |
| A build folder of its own for the next release | It could start at once, but would compile every dependency again |
| Background jobs in bash, or `make -j` | Neither gives each stage's CPU time and a summary of failures without as much code as the runner has |

**Two traps.** The page's build wrote `dist/shop.js`, which the Rust build embeds, so it now writes elsewhere and compares. The last release was unpacked inside the clone, where a linter
beside it would find a second project, so it now goes to a temporary folder.

**A wrong lead.** The tutorial was reported to wait for ever when SIGINT is ignored. It already used SIGTERM, and passes with SIGINT ignored. Only its wait had no limit, which it now has.

**Left.** The SDK's integration tests take 275 CPU s to compile, and would take 59 in an unoptimised package of their own.
