At Prometheus's default interval, the alerts on failing and slow calls never fired.

Covers `libraries/alerts-silent-at-default-scrape`, and two rules from `libraries/by-reading`. Found by the model tester of libraries.

**How it showed.** A real Prometheus scraped 290 s of 503s once a minute, and no alert was even pending. At 15 s they were.

**Cause.** Four rules took a `rate` over one minute, which needs two samples. Also read: no rule fired if the targets vanished.

**Fix.** Ranges of three minutes, each with a `for` that outlasts it, so that a failover leaves the range first. And an `absent` rule.

That would delay the page for an outage to four minutes, so `RoostObjectsUnavailable` uses `irate`, which sees only the last two scrapes. With `irate` alone, failures that
skip a scrape would never page, so the rule also holds if two ranges four minutes apart both have them. A wider range with the old `for` would page for every failover.

**Cost.** `RoostObjectsUnavailable` waits 2 minutes and not 1, or about 6 if failures skip scrapes. `RoostCallsAreSlow` waits 4 and not 2, and two tickets 7 and not 5.
Two failovers within a few minutes can page.

**Still open, with no test.** `RoostHandlerHangs` pages for a slow method in steady use. Asking that `roost_slow_turns_total` stand still would hide a stuck turn among slow ones. It needs a metric of the oldest turn's age.

**Tests.** `alert_rules.rs` reads the file. `scripts/test-alerts` runs outages and failovers through `promtool`, at scrapes of 15, 30 and 60 s.
