//! Moves objects at set times, as an operator would.

use anyhow::{Context, Result};
use futures_util::future::LocalBoxFuture;
use roost_client::{Client, Placement};

use crate::job::Object;
use crate::run::{Script, Stage};
use crate::world::Site;

pub struct Move {
    pub second: f64,
    pub object: Object,
    pub to: Site,
}

pub enum Moves {
    /// One after another, each with a pin and noted in the report. Each must succeed.
    Pinned(Vec<Move>),
    /// Started on time whatever became of the others, since faults may stop any of them.
    Attempted(Vec<Move>),
}

impl Moves {
    /// Holds objects in their homes from before the warm-up.
    pub fn pin_at_home(objects: impl IntoIterator<Item = Object>) -> Self {
        let pin = |object: Object| Move { second: f64::MIN, object, to: object.home };
        Self::Pinned(objects.into_iter().map(pin).collect())
    }
}

impl Script for Moves {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let client = stage.world().cluster.client().build()?;
            match self {
                Self::Pinned(moves) => pin_each(moves, stage, &client).await,
                Self::Attempted(moves) => {
                    attempt_each(moves, stage, &client).await;
                    Ok(())
                }
            }
        })
    }
}

async fn pin_each(moves: &[Move], stage: &Stage<'_>, client: &Client) -> Result<()> {
    for step in moves {
        if stage.reach(step.second).await && stage.second() < stage.window.seconds() {
            let (began, site) = (stage.second(), stage.world().map.name(step.to));
            let placed = step.place(stage, client, Some(true)).await;
            placed.with_context(|| format!("cannot move an object to {site}"))?;
            if step.second >= 0.0 {
                stage.note(format!("moved to {site} in {:.2} s", stage.second() - began));
            }
        }
    }
    Ok(())
}

async fn attempt_each(moves: &[Move], stage: &Stage<'_>, client: &Client) {
    let attempt = async |step: &Move| {
        stage.reach(step.second).await
            && tokio::select! {
                placed = step.place(stage, client, None) => placed.is_ok(),
                _ = stage.reach(stage.window.seconds()) => false,
            }
    };
    let outcomes = futures_util::future::join_all(moves.iter().map(attempt)).await;
    let done = outcomes.iter().filter(|done| **done).count();
    stage.note(format!("{done} of {} moves were confirmed", moves.len()));
}

impl Move {
    async fn place(&self, stage: &Stage<'_>, client: &Client, pin: Option<bool>) -> Result<()> {
        let (id, site) = (stage.id_of(self.object), stage.world().map.name(self.to).to_owned());
        let placement = Placement { site: Some(site), pin, confine: None };
        let class = stage.world().language.name_of(self.object.class);
        Ok(client.object(class, &id).place(&placement).await?)
    }
}
