//! The ids whose past no reader may give. Each erasure is an empty file, and its name is in the store's
//! *index* too. A reader takes both, so no one file that is lost or left out of a listing brings an id back.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::backup::{ObjectPage, is_left_from};

use crate::archive::Archive;
use crate::names::{ERASED, ERASURES, numbers};
use crate::reader::Reader;
use crate::{REQUESTS_AT_ONCE, Stamp};

/// By then the id had neither data nor work.
#[derive(Clone, Copy, Default)]
pub struct Erasure {
    /// Up to this stamp the id is hidden altogether. It is one at which the id was seen to be empty, and
    /// never a time, so every later write has a higher one.
    pub through: Stamp,
    /// After that it still has idempotency records. Those up to this version are hidden.
    pub version: Version,
}

impl Erasure {
    /// Whether a state as of that stamp is to lack the id altogether.
    pub fn hides(self, stamp: Stamp) -> bool {
        stamp <= self.through
    }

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
        let mut names = BTreeSet::from_iter(self.store.all_under(ERASED).await?);
        for one in self.each() {
            let index = one.read_if_sound::<Vec<String>>(ERASURES.into()).await?;
            names.extend(index.into_iter().flatten());
        }
        Ok(ErasureFiles(names.into_iter().collect()))
    }

    /// They must be of a store under the same key, which the ids' pseudonyms come from. Each store's index
    /// is written anew.
    pub async fn add_erasures(&self, ErasureFiles(names): ErasureFiles) -> Result<()> {
        for one in self.each() {
            let ErasureFiles(all) = one.list_erasures().await?;
            let new = Vec::from_iter(names.iter().filter(|it| all.binary_search(it).is_err()));
            let writes = stream::iter(new).map(|name| one.write(name.clone(), &()));
            writes.buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
            one.write_index(BTreeSet::from_iter(all.into_iter().chain(names.clone()))).await?;
        }
        Ok(())
    }

    /// Writers may race. Each looks again after it has written, so the last of them leaves no name out.
    async fn write_index(&self, mut names: BTreeSet<String>) -> Result<()> {
        let mut written = 0;
        while written < names.len() {
            self.write(ERASURES.into(), &Vec::from_iter(&names)).await?;
            written = names.len();
            names.extend(self.list_erasures().await?.0);
        }
        Ok(())
    }

    /// By pseudonym.
    pub(crate) async fn erasures(&self) -> Result<BTreeMap<String, Erasure>> {
        let parse = |name: &str| {
            let (id, rest) = name.strip_prefix(ERASED)?.strip_prefix('/')?.split_once('-')?;
            let [run, micros, version] = numbers(rest)?;
            Some((id.to_owned(), Stamp { run: run.try_into().ok()?, micros }, Version(version)))
        };
        let mut erased = BTreeMap::<_, Erasure>::new();
        for (id, stamp, version) in self.list_erasures().await?.0.iter().filter_map(|it| parse(it))
        {
            let all = erased.entry(id).or_default();
            *all = Erasure { through: stamp.max(all.through), version: version.max(all.version) };
        }
        Ok(erased)
    }
}

impl Reader {
    /// Hides the id's past from every later reader. Returns the erasure's file.
    pub async fn erase(&self, object: &ObjectKey, erasure: Erasure) -> Result<String> {
        let Stamp { run, micros } = erasure.through;
        let (id, version) = (self.archive.pseudonym(object), erasure.version.0);
        let file = format!("{ERASED}/{id}-{run}-{micros}-{version}");
        self.archive.add_erasures(ErasureFiles(vec![file.clone()])).await?;
        for one in self.archive.each() {
            ensure!(
                one.list_erasures().await?.0.contains(&file),
                "a store did not keep the erasure"
            );
        }
        Ok(file)
    }

    pub fn erasure(&self, object: &ObjectKey) -> Option<Erasure> {
        self.erased.first_key_value()?;
        self.erased.get(&self.archive.pseudonym(object)).copied()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;
    use crate::key::Key;
    use crate::store::{Access, Address, Store};

    #[tokio::test]
    async fn the_index_has_every_one_of_many_erasures_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&Address::Folder(folder.path().into()), &Access::default());
        let archive =
            Archive::claim(store.unwrap(), Key::generate().unwrap(), "ours").await.unwrap();
        let erase = |id| archive.add_erasures(ErasureFiles(vec![format!("{ERASED}/{id}-1-1-1")]));
        try_join_all((0..32).map(erase)).await.unwrap();
        std::fs::remove_dir_all(folder.path().join(ERASED)).unwrap();
        assert_eq!(archive.erasures().await.unwrap().len(), 32);
    }
}
