**Open.** At Prometheus's default interval, the alerts on failing and slow calls never fire.

Covers `libraries/alerts-silent-at-default-scrape`, and two rules from `libraries/by-reading`. Found by the model tester of libraries.

**How it shows.** A real Prometheus scraped 290 s of 503s once a minute, and no alert was even pending. At 15 s they were.

**Cause.** Four rules take a `rate` over one minute, which needs two samples. Also read: no rule fires if the targets vanish, and `RoostHandlerHangs` pages for a slow method that is in steady use.

**A fix.** Longer ranges, which must still let a failover pass without a page, and an `absent` rule.

**Tests.** `known_bug_every_alerts_range_holds_two_scrapes_at_the_default_interval` and `known_bug_an_alert_fires_when_no_node_is_scraped` read the file, and run no Prometheus. `RoostHandlerHangs` has none.
