//! A leader's review of a folder store in which single files cannot be read or written.

use std::fs;
use std::os::unix::net::UnixListener;

use roost_backup::{Access, Address, Archive, Key, Reader, Scrubber, Stamp, Store, Upkeep};
use roost_core::ids::ShardId;
use roost_node::config::files::read_secret;

use super::{moment, until_backed_up};
use crate::harness::Cluster;

#[tokio::test]
async fn neither_an_unreadable_file_nor_a_refused_mark_stops_a_review() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let path = |name: &str| disk.path().join(name);
    cluster.roost(&["backup", "start", disk.path().to_str().unwrap()]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    let key = read_secret(&cluster.dir().join("operator/backup.key")).unwrap();
    drop(cluster);

    let store = Store::open(&Address::Folder(disk.path().into()), &Access::default()).unwrap();
    let archive = Archive::open(store.clone(), Key::try_from(key).unwrap()).await.unwrap();
    let index = store.all_under("shards/0/bases").await.unwrap().pop().unwrap();
    let base = Vec::from_iter(index.rsplit('/').next().unwrap().split('-'));
    let shipped = Stamp { run: base[0].parse().unwrap(), micros: base[1].parse().unwrap() };
    let wants_base = async |scrubber: &mut Scrubber| {
        let keep = std::time::Duration::from_hours(1);
        let review = Upkeep::review(&archive, ShardId(0), shipped, keep, scrubber).await;
        review.map(|it| it.wants_base)
    };
    let damage_in_status = async || {
        let reader = Reader::open(archive.clone()).await.unwrap();
        reader.heed_damage().await.unwrap();
        reader.warnings().concat()
    };
    // A socket's file is listed, but opening it fails, as on a bad sector.
    let spoil = |name: &str| {
        _ = fs::rename(path(name), path("sound"));
        UnixListener::bind(path("socket")).unwrap();
        fs::rename(path("socket"), path(name)).unwrap();
    };

    for file in [&(index.replace("bases", "parts") + "/0"), &index] {
        let scrubber = &mut Scrubber::default();
        assert!(!wants_base(scrubber).await.unwrap());
        spoil(file);
        fs::write(path("damaged"), "in the way of marks").unwrap();
        assert!(wants_base(scrubber).await.unwrap(), "{file}");
        fs::remove_file(path("damaged")).unwrap();
        assert!(wants_base(scrubber).await.unwrap(), "{file}");
        assert!(damage_in_status().await.contains(file));
        fs::rename(path("sound"), path(file)).unwrap();
        assert_eq!(damage_in_status().await, "");
        fs::remove_dir_all(path("damaged")).unwrap();
    }
    spoil("last-cut");
    assert!(!wants_base(&mut Scrubber::default()).await.unwrap());
    spoil(&index);
    spoil("roost-backup.json");
    assert!(wants_base(&mut Scrubber::default()).await.is_err(), "an outage is no damage");
}
