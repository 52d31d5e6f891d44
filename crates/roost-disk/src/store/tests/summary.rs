use super::*;

/// Twenty shards' tails of the log come to more than this.
const SUMMARY_BYTES: usize = 2 << 20;

/// Once a copy of many small objects read the summary again for each, and held its node for seconds.
#[test]
fn reading_rows_never_loads_a_checkpoints_summary() {
    let folder = tempdir().unwrap();
    let mut store = Store::open_intact(folder.path());
    for run in 0..4 {
        let summary = (SUMMARY, Some(vec![run as u8; SUMMARY_BYTES].into()));
        store.write([], (run..100).step_by(4).map(put).chain([summary])).unwrap();
    }
    let check = |store: &Store| {
        let (view, before) = (store.view(), bytes_read_by_this_thread());
        for number in 0..100 {
            assert_eq!(view.stride(span(number..number + 1).bounds(), 2).rows.len(), 1);
        }
        let read = bytes_read_by_this_thread() - before;
        assert!(read < SUMMARY_BYTES / 4, "{read} bytes were read for 10 kB of rows");
        assert_eq!(view.get(&SUMMARY).unwrap(), vec![3; SUMMARY_BYTES]);
    };
    check(&store);
    settle(&mut store, Effort::Usual);
    assert_eq!(store.run_count(), 1);
    check(&store);
}
