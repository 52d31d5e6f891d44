//! A data folder that was written in disk format 1 always opens.

use std::path::Path;
use std::sync::Arc;

use roost_core::cluster::{ClusterMap, Topology};
use roost_core::ids::{Incarnation, ObjectKey};
use roost_core::owner::{Presence, TenantRows};
use roost_core::{Node, Start};
use roost_sdk::runtime::{Call, Caller, Classes, Invocation};
use serde_json::{Value, json};

use crate::harness::{adopt_old_data, copy_folder};

/// The data folder of `nyc1-0` in the default cluster, as Roost 0.1.0 left it. The last
/// change of each object is only in its log.
const FORMAT_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1");

/// If this fails, clusters that exist can no longer start.
#[test]
fn a_folder_of_format_1_opens_and_its_objects_read_back() {
    let scratch = tempfile::tempdir().unwrap();
    let data = scratch.path().join("data");
    copy_folder(Path::new(FORMAT_1), &data);
    let topology = Topology::parse(include_str!("../../../../topologies/world-10.json")).unwrap();
    let map = Arc::new(ClusterMap::found(&topology, 1));
    let (me, site) = (map.node_named("nyc1-0").unwrap(), map.site_named("nyc1").unwrap());
    let (_disks, disk) = roost_disk::open(&data, &adopt_old_data(&data, me), drop, Ok).unwrap();
    let (incarnation, classes, now) =
        (Incarnation(1), Arc::new(larkspur::app()), Default::default());
    let start = Start {
        cluster: Default::default(),
        me,
        incarnation,
        map: map.clone(),
        classes: classes.clone(),
        disk,
        now,
    };
    let node = Node::start(start).unwrap();

    let read = |class: &str, id: &str, method: &str, args: Value| -> Value {
        let id = &format!("{id}@nyc1");
        let key = ObjectKey::new("default", class, id).unwrap();
        let rows =
            node.shards().storage().committed(map.home_shard(site, &key).unwrap(), &(&key).into());
        let Presence::Here(header) = Presence::of(&rows) else { panic!("{key:?} is missing") };
        let call = &Call { method: method.into(), args: args.to_string().into() };
        let (caller, time) = (&Caller::Server(String::new()), Default::default());
        let (schema, rows) = (header.schema, Arc::new(TenantRows(rows)));
        let turn = classes.invoke(Invocation {
            class,
            id,
            call,
            caller,
            claims: None,
            time,
            version: 0,
            schema,
            rows,
        });
        serde_json::from_slice(&turn.unwrap().result).unwrap()
    };
    assert_eq!(
        read("seatmap", "hall", "counts", json!({})),
        json!({"free": 8, "held": 1, "sold": 1})
    );
    assert_eq!(
        read("seatmap", "hall", "seat", json!({"seat": 3})),
        json!({"state": "sold", "buyer": "ann"})
    );
    assert_eq!(read("cart", "ann", "items", json!({})), json!({"poster": 2}));
    assert_eq!(read("log", "sales", "read", json!({})), json!(["in the store", "in the log"]));
}
