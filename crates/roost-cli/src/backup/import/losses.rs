//! What a file is known to lack of the old cluster's last state. An operator must accept that.

use anyhow::{Result, ensure};

use super::filling::Filling;
use crate::backup::format::{Header, Partial};
use crate::output::printable;

/// Names each loss.
pub fn require_accepted(
    header: &Header,
    filling: Option<&Filling>,
    is_accepted: bool,
) -> Result<()> {
    if let Some(Partial { missing, moved_there, .. }) = &header.partial {
        eprintln!(
            "This file is PARTIAL: it lacks the objects of {missing}, and the messages that they had yet \
             to deliver."
        );
        for name in moved_there {
            eprintln!("Had just moved there: {}", printable(&name.to_string()));
        }
        match filling {
            Some(filling) => eprintln!("{}", printable(&filling.losses())),
            None => eprintln!(
                "Their ids will be empty, and messages to them will create them anew. `--fill-from` \
                 takes their data from an earlier export."
            ),
        }
    }
    if let Some(newest) = &header.lacks_writes_until {
        eprintln!(
            "This file is as of {}, and lacks what some shards went on to write until {newest}. An \
             export with `--partial` has that, and this file can be its `--fill-from`.",
            header.began
        );
    }
    ensure!(
        is_accepted || header.partial.is_none() && header.lacks_writes_until.is_none(),
        "acknowledged writes would be lost. To go on without them, add `--accept-loss`"
    );
    Ok(())
}
