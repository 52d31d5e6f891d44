//! How a command names one object.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use roost_client::{Client, Object, Target};

#[derive(clap::Args)]
pub struct Named {
    #[command(flatten)]
    target: Target,
    /// The object's class, such as seatmap
    class: String,
    /// The object's id
    id: String,
    /// The object's tenant [default: the token's, or `default`]
    #[arg(long)]
    tenant: Option<String>,
}

impl Named {
    pub async fn connect(&self) -> Result<Client> {
        /// Enough for a large object to cross an ocean.
        const PATIENCE: Duration = Duration::from_mins(2);

        self.connect_with_patience(PATIENCE).await
    }

    pub async fn connect_with_patience(&self, patience: Duration) -> Result<Client> {
        crate::remote::any_gateway(self.target.clone(), self.tenant.as_deref(), patience).await
    }

    pub fn on<'a>(&'a self, client: &'a Client) -> Object<'a> {
        client.object(&self.class, &self.id)
    }
}

impl fmt::Display for Named {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.class, self.id)
    }
}
