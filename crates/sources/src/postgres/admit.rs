//! Looks at PostgreSQL before a statement makes a table follow it, so that a mistake fails the statement.

use std::time::Duration;

use freshet_gateway::sources::Admitted;
use freshet_gateway::{Error, Kind};
use freshet_plan::Catalog;
use freshet_protocol::TableId;
use tokio::time::timeout;

use super::Database;
use super::connection::{Connection, sqlstate};
use super::inspect::{Refusal, inspect};
use super::slot::Slot;
use crate::{Context, Source};

/// A server that takes longer counts as unreachable. The statement then succeeds, and the table waits for it.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

/// The errors by which a server refuses the user or lacks the database. Any other error may pass.
const REFUSALS: [&str; 4] = ["28000", "28P01", "3D000", "42501"];

const ANY_STANDBY: &str = "PostgreSQL's synchronous_standby_names has a *, so it may take Freshet for its synchronous standby. \
    Its commits would then wait for Freshet, and not for a standby. List the standbys by their names";

/// Fails if one of these tables of a proposed catalog could not be followed.
pub(crate) async fn admit(context: &Context, catalog: &Catalog, tables: &[TableId]) -> Admitted {
    let mut notices = Vec::new();
    for mut database in Database::in_catalog(catalog).into_values() {
        database.tables.retain(|id, _| tables.contains(id));
        let Some(first) = database.tables.values().next() else { continue };
        let answer = timeout(ANSWER_WAIT_MAX, ask(context, &database)).await;
        match answer.unwrap_or_else(|_| Err("it does not answer".to_owned())) {
            Ok(admitted) => notices.extend(admitted?),
            Err(why) => match REFUSALS.into_iter().find(|code| sqlstate(&why) == Some(code)) {
                Some(sqlstate) => return Err(error(sqlstate, first.problem(&why))),
                None => notices.push(first.problem(&format!("{why}. Freshet keeps trying"))),
            },
        }
    }
    Ok(notices)
}

/// The outer error is the connection's.
async fn ask(context: &Context, database: &Database) -> Result<Admitted, String> {
    let (mut connection, slot) =
        (Connection::open(context, &database.address).await?, Slot::of(context, &database.address));
    let query = format!(
        "SELECT current_setting('wal_level'), has_database_privilege(current_database(), 'CREATE')
             OR EXISTS (SELECT FROM pg_publication WHERE pubname = '{}'), current_setting('synchronous_standby_names')",
        slot.name
    );
    let [wal_level, may_publish, standbys] = connection.rows(&query).await?.pop().ok_or("it has no settings")?;
    let of_database = if wal_level != "logical" {
        Some(Refusal::new("55000", format!("its wal_level is {wal_level}, and must be logical")))
    } else {
        (may_publish != "t")
            .then(|| Refusal::new("42501", "the user needs CREATE on the database, to make a publication"))
    };
    let mut notices = Vec::from_iter(standbys.contains('*').then(|| ANY_STANDBY.to_owned()));
    for (id, upstream) in inspect(&mut connection, database, &slot).await? {
        let followed = &database.tables[&id];
        let upstream = of_database.clone().map_or(upstream, Err);
        match upstream.and_then(|it| it.misfit.clone().map_or(Ok(it), |why| Err(Refusal::new("42804", why)))) {
            Err(Refusal { sqlstate, why }) => return Ok(Err(error(sqlstate, followed.problem(&why)))),
            Ok(upstream) => notices.extend(followed.table.live_columns().filter_map(|(index, column)| {
                let (table, name) = (&followed.table.name, &column.name);
                Some(format!("column \"{name}\" of table \"{table}\" {}", upstream.types[&index].notice(column.ty)?))
            })),
        }
    }
    Ok(Ok(notices))
}

fn error(sqlstate: &'static str, message: String) -> Error {
    let error = Error::new(Kind::Invalid, "source_refused", crate::shortened(&message));
    Error { sqlstate, ..error }
        .hint("Nothing was applied. Correct the statement, or the table or the user in PostgreSQL.")
}
