//! Times the store on the rows of many small objects, and the log's syncs beside its checkpoints.
//! Then it adds a large object and deletes it.
//!
//! `cargo run --release -p roost-node --example store -- OBJECTS`

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Bound;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use fastrand::Rng;
use roost_core::storage::Span;
use roost_node::disk::{Effort, Store};
use roost_sdk::runtime::Direction;
use rustix::time::{ClockId, clock_gettime};

const CHECKPOINTS: usize = 24;
const WRITES_PER_CHECKPOINT: usize = 30_000;
const READS: u32 = 100_000;
const ITEMS: u8 = 4;
const LARGE_OBJECT_ROWS: u32 = 10_000_000;

type Changes = BTreeMap<Bytes, Option<Bytes>>;

fn main() -> Result<()> {
    let objects: u32 = std::env::args().nth(1).context("how many objects?")?.parse()?;
    let folder = tempfile::tempdir()?;
    let log = File::create(folder.path().join("log"))?;
    let mut store = Store::open(&folder.path().join("store"), |error| panic!("{error}"))?;
    let mut write = |changes: Changes| {
        store.write([], changes)?;
        while store.tidy(Effort::Usual)?.is_some() {}
        anyhow::Ok(())
    };

    let mut random = Rng::new();
    for first in (0..objects).step_by(WRITES_PER_CHECKPOINT) {
        let born = first..objects.min(first + WRITES_PER_CHECKPOINT as u32);
        write(
            born.flat_map(|object| (0..ITEMS).flat_map(move |item| turn(object, item))).collect(),
        )?;
    }
    let turns = |random: &mut Rng| turn(skewed(random, objects), random.u8(..ITEMS));
    let batch = |_| (0..WRITES_PER_CHECKPOINT).flat_map(|_| turns(&mut random)).collect();
    let batches: Vec<Changes> = (0..CHECKPOINTS).map(batch).collect();
    let rows = batches.iter().flatten();
    let changed: usize =
        rows.map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len)).sum();

    let calm = time_syncs(&log, || {
        std::thread::sleep(Duration::from_millis(500));
        Ok(())
    })?;
    let busy = time_syncs(&log, || {
        let (cpu, written) = (thread_cpu(), bytes_written()?);
        batches.into_iter().try_for_each(write)?;
        let cpu = (thread_cpu() - cpu) / (CHECKPOINTS * WRITES_PER_CHECKPOINT) as u32;
        let amplification = (bytes_written()? - written) as f64 / changed as f64;
        println!("checkpoints: {cpu:.1?} of CPU a write, write amplification {amplification:.1}");
        Ok(())
    })?;
    println!("log syncs, p50 p99 max: {calm:.1?} in calm, {busy:.1?} during checkpoints");

    let view = store.view();
    let mut time = |name: &str, read: &dyn Fn(u32) -> bool| {
        let start = Instant::now();
        assert!((0..READS).all(|_| read(skewed(&mut random, objects))), "a wrong {name}");
        println!("{name}: {:.1?}", start.elapsed() / READS);
    };
    time("get", &|object| view.get(&key(object, "h")).is_some());
    time("get of an absent row", &|object| view.get(&key(object, "k")).is_none());
    time("scan of an object", &|object| {
        let (start, end) = (key(object, "d"), key(object, "e"));
        let range = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
        view.scan(range, Direction::Ascending, 100).len() == usize::from(ITEMS)
    });
    drop(view);
    delete_large_object(&mut store, &log)
}

fn delete_large_object(store: &mut Store, log: &File) -> Result<()> {
    let prefix = key(u32::MAX, "d");
    let row = |n: u32| ([&prefix, &n.to_be_bytes()[..]].concat().into(), Some(vec![1; 60].into()));
    let written = bytes_written()?;
    for first in (0..LARGE_OBJECT_ROWS).step_by(200_000) {
        store.write([], (first..first + 200_000).map(row))?;
        while store.tidy(Effort::Usual)?.is_some() {}
    }
    println!("a large object: {} MiB written", (bytes_written()? - written) >> 20);
    let syncs = time_syncs(log, || {
        let (start, written) = (Instant::now(), bytes_written()?);
        store.write([Span::of_prefix(&prefix)], [])?;
        let (checkpoint, kib) = (start.elapsed(), (bytes_written()? - written) >> 10);
        while store.tidy(Effort::Sweep)?.is_some() {}
        println!("its deletion: {checkpoint:.1?} and {kib} KiB, freed in {:.1?}", start.elapsed());
        Ok(())
    })?;
    println!("log syncs meanwhile: {syncs:.1?}");
    Ok(())
}

/// Half of all picks fall on an eighth of the objects.
fn skewed(random: &mut Rng, objects: u32) -> u32 {
    (random.f64().powi(3) * f64::from(objects)) as u32
}

fn key(object: u32, row: &str) -> Bytes {
    let id = xxhash_rust::xxh3::xxh3_64(&object.to_le_bytes());
    format!("{:04}olarkspur/cart/{id:016x}@nyc1\0{row}", id % 20).into()
}

fn turn(object: u32, item: u8) -> [(Bytes, Option<Bytes>); 2] {
    let value = || Some(std::iter::repeat_with(|| fastrand::u8(..)).take(24).collect());
    [(key(object, "h"), value()), (key(object, &format!("ditem-{item}")), value())]
}

/// The median, 99th percentile and longest of small syncs, one a millisecond while `work` runs.
fn time_syncs(log: &File, work: impl FnOnce() -> Result<()>) -> Result<[Duration; 3]> {
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let syncs = scope.spawn(|| {
            let mut times = Vec::new();
            while !done.load(Ordering::Relaxed) {
                let start = Instant::now();
                log.write_all_at(&[1; 512], 0)?;
                log.sync_data()?;
                times.push(start.elapsed());
                std::thread::sleep(Duration::from_millis(1));
            }
            times.sort();
            Ok([50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]))
        });
        let worked = work();
        done.store(true, Ordering::Relaxed);
        worked.and(syncs.join().expect("the syncs do not panic"))
    })
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn bytes_written() -> Result<u64> {
    let counts = fs::read_to_string("/proc/thread-self/io")?;
    Ok(counts.lines().find_map(|line| line.strip_prefix("wchar: ")).context("no wchar")?.parse()?)
}
