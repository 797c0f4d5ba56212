//! Takes back the DDL of a request whose later DDL will not be applied, since a query or a write before it has failed.
//!
//! New tables, views, indexes, columns and names can be taken back. That must cost no acknowledged value, so it is not
//! done once they hold something that exists nowhere else. A value may go only if the request wrote it, and if what it was
//! computed from is still there. The coordinator refuses the undo if any table that this was judged by has been written
//! since.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use freshet_delivery::Version;
use freshet_plan::{Catalog, Op, Plan, Relation, Table, Undo, View};
use freshet_protocol::TableId;
use freshet_protocol::gateway::Keys;
use freshet_rows::Codec;
use freshet_scalar::text::quote_identifier;
use freshet_sql::{Command, Select};

use super::takeover::Step;
use super::write::{relations_read, tables_behind};
use super::{Outcome, Session, in_session};
use crate::{Grant, Kind, Result};

/// An undo meets a conflict only if it has lost its locks, or a `DROP` came first.
const ATTEMPTS_MAX: usize = 5;
/// Only so many of them compare copies with their originals, since that may be what outlasts the locks.
const COMPARISONS_MAX: usize = 2;

/// The way back from the `new` catalog, if there is one. It passes over what another client may drop meanwhile.
pub(super) fn between(old: &Catalog, new: &Catalog) -> Option<Undo> {
    let (mut sql, mut widths, mut renamed) = (String::new(), BTreeMap::new(), Vec::new());
    for (id, view) in new.views.iter().rev() {
        let name = quote_identifier(&view.name);
        match old.views.get(id) {
            Some(before) if before.name != view.name => renamed.push((kind_of(view), name, &before.name)),
            Some(_) => {}
            // `ADD COLUMN` makes the table's indexes anew.
            None if view.index.is_some() && old.views.values().any(|before| is_same_index(before, view)) => {}
            None => sql += &format!("DROP {} IF EXISTS {name};", kind_of(view)),
        }
    }
    for (id, table) in &new.tables {
        let name = quote_identifier(&table.name);
        let Some(before) = old.tables.get(id) else {
            sql += &format!("DROP TABLE IF EXISTS {name};");
            widths.insert(table.name.clone(), 0);
            continue;
        };
        for column in added_columns(table, before.columns.len()) {
            sql += &format!("ALTER TABLE IF EXISTS {name} DROP COLUMN {column};");
            widths.insert(table.name.clone(), before.columns.len());
        }
        if before.name != table.name {
            renamed.push(("TABLE", name, &before.name));
        }
    }
    // A name must be free before it is given back.
    renamed.sort_by_cached_key(|(_, _, before)| new.find(before).is_some());
    for (kind, name, before) in renamed {
        sql += &format!("ALTER {kind} IF EXISTS {name} RENAME TO {};", quote_identifier(before));
    }
    let (statements, mut undone) = (freshet_sql::parse(&sql).ok()?, new.clone());
    freshet_sql::define(&mut undone, &statements).ok()?;
    means_the_same(old, &undone).then_some(Undo { sql, widths })
}

fn kind_of(view: &View) -> &'static str {
    match (&view.index, &view.materialized) {
        (Some(_), _) => "INDEX",
        (None, Some(_)) => "MATERIALIZED VIEW",
        (None, None) => "VIEW",
    }
}

fn is_same_index(one: &View, other: &View) -> bool {
    (&one.name, &one.index, &one.reads) == (&other.name, &other.index, &other.reads)
}

/// The quoted names of the columns from this position on.
fn added_columns(table: &Table, width: usize) -> impl Iterator<Item = String> {
    let added = table.live_columns().filter(move |(at, _)| *at >= width);
    added.map(|(_, column)| quote_identifier(&column.name).to_string())
}

/// Whether a view or the table of late rows may have rows that the table itself does not show.
fn hides_rows(table: &Table) -> bool {
    table.watermark.is_some() || table.retention.is_some()
}

/// Whether the two have the same tables and views, with the same names, columns and settings.
fn means_the_same(old: &Catalog, undone: &Catalog) -> bool {
    let has_table = |(id, table): (&TableId, &Table)| {
        undone.tables.get(id).is_some_and(|it| {
            (&it.name, it.retention) == (&table.name, table.retention) && it.live_columns().eq(table.live_columns())
        })
    };
    let has_view = |(id, view): (_, &View)| match undone.views.get(id) {
        Some(it) => (&it.name, it.created, &it.materialized) == (&view.name, view.created, &view.materialized),
        None => view.index.is_some() && undone.views.values().any(|it| is_same_index(it, view)),
    };
    old.tables.iter().all(has_table)
        && old.views.iter().all(has_view)
        && (&old.policies, &old.pools) == (&undone.policies, &undone.pools)
        && old.protected_otherwise(undone).next().is_none()
}

impl Session {
    /// Takes back the DDL of this request's changes, up to the one at this position, and tells whether it did. That
    /// ends its script. An error means that it is to be tried again later.
    pub(super) async fn undo(&mut self, change: usize) -> Result<bool> {
        let mut attempt = 1;
        loop {
            match self.attempt_undo(change, attempt <= COMPARISONS_MAX).await {
                Err(error) if error.kind == Kind::Conflict && attempt < ATTEMPTS_MAX => attempt += 1,
                Err(error) if !error.may_pass() => return Ok(false),
                outcome => return outcome,
            }
        }
    }

    async fn attempt_undo(&mut self, change: usize, may_compare: bool) -> Result<bool> {
        let runner = self.runner.expect("only a script of several changes is undone");
        let script = self.gateway.script_of(runner.id).await?;
        let Undo { sql, widths } = script.changes[change].undo.as_ref().expect("only the last change has none");
        let version = self.gateway.delivery.catalogs().certain().await?;
        let (mut originals, mut has_overwritten, mut undone) = (BTreeSet::<Relation>::new(), false, 0);
        for (id, written) in &self.written {
            let Some(table) = version.catalog.tables.get(id) else { continue };
            let width = widths.get(&table.name);
            originals.extend(written.originals.iter().filter(|_| width.is_some()));
            if width.is_some_and(|width| written.first_changed >= *width) {
                undone += written.statements;
            } else {
                has_overwritten |= table.key.is_some();
            }
        }
        // The request may have moved values, and not only copied them. So may a client who saw the copies, with a `DROP`.
        let is_gone = |original: &Relation| version.catalog.defined_in(*original).is_none();
        if originals.iter().any(|original| has_overwritten || is_gone(original)) {
            return Ok(false);
        }

        // The request may have failed because its token has ended.
        let mut session = self.gateway.session(self.client.clone(), self.min_epoch, Grant::default());
        let tables = &version.catalog.tables;
        let losing: BTreeMap<_, _> =
            tables.iter().filter_map(|(id, table)| Some((*id, *widths.get(&table.name)?))).collect();
        // No write takes anything from an append-only table.
        let mut keyed_originals = tables_behind(&version.catalog, originals.iter().copied());
        keyed_originals.retain(|id| tables[id].key.is_some());
        let (mut locks, mut unwritten, mut written_by_others) = (Vec::new(), Vec::new(), BTreeSet::new());
        for id in losing.keys().chain(&keyed_originals).copied().collect::<BTreeSet<_>>() {
            // A lock may end at any moment, so the coordinator checks for later writes as it applies the undo.
            let (lock, epoch) =
                match session.start()?.lock(vec![(id, Keys::Any)], Vec::new(), Default::default()).await? {
                    Some(lock @ super::locks::LockGuard { epoch, .. }) => (Some(lock), epoch),
                    None => (None, self.gateway.newest_epoch().await?),
                };
            locks.extend(lock);
            unwritten.push((id, epoch));
            session.follow(epoch);
            if self.gateway.uplink.last_write_of_others(vec![(id, Keys::Any)], self.writer).await? > script.since {
                written_by_others.insert(id);
            }
        }
        for (id, width) in &losing {
            let has_copies = self.written.get(id).is_some_and(|written| !written.originals.is_empty());
            let may_be_last_copy = has_copies && !written_by_others.is_disjoint(&keyed_originals);
            let is_expendable = if may_be_last_copy && may_compare && *width == 0 && !written_by_others.contains(id) {
                let stays = |read: &Relation| {
                    originals.contains(read)
                        && tables_behind(&version.catalog, [*read].into_iter())
                            .iter()
                            .all(|it| !losing.contains_key(it))
                };
                let queries = self.queries_into(*id, &version, &script.statements[..runner.statement], stays).await?;
                match session.is_reproduced(*id, &version, queries).await {
                    Err(error) if error.kind != Kind::Unavailable => false,
                    outcome => outcome?,
                }
            } else {
                !may_be_last_copy && !written_by_others.contains(id)
                    || !session.may_have_values(&tables[id], *width).await?
            };
            if !is_expendable {
                return Ok(false);
            }
        }
        match session.parse(sql.clone()).await? {
            none if none.is_empty() => {
                self.gateway.end_script_after(runner.id, super::takeover::forget_names_given_up).await?;
            }
            statements => {
                drop(session.define(statements.into(), Some(Step::End(runner.id, unwritten, originals))).await?)
            }
        }
        self.changes = self.changes.saturating_sub(undone);
        Ok(true)
    }

    /// The queries of those statements that insert into the table, and read only what `stays`.
    async fn queries_into(
        &self,
        table: TableId,
        version: &Arc<Version>,
        statements: &[String],
        stays: impl Fn(&Relation) -> bool,
    ) -> Result<Vec<Plan>> {
        let (version, statements, settings) = (version.clone(), statements.to_vec(), self.settings.clone());
        let bind = move || {
            let parsed = statements.iter().flat_map(|sql| freshet_sql::parse(sql).unwrap_or_default());
            let commands = parsed.filter(|statement| statement.tag() == "INSERT").filter_map(|insert| {
                in_session(&Grant::default(), settings.clone(), |it| Ok(it.bind(&version.catalog, &insert, &[])?)).ok()
            });
            Ok(commands.filter_map(|it| if let (Command::Write(write), _) = it { Some(write) } else { None }).collect())
        };
        let mut writes: Vec<_> = self.gateway.start_statement(&Grant::default())?.compute(bind).await?;
        writes.retain(|write| write.table == table && relations_read(write).all(|read| stays(&read)));
        Ok(writes.into_iter().map(|write| write.plan).collect())
    }

    /// Whether these queries still give all rows of the table, as they do if their input has only gained rows.
    async fn is_reproduced(&mut self, id: TableId, version: &Arc<Version>, queries: Vec<Plan>) -> Result<bool> {
        let table = &version.catalog.tables[&id];
        if hides_rows(table) {
            return Ok(false);
        }
        let (running, types) = (self.start()?, Vec::from_iter(table.columns.iter().map(|column| column.ty)));
        let (codec, hasher, mut memory) = (Codec::rows(&types), RandomState::new(), running.claim());
        let mut missing = HashMap::<u64, i64>::new();
        let copies = Plan { op: Op::Table(id), inputs: Vec::new(), types };
        for (plan, sign) in [(copies, 1)].into_iter().chain(queries.into_iter().map(|query| (query, -1))) {
            let select = Select { plan, columns: table.columns.clone(), order: Vec::new() };
            let mut rows = self.query(&running, version, select, self.min_epoch).await?;
            while let Some(batch) = rows.next().await? {
                for (row, count) in codec.encode(&batch.columns, batch.len()).iter().zip(&batch.counts) {
                    let hash = hasher.hash_one(row);
                    if sign > 0 || missing.contains_key(&hash) {
                        *missing.entry(hash).or_default() += sign * count;
                    }
                }
                memory.resize_patiently(missing.capacity() * size_of::<(u64, i64)>()).await?;
            }
        }
        Ok(missing.values().all(|count| *count <= 0))
    }

    /// Whether a row may have a value in one of the columns from this position on.
    async fn may_have_values(&mut self, table: &Table, width: usize) -> Result<bool> {
        if width == 0 || hides_rows(table) {
            return Ok(true);
        }
        let filled: Vec<_> = added_columns(table, width).map(|column| format!("{column} IS NOT NULL")).collect();
        let query = format!("SELECT 1 FROM {} WHERE {} LIMIT 1", quote_identifier(&table.name), filled.join(" OR "));
        let query = self.parse(query).await?.remove(0);
        let Outcome::Rows(mut rows) = self.run(&query, &[]).await? else { unreachable!("a query gives rows") };
        while let Some(batch) = rows.next().await? {
            if !batch.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
