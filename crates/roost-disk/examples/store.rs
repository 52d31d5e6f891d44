//! Times the store on the rows of many small objects, and the log's syncs beside its checkpoints.
//! Then it adds a large object and deletes it.
//!
//! `cargo run --release -p roost-node --example store -- OBJECTS [ROWS_OF_THE_LARGE_OBJECT]`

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
use roost_disk::{Effort, Store};
use roost_sdk::runtime::{Direction, Rows};
use rustix::time::{ClockId, clock_gettime};

const CHECKPOINTS: usize = 24;
const WRITES_PER_CHECKPOINT: usize = 30_000;
const READS: u32 = 5_000;
const ITEMS: u8 = 4;

type Changes = BTreeMap<Bytes, Option<Bytes>>;

fn main() -> Result<()> {
    let objects: u32 = std::env::args().nth(1).context("how many objects?")?.parse()?;
    let folder = tempfile::tempdir()?;
    let log = File::create(folder.path().join("log"))?;
    let mut store = Store::open(&folder.path().join("store"), |error| panic!("{error}"))?;
    let write = |store: &mut Store, changes: Changes| {
        store.write([], changes)?;
        while store.tidy(Effort::Usual)?.is_some() {}
        anyhow::Ok(())
    };

    let mut random = Rng::new();
    for first in (0..objects).step_by(WRITES_PER_CHECKPOINT) {
        let born = first..objects.min(first + WRITES_PER_CHECKPOINT as u32);
        write(
            &mut store,
            born.flat_map(|object| (0..ITEMS).flat_map(move |item| turn(object, item))).collect(),
        )?;
    }
    let turns = |random: &mut Rng| turn(skewed(random, objects), random.u8(..ITEMS));
    let batch = |random: &mut Rng| (0..WRITES_PER_CHECKPOINT).flat_map(|_| turns(random)).collect();
    let batches: Vec<Changes> = (0..CHECKPOINTS).map(|_| batch(&mut random)).collect();
    let rows = batches.iter().flatten();
    let changed: usize =
        rows.map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len)).sum();

    let calm = time_syncs(&log, || {
        std::thread::sleep(Duration::from_millis(500));
        Ok(())
    })?;
    let busy = time_syncs(&log, || {
        let (cpu, written) = (thread_cpu(), bytes_written()?);
        batches.into_iter().try_for_each(|changes| write(&mut store, changes))?;
        let cpu = (thread_cpu() - cpu) / (CHECKPOINTS * WRITES_PER_CHECKPOINT) as u32;
        let amplification = (bytes_written()? - written) as f64 / changed as f64;
        println!("checkpoints: {cpu:.1?} of CPU a write, write amplification {amplification:.1}");
        Ok(())
    })?;
    println!("log syncs, p50 p99 max: {calm:.1?} in calm, {busy:.1?} during checkpoints");

    // What a read costs depends on how many runs there are, which changes with each checkpoint.
    let mut spent = [Duration::ZERO; 3];
    for _ in 0..CHECKPOINTS {
        write(&mut store, batch(&mut random))?;
        let times = time_reads(&*store.view(), || skewed(&mut random, objects));
        spent.iter_mut().zip(times).for_each(|(sum, time)| *sum += time / CHECKPOINTS as u32);
    }
    println!("a get, a get of an absent row, a scan of an object: {spent:.2?}");
    let Some(rows) = std::env::args().nth(2) else { return Ok(()) };
    delete_large_object(&mut store, &log, rows.parse()?)
}

/// The CPU time of each kind.
fn time_reads(view: &dyn Rows, mut pick: impl FnMut() -> u32) -> [Duration; 3] {
    let get = |object| view.get(&key(object, "h")).is_some();
    let get_absent = |object| view.get(&key(object, "k")).is_none();
    let scan = |object| {
        let (start, end) = (key(object, "d"), key(object, "e"));
        let range = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
        view.scan(range, Direction::Ascending, 100).len() == usize::from(ITEMS)
    };
    [&get as &dyn Fn(u32) -> bool, &get_absent, &scan].map(|read| {
        let start = thread_cpu();
        assert!((0..READS).all(|_| read(pick())), "a wrong read");
        (thread_cpu() - start) / READS
    })
}

fn delete_large_object(store: &mut Store, log: &File, rows: u32) -> Result<()> {
    let prefix = key(u32::MAX, "d");
    let row = |n: u32| ([&prefix, &n.to_be_bytes()[..]].concat().into(), Some(vec![1; 60].into()));
    let written = bytes_written()?;
    for first in (0..rows).step_by(200_000) {
        store.write([], (first..rows.min(first + 200_000)).map(row))?;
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
