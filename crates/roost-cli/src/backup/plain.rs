//! `roost export --plain`: a line of readable JSON for each stored value. Nothing imports it.

use std::io::Write;

use anyhow::Result;
use roost_core::ids::Version;
use roost_core::owner::DATA_PREFIX;
use roost_disk::fields::Fields;
use roost_node::admin::backup::Record;
use roost_node::control::catalog::Name;
use serde::Serialize;
use serde_json::value::RawValue;

use super::format::{Header, RecordWriter};

#[derive(Serialize)]
struct Line<'a> {
    tenant: &'a str,
    class: &'a str,
    id: &'a str,
    version: Version,
    field: &'a str,
    key: Option<String>,
    value: &'a RawValue,
}

pub struct PlainWriter<W> {
    output: W,
    header: Header,
    objects: u64,
}

impl<W> PlainWriter<W> {
    pub fn new(output: W, header: Header) -> Self {
        Self { output, header, objects: 0 }
    }
}

impl<W: Write> RecordWriter for PlainWriter<W> {
    fn write(&mut self, record: &Record) -> Result<()> {
        let (Name { tenant, class, id }, page) = (&record.name, record.decoded_page()?);
        self.objects += u64::from(page.last && page.schema.is_some());
        let app = self.header.apps.get(tenant).filter(|app| app.has_class(class));
        let shapes = app.map(|app| &app.shapes).or(self.header.shapes.as_ref());
        let shape = shapes.and_then(|it| it.class(class));
        let own = page.rows.into_iter().filter(|(row, _)| row.starts_with(DATA_PREFIX));
        let rows = Vec::from_iter(own.map(|(row, value)| (row.slice(DATA_PREFIX.len()..), value)));
        let (version, mut text) = (page.version, Vec::new());
        for (field, key, value) in Fields::of(&rows, shape)?.rows() {
            text.clear();
            serde_json::to_writer(
                &mut text,
                &Line { tenant, class, id, version, field, key, value },
            )?;
            // A value may be stored as it was sent. In JSON these are only ever white space.
            text.retain(|byte| !matches!(byte, b'\n' | b'\r'));
            text.push(b'\n');
            self.output.write_all(&text)?;
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<u64> {
        self.output.flush()?;
        Ok(self.objects)
    }
}
