//! A cluster that has grown needs its founding metro where one that was founded whole does not.

use roost_sim::{Class, Object, Sim, secs};

use super::setup::{crash_all_in, takes_a_write_within, three_metros};
use crate::grown_clusters::grown_to_three_metros;

fn creates_an_address_without_new_york(mut sim: Sim) -> bool {
    let (gateway, register) = (sim.node("lon1"), Object::new(Class::Register, "ann@example.org"));
    crash_all_in(&mut sim, "nyc");
    takes_a_write_within(&mut sim, secs(15), gateway, &register)
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_id_whose_suffix_names_no_site_is_created_while_the_founding_metro_is_down() {
    assert!(creates_an_address_without_new_york(three_metros(1)));
    let creates = creates_an_address_without_new_york(grown_to_three_metros());
    assert!(
        creates,
        "KNOWN BUG: such slots cannot be listed, so they move only when they are used"
    );
}
