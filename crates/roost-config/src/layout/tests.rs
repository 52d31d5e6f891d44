use super::*;

fn at(host: &str) -> Addresses {
    Addresses { url: format!("https://{host}:7100"), peer: format!("{host}:7101") }
}

fn may_found(mode: Mode, nodes: &[(&str, &str)]) -> bool {
    let mut layout = Layout::empty(mode);
    nodes.iter().for_each(|(site, host)| layout.add_new(site, &at(host)));
    layout.check_new().is_ok()
}

/// The sites `a` and `b` share a host, and `c` has its own.
fn old_cluster() -> Layout {
    let mut layout = Layout::empty(Mode::Production);
    for (site, host) in [("a", "db1"), ("b", "db1"), ("c", "db2")] {
        layout.place(Some(format!("{site}-0")), site, &at(host));
    }
    layout
}

#[test]
fn two_sites_may_not_share_a_host_however_it_is_spelt() {
    for [one, other] in [
        ["db1.test", "DB1.test."],
        ["192.0.2.5", "[::ffff:192.0.2.5]"],
        ["[fd00::5]", "[FD00:0:0::0005]"],
    ] {
        assert!(!may_found(Mode::Production, &[("a", one), ("b", other)]), "{other}");
        assert!(may_found(Mode::Production, &[("a", one), ("a", other), ("b", "db2.test")]));
        assert!(may_found(Mode::TestBed, &[("a", one), ("b", other)]));
    }
}

#[test]
fn loopback_may_be_shared_only_if_the_whole_cluster_is_there() {
    let local = [("a", "localhost"), ("b", "127.0.0.2"), ("c", "[::1]")];
    assert!(may_found(Mode::Production, &local));
    assert!(!may_found(Mode::Production, &[&local[..], &[("d", "db1.test")]].concat()));
}

#[test]
fn a_cluster_that_shares_a_machine_may_grow_anywhere_else() {
    let may_add = |site, host| {
        let mut layout = old_cluster();
        layout.add_new(site, &at(host));
        layout.check_new().is_ok()
    };
    assert!(may_add("b", "db3") && may_add("c", "db2"));
    assert!(!may_add("b", "db1") && !may_add("b", "db2"));
}

#[test]
fn a_machine_is_reported_once_with_all_its_nodes() {
    let mut layout = old_cluster();
    assert_eq!(layout.shared_machines(), [["a-0", "b-0"]]);
    ["a-0", "b-0", "c-0"].iter().for_each(|name| layout.note_boot_id(name, "one kernel"));
    assert_eq!(layout.shared_machines(), [["a-0", "b-0", "c-0"]]);
}
