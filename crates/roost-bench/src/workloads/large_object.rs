//! An object of a given size that is moved back and forth while it is written.

use anyhow::Result;
use fastrand::Rng;
use roost_check::{Call, Class};

use super::register::Registers;
use super::{Audience, Crowd, put_or_get};
use crate::analysis::{Evidence, Findings, History, Latencies, Study};
use crate::faults::{Move, Moves};
use crate::job::{Job, Object};
use crate::options::within;
use crate::plan::{Brief, Plan, Workload};

/// As from 50,000 buyers who each act every 25 s.
const RATE: f64 = 2_000.0;
const BYSTANDER_RATE: f64 = 2_000.0;
const MOVING: char = 'm';
/// An object up to this size is one register. A larger one is a log of values of this size.
const VALUE_KIB: u32 = 16;

#[derive(Debug, clap::Args)]
pub struct LargeObject {
    /// The object's size
    #[arg(long, default_value_t = 65_536, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    kib: u32,
    /// Move it across an ocean, not to the nearest site
    #[arg(long)]
    overseas: bool,
    /// The time from the start of one move to the next
    #[arg(long, value_name = "SECONDS", default_value_t = 5.0, value_parser = within(0.1..=3_600.0))]
    every: f64,
}

impl Workload for LargeObject {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let map = &brief.world.map;
        let home = map.homes(&mut brief.rng)[0];
        let away = if self.overseas { map.overseas(home)[0] } else { map.neighbours(home)[0] };
        let is_log = self.kib > VALUE_KIB;
        let object =
            Object::new(if is_log { Class::Log } else { Class::Register }, MOVING, 0, home);
        let (values, value_bytes) =
            (u64::from(self.kib.div_ceil(VALUE_KIB)), self.kib.min(VALUE_KIB) << 10);
        let fill = |value| {
            let call = if is_log { Call::Append { value } } else { Call::Put { value } };
            Job { value_bytes, ..Job::new(home, object, call) }
        };
        let (crowd, rate) = (Crowd::around(map, home), brief.asked_rate.unwrap_or(RATE));
        let users = Audience::new((0..values).map(fill), rate, move |_, nth, rng: &mut Rng| {
            let site = crowd.site(rng);
            Some(match put_or_get(values + nth, rng) {
                Call::Put { value } if is_log => Job::new(site, object, Call::Append { value }),
                _ if is_log => {
                    Job::new(site, object, Call::Read { from: values + nth / 8, limit: 1 })
                }
                call => Job { value_bytes, ..Job::new(site, object, call) },
            })
        });
        let trip = |nth: u32| Move {
            second: 1.0 + f64::from(nth) * self.every,
            object,
            to: if nth.is_multiple_of(2) { away } else { home },
        };
        let trips = (0..).map(trip).take_while(|trip| trip.second < brief.seconds - 1.0);
        Ok(Plan::of(users)
            .with_stream(Registers::bystanders(&[home, away], BYSTANDER_RATE))
            .with_script(Moves::pin_at_home([object]))
            .with_script(Moves::Pinned(trips.collect()))
            .with_study(Delays::default()))
    }
}

/// The time beyond the path, apart for requests that ran into a cut-over.
#[derive(Default)]
struct Delays {
    crossing: Latencies,
    others: Latencies,
}

impl Study for Delays {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        if history.object().family != MOVING {
            return Some("bystanders".to_owned());
        }
        for (sample, _) in history.measured() {
            let crossed = history.crossed_by(sample).is_some();
            if crossed { &mut self.crossing } else { &mut self.others }
                .add(history.beyond_path_ms(sample));
        }
        Some("moving object".to_owned())
    }

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        Findings::from([
            ("requests that met a cut-over".to_owned(), self.crossing.count() as f64),
            ("most ms beyond the path at a cut-over".to_owned(), self.crossing.quantile_ms(1.0)),
            ("most ms beyond the path otherwise".to_owned(), self.others.quantile_ms(1.0)),
        ])
    }
}
