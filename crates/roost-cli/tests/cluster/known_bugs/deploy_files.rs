//! What the alert rules and the systemd unit lack. These read the files, and run neither program.

const ALERTS: &str = include_str!("../../../../../deploy/alerts.yml");
const UNIT: &str = include_str!("../../../../../deploy/roost@.service");

fn unit_setting(name: &str) -> Option<&str> {
    UNIT.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='))
}

/// Prometheus scrapes once a minute by default, and a rate needs two samples in its range.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_every_alerts_range_holds_two_scrapes_at_the_default_interval() {
    let ranges = ALERTS.split('[').skip(1).filter_map(|rest| Some(rest.split_once(']')?.0));
    let shortest = ranges.filter_map(|range| humantime::parse_duration(range).ok()).min().unwrap();
    assert!(shortest.as_secs() >= 120, "KNOWN BUG: a range of {shortest:?} has one sample");
}

/// The nodes vanish from Prometheus's targets, so `up` has no series that could be 0.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_alert_fires_when_no_node_is_scraped() {
    assert!(ALERTS.contains(r#"up{job="roost"}"#));
    assert!(ALERTS.contains("absent"), "KNOWN BUG: no rule looks for a missing series");
}

/// The data is on a `nofail` or `_netdev` mount, which systemd does not otherwise wait for.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_the_unit_waits_for_its_disk() {
    let folder = unit_setting("ReadWritePaths").unwrap();
    let waits = unit_setting("RequiresMountsFor").is_some_and(|paths| paths.contains(folder));
    assert!(waits, "KNOWN BUG: the node can start on an empty folder");
}

/// A node that was removed, or whose build is refused, exits at every start.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_the_unit_gives_up_on_a_node_that_can_never_start() {
    let gives_up = unit_setting("Restart").unwrap() != "always"
        || unit_setting("RestartPreventExitStatus").is_some()
        || unit_setting("StartLimitIntervalSec") != Some("0");
    assert!(gives_up, "KNOWN BUG: it is started every second, and never shows as failed");
}
