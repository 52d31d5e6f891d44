//! The ids whose past no reader may give. Each is an empty file, so one listing finds them all.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::backup::{ObjectPage, is_left_from};

use crate::archive::Archive;
use crate::moment::Moment;
use crate::names::{ERASED, numbers};
use crate::reader::Reader;
use crate::{REQUESTS_AT_ONCE, Stamp};

/// By then the id had neither data nor work.
#[derive(Clone, Copy, Default)]
pub struct Erasure {
    /// Up to this stamp the id is hidden altogether.
    pub through: Stamp,
    /// After that it still has idempotency records. Those up to this version are hidden.
    pub version: Version,
}

impl Erasure {
    /// Takes from a later page what the erased life left in it. `None` if the page is then needless.
    /// `has_begun` says whether an earlier page of the object was kept.
    pub fn clean(self, mut page: ObjectPage, has_begun: &mut bool) -> Option<ObjectPage> {
        page.rows.retain(|(row, value)| !is_left_from(self.version, row, value));
        if page.rows.is_empty() && !page.last {
            return None;
        }
        page.first = !std::mem::replace(has_begun, !page.last);
        Some(page)
    }
}

/// The names of a store's erasures, which say all that there is to them.
pub struct ErasureFiles(pub Vec<String>);

impl Archive {
    pub async fn list_erasures(&self) -> Result<ErasureFiles> {
        self.store.all_under(ERASED).await.map(ErasureFiles)
    }

    /// They must be of a store under the same key, which the ids' pseudonyms come from.
    pub async fn add_erasures(&self, ErasureFiles(names): ErasureFiles) -> Result<()> {
        let own = self.store.all_under(ERASED).await?;
        let new = names.into_iter().filter(|name| own.binary_search(name).is_err());
        let writes = stream::iter(new).map(|name| self.write(name, &()));
        writes.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// By pseudonym.
    pub(crate) async fn erasures(&self) -> Result<BTreeMap<String, Erasure>> {
        let parse = |name: &str| {
            let (id, rest) = name.split_once('-')?;
            let [run, micros, version] = numbers(rest)?;
            Some((id.to_owned(), Stamp { run: run.try_into().ok()?, micros }, Version(version)))
        };
        let mut erased = BTreeMap::<_, Erasure>::new();
        for (id, stamp, version) in
            self.store.list(ERASED).await?.files.iter().filter_map(|it| parse(&it.name))
        {
            let all = erased.entry(id).or_default();
            *all = Erasure { through: stamp.max(all.through), version: version.max(all.version) };
        }
        Ok(erased)
    }
}

impl Reader {
    /// Hides all that the id has had from every later reader. The erasure is in the cluster's terms. `now`
    /// is for the store of an earlier cluster, whose runs have other numbers. Returns its file.
    pub async fn erase(&self, object: &ObjectKey, erasure: Erasure, now: Moment) -> Result<String> {
        let last_run = self.runs().await?.pop().unwrap_or_default();
        let Stamp { run, micros } = erasure.through.max(Stamp { micros: now.0, ..last_run });
        let (id, version) = (self.archive.pseudonym(object), erasure.version.0);
        let file = format!("{ERASED}/{id}-{run}-{micros}-{version}");
        self.archive.write(file.clone(), &()).await.map(|()| file)
    }

    pub fn erasure(&self, object: &ObjectKey) -> Option<Erasure> {
        self.erased.first_key_value()?;
        self.erased.get(&self.archive.pseudonym(object)).copied()
    }
}
