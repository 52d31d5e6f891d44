//! Writes rows, of which an operator's index may refuse any: an entry holds about 2,700 bytes, and a cast
//! can fail. One such row, which any user can send, must not stop the feed. So it goes where no index looks.

use anyhow::{Context, Error, Result};
use tokio_postgres::Client;

use super::batch::{Row, column, execute};
use super::{is_passing, state_of};

/// Bad data, and limits. A constraint or a trigger that refuses a row was meant to.
const UNFIT: [&str; 2] = ["22", "54"];

#[derive(Clone, Copy)]
pub struct Written<'a> {
    pub id: &'a str,
    pub tenant: &'a str,
    pub place: &'a [u8],
    pub row: &'a Row,
}

/// Within a transaction. It halves whatever is refused, until it has the rows that are to blame.
pub async fn insert_all(client: &Client, table: &str, all: &[Written<'_>]) -> Result<()> {
    let mut unwritten = Vec::from_iter((!all.is_empty()).then_some(all));
    while let Some(rows) = unwritten.pop() {
        let Some(refusal) = try_to_insert(client, table, rows).await? else { continue };
        if let [one] = *rows {
            let name = format!("the field {:?} of {:?} in `{}`", one.row.field, one.id, one.tenant);
            let why = format!("{refusal:#}");
            insert_unfit(client, table, one, refusal).await.with_context(|| name.clone())?;
            let note = format!("In {table}, {name} is only in the column `exact`: {why}");
            eprintln!("{}", crate::output::printable(&note));
        } else {
            let (first, second) = rows.split_at(rows.len() / 2);
            unwritten.extend([second, first]);
        }
    }
    Ok(())
}

/// Without its value, and if that is not enough, without its key too.
async fn insert_unfit(
    client: &Client,
    table: &str,
    one: Written<'_>,
    refusal: Error,
) -> Result<()> {
    if !state_of(&refusal).is_some_and(|state| UNFIT.iter().any(|it| state.starts_with(it))) {
        return Err(refusal);
    }
    let mut row = one.row.clone();
    row.exact = row.exact.or(row.value.take());
    row.value = None;
    if try_to_insert(client, table, &[Written { row: &row, ..one }]).await?.is_none() {
        return Ok(());
    }
    let key = row.key.take();
    insert(client, table, &[Written { row: &row, ..one }]).await?;
    // The table may be of an earlier release. To alter it locks out its readers, so that is done only once.
    let look =
        "select from pg_attribute where attrelid = to_regclass($1) and attname = 'exact_key'";
    if client.query_opt(look, &[&table]).await?.is_none() {
        client.batch_execute(&format!("alter table {table} add exact_key text")).await?;
    }
    let update =
        format!("update {table} set exact_key = $4 where (id, tenant, place) = ($1, $2, $3)");
    client.execute(&update, &[&one.id, &one.tenant, &one.place, &key]).await?;
    Ok(())
}

/// Returns why the database refuses them, if it does. The transaction then goes on as it was.
async fn try_to_insert(
    client: &Client,
    table: &str,
    rows: &[Written<'_>],
) -> Result<Option<Error>> {
    client.batch_execute("savepoint batch").await?;
    let (ending, refusal) = match insert(client, table, rows).await {
        Ok(()) => ("release batch", None),
        Err(error) if state_of(&error).is_none_or(is_passing) => return Err(error),
        Err(refusal) => ("rollback to batch; release batch", Some(refusal)),
    };
    client.batch_execute(ending).await?;
    Ok(refusal)
}

async fn insert(client: &Client, table: &str, rows: &[Written<'_>]) -> Result<()> {
    let insert = format!(
        "insert into {table} (id, tenant, place, field, key, value, exact, version, schema, time) \
         select * from unnest($1::text[], $2::text[], $3::bytea[], $4::text[], $5::text[], \
         $6::text[]::jsonb[], $7::text[], $8::bigint[], $9::bigint[], $10::timestamptz[]) \
         on conflict (id, tenant, place) do update set (key, value, exact, version, schema, time) = \
         (excluded.key, excluded.value, excluded.exact, excluded.version, excluded.schema, \
         excluded.time)"
    );
    let columns = [
        column(rows, |it| it.id),
        column(rows, |it| it.tenant),
        column(rows, |it| it.place),
        column(rows, |it| &it.row.field),
        column(rows, |it| &it.row.key),
        column(rows, |it| &it.row.value),
        column(rows, |it| &it.row.exact),
        column(rows, |it| it.row.version),
        column(rows, |it| it.row.schema),
        column(rows, |it| it.row.time),
    ];
    execute(client, &insert, &columns).await.map(drop)
}
