//! What a file is known to lack of the old cluster's last state. An operator must accept that.

use anyhow::{Result, ensure};

use super::filling::Filling;
use crate::backup::contents::Contents;
use crate::backup::format::{Header, Partial};
use crate::doubts::{Doubt, Doubts};
use crate::output::printable;

const NOT_ONE_CUT: &str = "this file is from an earlier release and is not one cut: its objects \
    are from different moments. A message between two of them may be lost or delivered twice, and \
    an effect may run again under a new key. Check the work that was under way when it was taken";

/// What a file from an earlier release does not say.
pub fn settle_doubts(header: &Header, contents: &Contents, doubts: &Doubts) -> Result<()> {
    if let Some(name) =
        contents.first_blocked.as_ref().filter(|_| header.surroundings.blocks.is_empty())
    {
        let reason = format!(
            "{name} has work that a block has kept, and the file has no blocks. That work runs as soon as \
             it is in, unless you deploy the app and run `roost block` first"
        );
        doubts.raise(Doubt::BlockedWork, reason);
    }
    if header.cut.is_none() {
        doubts.raise(Doubt::TornCut, NOT_ONE_CUT);
    }
    for (tenant, _) in header.apps.iter().filter(|(_, app)| app.has_unknown_spans()) {
        let reason = format!(
            "the file does not say which releases of `{tenant}` ran. If one had a longer `expireAfter` \
             than the one that runs them here, its objects will expire early: deploy that span first"
        );
        doubts.raise(Doubt::UnknownExpiry, reason);
    }
    doubts.settle()
}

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
