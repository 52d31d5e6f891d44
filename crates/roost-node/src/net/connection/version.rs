//! Which builds may share a cluster.
//!
//! A build speaks a range of wire versions, and the cluster's map names the one that is in force.
//! Nothing that a later version adds is sent or stored until the operator raises that. It is one
//! version for all, and not one for each link, since messages are relayed and log entries are copied:
//! their author cannot know who will read them.

use anyhow::{Result, ensure};
use roost_core::cluster::ClusterMap;
use roost_core::codec::{OLDEST_WIRE_VERSION, WIRE_VERSION};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

/// What a node says first on a link, in the same six bytes in every release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireVersions {
    pub newest: u16,
    pub oldest: u16,
    /// As far as the node has heard.
    pub in_force: u16,
}

impl WireVersions {
    pub(crate) fn of_this_build(map: &ClusterMap) -> Self {
        let newest = WIRE_VERSION + u16::from(cfg!(feature = "next-release"));
        Self { newest, oldest: OLDEST_WIRE_VERSION, in_force: map.wire_version }
    }

    pub(crate) fn speaks(self, version: u16) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Fails, with advice, unless the node that is called `who` speaks `version`.
    pub(crate) fn require(self, who: &str, version: u16) -> Result<()> {
        let Self { oldest, newest, .. } = self;
        let advice = if version > newest {
            "it needs a later release"
        } else {
            "run `roost finish-upgrade` while every node has release 0.5.0, or else stop every node, and run \
             `roost upgrade-folder` on each"
        };
        ensure!(
            self.speaks(version),
            "the cluster uses wire version {version}, and {who} speaks {oldest} to {newest}: {advice}"
        );
        Ok(())
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        [self.newest, self.oldest, self.in_force].map(u16::to_le_bytes).concat()
    }

    /// Reads a peer's versions, and fails unless each end speaks what the other may send. The two
    /// may differ in what is in force, since news of a raise takes time to spread.
    pub(crate) async fn agree(self, stream: &mut (impl AsyncRead + Unpin)) -> Result<Self> {
        let newest = stream.read_u16_le().await?;
        let (oldest, in_force) = (stream.read_u16_le().await?, stream.read_u16_le().await?);
        let theirs = Self { newest, oldest, in_force };
        theirs.require("the peer", self.in_force)?;
        self.require("this build", theirs.in_force)?;
        Ok(theirs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(oldest: u16, newest: u16, in_force: u16) -> WireVersions {
        WireVersions { newest, oldest, in_force }
    }

    async fn refusal(ours: WireVersions, theirs: &[u8]) -> Option<String> {
        ours.agree(&mut &*theirs).await.err().map(|why| why.to_string())
    }

    #[tokio::test]
    async fn neighbouring_releases_link_until_the_newer_version_is_in_force() {
        let (old, new, raised) = (node(4, 4, 4), node(4, 5, 4), node(4, 5, 5));
        assert_eq!(new.to_bytes(), [5, 0, 4, 0, 4, 0]);
        for (ours, theirs) in [(old, new), (new, old), (new, raised), (raised, new)] {
            assert_eq!(refusal(ours, &theirs.to_bytes()).await, None);
        }
        let why = |who| {
            format!(
                "the cluster uses wire version 5, and {who} speaks 4 to 4: it needs a later release"
            )
        };
        assert_eq!(refusal(raised, &old.to_bytes()).await, Some(why("the peer")));
        assert_eq!(refusal(old, &raised.to_bytes()).await, Some(why("this build")));
    }

    #[tokio::test]
    async fn a_peer_with_no_version_in_common_is_refused_with_the_reason() {
        let skipped = refusal(node(4, 4, 4), &node(5, 6, 5).to_bytes()).await.unwrap();
        assert!(skipped.contains("speaks 5 to 6: run `roost finish-upgrade`"), "{skipped}");
    }
}
