//! The manual's transfer, one at a time, among accounts in the gateway's site.

use std::time::Instant;

use anyhow::{Result, ensure};
use roost_client::Client;
use roost_sdk::{Answer, Cell, Class, Outcome, State, Turn, class};
use serde_json::json;

use crate::spread;

const ACCOUNTS: usize = 32;
const TRANSFERS: usize = 300;

#[derive(State)]
pub struct Account {
    cents: Cell<i64>,
}

#[class]
impl Account {
    pub fn deposit(&mut self, cents: i64) {
        self.cents.update(|balance| *balance += cents);
    }

    pub fn transfer(&mut self, turn: &mut Turn<Self>, to: String) -> Answer<i64> {
        self.deposit(-1);
        turn.ask(&to, Self::CALL.deposit(1), Self::CALL.deposited())
    }

    #[roost(internal)]
    fn deposited(&mut self, outcome: Outcome<()>) -> Answer<i64> {
        outcome.expect("no deposit is refused");
        Answer::ok(self.cents.get())
    }
}

pub async fn time(client: &Client) -> Result<String> {
    let mut ids = Vec::new();
    for _ in 0..ACCOUNTS {
        let id = client.mint_id().await?;
        client.object("account", &id).call::<()>("deposit", &json!({"cents": 0})).await?;
        ids.push(id);
    }
    let (mut balances, mut writes, mut transfers) = ([0; ACCOUNTS], Vec::new(), Vec::new());
    for _ in 0..TRANSFERS {
        let from = fastrand::usize(..ACCOUNTS);
        let to = (from + fastrand::usize(1..ACCOUNTS)) % ACCOUNTS;
        let (account, began) = (client.object("account", &ids[from]), Instant::now());
        account.call::<()>("deposit", &json!({"cents": 1})).await?;
        writes.push(began.elapsed());
        let began = Instant::now();
        let left = account.call::<i64>("transfer", &json!({"to": ids[to]})).await?.result;
        transfers.push(began.elapsed());
        ensure!(left == balances[from], "a balance is wrong");
        balances[to] += 1;
    }
    Ok(format!("write {}, transfer {}", spread(writes), spread(transfers)))
}
