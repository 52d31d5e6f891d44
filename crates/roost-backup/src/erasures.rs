//! The ids whose past no reader may give. Each is an empty file, so one listing finds them all.

use std::collections::BTreeMap;

use anyhow::Result;
use roost_core::ids::ObjectKey;

use crate::Stamp;
use crate::archive::Archive;
use crate::moment::Moment;
use crate::names::ERASED;
use crate::reader::Reader;

impl Archive {
    /// By pseudonym, the stamp through which each id is hidden.
    pub(crate) async fn erasures(&self) -> Result<BTreeMap<String, Stamp>> {
        let parse = |name: &str| {
            let (id, (run, micros)) =
                name.split_once('-').and_then(|it| Some((it.0, it.1.split_once('-')?)))?;
            Some((id.to_owned(), Stamp { run: run.parse().ok()?, micros: micros.parse().ok()? }))
        };
        let mut erased = BTreeMap::<_, Stamp>::new();
        for (id, stamp) in
            self.store.list(ERASED).await?.files.iter().filter_map(|it| parse(&it.name))
        {
            let through = erased.entry(id).or_default();
            *through = stamp.max(*through);
        }
        Ok(erased)
    }
}

impl Reader {
    /// Hides all that the id has had up to then from every later reader. A later run is not affected,
    /// even if its times are earlier.
    pub async fn erase(&self, object: &ObjectKey, through: Moment) -> Result<()> {
        let run = self.runs().await?.pop().unwrap_or_default().run;
        let name = format!("{ERASED}/{}-{run}-{}", self.archive.pseudonym(object), through.0);
        self.archive.write(name, &()).await
    }

    pub(crate) fn erased_through(&self, object: &ObjectKey) -> Option<Stamp> {
        self.erased.first_key_value()?;
        self.erased.get(&self.archive.pseudonym(object)).copied()
    }
}
