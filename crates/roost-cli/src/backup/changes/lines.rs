//! A change as lines, one for each row, which name it as `roost export --plain` does.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use roost_backup::{Charter, Moment};
use roost_core::ids::Version;
use roost_core::owner::backup::{Filter, ObjectChange};
use roost_disk::fields::Fields;
use roost_sdk::shape::ShapeRecord;
use serde::Serialize;
use serde_json::value::RawValue;

use crate::backup::continuous::config_of;

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A row as the cursor began.
    Present,
    Written,
    Removed,
    /// All the object's rows go, and it has no data.
    Deleted,
    /// All the object's rows go, and others follow.
    Cleared,
}

#[derive(Serialize)]
pub struct Line<'a> {
    pub change: Kind,
    pub tenant: &'a str,
    pub class: &'a str,
    pub id: &'a str,
    pub version: Version,
    pub schema: Option<u32>,
    pub time: Moment,
    pub field: Option<&'a str>,
    pub key: Option<String>,
    pub value: Option<&'a RawValue>,
    /// The field and the key as they are stored.
    #[serde(skip)]
    pub row: &'a [u8],
}

pub struct Shapes {
    /// The number of the one that they are from.
    pub charter: u64,
    compiled_in: ShapeRecord,
    /// By tenant.
    deployed: BTreeMap<String, ShapeRecord>,
}

impl Shapes {
    pub fn of(charter: &Charter) -> Result<Self> {
        let config = config_of(charter)?;
        let deployed = config.apps.iter().map(|(tenant, app)| (tenant.clone(), app.shapes.clone()));
        let (compiled_in, deployed) = (config.shapes.clone(), deployed.collect());
        Ok(Self { charter: charter.number, compiled_in, deployed })
    }

    pub fn classes(&self, filter: &Filter) -> impl Iterator<Item = &str> {
        let is_wanted =
            |wanted: &Option<String>, it: &str| wanted.as_ref().is_none_or(|of| of == it);
        let deployed = self.deployed.iter().filter(move |it| is_wanted(&filter.tenant, it.0));
        let records = deployed.map(|(_, shapes)| shapes).chain([&self.compiled_in]);
        records.flat_map(ShapeRecord::class_names).filter(move |it| is_wanted(&filter.class, it))
    }

    /// `of_values` is the kind for the rows that have a value.
    pub fn describe(
        &self,
        change: &ObjectChange,
        of_values: Kind,
        time: Moment,
        mut take: impl FnMut(&Line<'_>) -> Result<()>,
    ) -> Result<()> {
        let &ObjectChange { ref object, version, schema, is_cleared, ref rows } = change;
        let (tenant, (class, id)) = (object.tenant(), object.class_and_id());
        let whole = |change| {
            let (field, key, value, row) = Default::default();
            Line { change, tenant, class, id, version, schema, time, field, key, value, row }
        };
        if is_cleared {
            take(&whole(if schema.is_some() { Kind::Cleared } else { Kind::Deleted }))?;
        }
        let mut records = self.deployed.get(tenant).into_iter().chain([&self.compiled_in]);
        let shape = records.find_map(|it| it.stored_class(class));
        for (row, value) in rows {
            let one = [(row.clone(), value.clone().unwrap_or(Bytes::from_static(b"null")))];
            let fields = Fields::of(&one, shape);
            let fields = fields.with_context(|| format!("a row of {object:?} cannot be read"))?;
            for (field, key, json) in fields.rows() {
                let (field, value) = (Some(field), value.is_some().then_some(json));
                let kind = if value.is_some() { of_values } else { Kind::Removed };
                take(&Line { field, key, value, row, ..whole(kind) })?;
            }
        }
        Ok(())
    }
}
