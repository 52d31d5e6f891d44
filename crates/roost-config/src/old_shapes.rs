//! What the list of changes tells of earlier shapes, and the record does not.
//!
//! Before wire version 5 a retired member was kept in its rows, and nothing recorded that a build wrote
//! it again. Today a write drops it. So such a retirement must not erase a member that came back.
//! The record also forgets the members of a lower schema.

use std::collections::BTreeSet;

use roost_core::cluster::MapChange;
use roost_sdk::shape::ShapeRecord;

use super::{ClusterConfig, ConfigChange};

impl ClusterConfig {
    /// The record by which builds are judged. Every node with the same changes has the same one.
    pub fn shapes_in_use(&self) -> ShapeRecord {
        let (mut record, mut retired_since) = (self.shapes.clone(), BTreeSet::new());
        for change in self.changes_after(0).iter().rev() {
            match change {
                ConfigChange::Retire(name) => drop(retired_since.insert(&name[..])),
                ConfigChange::RecordBuild(build) => record.recall(build, &retired_since),
                _ => {}
            }
        }
        for path in doubtful_retirements(self.changes_after(0)) {
            record.cancel_retirement_of_member(path);
        }
        for change in self.changes_after(0) {
            record.retire_migrated_members(match change {
                ConfigChange::RecordBuild(build) => &build.classes,
                ConfigChange::RecordDeploy(build) | ConfigChange::RecordRunning(build) => {
                    &build.manifest.classes
                }
                ConfigChange::RecordImport(shapes) => shapes.classes(),
                _ => continue,
            });
        }
        record
    }
}

/// Those from before wire version 5 that have not been repeated since. If release 0.2.0 put that
/// version in force, it has been acting on them, so they stand.
fn doubtful_retirements(changes: &[ConfigChange]) -> BTreeSet<&str> {
    use ConfigChange::{Map, RecordBuild, RecordDeploy, RecordRunning};
    let first_new = changes.iter().position(|it| matches!(it, RecordDeploy(_) | RecordRunning(_)));
    let (old, new) = changes.split_at(first_new.unwrap_or(changes.len()));
    if !old.iter().any(|it| matches!(it, RecordBuild(_)))
        || changes.contains(&Map(MapChange::RaiseWireVersion(5)))
    {
        return BTreeSet::new();
    }
    &retirements(old) - &retirements(new)
}

fn retirements(changes: &[ConfigChange]) -> BTreeSet<&str> {
    let mut paths = BTreeSet::new();
    for change in changes {
        match change {
            ConfigChange::Retire(path) => drop(paths.insert(&path[..])),
            ConfigChange::RecordImport(record) => paths.extend(record.bare_retirements()),
            _ => {}
        }
    }
    paths
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use bytes::Bytes;
    use roost_core::cluster::{ClusterMap, Topology};
    use roost_sdk::runtime::{Call, Invocation};
    use roost_sdk::shape::Shape;
    use roost_sdk::{App, Caller, Cell, State, Timestamp, class};
    use serde_json::json;

    use super::*;
    use crate::{Addresses, Mode};

    #[roost_sdk::data]
    #[serde(tag = "state")]
    enum Order {
        Paid { cents: u64 },
    }

    #[derive(State)]
    struct Till {
        order: Cell<Option<Order>>,
    }

    #[class]
    impl Till {
        pub fn rewrite(&mut self) {
            self.order.set(&self.order.get());
        }
    }

    const NOTE: &str = "till.order.note";

    fn app() -> App {
        App::new().with_class::<Till>()
    }

    fn founded() -> ClusterConfig {
        let topology = Topology::parse(include_str!("../../../topologies/one-room.json"));
        let mut map = ClusterMap::found(&topology.unwrap(), 1);
        map.wire_version = 4;
        let addresses = Addresses { url: "http://a:1".into(), peer: "a:2".into() };
        ClusterConfig::found("c".into(), Mode::Dev, map, vec![addresses; 5])
    }

    fn with_note_retired_under_wire_4() -> ClusterConfig {
        let mut config = founded();
        // Back then the type had no schema.
        let mut manifest = app().manifest();
        let order = manifest.classes.get_mut("till").unwrap().fields.get_mut("order").unwrap();
        order.value = Shape::Option(Shape::Unknown.into());
        config.apply(ConfigChange::RecordBuild(manifest)).unwrap();
        let retirement = config.shapes_in_use().retirement_of_unseen(NOTE).unwrap();
        config.apply(ConfigChange::RecordImport(retirement)).unwrap();
        config
    }

    fn erases_note(config: &ClusterConfig) -> bool {
        let gaps = Arc::new(config.shapes_in_use().gaps_of(&app().description()));
        let row = ["order\0", r#"{"state":"Paid","cents":9,"note":1}"#].map(Bytes::from);
        let invocation = Invocation {
            claims: None,
            class: "till",
            id: "t",
            call: &Call { method: "rewrite".into(), args: "{}".into() },
            caller: &Caller::Itself,
            time: Timestamp(0),
            version: 1,
            schema: Some(1),
            rows: Arc::new(BTreeMap::<Bytes, Bytes>::from([row.into()])),
        };
        app().invoke_lacking(&gaps, invocation).is_ok()
    }

    #[test]
    fn an_old_retirement_erases_nothing_until_it_is_repeated() {
        let mut config = with_note_retired_under_wire_4();
        config.skip_to_oldest_wire_version();
        assert!(!erases_note(&config));
        config.apply(ConfigChange::RecordRunning(app().description())).unwrap();
        assert!(!erases_note(&config));
        config.apply(ConfigChange::Retire(NOTE.into())).unwrap();
        assert!(erases_note(&config));
    }

    #[test]
    fn a_member_beside_a_variant_may_be_dropped_only_if_a_lower_schema_had_it() {
        let [mut earlier, mut risen] = [(); 2].map(|()| app().manifest());
        risen.classes.get_mut("till").unwrap().schema = 2;
        let fields = &mut earlier.classes.get_mut("till").unwrap().fields;
        *fields =
            serde_json::from_str(&json!(fields).to_string().replace("cents", "note")).unwrap();
        for (builds, is_dropped) in [(vec![risen.clone()], false), (vec![earlier, risen], true)] {
            let mut config = founded();
            builds.into_iter().for_each(|it| config.apply(ConfigChange::RecordBuild(it)).unwrap());
            assert_eq!(json!(config.shapes_in_use())["retired"] == json!([NOTE]), is_dropped);
        }
    }

    #[test]
    fn it_stands_if_release_0_2_finished_the_upgrade() {
        let mut config = with_note_retired_under_wire_4();
        config.apply(ConfigChange::Map(MapChange::RaiseWireVersion(5))).unwrap();
        config.apply(ConfigChange::RecordRunning(app().description())).unwrap();
        assert!(erases_note(&config));
    }
}
