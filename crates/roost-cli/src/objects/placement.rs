//! `roost move`: says where an object should be, and returns once it is there.

use anyhow::{Result, ensure};
use roost_client::Placement;

use super::named::Named;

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

pub async fn run(args: Args) -> Result<()> {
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
    object.on(&client).place(&placement).await?;
    println!("{object} is {}.", outcome.join(", "));
    Ok(())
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
