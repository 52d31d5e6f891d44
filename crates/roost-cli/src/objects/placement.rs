//! `roost move`: says where an object should be, and returns once it is there.

use std::time::Duration;

use anyhow::{Result, ensure};
use roost_client::{Object, Placement};
use roost_core::owner::Inspection;

use super::inspect::describe_move;
use super::named::Named;
use crate::doubts::{Doubt, Doubts};

const REPORT_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    object: Named,
    /// Where to move it. Leave it out to only pin, unpin or confine
    site: Option<String>,
    /// Keep it there, whatever its demand, through failovers and drains
    #[arg(long, conflicts_with = "unpin")]
    pin: bool,
    /// Let it follow its demand again
    #[arg(long)]
    unpin: bool,
    /// Keep every copy within these sites, of which there must be five or more
    #[arg(long, value_name = "SITE,...", value_delimiter = ',', conflicts_with = "unconfine")]
    confine: Option<Vec<String>>,
    /// Lift the confinement
    #[arg(long)]
    unconfine: bool,
}

pub async fn run(args: Args, doubts: &Doubts) -> Result<()> {
    let Args { object, site, pin, unpin, confine, unconfine } = args;
    let placement = Placement {
        site,
        pin: (pin || unpin).then_some(pin),
        confine: confine.or(unconfine.then(Vec::new)),
    };
    let outcome = describe(&placement);
    ensure!(
        !outcome.is_empty(),
        "name a site, or one of --pin, --unpin, --confine and --unconfine"
    );
    let client = object.connect().await?;
    place(&object, object.on(&client), &placement, doubts).await?;
    println!("{object} is {}.", outcome.join(", "));
    Ok(())
}

/// Gives the order, and again for as long as its move gets further than it has ever been.
async fn place(
    name: &Named,
    object: Object<'_>,
    placement: &Placement,
    doubts: &Doubts,
) -> Result<()> {
    let (mut seen, mut accepts_old_bytes) = (Seen::default(), false);
    loop {
        let furthest = seen.furthest_bytes;
        let order = async {
            match accepts_old_bytes {
                true => object.place_accepting_old_bytes(placement).await,
                false => object.place(placement).await,
            }
        };
        let error = tokio::select! {
            placed = order => match placed {
                Ok(()) => return Ok(()),
                Err(error) => error,
            },
            never = seen.follow(name, &object) => match never {},
        };
        if let Some(problem) =
            error.problem().filter(|it| it.code == "old_bytes" && !accepts_old_bytes)
        {
            doubts.raise(Doubt::OldBytes, &problem.detail);
            doubts.settle()?;
            accepts_old_bytes = true;
            continue;
        }
        if error.problem().is_some_and(|problem| problem.code == "still_exposed") {
            return Err(error.into());
        }
        let is_final = error.problem().is_some_and(|problem| !problem.retryable);
        if is_final || seen.furthest_bytes == furthest {
            let why =
                seen.given_up.map(|why| format!(": its last move was given up, because {why}"));
            let context = format!("{name} is not in place{}", why.unwrap_or_default());
            return Err(anyhow::Error::new(error).context(context));
        }
    }
}

/// What inspections have shown of a move.
#[derive(Default)]
struct Seen {
    furthest_bytes: u64,
    given_up: Option<String>,
}

impl Seen {
    /// Reports on standard error, which leaves the output to the result.
    async fn follow(&mut self, name: &Named, object: &Object<'_>) -> std::convert::Infallible {
        loop {
            tokio::time::sleep(REPORT_EVERY).await;
            // The order fails by itself if the object cannot be reached.
            let Ok(it) = object.inspect::<Inspection>().await else { continue };
            if let Some(why) =
                it.move_given_up.as_ref().filter(|_| it.move_given_up != self.given_up)
            {
                eprintln!("A move of {name} was given up, because {why}. Trying again.");
            }
            if let Some(progress) = describe_move(&it) {
                eprintln!("Moving {name} to {progress}");
            }
            let copied_bytes = it.move_progress.map_or(0, |progress| progress.copied_bytes);
            self.furthest_bytes = self.furthest_bytes.max(copied_bytes);
            self.given_up = it.move_given_up;
        }
    }
}

fn describe(Placement { site, pin, confine }: &Placement) -> Vec<String> {
    let site = site.as_ref().map(|site| format!("in {site}"));
    let pin = pin.map(|pin| if pin { "pinned" } else { "not pinned" }.to_owned());
    let confine = confine.as_ref().map(|sites| match sites.is_empty() {
        true => "not confined".to_owned(),
        false => format!("confined to {}", sites.join(" ")),
    });
    [site, pin, confine].into_iter().flatten().collect()
}
