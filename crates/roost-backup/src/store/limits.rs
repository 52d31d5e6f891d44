//! Finds out at the start what a bucket would otherwise show only in a rush, or on its bill.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;

use super::{Files, Store};
use crate::key::random;

/// A file ends with the entry that fills it, and an entry with the turn that takes it past 16 MiB.
const LARGEST_FILE_BYTES: usize = 32 << 20;

impl Store {
    /// Fails if a bucket refuses the largest file, as one behind a proxy may. A narrow link is no reason
    /// to, so it gives up after `patience`. Returns what the operator should know, each after the address.
    pub async fn try_limits(&self, patience: Duration) -> Result<Vec<String>> {
        let (mut remarks, size) = (Vec::new(), format!("{} MiB", LARGEST_FILE_BYTES >> 20));
        for place in &self.0 {
            let Files::Bucket(bucket) = &place.files else { continue };
            let name = format!("probes/{}", u64::from_le_bytes(random()?));
            if bucket.put_with_version(&name, Bytes::new()).await? {
                remarks.push(
                    "has versioning, so what the backup deletes stays there, erased ids too. Give the \
                     bucket a rule that expires noncurrent versions"
                        .into(),
                );
            }
            let large = Bytes::from(vec![0; LARGEST_FILE_BYTES]);
            let round_trip = async {
                bucket.put_with_version(&name, large.clone()).await?;
                ensure!(
                    bucket.get(&name).await?.is_some_and(|it| it == large),
                    "it came back changed"
                );
                Ok(())
            };
            let outcome = tokio::time::timeout(patience, round_trip).await;
            let deleted = bucket.delete(&[name]).await;
            match outcome {
                Ok(tried) => tried.with_context(|| format!("it must take files of {size}"))?,
                Err(_) => remarks.push(format!(
                    "must take files of {size}, but the link is too slow to try one"
                )),
            }
            deleted?;
        }
        Ok(remarks)
    }
}
