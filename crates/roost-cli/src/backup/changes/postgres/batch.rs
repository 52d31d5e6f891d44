//! The net effect of many lines on one table, which three statements bring about.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use ring::digest::{SHA256, digest};
use roost_backup::Moment;
use tokio_postgres::Client;
use tokio_postgres::types::ToSql;

use super::insert::{Written, insert_all};
use super::jsonb::{REPLACEMENT, fit};
use crate::backup::changes::lines::{Kind, Line};

/// `place` tells rows apart, since `key` may be null, inexact or too long for an index.
pub const COLUMNS: &str = "tenant text not null, id text not null, field text not null, key text, \
    value jsonb, version bigint not null, schema bigint, time timestamptz not null, \
    exact text, place bytea not null, exact_key text";

/// A longer key keeps this much in its `place`, and a digest of it all.
const PLACE_BYTES: usize = 512;
/// What a row takes in memory besides its text.
const ROW_BYTES: usize = 256;

/// By id and tenant.
#[derive(Default)]
pub struct Batch(BTreeMap<(String, String), Object>);

#[derive(Default)]
struct Object {
    is_cleared: bool,
    /// By place. `None` removes the row.
    rows: BTreeMap<Vec<u8>, Option<Row>>,
}

#[derive(Clone)]
pub struct Row {
    pub field: String,
    pub key: Option<String>,
    pub value: Option<String>,
    /// The JSON as it is stored, if `value` cannot be that.
    pub exact: Option<String>,
    pub version: i64,
    pub schema: Option<i64>,
    pub time: SystemTime,
}

impl Batch {
    /// Returns about how many bytes that took.
    pub fn add(&mut self, line: &Line<'_>) -> Result<usize> {
        let object = self.0.entry((line.id.into(), line.tenant.into())).or_default();
        let json = line.value.map(|it| it.get());
        match line.change {
            Kind::Deleted | Kind::Cleared => {
                *object = Object { is_cleared: true, ..Object::default() }
            }
            Kind::Present | Kind::Written | Kind::Removed => {
                let row = json.map(|json| Row::of(line, json)).transpose()?;
                object.rows.insert(place_of(line.row), row);
            }
        }
        Ok(ROW_BYTES + line.id.len() + line.row.len() + json.map_or(0, str::len))
    }

    pub async fn send(&self, client: &Client, table: &str) -> Result<()> {
        let (mut cleared, mut removed, mut written) = (Vec::new(), Vec::new(), Vec::new());
        for ((id, tenant), object) in &self.0 {
            cleared.extend(object.is_cleared.then_some((id, tenant)));
            for (place, row) in &object.rows {
                match row {
                    Some(row) => written.push(Written { id, tenant, place, row }),
                    None => removed.push((id, tenant, place)),
                }
            }
        }
        if !cleared.is_empty() {
            let delete = format!(
                "delete from {table} where (id, tenant) in (select * from unnest($1::text[], $2::text[]))"
            );
            let columns = [column(&cleared, |it| it.0), column(&cleared, |it| it.1)];
            execute(client, &delete, &columns).await?;
        }
        if !removed.is_empty() {
            let delete = format!(
                "delete from {table} where (id, tenant, place) in \
                 (select * from unnest($1::text[], $2::text[], $3::bytea[]))"
            );
            let [ids, tenants] = [column(&removed, |it| it.0), column(&removed, |it| it.1)];
            execute(client, &delete, &[ids, tenants, column(&removed, |it| it.2)]).await?;
        }
        insert_all(client, table, &written).await
    }
}

impl Row {
    fn of(line: &Line<'_>, json: &str) -> Result<Self> {
        let fitted = fit(json);
        let exact = fitted.as_ref().is_none_or(|it| !it.is_exact).then(|| json.into());
        Ok(Self {
            field: line.field.unwrap_or_default().into(),
            key: line.key.as_ref().map(|key| key.replace('\0', &REPLACEMENT.to_string())),
            value: fitted.map(|it| it.json),
            exact,
            version: line.version.0.try_into()?,
            schema: line.schema.map(i64::from),
            time: system_time(line.time),
        })
    }
}

pub type Column<'a> = Box<dyn ToSql + Sync + 'a>;

pub fn column<'a, R: Copy, T: ToSql + Sync + 'a>(rows: &[R], cell: impl Fn(R) -> T) -> Column<'a> {
    Box::new(Vec::from_iter(rows.iter().copied().map(cell)))
}

pub async fn execute(client: &Client, statement: &str, columns: &[Column<'_>]) -> Result<u64> {
    Ok(client.execute_raw(statement, columns.iter().map(|it| &**it)).await?)
}

fn place_of(row: &[u8]) -> Vec<u8> {
    match row.len() > PLACE_BYTES {
        true => [&row[..PLACE_BYTES], digest(&SHA256, row).as_ref()].concat(),
        false => row.into(),
    }
}

pub fn system_time(time: Moment) -> SystemTime {
    UNIX_EPOCH + Duration::from_micros(time.0)
}
