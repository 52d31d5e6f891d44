//! A base: all of a shard's rows as of one entry, in parts, in the order of their spaces.

use anyhow::Result;
use bytes::Bytes;
use roost_core::copier::ShardPages;
use roost_core::ids::ShardId;
use roost_core::owner::backup::stamp_of_view;
use roost_core::storage::{ShardView, WriteSet};
use roost_core::wire::raft::RowKey;

use crate::Stamp;
use crate::archive::Archive;
use crate::key::random;
use crate::names::BaseName;
use crate::store::FILE_BYTES;

/// What is read between two pauses: about a millisecond's work.
const PAGE_BYTES: usize = 64 << 10;

/// For each part, the first and the last space that it has rows of.
pub type BaseIndex = Vec<(Bytes, Bytes)>;
pub type BasePart = Vec<WriteSet>;

impl Archive {
    /// `charter` is in the store, and is the node's as of some time after the view was taken.
    pub async fn write_base<Pause: Future<Output = ()>>(
        &self,
        shard: ShardId,
        view: ShardView,
        charter: u64,
        pause: impl FnMut() -> Pause,
    ) -> Result<()> {
        let nonce = u32::from_le_bytes(random()?).into();
        let name = BaseName { stamp: stamp_of_view(&view), charter, nonce };
        match self.write_parts(shard, name, ShardPages::new(view), pause).await {
            Ok(index) => self.write(name.index(shard), &index).await,
            Err(error) => {
                // Or each try would add to a store that is full. Retention removes what this cannot.
                _ = self.delete_parts(shard, name).await;
                Err(error)
            }
        }
    }

    /// For a shard that had held nothing by `stamp`. Every leader gives it the same name.
    pub(crate) async fn write_empty_base(
        &self,
        shard: ShardId,
        stamp: Stamp,
        charter: u64,
    ) -> Result<()> {
        self.write(BaseName { stamp, charter, nonce: 0 }.index(shard), &BaseIndex::new()).await
    }

    async fn write_parts<Pause: Future<Output = ()>>(
        &self,
        shard: ShardId,
        name: BaseName,
        pages: ShardPages,
        mut pause: impl FnMut() -> Pause,
    ) -> Result<BaseIndex> {
        let (mut index, mut next) = (BaseIndex::new(), Some(RowKey::default()));
        while next.is_some() {
            let (mut part, mut bytes) = (BasePart::new(), 0);
            while let Some(from) = next.take_if(|_| bytes < FILE_BYTES) {
                let page = pages.read(from, PAGE_BYTES);
                (next, bytes) = (page.next, bytes + page.rows.len());
                part.push(page.rows);
                pause().await;
            }
            if let Some(spaces) = first_and_last_space(&part) {
                self.write(name.part(shard, index.len()), &part).await?;
                index.push(spaces);
                pause().await;
            }
        }
        Ok(index)
    }

    pub(crate) async fn delete_parts(&self, shard: ShardId, base: BaseName) -> Result<()> {
        self.store.delete(self.store.all_under(&base.parts(shard)).await?).await
    }
}

fn first_and_last_space(part: &BasePart) -> Option<(Bytes, Bytes)> {
    let spaces = || part.iter().flat_map(WriteSet::spaces).map(|(space, _)| space);
    Some((Bytes::copy_from_slice(spaces().next()?), Bytes::copy_from_slice(spaces().last()?)))
}
