//! Looks at PostgreSQL before a statement makes a table follow it, so that a mistake fails the statement.

use std::sync::Arc;
use std::time::Duration;

use freshet_gateway::sources::Admitted;
use freshet_plan::{Catalog, PostgresDatabase};
use freshet_protocol::TableId;
use tokio::time::timeout;

use super::connection::{Connection, sqlstate};
use super::copy::lock_statement;
use super::inspect::{Refusal, Upstream, inspect};
use super::sealed::{SERVER, server_mark};
use super::slot::Slot;
use super::{Database, Followed, given, labels_of, server};
use crate::{Context, Source, UNREACHABLE, refusal};

/// A server that takes longer counts as unreachable. The statement then succeeds, and the table waits for it.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

/// The errors by which a server refuses the user or lacks the database. Any other error may pass.
const REFUSALS: [&str; 4] = ["28000", "28P01", "3D000", "42501"];

/// How many timelines a server may be ahead of the one that was last read.
const PROMOTIONS_MAX: usize = 1000;

/// The SQLSTATE of a connection's error, if the server has refused the user or lacks the database.
pub(super) fn refused_by(why: &str) -> Option<&'static str> {
    REFUSALS.into_iter().find(|code| sqlstate(why) == Some(code))
}

/// Fails if one of the `new` tables of a proposed catalog could not be followed, or one whose address or labels it changes.
pub(crate) async fn admit(context: &Context, before: &Catalog, after: &Catalog, new: &[TableId]) -> Admitted {
    let mut notices = Vec::new();
    for mut database in Database::in_catalog(after).into_values() {
        let earlier = |id: &TableId| before.followed(*id).filter(|it| Some(*it) != after.followed(*id));
        let moved_from = database.tables.keys().find_map(earlier).map(|source| &source.database);
        database.tables.retain(|id, followed| {
            // Only changed labels are judged, so that the columns of one enum can be corrected one by one.
            let unchanged = labels_of(before, *id);
            Arc::make_mut(followed).labels.retain(|at, labels| unchanged.get(at) != Some(labels));
            new.contains(id) || moved_from.is_some() || !followed.labels.is_empty()
        });
        let Some(first) = database.tables.values().next() else { continue };
        let answer = timeout(ANSWER_WAIT_MAX, ask(context, &database, moved_from)).await;
        match answer.unwrap_or_else(|_| Err("it does not answer".to_owned())) {
            Ok(admitted) => notices.extend(admitted?),
            Err(why) => match refused_by(&why).or(moved_from.map(|_| UNREACHABLE)) {
                Some(sqlstate) => return Err(refusal(sqlstate, first.problem(&why))),
                None => notices.push(first.problem(&format!("{why}. Freshet keeps trying"))),
            },
        }
    }
    Ok(notices)
}

/// Whether the tables' sealed position means something in this database: it is the one that they have followed, or a
/// standby of that which has been promoted. Any database will do for tables that have never read one.
async fn is_same_database(
    context: &Context,
    connection: &mut Connection,
    slot: &Slot,
    [old_name, new_name]: [&str; 2],
) -> Result<bool, String> {
    let sealed = context.gateway.position(&slot.mark(SERVER)).await.map_err(|error| error.to_string())?;
    let [system, timeline] = connection.rows("IDENTIFY_SYSTEM").await?.pop().ok_or("it has no identity")?;
    let timelines = (1..=timeline.parse::<u32>().unwrap_or_default()).rev().take(PROMOTIONS_MAX);
    let is_same_server = timelines.map(|timeline| server_mark(&system, timeline)).any(|mark| mark == sealed);
    // A slot stays with its database when that is renamed.
    let query = format!("SELECT database FROM pg_replication_slots WHERE slot_name = '{}'", slot.name);
    let of_slot = connection.rows::<1>(&query).await?.into_flattened().pop();
    Ok(sealed == 0 || is_same_server && of_slot.as_deref().unwrap_or(old_name) == new_name)
}

/// Tries what a copy does first. A lock of another session passes, so it does not count.
async fn lacking_right(
    connection: &mut Connection,
    followed: &Followed,
    upstream: &Upstream,
) -> Result<Option<Refusal>, String> {
    const NO_RIGHT: &str = "42501";
    connection.run("BEGIN READ ONLY").await?;
    let locked = connection.run(&lock_statement(followed, upstream)).await;
    connection.run("ROLLBACK").await?;
    if let Some(why) = locked.err().filter(|why| sqlstate(why) == Some(NO_RIGHT)) {
        return Ok(Some(Refusal::new(NO_RIGHT, format!("{why}. A copy needs SELECT on the whole table"))));
    }
    let is_hidden =
        connection.rows::<1>(&format!("SELECT row_security_active({}::oid)", upstream.oid)).await? == [["t"]];
    Ok(is_hidden.then(|| Refusal::new(NO_RIGHT, given::ROW_SECURITY)))
}

/// The outer error is the connection's.
async fn ask(
    context: &Context,
    database: &Database,
    moved_from: Option<&PostgresDatabase>,
) -> Result<Admitted, String> {
    let (mut connection, slot) =
        (Connection::open(context, &database.address).await?, Slot::of(context, &database.address));
    let query = format!(
        "SELECT has_database_privilege(current_database(), 'CREATE')
                OR EXISTS (SELECT FROM pg_publication WHERE pubname = '{0}'),
             current_setting('max_replication_slots')::int - count(*) >= 2
         FROM pg_replication_slots WHERE slot_name <> '{0}' AND NOT temporary",
        slot.name
    );
    let [may_publish, has_slots] = connection.rows(&query).await?.pop().ok_or("it has no settings")?;
    let of_database = if let Some(old) = moved_from
        && !is_same_database(context, &mut connection, &slot, [&old.name, &database.address.name]).await?
    {
        Some(Refusal::new("55000", "the new address leads to another database than the one that it has followed"))
    } else if let Some(why) = server::obstacle(&mut connection).await? {
        Some(why.into())
    } else if has_slots != "t" && moved_from.is_none() {
        Some(Refusal::new("53400", "Freshet needs two replication slots there; raise max_replication_slots"))
    } else if let Some(name) = &database.publication {
        (!given::exists(&mut connection, name).await?).then(|| given::missing(name))
    } else {
        (may_publish != "t").then(|| {
            Refusal::new(
                "42501",
                "the user needs CREATE on the database, to make a publication; or else name a postgres_publication",
            )
        })
    };
    let mut notices = Vec::new();
    if moved_from.is_some() && slot.state(&mut connection).await.is_ok_and(|state| state.is_none()) {
        let has_read = context.gateway.position(&slot.producer).await.is_ok_and(|batches| batches > 0);
        notices.extend(has_read.then(|| slot.lost("this server does not have it")));
    }
    for (id, upstream) in inspect(&mut connection, database, &slot).await? {
        let followed = &database.tables[&id];
        let upstream = match of_database.clone().map_or(upstream, Err) {
            Ok(upstream) => lacking_right(&mut connection, followed, &upstream).await?.map_or(Ok(upstream), Err),
            refused => refused,
        };
        match upstream.and_then(|it| it.misfit.clone().map_or(Ok(it), |why| Err(Refusal::new("42804", why)))) {
            Err(Refusal { sqlstate, why }) => return Ok(Err(refusal(sqlstate, followed.problem(&why)))),
            Ok(upstream) => notices.extend(followed.table.live_columns().filter_map(|(index, column)| {
                let (table, name) = (&followed.table.name, &column.name);
                let notice = upstream.types[&index].notice(column.ty, followed.table.declared.get(&index))?;
                Some(format!("column \"{name}\" of table \"{table}\" {notice}"))
            })),
        }
    }
    Ok(Ok(notices))
}
