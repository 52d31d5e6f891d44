//! `roost token`: signs a token with the operator's key, without calling the cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;

use crate::operator::{Operator, Role};

#[derive(clap::Args)]
pub struct Args {
    /// The folder of `roost init` or `roost dev`
    #[arg(long, default_value = crate::remote::DEFAULT_DIR)]
    dir: PathBuf,
    /// What its holder may do
    role: Role,
    /// Who holds it. Handlers see this, and idempotency keys are scoped to it
    subject: String,
    /// Whose objects it reaches
    #[arg(long, default_value = roost_config::DEFAULT_TENANT)]
    tenant: String,
    /// How long it lasts, such as 15m, 12h or 90d
    #[arg(long, default_value = "1d", value_parser = humantime::parse_duration)]
    ttl: Duration,
}

pub fn run(args: Args) -> Result<()> {
    let signer = Operator::of(&args.dir).token_signer()?;
    println!("{}", signer.mint(args.role, &args.tenant, &args.subject, args.ttl)?);
    Ok(())
}
