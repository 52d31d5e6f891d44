//! Fills the gaps of a partial export with an earlier export's objects, as data alone.
//!
//! They go in with the partial file, before any of its work starts. Otherwise a message to one of
//! them would find its id empty, and create it anew. One that they may have had already is marked.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use roost_core::ids::ObjectKey;
use roost_core::owner::backup::{FileId, MailInDoubt, WorkFilter};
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
    /// By receiver, the rows that keep a message from applying twice.
    marks: BTreeMap<Name, Vec<Bytes>>,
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
        // It would have the effects of work that the partial file has yet to do.
        ensure!(
            header.time()? <= partial_header.time()?,
            "it is of a later time than the partial file. Import it in place of that, or name an earlier one"
        );
        let (mut survivors, mut mail) = (HashSet::new(), MailInDoubt::default());
        for record in Reader::records_of(partial_file)? {
            let record = record?;
            survivors.insert(digest(&record.name));
            // A file of one class brings no messages.
            if partial_header.only_class.is_none() {
                record.each_row(MailInDoubt::may_be_in, |it, row, item| {
                    mail.add_later(it, row, item)
                });
            }
        }
        let choice = Choice { partial, only_class: partial_header.only_class.clone(), survivors };

        let (mut taken, mut has_work) = (HashSet::new(), false);
        let mut filter = WorkFilter::new(timers == Some(Timers::Then));
        for record in Reader::records_of(&file)? {
            let mut record = record?;
            record
                .each_row(MailInDoubt::may_be_in, |it, row, item| mail.add_earlier(it, row, item));
            if choice.takes(&record) {
                taken.insert(digest(&record.name));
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
        eprintln!("{} objects of the missing shards go back to {}.", taken.len(), header.began);
        let may_lack = |sender: &ObjectKey| {
            header.cut.is_none()
                || header.partial.is_some()
                || header.only_class.as_ref().is_some_and(|it| it != sender.class())
        };
        let mut marks = BTreeMap::new();
        for (receiver, (rows, doubts)) in mail.into_marks(may_lack) {
            let receiver = Name::from(&receiver);
            if taken.contains(&digest(&receiver)) {
                doubts.iter().for_each(|it| eprintln!("Check: {}.", printable(&it.to_string())));
                marks.insert(receiver, rows);
            }
        }
        let (tenants, keeps_timers) = (Vec::from_iter(tenants), timers == Some(Timers::Then));
        Ok(Self { header, file, tenants, choice, keeps_timers, marks })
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
        Ok(taken.flat_map(move |record| match record {
            Ok(mut record) => {
                record.drop_work(&mut filter);
                let marks = self.marks.get(&record.name).into_iter().flatten();
                let pages = record.followed_by(marks.map(|row| (row.clone(), Bytes::new())));
                pages.into_iter().map(Ok).collect()
            }
            Err(error) => vec![Err(error)],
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
    use base64::Engine;
    use base64::engine::general_purpose::STANDARD;
    use roost_core::codec;
    use serde_json::json;

    use super::*;
    use crate::backup::format::{RecordWriter, Writer};
    use crate::backup::import::source::open_checked;

    const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/held-orders-of-0.4.0.jsonl");

    #[test]
    fn work_that_is_left_out_does_not_count_as_the_files() {
        let earlier = Path::new(SAMPLE);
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

    type Row = (String, String);

    fn row(prefix: &[u8], number: &[u8], value: &[u8]) -> Row {
        let receiver = ObjectKey::new("default", "account", "lost").unwrap();
        (STANDARD.encode([prefix, receiver.as_bytes(), number].concat()), STANDARD.encode(value))
    }

    fn awaited() -> Row {
        row(b"w", &[], &[])
    }

    /// A reply for the account, in a row as it waits, or as an export puts it back.
    fn mail(callback: &str, is_under_way: bool) -> Row {
        let number = vec![0; if is_under_way { 25 } else { 9 }];
        row(b"m", &number, &codec::encode(&(1_u8, callback, "{}")))
    }

    fn file(header: &Header, objects: &[(&str, &[Row])]) -> tempfile::NamedTempFile {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut writer = Writer::begin(file.as_file(), header).unwrap();
        for (id, rows) in objects {
            let record = json!({
                "tenant": "default", "class": "account", "id": id, "site": id, "pinned": false,
                "confined_to": [], "version": 1, "schema": 1, "time": 0, "serial": 0, "first": true,
                "last": true, "rows": rows,
            });
            writer.write(&serde_json::from_value(record).unwrap()).unwrap();
        }
        writer.finish().unwrap();
        file
    }

    /// How many marks the lost account gets, if its sender had these rows earlier and later.
    fn marks(earlier: &[Row], later: &[Row]) -> usize {
        let (mut header, ..) = open_checked(Path::new(SAMPLE)).unwrap();
        let earlier = file(&header, &[("kept", earlier), ("lost", &[])]);
        let partial = json!({"missing": {"shards": [], "sites": ["lost"]}, "only_tenant": null});
        header.partial = Some(serde_json::from_value(partial).unwrap());
        let later = file(&header, &[("kept", later)]);
        let partial = (&header, later.as_file());
        let filling = Filling::open(earlier.path(), None, partial, &mut Contents::default());
        filling.unwrap().records().unwrap().map(|it| it.unwrap().page.rows.len()).sum()
    }

    #[test]
    fn mail_is_marked_unless_the_earlier_file_shows_that_it_was_undelivered() {
        let under_way = [awaited(), mail("paid", true), mail("refunded", false)];
        assert_eq!(marks(&[awaited()], &under_way), 1, "it may have been applied");
        assert_eq!(marks(&[awaited(), mail("paid", true)], &under_way), 0, "it had not arrived");
        assert_eq!(marks(&[awaited(), mail("paid", false)], &under_way), 0, "it had not left");
        assert_eq!(marks(&[], &under_way), 0, "it had not been sent");
    }
}
