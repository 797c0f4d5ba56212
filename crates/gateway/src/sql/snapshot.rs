//! `REPEATABLE READ`: all queries of a transaction see the epoch and the `now()` of its first one, and its own writes.
//! Any write counts as one.
//!
//! A query reads that very epoch while the workers keep it, which the session asks them to. Afterwards
//! it reads a newer one. That is as good only if nobody else has written what it reads in between,
//! and otherwise it fails with 40001.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use freshet_delivery::{Route, Version};
use freshet_live::{EncodedRowFilter, common_lookup, visible_through};
use freshet_plan::{Catalog, Op, Plan, Relation, Table, Type};
use freshet_protocol::gateway::{Keys, Sealed};
use freshet_protocol::results::{Question, Source};
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_rows::Changes;
use freshet_rows::lookup::{IndexLayout, Lookup};
use freshet_sql::Select;
use freshet_uplink::{RetainedSlices, Uplink};
use futures::future::{OptionFuture, join, join_all, try_join_all};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::schema::Schema;
use super::select::{sources, stored_sources};
use super::write::tables_behind;
use super::{Rows, Running, Session};
use crate::ingest::hash_key;
use crate::{Error, Result};

/// How often the workers are asked to keep a snapshot. One whose memory is full lets go of it sooner than this.
const KEEP_INTERVAL: Duration = Duration::from_secs(5);

/// A session's present is no further behind the cluster's clock than this, even if no epoch has been sealed for long.
const PRESENT_AGE_MAX: Duration = Duration::from_secs(2);
/// If no epoch is sealed for this long, a snapshot is taken without regard to forks.
const UNSKIPPED_WAIT_MAX: Duration = Duration::from_secs(5);
/// Unasked, the workers keep an epoch for longer than this.
const KEPT_UNASKED: Duration = Duration::from_millis(300);

/// Has every team keep this epoch readable, for as long as it runs and they are willing to.
pub(super) async fn keep(uplink: Uplink, epoch: Epoch) {
    loop {
        let status = uplink.cluster().status().cloned().unwrap_or_default();
        let teams: Vec<_> = status.teams.iter().map(|team| uplink.among([team.name.clone()])).collect();
        let asked = join_all(teams.iter().map(|team| team.ask(Question::Keep { epoch })));
        _ = join(timeout(KEEP_INTERVAL, asked), sleep(KEEP_INTERVAL)).await;
    }
}

/// While there are forks, has the leader seal an epoch that they do not skip, so that a snapshot can have their views too.
async fn unskipped_epoch(uplink: &Uplink) -> Option<Sealed> {
    let has_forks = uplink.cluster().status()?.teams.iter().any(|team| team.name.is_fork());
    let sealed = async {
        let epoch = uplink.unskipped_epoch().await.ok()?;
        Some(uplink.until(|cluster| cluster.at_or_after(epoch)).await)
    };
    if has_forks { timeout(UNSKIPPED_WAIT_MAX, sealed).await.ok()? } else { None }
}

/// What the passing of time would change, as it was at the snapshot.
#[derive(Default)]
pub(super) struct Moment {
    now: Mutex<Timestamp>,
    /// Where the rows of the tables with a retention were. The leader lists only those that have not expired by the time
    /// that it is asked, so a transaction asks once. A row that has since left the store fails the query.
    tables: Mutex<BTreeMap<TableId, RetainedSlices>>,
    /// Unset during the first query, which may try several epochs.
    fixed: OnceLock<()>,
}

impl Moment {
    fn tables(&self) -> MutexGuard<'_, BTreeMap<TableId, RetainedSlices>> {
        self.tables.lock().expect("bookkeeping can't panic")
    }

    /// What `now()` is for a query that reads an epoch of this time.
    pub fn now(&self, of_epoch: Timestamp) -> Timestamp {
        let mut now = self.now.lock().expect("bookkeeping can't panic");
        if self.fixed.get().is_none() {
            *now = of_epoch;
        }
        *now
    }

    pub fn get(&self, table: TableId) -> Option<RetainedSlices> {
        self.fixed.get().and_then(|_| self.tables().get(&table).cloned())
    }

    /// Keeps what the first query reads.
    pub fn offer(&self, table: TableId, slices: &RetainedSlices) {
        if self.fixed.get().is_none() {
            self.tables().insert(table, slices.clone());
        }
    }

    /// Lists the tables that the first query has not read.
    async fn complete(&self, uplink: &Uplink, catalog: &Catalog, epoch: Epoch) -> Result<()> {
        let expiring = catalog.tables.iter().filter(|(_, table)| table.key.is_none() && table.retention.is_some());
        let unread: Vec<_> = expiring.map(|(id, _)| *id).filter(|id| !self.tables().contains_key(id)).collect();
        let listed = try_join_all(unread.iter().map(|id| uplink.retained(*id, epoch))).await?;
        self.tables().extend(unread.into_iter().zip(listed).filter_map(|(id, slices)| Some((id, slices?))));
        Ok(())
    }

    /// Whether rows may have expired without being listed, since their table had no retention at the snapshot.
    fn may_miss_rows(&self, id: TableId, then: &Catalog, now: &Catalog) -> bool {
        let expires = |catalog: &Catalog| catalog.tables.get(&id).map(|table| table.retention.is_some());
        (expires(then), expires(now)) == (Some(false), Some(true)) && !self.tables().contains_key(&id)
    }
}

/// While it is held, the workers are asked to keep the transaction's snapshot.
pub(super) struct KeptSnapshot {
    /// The snapshot's epoch, which the uplink forgets after a few minutes.
    pub sealed: Option<Sealed>,
    first: Arc<Version>,
    moment: Arc<Moment>,
    _keeper: DropGuard,
}

impl KeptSnapshot {
    fn check_unreplaced(&self, read: impl IntoIterator<Item = Relation>, now: &Catalog) -> Result<()> {
        match read.into_iter().any(|it| self.may_be_successor(it, now) || self.has_replaced_column(it, now)) {
            true => Err(out_of_date("replaced or truncated something that it uses")),
            false => Ok(()),
        }
    }

    /// Whether it is a table in which a column has taken another's name.
    fn has_replaced_column(&self, relation: Relation, now: &Catalog) -> bool {
        let Relation::Table(id) = relation else { return false };
        let Some((then, now)) = self.first.catalog.tables.get(&id).zip(now.tables.get(&id)) else { return false };
        let mut left = then.live_columns().filter(|(at, column)| now.columns[*at].name != column.name);
        left.any(|(_, old)| now.columns.iter().any(|column| column.name == old.name))
    }

    /// Whether others may have put the relation in the place of one that the transaction knows. `TRUNCATE` and
    /// `CREATE OR REPLACE` do that, and the old rows are gone. The successor may have been renamed since.
    fn may_be_successor(&self, relation: Relation, now: &Catalog) -> bool {
        let then = &self.first.catalog;
        let is_known = |it: Relation| has(then, it) && !then.is_staged(it);
        let is_gone = |it: Relation| then.defined_in(it).is_some() && now.defined_in(it).is_none();
        self.first.find(now.describe(relation).0).is_some_and(|old| old != relation)
            || !is_known(relation) && relations_of(then).any(is_gone)
    }
}

fn has(catalog: &Catalog, relation: Relation) -> bool {
    match relation {
        Relation::Table(id) => catalog.tables.contains_key(&id),
        Relation::View(id) => catalog.views.contains_key(&id),
    }
}

fn relations_of(catalog: &Catalog) -> impl Iterator<Item = Relation> {
    let tables = catalog.tables.keys().copied().map(Relation::Table);
    tables.chain(catalog.views.keys().copied().map(Relation::View))
}

impl Session {
    fn snapshot(&self) -> Option<(Epoch, &KeptSnapshot)> {
        self.settings.snapshot().zip(self.kept.as_ref())
    }

    /// The snapshot's `now()`, or else the later of the transaction's and that of the newest epoch that this gateway knows.
    pub(super) fn present(&self) -> Timestamp {
        let cluster = self.gateway.uplink.cluster();
        let newest = cluster.newest().unwrap_or_default();
        let least = self.gateway.uplink.clock().reached().map(|it| it - PRESENT_AGE_MAX).unwrap_or_default();
        let time = cluster.current_until(&newest).max(least);
        self.snapshot().map_or(time.max(self.transaction.now.unwrap_or_default()), |(_, kept)| kept.moment.now(time))
    }

    /// Takes the snapshot if a write is the first to need it. Gives the transaction's `now()`.
    pub(super) async fn begin_write(&mut self, running: &Running, schema: &Schema) -> Result<Timestamp> {
        self.fix_now(&schema.stored.catalog).await?;
        if self.settings.is_repeatable_read() && self.settings.snapshot().is_none() && !self.is_alone() {
            self.sync().await?;
            self.transaction.now.inspect(|now| _ = running.now().set(*now));
            let plan = Plan { op: Op::Now, inputs: Vec::new(), types: vec![Type::TimestampTz] };
            let now = Select { plan, columns: Vec::new(), order: Vec::new() };
            Box::pin(self.query(running, schema, now, self.min_epoch)).await?;
        }
        Ok(*self.transaction.now.get_or_insert(self.gateway.stamp().await?))
    }

    /// While the guard is held, a slow write's epoch stays readable, so that it can look up when its rows expire.
    pub(super) fn keep_for_expiry(&self, table: &Table) -> Option<DropGuard> {
        table.expiry.as_ref()?;
        let (uplink, epoch, ended) =
            (self.gateway.uplink.clone(), self.gateway.delivery.visible().epoch, CancellationToken::new());
        tokio::spawn(ended.clone().run_until_cancelled_owned(async move {
            sleep(KEPT_UNASKED).await;
            keep(uplink, epoch).await;
        }));
        Some(ended.drop_guard())
    }

    /// The snapshot's epoch or a recent one, for a query that is to be pinned to it.
    pub(super) fn sealed_at(&self, epoch: Epoch) -> Option<Sealed> {
        let kept = self.kept.as_ref().and_then(|kept| kept.sealed.clone());
        kept.into_iter().chain(self.gateway.uplink.cluster().at_or_after(epoch)).find(|at| at.epoch == epoch)
    }

    /// Fails if a statement with these `named` relations reads a plain view that others have replaced since the snapshot.
    pub(super) fn check_plain_views(&self, schema: &Schema, named: Vec<Relation>) -> Result<()> {
        let (Some((_, kept)), stored) = (self.snapshot(), &schema.stored.catalog) else { return Ok(()) };
        let is_plain = |it: &Relation| matches!(it, Relation::View(id) if stored.views.get(id).is_some_and(|view| view.materialized.is_none()));
        kept.check_unreplaced(schema.catalog().relations_behind(named).into_iter().filter(is_plain), stored)
    }

    /// Fails if a write would replace rows of a table that others have put in the place of the snapshot's.
    pub(super) fn check_same_target(&self, schema: &Schema, id: TableId) -> Result<()> {
        let (Some((_, kept)), stored) = (self.snapshot(), &schema.stored.catalog) else { return Ok(()) };
        kept.check_unreplaced(stored.tables.get(&id).filter(|it| it.key.is_some()).map(|_| Relation::Table(id)), stored)
    }

    /// As [`Session::select`], but the first query of a transaction takes its snapshot, if it is to have one.
    pub(super) async fn query(
        &mut self,
        running: &Running,
        schema: &Schema,
        select: Select,
        min_epoch: Epoch,
    ) -> Result<Rows> {
        let min_epoch = min_epoch.max(self.first_timely_epoch(running, schema, &select.plan).await?);
        let (settings, version) = (&self.settings, &schema.stored);
        if !settings.is_repeatable_read() || settings.snapshot().is_some() || self.transaction.pinned.is_some() {
            return self.select(running, schema, select, min_epoch).await;
        }
        // The query may take longer than the workers keep its epoch unasked.
        let moment = Arc::new(Moment::default());
        self.keep_snapshot(version, &moment, self.gateway.delivery.visible().epoch);
        let pinned = if self.settings.is_in_transaction() { unskipped_epoch(&self.gateway.uplink).await } else { None };
        let min_epoch = pinned.as_ref().map_or(min_epoch, |at| at.epoch.max(min_epoch));
        // A query that reads nothing would have the epoch of the default team, which may be far behind the other teams.
        let is_free = sources(&select.plan).is_empty() && !self.is_alone();
        let pinned = pinned.or_else(|| self.gateway.uplink.cluster().newest().filter(|_| is_free));
        let overlays = self.overlays(running, schema, &select.plan);
        let rows = running.select(version, (select, overlays), min_epoch, pinned, Some(&moment)).await?;
        let epoch = rows.epoch;
        self.keep_snapshot(version, &moment, epoch);
        moment.fixed.get_or_init(|| ());
        self.transaction.now.get_or_insert(moment.now(Timestamp::default()));
        if self.settings.is_in_transaction() {
            moment.complete(&self.gateway.uplink, &version.catalog, epoch).await?;
        }
        self.settings.note_query(epoch);
        Ok(rows)
    }

    fn keep_snapshot(&mut self, version: &Arc<Version>, moment: &Arc<Moment>, epoch: Epoch) {
        let (uplink, ended) = (&self.gateway.uplink, CancellationToken::new());
        if self.settings.is_in_transaction() {
            tokio::spawn(ended.clone().run_until_cancelled_owned(keep(uplink.clone(), epoch)));
        }
        let sealed = uplink.cluster().at_or_after(epoch).filter(|at| at.epoch == epoch);
        self.kept =
            Some(KeptSnapshot { sealed, first: version.clone(), moment: moment.clone(), _keeper: ended.drop_guard() });
    }

    /// Starts a query at an epoch that the transaction's isolation level allows, and that is at least `min_epoch` unless
    /// the transaction has a snapshot.
    pub(super) async fn select(
        &self,
        running: &Running,
        schema: &Schema,
        select: Select,
        min_epoch: Epoch,
    ) -> Result<Rows> {
        let (version, overlays) = (&schema.stored, self.overlays(running, schema, &select.plan));
        let Some((epoch, kept)) = self.snapshot() else {
            let pinned = running
                .pinned()
                .or(self.transaction.pinned.clone())
                .filter(|at| at.catalog.version == version.catalog.version);
            return running.select(version, (select, overlays), min_epoch, pinned, None).await;
        };
        let mut read = Vec::from_iter(stored_sources(&select.plan, version).into_iter().map(|(source, _)| source));
        read.extend(running.grant().policy_subqueries(&version.catalog, read.clone()).iter().map(|it| it.source));
        let relations: Vec<Relation> = read.iter().map(|source| (*source).into()).collect();
        kept.check_unreplaced(version.catalog.relations_behind(relations.iter().copied()), &version.catalog)?;
        let tables = tables_behind(&version.catalog, relations.iter().copied());
        let existed = |at: &Sealed, source: &Source| {
            version.catalog.defined_in((*source).into()).is_some_and(|it| it <= at.catalog.version)
                && Route::of(&version.catalog, *source).readable_at(at).is_ok()
        };
        let pinned = kept.sealed.clone().filter(|at| read.iter().all(|it| existed(at, it)));
        let least = if tables.is_empty() { min_epoch } else { min_epoch.max(epoch) };
        let lookup = match relations[..] {
            [Relation::Table(id)] => {
                Some((Source::Table(id), common_lookup(&select.plan, Source::Table(id), &Default::default())))
            }
            _ => None,
        };
        let rows = running.select(version, (select, overlays), least, pinned, Some(&kept.moment)).await?;
        let may_miss_rows = |relation: &Relation| {
            matches!(relation, Relation::Table(id)
                if kept.moment.may_miss_rows(*id, &kept.first.catalog, &version.catalog))
        };
        if relations.iter().any(may_miss_rows) {
            return Err(conflict("rows may have passed their retention since the snapshot"));
        }
        if rows.epoch != epoch && read.iter().any(|source| follows_clock(&version.catalog, *source)) {
            return Err(conflict("since the snapshot, something that depends on now() or a watermark has moved on"));
        }
        if rows.epoch != epoch && !tables.is_empty() {
            let keys = OptionFuture::from(lookup.map(|lookup| keys_read(running, version, lookup, rows.epoch))).await;
            let keys = keys.flatten().unwrap_or(Keys::Any);
            let read = tables.into_iter().map(|table| (table, keys.clone())).collect();
            if self.gateway.uplink.last_write_of_others(read, self.writer).await? > epoch {
                return Err(out_of_date("written"));
            }
        }
        Ok(rows)
    }
}

/// Whether a relation can change without a write, as by `now()`, an expiry or an idle watermark. A window also closes
/// only after the epoch whose write has moved the watermark.
pub(super) fn follows_clock(catalog: &Catalog, source: Source) -> bool {
    fn has_clock(plan: &Plan) -> bool {
        matches!(plan.op, Op::Now | Op::Closed(_)) || plan.inputs.iter().any(has_clock)
    }
    catalog.relations_behind([source.into()]).into_iter().any(|relation| match relation {
        Relation::View(id) => catalog.views[&id].materialized.as_ref().is_some_and(|view| has_clock(&view.plan)),
        Relation::Table(id) => {
            let table = &catalog.tables[&id];
            table.expiry.is_some()
                || match source {
                    Source::Table(_) => false,
                    Source::Late(_) => table.limit_of_past().is_some(),
                    Source::View(_) => table.watermark.is_some_and(|watermark| watermark.idle.is_some()),
                }
        }
    })
}

/// The keys of the only rows of a table that a lookup can find, if its conditions list them. Under a policy the reader must
/// see a row for each in this epoch, or a conflict would tell her the key of a hidden row.
async fn keys_read(
    running: &Running,
    version: &Version,
    (table, lookup): (Source, Lookup),
    epoch: Epoch,
) -> Option<Keys> {
    let layout = IndexLayout::of(&version.catalog, table)?;
    let keys = layout.keys(&lookup)?;
    if let Some(predicate) = running.grant().row_filter(&version.catalog, table) {
        let at = running.gateway().uplink.cluster().at_or_after(epoch)?;
        let visible = visible_through(Some(&predicate));
        let mut by_key = visible.lookup();
        by_key.conditions.extend(lookup.conditions.into_iter().filter(|it| layout.key.contains(&it.column)));
        let asked = if visible.is_partial { &visible.lookup() } else { &by_key };
        let found = running.look_up(version, table, (asked, &visible), at).await.ok()??.rows.into_bytes();
        let types: Vec<_> = version.catalog.describe(table.into()).1.iter().map(|column| column.ty).collect();
        let count = move || {
            let (filter, mut visible) = (EncodedRowFilter::new(&types, &predicate), 0);
            filter.pass(
                |offer| Changes::read(&found).for_each(|(row, n)| offer(row, n)),
                |row, n| visible += n * i64::from(by_key.matches(&layout.rows, row)),
            );
            visible
        };
        spawn_blocking(count).await.ok().filter(|visible| *visible == keys.len() as i64)?;
    }
    let mut hashes: Vec<_> = keys.iter().map(|key| hash_key(key)).collect();
    hashes.sort_unstable();
    Some(Keys::Hashes(hashes))
}

pub(super) fn out_of_date(what: &str) -> Error {
    conflict(&format!("since the snapshot, others have {what}"))
}

fn conflict(why: &str) -> Error {
    Error::conflict(format!("could not serialize access: {why}"))
        .hint("Begin a new transaction, or use READ COMMITTED.")
}
