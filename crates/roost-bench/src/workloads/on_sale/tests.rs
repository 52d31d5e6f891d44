use foldhash::HashSet;
use roost_check::{Call, Class, Mode};

use super::*;
use crate::engine::Schedule;
use crate::job::Job;

const RATE: f64 = 20_000.0;
const SECONDS: f64 = 10.0;

/// With the call that follows each hold that wins its race.
fn requests(map: &Geography, rough: bool, seconds: f64, seed: u64) -> Vec<Job> {
    let mut rng = Rng::with_seed(seed);
    let sale = OnSale { objects: None, slow_links: 0.0, rough };
    let mut streams = [sale.buyers_in(map, RATE, [0.0, seconds], &mut rng).stream];
    let mut taken = HashSet::default();
    let with_sequel = |(_, job): (f64, Job)| {
        let won = matches!(&job.call, Call::Hold { seats, .. }
            if seats.iter().all(|seat| taken.insert((job.object, *seat))));
        let sequel = job.then.clone().filter(|_| won).map(|call| Job { call, ..job.clone() });
        std::iter::once(job).chain(sequel)
    };
    Schedule::new(&mut streams, 0.0, seconds, rng).flat_map(with_sequel).collect()
}

fn count(jobs: &[Job], test: impl FnMut(&&Job) -> bool) -> f64 {
    jobs.iter().filter(test).count() as f64
}

#[track_caller]
fn assert_share(part: f64, whole: f64, share: f64) {
    assert!((part / whole / share - 1.0).abs() < 0.05, "{part} of {whole} is not {share}");
}

#[test]
fn the_smooth_traffic_has_the_customers_shape() {
    let map = Geography::two_metros();
    let jobs = &requests(&map, false, SECONDS, 1);
    let (all, writes) = (jobs.len() as f64, count(jobs, |job| !job.call.is_read_only()));
    let of_sale = |job: &&Job| job.object.family == 's';
    assert_share(all, RATE * SECONDS, 1.0);
    assert_share(writes, all, 0.25);
    assert_share(count(jobs, |job| job.object.family == 'n'), writes, 0.05);
    assert_share(count(jobs, |job| of_sale(job) && job.object.number < 10), all, 0.2);
    let overseas = count(jobs, |job| map.is_overseas(job.site, job.object.home));
    assert_share(overseas, count(jobs, of_sale), 0.1);
    let ranked = |low| {
        count(jobs, |job| job.object.family != 'n' && (low..low * 10).contains(&job.object.number))
    };
    assert_share(ranked(100), ranked(1_000), 1.0);
}

#[test]
fn the_rough_traffic_keeps_that_shape_with_plain_ids_and_many_reads_of_unborn_ones() {
    let map = Geography::two_metros();
    let jobs = &requests(&map, true, 60.0, 1);
    assert!(jobs.iter().all(|job| !job.object.minted));
    assert_share(count(jobs, |job| !job.call.is_read_only()), jobs.len() as f64, 0.25);

    let mut born = HashSet::default();
    let is_owner_read = |job: &&Job| job.call.is_read_only() && job.mode == Mode::Linearizable;
    let unborn_reads = count(jobs, |job| {
        if matches!(job.call, Call::Add { .. } | Call::Put { .. }) {
            born.insert(job.object);
        }
        job.object.family == 'n' && is_owner_read(job) && !born.contains(&job.object)
    });
    let share = unborn_reads / count(jobs, is_owner_read);
    assert!((0.2..0.34).contains(&share), "{share} of owner reads find nothing");
}

#[test]
fn a_rough_sale_is_set_up_from_another_continent_before_its_buyers_come() {
    let map = Geography::two_metros();
    let jobs = requests(&map, true, SECONDS, 2);
    let set_ups =
        jobs.iter().enumerate().filter(|(_, job)| matches!(job.call, Call::Create { .. }));
    let set_ups: Vec<_> = set_ups.collect();
    assert!(set_ups.len() > 1);
    for (at, set_up) in set_ups {
        let is_for_it = |job: &&Job| job.object == set_up.object;
        assert_eq!(set_up.object.class, Class::SeatMap);
        assert!(map.is_overseas(set_up.site, set_up.object.home));
        assert_eq!(count(&jobs[..at], is_for_it), 0.0);
        assert!(count(&jobs[at..], is_for_it) > 10.0);
    }
}

#[test]
fn one_seed_gives_every_generator_the_same_traffic() {
    let map = Geography::two_metros();
    for rough in [false, true] {
        let first = |seed| format!("{:?}", &requests(&map, rough, 1.0, seed)[..1_000]);
        assert_eq!(first(7), first(7));
        assert_ne!(first(7), first(8));
    }
}
