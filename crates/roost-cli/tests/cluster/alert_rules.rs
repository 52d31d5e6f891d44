//! What the alert rules must have. `scripts/test-alerts` runs them in Prometheus's own engine.

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

/// Prometheus scrapes once a minute by default, and a rate needs two samples in its range.
#[test]
fn every_alerts_range_holds_two_scrapes_at_the_default_interval() {
    let ranges = ALERTS.split('[').skip(1).filter_map(|rest| Some(rest.split_once(']')?.0));
    let shortest = ranges.filter_map(|range| humantime::parse_duration(range).ok()).min().unwrap();
    assert!(shortest.as_secs() >= 120, "a range of {shortest:?} has one sample");
}

/// The nodes vanish from Prometheus's targets, so `up` has no series that could be 0.
#[test]
fn an_alert_fires_when_no_node_is_scraped() {
    assert!(ALERTS.contains(r#"up{job="roost"}"#));
    assert!(ALERTS.contains("absent"), "no rule looks for a missing series");
}

/// A slow method in steady use always has some `roost_slow_threads`.
#[test]
fn only_a_thread_that_is_stuck_counts_as_a_handler_that_hangs() {
    assert!(ALERTS.contains("roost_stuck_threads") && !ALERTS.contains("roost_slow_threads"));
}
