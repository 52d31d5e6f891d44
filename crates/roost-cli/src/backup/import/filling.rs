//! Fills the gaps of a partial export with an earlier export's objects, as data alone.
//!
//! They go in with the partial file, before any of its work starts. Otherwise a message to one of
//! them would find its id empty, and create it anew.

use std::collections::HashSet;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use roost_core::owner::backup::{FileId, WorkFilter};
use roost_core::time::Timestamp;
use roost_node::admin::backup::Record;
use roost_node::control::catalog::Name;

use crate::backup::contents::{Contents, digest};
use crate::backup::format::{Header, Partial, Reader};
use crate::backup::put_back::Timers;
use crate::output::{print, printable};

pub struct Filling {
    pub header: Header,
    file: File,
    /// Those that have objects in the file.
    tenants: Vec<String>,
    choice: Choice,
    keeps_timers: bool,
}

/// Which of the earlier file's objects are taken.
struct Choice {
    partial: Partial,
    only_class: Option<String>,
    /// The digests of the names in the partial file, which take far less memory than the names.
    survivors: HashSet<u128>,
}

impl Filling {
    /// Adds what it will bring to the `contents` of the partial file.
    pub fn open(
        path: &Path,
        timers: Option<Timers>,
        (partial_header, partial_file): (&Header, &File),
        contents: &mut Contents,
    ) -> Result<Self> {
        let partial = partial_header.partial.clone();
        let partial =
            partial.context("the first file is not partial, so it has no gaps to fill")?;
        let (header, file, Contents { tenants, .. }) = super::source::open_checked(path)?;
        ensure!(header.cluster == partial_header.cluster, "it is an export of another cluster");
        let survivors = Reader::records_of(partial_file)?.map(|it| Ok(digest(&it?.name)));
        let survivors = survivors.collect::<Result<_>>()?;
        let choice = Choice { partial, only_class: partial_header.only_class.clone(), survivors };

        let (mut taken, mut has_work) = (0, false);
        let mut filter = WorkFilter::new(timers == Some(Timers::Then));
        for record in Reader::records_of(&file)? {
            let mut record = record?;
            if choice.takes(&record) {
                taken += u64::from(record.page.last);
                has_work |= record.has_work();
                // Its asks are left out, so nobody may wait for their answers.
                record.drop_work(&mut filter);
                contents.add(record);
            } else if record.page.first && choice.lacks(&record.name) {
                // It was deleted since, or else it had moved to a missing shard.
                print(&format_args!("Not restored: {}\n", printable(&record.name.to_string())))?;
            }
        }
        ensure!(
            !has_work || timers.is_some(),
            "its messages and effects cannot be restored. To import its data without them, add \
             `--timers then` for its timers, or `--timers now` for none"
        );
        eprintln!("{taken} objects of the missing shards go back to {}.", header.began);
        let tenants = Vec::from_iter(tenants);
        Ok(Self { header, file, tenants, choice, keeps_timers: timers == Some(Timers::Then) })
    }

    /// A file does not say whether it was exported with `--tenant`, so this names the tenants that it has.
    pub fn losses(&self) -> String {
        let class = self.header.only_class.as_ref().map(|it| format!("the class `{it}` of "));
        format!(
            "Their writes and deletes since {} are lost. The earlier file has only {}these tenants, \
             and all other ids of those shards will be empty: {}.",
            self.header.began,
            class.unwrap_or_default(),
            if self.tenants.is_empty() { "none".into() } else { self.tenants.join(", ") }
        )
    }

    pub fn time(&self) -> Result<Timestamp> {
        self.header.time()
    }

    /// An import can be resumed only with the same two files.
    pub fn joint_id(&self, partial: FileId) -> FileId {
        FileId(partial.0 ^ self.header.cut_id().0.rotate_left(1))
    }

    pub fn records(&self) -> Result<impl Iterator<Item = Result<Record>>> {
        let records = Reader::records_of(&self.file)?;
        let taken = records.filter(|it| it.as_ref().map_or(true, |it| self.choice.takes(it)));
        let mut filter = WorkFilter::new(self.keeps_timers);
        Ok(taken.map(move |record| {
            let mut record = record?;
            record.drop_work(&mut filter);
            Ok(record)
        }))
    }
}

impl Choice {
    fn lacks(&self, name: &Name) -> bool {
        self.partial.only_tenant.as_ref().is_none_or(|it| *it == name.tenant)
            && self.only_class.as_ref().is_none_or(|it| *it == name.class)
            && !self.survivors.contains(&digest(name))
    }

    /// One that was elsewhere is more likely to have been deleted there than to have moved.
    fn takes(&self, record: &Record) -> bool {
        let Partial { missing, moved_there, .. } = &self.partial;
        let was_there = record.site.as_ref().is_some_and(|site| missing.sites.contains(site));
        (was_there || moved_there.contains(&record.name)) && self.lacks(&record.name)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::backup::format::{RecordWriter, Writer};
    use crate::backup::import::source::open_checked;

    #[test]
    fn work_that_is_left_out_does_not_count_as_the_files() {
        let earlier =
            Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/held-orders-of-0.4.0.jsonl"));
        let (mut header, file, whole) = open_checked(earlier).unwrap();
        let sites = Vec::from_iter(Reader::records_of(&file).unwrap().map(|it| it.unwrap().site));
        let partial = json!({"missing": {"shards": [], "sites": sites}, "only_tenant": null});
        header.partial = Some(serde_json::from_value(partial).unwrap());
        let empty = tempfile::tempfile().unwrap();
        Writer::begin(&empty, &header).unwrap().finish().unwrap();

        let mut contents = Contents::default();
        Filling::open(earlier, Some(Timers::Now), (&header, &empty), &mut contents).unwrap();
        assert_eq!(
            (contents.objects, whole.has_work, contents.has_work),
            (whole.objects, true, false)
        );
    }
}
