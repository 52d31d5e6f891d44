//! A table for each class, with a row for each stored value, and the cursor in the same transaction.
//!
//! So the tables are always one state of the cluster, and no change is applied twice. Users' text reaches
//! the database only as parameters, but for the names of classes, which are quoted.

mod batch;
mod database;
mod insert;
mod jsonb;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Error, Result, ensure};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use xxhash_rust::xxh3::xxh3_64;

use self::batch::{Batch, COLUMNS, system_time};
pub use self::database::Database;
use super::lines::Line;
use super::sink::{Bookmark, Sink};

const OWN_TABLE: &str = "_feed";
/// PostgreSQL cuts a longer name short.
const NAME_BYTES: usize = 63;
const BATCH_BYTES: usize = 8 << 20;

pub struct Tables {
    client: Client,
    /// Quoted.
    schema: String,
    bookmark: Option<Bookmark>,
    /// Counts the commits, so that one fails if another reader has made any.
    step: i64,
    /// Those that have a table.
    classes: BTreeSet<String>,
    unsent: BTreeMap<String, Batch>,
    unsent_bytes: usize,
    is_in_transaction: bool,
}

impl Tables {
    pub async fn open(database: &Database, schema: &str) -> Result<Self> {
        ensure!((1..=NAME_BYTES).contains(&schema.len()), "--schema has 1 to {NAME_BYTES} bytes");
        let client = database.connect().await.context("cannot connect to PostgreSQL")?;
        lock(&client, schema).await?;
        let row = own_row(&client, schema).await;
        let row = row.with_context(|| format!("cannot use the schema {schema:?}"))?;
        let bookmark = row.try_get::<_, Option<&str>>("cursor")?.map(Bookmark::parse).transpose();
        Ok(Self {
            client,
            schema: quoted(schema),
            bookmark: bookmark.with_context(|| format!("cannot read {schema}.{OWN_TABLE}"))?,
            step: row.try_get("step")?,
            classes: row.try_get::<_, Vec<String>>("classes")?.into_iter().collect(),
            unsent: BTreeMap::new(),
            unsent_bytes: 0,
            is_in_transaction: false,
        })
    }

    fn table(&self, class: &str) -> String {
        format!("{}.{}", self.schema, quoted(&table_name(class)))
    }

    /// No class has a slash in its name, so none will need that of the index.
    async fn create(&self, class: &str, condition: &str) -> Result<()> {
        let (table, index) = (self.table(class), quoted(&with_digest(class, "/key")));
        let key = format!("constraint {index} primary key (id, tenant, place)");
        let create = format!("create table {condition} {table} ({COLUMNS}, {key})");
        let created = self.client.batch_execute(&create).await;
        created.with_context(|| format!("cannot make the table {table}"))
    }

    async fn send(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_in_transaction, true) {
            self.client.batch_execute("begin").await?;
        }
        for (class, batch) in std::mem::take(&mut self.unsent) {
            // A table of that name which is not the feed's own must stay as it is.
            if self.classes.insert(class.clone()) {
                self.create(&class, "").await?;
            }
            let table = self.table(&class);
            let sent = batch.send(&self.client, &table).await;
            sent.with_context(|| format!("cannot write the table {table}"))?;
        }
        self.unsent_bytes = 0;
        Ok(())
    }
}

impl Sink for Tables {
    fn bookmark(&self) -> Option<Bookmark> {
        self.bookmark.clone()
    }

    /// It deletes, so queries see the old rows meanwhile, and users' indexes and views stay.
    async fn begin_again(&mut self, _: &Bookmark) -> Result<()> {
        self.send().await?;
        for class in &self.classes {
            self.create(class, "if not exists").await?;
            self.client.batch_execute(&format!("delete from {}", self.table(class))).await?;
        }
        Ok(())
    }

    fn expect<'a>(&mut self, classes: impl Iterator<Item = &'a str>) {
        for class in classes.filter(|&it| !self.classes.contains(it)) {
            self.unsent.entry(class.into()).or_default();
        }
    }

    fn add(&mut self, line: &Line<'_>) -> Result<()> {
        self.unsent_bytes += self.unsent.entry(line.class.into()).or_default().add(line)?;
        Ok(())
    }

    async fn spill(&mut self) -> Result<()> {
        if self.unsent_bytes < BATCH_BYTES { Ok(()) } else { self.send().await }
    }

    async fn commit(&mut self, bookmark: &Bookmark) -> Result<()> {
        self.send().await?;
        let update = format!(
            "update {}.{OWN_TABLE} set step = step + 1, time = $2, classes = $3, cursor = $4 \
             where step = $1",
            self.schema
        );
        let (time, cursor) =
            (system_time(bookmark.cursor.time()), serde_json::to_string(bookmark)?);
        let classes = Vec::from_iter(&self.classes);
        let updated = self.client.execute(&update, &[&self.step, &time, &classes, &cursor]).await?;
        ensure!(updated == 1, "another reader has moved the cursor");
        self.client.batch_execute("commit").await?;
        (self.step, self.is_in_transaction) = (self.step + 1, false);
        Ok(())
    }

    fn is_lasting(error: &Error) -> bool {
        state_of(error).is_some_and(|state| !is_passing(state))
    }
}

fn state_of(error: &Error) -> Option<&str> {
    error.downcast_ref().and_then(tokio_postgres::Error::code).map(SqlState::code)
}

/// Connections, a standby, deadlocks, a lack of room, locks, shutdowns and disks.
fn is_passing(state: &str) -> bool {
    ["08", "25", "40", "53", "55", "57", "58"].iter().any(|class| state.starts_with(class))
}

/// It lasts as long as the connection. That of a reader which was just killed may take a moment to end.
async fn lock(client: &Client, schema: &str) -> Result<()> {
    let key = xxh3_64(format!("roost changes {schema}").as_bytes()) >> 1;
    let lock =
        format!("set lock_timeout = '5s'; select pg_advisory_lock({key}); reset lock_timeout");
    match client.batch_execute(&lock).await {
        Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
            anyhow::bail!(
                "another reader keeps the schema {schema:?}. Give this one another --schema"
            )
        }
        locked => Ok(locked?),
    }
}

/// Makes it first, if the feed is new.
async fn own_row(client: &Client, schema: &str) -> Result<tokio_postgres::Row> {
    let table = format!("{}.{OWN_TABLE}", quoted(schema));
    let look = "select to_regnamespace($1) is null, to_regclass($2) is null";
    let lacks = client.query_one(look, &[&quoted(schema), &table]).await?;
    // With `if not exists`, this would need the right to make one even if it is there.
    if lacks.try_get(0)? {
        client.batch_execute(&format!("create schema {}", quoted(schema))).await?;
    }
    if lacks.try_get(1)? {
        let create = format!(
            "create table {table} (time timestamptz, step bigint not null, \
             classes text[] not null, cursor text); \
             insert into {table} (step, classes) values (0, '{{}}')"
        );
        client.batch_execute(&create).await?;
    }
    // It has no key, and a table that is published cannot be updated without an identity.
    let look = "select relreplident = 'd' and pg_has_role(relowner, 'usage') from pg_class \
        where oid = to_regclass($1)";
    if client.query_one(look, &[&table]).await?.try_get(0)? {
        client.batch_execute(&format!("alter table {table} replica identity full")).await?;
    }
    Ok(client.query_one(&format!("select step, classes, cursor from {table}"), &[]).await?)
}

fn table_name(class: &str) -> String {
    match class.len() > NAME_BYTES || class == OWN_TABLE {
        true => with_digest(class, ""),
        false => class.into(),
    }
}

/// A name that fits, and that no other class leads to.
fn with_digest(class: &str, ending: &str) -> String {
    let ending = format!("/{:016x}{ending}", xxh3_64(class.as_bytes()));
    format!("{}{ending}", &class[..class.floor_char_boundary(NAME_BYTES - ending.len())])
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_has_a_table_of_its_own_whatever_its_name() {
        let long = |last| format!("{}{last}", "é".repeat(100));
        let classes = ["order", "Order", OWN_TABLE, &long('a'), &long('b')];
        let names = BTreeSet::from_iter(classes.map(table_name));
        assert_eq!(names.len(), classes.len());
        assert!(names.iter().all(|it| it.len() <= NAME_BYTES && it != OWN_TABLE), "{names:?}");
        assert_eq!(quoted(r#"a"; drop table b; --"#), r#""a""; drop table b; --""#);
    }
}
