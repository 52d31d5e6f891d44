//! The export file: a header line, a line for each record, and a last line with a count and a
//! checksum. A file that was cut short or damaged is refused by its line.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use ring::digest::{self, SHA256};
use roost_config::ClusterConfig;
use roost_core::cluster::Restored;
use roost_core::codec::MAX_FRAME_BYTES;
use roost_core::ids::Version;
use roost_core::owner::backup::{Epoch, FileId, Filter};
use roost_core::time::Timestamp;
use roost_node::admin::backup::{MAX_RECORD_BYTES, Record};
use roost_node::control::catalog::Name;
use roost_sdk::shape::ShapeRecord;
use serde::{Deserialize, Serialize};

use super::apps::ExportedApps;
use super::contents::Contents;
use super::since;
use super::surroundings::Surroundings;
use crate::operator::hex;
use crate::status::Outage;

const FORMAT: u32 = 7;
/// Releases before 0.2.0 wrote a record as large as a link carries, in base64.
const MAX_LINE_BYTES: u64 = 2 * MAX_FRAME_BYTES as u64;

#[derive(Serialize, Deserialize)]
pub struct Header {
    roost_export: u32,
    pub cluster: String,
    /// The time of the cut, in RFC 3339.
    pub began: String,
    /// With the cluster, it names a place in every shard's log. Format 1 has no cut.
    pub cut: Option<Epoch>,
    #[serde(default)]
    pub version_floor: Version,
    /// What the cluster's builds had stored. Format 1 does not say.
    pub shapes: Option<ShapeRecord>,
    /// From format 4 on.
    #[serde(default, skip_serializing_if = "ExportedApps::is_empty")]
    pub apps: ExportedApps,
    /// Those that were exported, even with no object. Each has the time after which a restore loses what
    /// its effects did, which is before the cut if an earlier restore has yet to be reconciled.
    #[serde(default)]
    pub tenants: BTreeMap<String, Timestamp>,
    /// From release 0.6.0 on.
    #[serde(default)]
    pub surroundings: Surroundings,
    /// The only class that was exported.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only_class: Option<String>,
    /// No class was left out. An earlier release says neither this nor the opposite.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    all_classes: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
    /// The latest time of a continuous backup was asked for, and some shards went on to this later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lacks_writes_until: Option<String>,
}

/// What a file lacks that was exported while some shards did not serve.
#[derive(Clone, Serialize, Deserialize)]
pub struct Partial {
    pub missing: Outage,
    pub only_tenant: Option<String>,
    /// The objects whose rows had just gone to those shards.
    #[serde(default)]
    pub moved_there: BTreeSet<Name>,
}

impl Header {
    pub fn of_cut(
        config: &ClusterConfig,
        cut: Epoch,
        time: Timestamp,
        version_floor: Version,
        filter: &Filter,
    ) -> Self {
        let unreconciled = |name| config.map.restored(name).and_then(Restored::since);
        let since = |name| unreconciled(name).unwrap_or(since::before(time));
        let is_exported = |name: &&String| filter.tenant.as_ref().is_none_or(|it| it == *name);
        let tenants = config.tenants.keys().filter(is_exported);
        let tenants = tenants.map(|name| (name.clone(), since(name))).collect();
        let time = UNIX_EPOCH + Duration::from_millis(time.0);
        Self {
            // The last release must be able to import it for as long as it can return.
            roost_export: if config.map.wire_9_in_force() { FORMAT } else { FORMAT - 1 },
            cluster: config.id.clone(),
            began: humantime::format_rfc3339_millis(time).to_string(),
            cut: Some(cut),
            version_floor,
            shapes: Some(config.shapes_in_use()),
            apps: ExportedApps::new(),
            tenants,
            surroundings: Surroundings::default(),
            all_classes: filter.class.is_none(),
            only_class: filter.class.clone(),
            partial: None,
            lacks_writes_until: None,
        }
    }

    pub fn marked(self, partial: Partial) -> Self {
        Self { partial: Some(partial), ..self }
    }

    /// Before release 0.2.0, a file of one class looked just like a whole export of a cluster whose
    /// other classes had no objects. This is that class, if the file may be either.
    pub fn suspected_only_class<'a>(
        &self,
        contents: &'a Contents,
        ours: &ShapeRecord,
    ) -> Option<&'a String> {
        let shapes = self.shapes.as_ref().unwrap_or(ours);
        let is_in_doubt = |class: &&String| {
            !self.all_classes && contents.classes.len() == 1 && shapes.has_class_besides(class)
        };
        contents.classes.first().filter(is_in_doubt)
    }

    pub fn time(&self) -> Result<Timestamp> {
        let time = humantime::parse_rfc3339(&self.began).context("its header has no time")?;
        Ok(Timestamp(0) + time.duration_since(UNIX_EPOCH)?)
    }

    /// All exports of one time from a continuous backup have the same, whatever their filters.
    pub fn cut_id(&self) -> FileId {
        let name = format!("{} {} {}", self.cluster, self.began, self.cut.unwrap_or_default().0);
        let digest = digest::digest(&SHA256, name.as_bytes());
        FileId(u64::from_be_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes")))
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Trailer {
    objects: u64,
    /// Of the lines before it, each ended by a line feed. In format 1, not of the header.
    sha256: String,
}

/// What a trailer says, of the records so far.
struct Tally {
    objects: u64,
    digest: digest::Context,
}

impl Tally {
    fn new() -> Self {
        Self { objects: 0, digest: digest::Context::new(&SHA256) }
    }

    fn add(&mut self, line: &str, record: &Record) {
        self.objects += u64::from(record.page.last);
        self.add_line(line);
    }

    fn add_line(&mut self, line: &str) {
        self.digest.update(line.as_bytes());
        self.digest.update(b"\n");
    }

    fn trailer(&self) -> Trailer {
        Trailer { objects: self.objects, sha256: hex(self.digest.clone().finish().as_ref()) }
    }
}

fn importable_line(record: &Record) -> Result<String> {
    let line = serde_json::to_string(record)?;
    ensure!(line.len() < MAX_RECORD_BYTES, "{} has a row that is too large to import", record.name);
    Ok(line)
}

pub trait RecordWriter {
    /// An object's records must follow each other.
    fn write(&mut self, record: &Record) -> Result<()>;

    /// Returns how many objects the file has.
    fn finish(&mut self) -> Result<u64>;
}

pub struct Writer<W> {
    output: W,
    tally: Tally,
}

impl<W: Write> Writer<W> {
    pub fn begin(mut output: W, header: &Header) -> Result<Self> {
        let (line, mut tally) = (serde_json::to_string(header)?, Tally::new());
        tally.add_line(&line);
        writeln!(output, "{line}")?;
        Ok(Self { output, tally })
    }
}

impl<W: Write> RecordWriter for Writer<W> {
    fn write(&mut self, record: &Record) -> Result<()> {
        let line = importable_line(record)?;
        self.tally.add(&line, record);
        Ok(writeln!(self.output, "{line}")?)
    }

    fn finish(&mut self) -> Result<u64> {
        writeln!(self.output, "{}", serde_json::to_string(&self.tally.trailer())?)?;
        self.output.flush()?;
        Ok(self.tally.objects)
    }
}

pub struct Reader<R> {
    input: R,
    line: usize,
    tally: Tally,
    /// The object whose last record is still to come.
    open: Option<Name>,
}

impl<'a> Reader<BufReader<&'a File>> {
    /// From the file's start.
    pub fn records_of(mut file: &'a File) -> Result<impl Iterator<Item = Result<Record>>> {
        file.rewind()?;
        let (_, mut reader) = Self::begin(BufReader::new(file))?;
        Ok(std::iter::from_fn(move || reader.next().transpose()))
    }
}

impl<R: BufRead> Reader<R> {
    pub fn begin(input: R) -> Result<(Header, Self)> {
        #[derive(Deserialize)]
        struct Format {
            roost_export: u32,
        }

        let mut reader = Self { input, line: 0, tally: Tally::new(), open: None };
        let first = reader.next_line().ok().flatten().unwrap_or_default();
        let first = first.trim_start_matches('\u{feff}');
        let Format { roost_export: format } = serde_json::from_str(first)
            .ok()
            .context("it is not a Roost export, or was made with --plain")?;
        ensure!(
            (1..=FORMAT).contains(&format),
            "it has export format {format}, and this release knows 1 to {FORMAT}"
        );
        if format > 1 {
            reader.tally.add_line(first);
        }
        Ok((serde_json::from_str(first).context("its header is damaged")?, reader))
    }

    /// Reads to the end.
    pub fn verify(mut self) -> Result<Contents> {
        let mut contents = Contents::default();
        while let Some(record) = self.next()? {
            contents.add(record);
        }
        Ok(contents)
    }

    /// `None` only once the whole file has proved sound.
    pub fn next(&mut self) -> Result<Option<Record>> {
        self.next_record().with_context(|| format!("line {}", self.line))
    }

    fn next_record(&mut self) -> Result<Option<Record>> {
        let line = self.next_line()?.context("the file is cut short: its last line is missing")?;
        if let Ok(trailer) = serde_json::from_str::<Trailer>(&line) {
            ensure!(trailer == self.tally.trailer(), "the file is damaged: its checksum is wrong");
            ensure!(self.open.is_none(), "the last object lacks its last record");
            ensure!(self.next_line()?.is_none(), "more follows the export's last line");
            return Ok(None);
        }
        let mut record: Record =
            serde_json::from_str(&line).context("the file is damaged or cut short")?;
        if line.len() >= MAX_RECORD_BYTES {
            record.shorten_errors().context("the file is damaged")?;
            importable_line(&record)?;
        }
        match self.open.take() {
            Some(open) if open != record.name || record.page.first => bail!("{open} is unfinished"),
            None if !record.page.first => bail!("{} lacks its first record", record.name),
            _ => self.open = (!record.page.last).then(|| record.name.clone()),
        }
        self.tally.add(&line, &record);
        Ok(Some(record))
    }

    /// The next line that is not blank, without its ending.
    fn next_line(&mut self) -> Result<Option<String>> {
        let mut line = String::new();
        while line.trim().is_empty() {
            line.clear();
            self.line += 1;
            match (&mut self.input).take(MAX_LINE_BYTES).read_line(&mut line)? as u64 {
                0 => return Ok(None),
                MAX_LINE_BYTES => bail!("the line is longer than any record"),
                _ => {}
            }
        }
        line.truncate(line.trim_end().len());
        Ok(Some(line))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn export() -> String {
        let mut file = Vec::new();
        let header = json!({"roost_export": 2, "cluster": "c", "began": "2027-01-05T09:30:00Z"});
        let mut writer =
            Writer::begin(&mut file, &serde_json::from_value(header).unwrap()).unwrap();
        for (id, first, last) in
            [("small", true, true), ("large", true, false), ("large", false, true)]
        {
            let record = json!({
                "tenant": "default", "class": "log", "id": id, "pinned": false, "confined_to": [],
                "version": 7, "schema": 1, "time": 0, "serial": 0,
                "first": first, "last": last, "rows": [["ZA==", "MQ=="]],
            });
            writer.write(&serde_json::from_value(record).unwrap()).unwrap();
        }
        assert_eq!(writer.finish().unwrap(), 2);
        String::from_utf8(file).unwrap()
    }

    fn verify(file: &str) -> Result<u64, String> {
        Reader::begin(file.as_bytes())
            .and_then(|(_, reader)| reader.verify())
            .map(|contents| contents.objects)
            .map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn a_file_that_passed_through_windows_is_still_sound() {
        assert_eq!(verify(&format!("\u{feff}{}\r\n", export().replace('\n', "\r\n"))), Ok(2));
    }

    #[test]
    fn a_file_that_is_cut_anywhere_is_refused() {
        let file = export();
        assert!((0..file.trim_end().len()).all(|length| verify(&file[..length]).is_err()));
    }

    #[test]
    fn a_record_that_no_import_would_take_is_not_written() {
        let file = export();
        let (header, mut reader) = Reader::begin(file.as_bytes()).unwrap();
        let mut record = reader.next().unwrap().unwrap();
        record.page.rows[0].1 = "A".repeat(MAX_RECORD_BYTES);
        let error = Writer::begin(Vec::new(), &header).unwrap().write(&record).unwrap_err();
        assert!(error.to_string().contains("default/log/small"), "{error}");
    }

    #[test]
    fn damage_and_unknown_formats_are_named() {
        let refusal = |from, to| verify(&export().replacen(from, to, 1)).unwrap_err();
        assert_eq!(refusal("MQ==", "Mg=="), "line 5: the file is damaged: its checksum is wrong");
        assert_eq!(refusal("large", "other"), "line 4: default/log/other is unfinished");
        assert!(refusal("2027", "2026").contains("checksum"));
        assert!(refusal("\"roost_export\":2", "\"roost_export\":99").contains("format 99"));
    }
}
