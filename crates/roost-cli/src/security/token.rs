//! `roost token`: signs a token with the operator's key, without calling the cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Map, Value};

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
    /// What else a user's token says, such as '{"roles": ["gate"]}'
    #[arg(long, value_name = "JSON", value_parser = object)]
    claims: Option<Map<String, Value>>,
}

fn object(json: &str) -> Result<Map<String, Value>, serde_json::Error> {
    serde_json::from_str(json)
}

pub fn run(args: Args) -> Result<()> {
    let signer = Operator::of(&args.dir).token_signer()?;
    let Args { role, subject, tenant, ttl, claims, .. } = args;
    ensure!(claims.is_none() || matches!(role, Role::User), "apps see only users' claims");
    println!("{}", signer.mint_with(claims.unwrap_or_default(), role, (&tenant, &subject), ttl)?);
    Ok(())
}
