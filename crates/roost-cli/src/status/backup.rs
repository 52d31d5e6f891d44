//! Whether the continuous backup keeps up.

use std::time::Duration;

use roost_config::Mode;

use super::Survey;
use crate::output::printable;
use crate::remote::Remote;
use crate::remote::shipping::Shipping;

/// As for its alert. A failover takes a third of this.
const MOST_BEHIND: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct BackupHealth {
    pub is_behind: bool,
    pub advice: Option<String>,
}

impl BackupHealth {
    pub async fn ask(remote: &Remote, survey: &Survey) -> Self {
        if remote.config.backup().plan.is_none() {
            let advice = "No continuous backup is running. `roost backup start STORE` begins one.";
            let advice = (remote.config.mode == Mode::Production).then(|| advice.into());
            return Self { is_behind: false, advice };
        }
        let Shipping { behind, troubles } =
            Shipping::ask(remote, survey.answers().map(|(node, _)| node)).await;
        let (is_behind, why) = (behind > MOST_BEHIND, troubles.first());
        let advice = (is_behind || why.is_some()).then(|| {
            let why = why.map(|it| format!(": {}", printable(it))).unwrap_or_default();
            let seconds = behind.as_secs();
            format!("The backup is at least {seconds} s behind{why}. Run `roost backup status`.")
        });
        Self { is_behind, advice }
    }
}
