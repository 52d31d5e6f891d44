//! The on-sale, with slow links aimed at two registers that are pinned so that they cannot flee.
//!
//! One loses the links to its nearest neighbours, and the other the link to its client. The aim
//! changes with every spell, so links that have just turned slow are always in the figures.

use anyhow::Result;
use fastrand::Rng;
use roost_core::cluster::MEMBERS;

use super::{Audience, OnSale, put_or_get, register};
use crate::analysis::{History, Study};
use crate::faults::{Moves, SPELL_SECONDS, SlowLinks};
use crate::job::{Job, Object};
use crate::plan::{Brief, Plan, Workload};
use crate::world::{Geography, Site};

const RATE: f64 = 1_000.0;
const CUT_FROM_NEIGHBOURS: char = 'a';
const CUT_FROM_CLIENT: char = 'b';

#[derive(Debug, clap::Args)]
pub struct Aimed {
    /// Objects of the on-sale [default: four times the rate]
    #[arg(long)]
    objects: Option<u32>,
}

/// A register, the site that uses it, and the links that are slow meanwhile.
#[derive(Clone)]
struct Aim {
    object: Object,
    first_put: Job,
    client: Site,
    links: Vec<[Site; 2]>,
}

impl Workload for Aimed {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let buyers = OnSale::smooth(self.objects, 0.0).buyers(brief);
        let (map, begins) = (&brief.world.map, -brief.warmup);
        let spells: Vec<_> = buyers
            .busy_sites()
            .into_iter()
            .zip(0..)
            .map(|(site, nth)| aims(map, site, nth))
            .collect();
        let mut turns = spells.iter().cycle();
        let slow_links = SlowLinks::new(map, [begins, brief.seconds], || {
            turns.next().into_iter().flatten().flat_map(|aim| aim.links.clone()).collect()
        });
        let pins = Moves::pin_at_home(spells.iter().flatten().map(|aim| aim.object));
        let first_puts: Vec<_> = spells.iter().flatten().map(|aim| aim.first_put.clone()).collect();
        let users = Audience::new(first_puts, RATE, move |at: f64, nth, rng: &mut Rng| {
            let aim =
                &spells[((at - begins) / SPELL_SECONDS) as usize % spells.len()][rng.usize(..2)];
            Some(Job::new(aim.client, aim.object, put_or_get(nth, rng)))
        });
        Ok(Plan { slow_links, ..Plan::of_all(vec![buyers.stream]) }
            .with_stream(users)
            .with_script(pins)
            .with_study(Victims))
    }
}

fn aims(map: &Geography, site: Site, number: u32) -> [Aim; 2] {
    let aim = |family, home, client, links| {
        let (object, first_put) = register(family, number, home);
        Aim { object, first_put, client, links }
    };
    let cuts = if map.metro(site).len() < MEMBERS { 1 } else { 2 };
    let nearest = map.neighbours(site)[..cuts].iter().map(|&other| [site, other]).collect();
    let far = map
        .overseas(site)
        .iter()
        .filter(|&&far| map.metro(far).len() >= MEMBERS)
        .nth(number as usize);
    let far = far.copied().unwrap_or(map.overseas(site)[0]);
    let client = map.neighbours(far)[0];
    [
        aim(CUT_FROM_NEIGHBOURS, site, site, nearest),
        aim(CUT_FROM_CLIENT, far, client, vec![[far, client]]),
    ]
}

struct Victims;

impl Study for Victims {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        match history.object().family {
            CUT_FROM_NEIGHBOURS => Some("slow links to its neighbours".to_owned()),
            CUT_FROM_CLIENT => Some("slow link to its client".to_owned()),
            _ => None,
        }
    }
}
