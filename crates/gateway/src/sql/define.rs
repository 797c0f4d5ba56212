//! DDL: plan the catalog's next version here, store it, and have the coordinator swap it in unless another came first.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_delivery::Version;
use freshet_plan::{Catalog, Relation, View};
use freshet_protocol::gateway::{BuildChanges, CatalogChange, Sealed, TableRules, TeamRules, Verdict};
use freshet_protocol::status::Status;
use freshet_protocol::{CatalogVersion, Epoch, TableId, TeamId, ViewId};
use freshet_sharing::Resumable;
use freshet_sql::{Condition, Defined, Statement};
use freshet_store::Block;
use freshet_uplink::{Cluster, Uplink};
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use super::Running;
use super::commit::Commit;
use super::history::{LACKS_RETENTIONS, Retentions, coverage, whole_tables};
use super::replan::Hindrance;
use super::schema::Scope;
use super::swap::Ending;
use crate::stops::stuck_views;
use crate::{Error, Gateway, Kind, Result};

/// Each conflict means that somebody else's change went through, so only a storm of DDL uses these up.
const CONFLICTS_MAX: u32 = 200;
/// A request is planned again if a fork or a stop takes away state that it was to share. That takes a new one each time.
const PLANS_MAX: u32 = 8;
/// How often a change of an expiry waits for checkpoints. The table's batches wait with it, and go in between.
const SAVE_WAITS_MAX: u32 = 3;
/// A lost race is run again after up to this long, so that the same gateway does not always lose.
const BACKOFF_MAX_MS: u64 = 50;
/// The hint for a change whose outcome is unknown.
const UNKNOWN: &str = "The change may or may not have been made. Look first, or use IF NOT EXISTS and IF EXISTS.";
/// The code with which a draft asks for what the log has kept of stopped views, or has lent. No client sees it.
pub(super) const LACKS_KEPT: &str = "lacks_kept";
/// The code with which a draft asks for views to be brought to their sinks' teams first. No client sees it either.
const SINKS_LACK_VIEWS: &str = "sinks_lack_views";

pub trait Change: Fn(&mut Catalog) -> Result<bool> + Send + 'static {}

impl<F: Fn(&mut Catalog) -> Result<bool> + Send + 'static> Change for F {}

/// Where a change of the catalog is worked out.
pub enum Planner<'a> {
    /// On a thread that no statement can hold up. It is for changes without SQL in them, such as revoking a token.
    Own,
    /// On the thread for replans, which may take seconds and so must not hold up either of the others.
    Replan,
    /// As part of a statement. `builds` is whether it may make materialized views.
    Statement { running: &'a Running, builds: bool },
}

struct Draft {
    new: Catalog,
    catalog: Block,
    tables: Vec<TableRules>,
    changes: BuildChanges,
    teams: Vec<TeamRules>,
    /// The teams that must not be building anything when it takes effect.
    needs_idle: BTreeSet<TeamId>,
    /// The teams that get a view.
    building: Vec<TeamId>,
}

/// What a request must wait for once its first version is in effect.
#[derive(Default)]
struct Planned {
    defined: Defined,
    /// The views that it names, if it has changed nothing.
    found: BTreeSet<ViewId>,
    /// That version, if it has only staged the request.
    staged: Option<CatalogVersion>,
    /// The moves that it begins or joins, each as its view and its [`freshet_plan::Move::version`].
    moves: Vec<(ViewId, CatalogVersion)>,
    /// What goes with [`SINKS_LACK_VIEWS`].
    for_sinks: Vec<(ViewId, TeamId)>,
}

impl Planned {
    fn of(defined: Defined, found: BTreeSet<ViewId>, catalog: &Catalog) -> Planned {
        let staged = catalog.stages_request().then_some(catalog.version);
        let begun_in = |view| catalog.pools.moves.get(view).map(|it| it.version).or(staged);
        let moves = defined.placed.iter().filter_map(|view| Some((*view, begun_in(view)?))).collect();
        Planned { defined, found, staged, moves, for_sinks: Vec::new() }
    }
}

impl Gateway {
    /// Applies all of the statements or none, together with the writes of their transaction unless they change nothing.
    /// Returns the first epoch at which what they made can be used, and whether they have done anything.
    pub(super) async fn define(
        &self,
        running: &Running,
        statements: Arc<[Statement]>,
        scope: Option<Arc<Scope>>,
        mut commit: Option<&mut Commit>,
    ) -> Result<(Epoch, bool)> {
        let builds = statements.iter().any(|statement| {
            matches!(statement.tag(), "CREATE MATERIALIZED VIEW" | "CREATE INDEX" | "ALTER MATERIALIZED VIEW")
            // It brings its views back to their pool's first team.
            || statement.tag() == "CREATE SINK"
        });
        let before = self.delivery.catalogs().newest().await?;
        let is_alone = statements.len() == 1 && commit.is_none();
        let runner = commit.as_ref().map(|commit| commit.runner);
        let planned = Arc::new(Mutex::new(Planned::default()));
        let retentions = Arc::new(Retentions::default());
        let (noted, answers, gateway) = (planned.clone(), retentions.clone(), self.clone());
        let change = move |catalog: &mut Catalog| {
            let began = Instant::now();
            catalog.adopt_sinks(gateway.uplink.store().cluster_id().0);
            let stops = gateway.stopped(catalog).into_stops();
            let in_scope = scope.as_ref().map_or(Ok(()), |scope| scope.check(catalog));
            let sinks = catalog.sinks.clone();
            let defined = Defined::of_transaction(catalog, &statements, &stops, runner.is_some())?;
            // Only now, since `define_request` may say to wait for another request's swap.
            in_scope?;
            answers.check(catalog, &defined.history_at_stake, began)?;
            let for_sinks = gateway.views_that_sinks_lack(&sinks, catalog)?;
            if !for_sinks.is_empty() {
                noted.lock().unwrap().for_sinks = for_sinks;
                return Err(Error::new(Kind::Unavailable, SINKS_LACK_VIEWS, "a sink's view is not in its team"));
            }
            let mut found = BTreeSet::new();
            if builds && !defined.has_changed {
                // `IF NOT EXISTS` found its view, which may be one that is still being built.
                let names: BTreeSet<_> = statements.iter().flat_map(Statement::words).collect();
                found = catalog
                    .views
                    .iter()
                    .filter(|(_, view)| names.contains(catalog.split_name(&view.name).1))
                    .map(|(id, _)| *id)
                    .collect();
            }
            if catalog.stages_request()
                && let Some((pending, others)) = catalog.pending.split_last_mut()
            {
                // A transaction's writes are encoded for the tables as they are now.
                if runner.is_some() && others.iter().any(|it| it.changes_tables()) {
                    return Err(Condition::SWAP_PENDING.error("another request is changing tables").into());
                }
                pending.runner = runner;
            }
            let has_changed = defined.has_changed;
            *noted.lock().unwrap() = Planned::of(defined, found, catalog);
            Ok(has_changed)
        };
        let (mut plans, mut fetching_since) = (1, None);
        let (epoch, Planned { defined, found, moves, .. }) = loop {
            let planner = Planner::Statement { running, builds };
            let outcome = self.change_with_writes(planner, change.clone(), commit.as_deref_mut()).await;
            let planned = std::mem::take(&mut *planned.lock().unwrap());
            let request = match (outcome, planned.staged) {
                (Err(error), _) if error.code == LACKS_RETENTIONS => {
                    retentions.ask(&self.uplink).await?;
                    continue;
                }
                (Err(error), _) if error.code == SINKS_LACK_VIEWS => {
                    let since = *fetching_since.get_or_insert_with(Instant::now);
                    self.fetch_views_for_sinks(running, planned.for_sinks, since).await?;
                    continue;
                }
                (Ok(_), Some(request)) => request,
                (epoch, _) => break (epoch?, planned),
            };
            let ending = self.finish_swap(running, request, commit.as_deref_mut()).await;
            match ending.map_err(|error| Error::unavailable(error).hint(UNKNOWN))? {
                Ending::Applied(epoch) => break (epoch, planned),
                Ending::Stranded(_) if plans < PLANS_MAX => plans += 1,
                Ending::Stranded(refusal) | Ending::Refused(refusal) => return Err(refusal),
            }
        };
        let settle = async {
            let epoch = epoch.max(self.until_placed(&(&defined.placed | &found), &moves).await?);
            let epoch = self.wait_for_copies(&before.catalog).await.map_or(epoch, |copied| copied.max(epoch));
            let epoch = self.until_resumed(&defined.resumed, epoch).await?;
            let epoch = epoch.max(self.resume_each(running, &defined.to_resume).await?);
            let stranded = if builds { self.stranded_since(before.catalog.version).await? } else { Vec::new() };
            let epoch = epoch.max(self.resume_each(running, &stranded).await?);
            self.wait_for_teams(&before.catalog).await;
            let epoch = self.index_policies_soon(running).await.map_or(epoch, |indexed| indexed.max(epoch));
            self.resume_indexes(running, &defined.resumed)
                .await
                .map(|built| built.map_or(epoch, |built| built.max(epoch)))
        };
        let has_acted = defined.has_changed || !defined.to_resume.is_empty();
        // A refusal would say that none of the statements has taken effect.
        settle.await.map(|epoch| (epoch, has_acted)).map_err(|error| {
            // Sending a swap of schemas again would undo it.
            if is_alone
                && !builds
                && defined.has_changed
                && defined.resumed.is_empty()
                && error.kind == Kind::Unavailable
            {
                return Error::unavailable(format!("the statement was applied, but then {error}"))
                    .hint("Don't send it again.");
            }
            if is_alone || !defined.has_changed {
                return error;
            }
            let kind = if error.kind == Kind::Invalid { Kind::PartlyApplied } else { Kind::Unavailable };
            let (message, hint) =
                (format!("the DDL was applied, but then {error}"), "Send only the statement that failed again.");
            Error { kind, message, ..error }.hint(hint)
        })
    }

    /// Resumes those of the views with these origins that are stopped. One that can't be resumed holds up only its readers.
    pub(super) async fn resume_each(&self, running: &Running, origins: &[ViewId]) -> Result<Epoch> {
        let mut outcome = Ok(Epoch(0));
        for &origin in origins {
            let gateway = self.clone();
            let change = move |catalog: &mut Catalog| {
                let stopped = gateway.stopped(catalog);
                let Some(view) = stopped.views.keys().find(|view| catalog.origin(**view) == origin) else {
                    return Ok(false);
                };
                let sql =
                    format!("ALTER MATERIALIZED VIEW \"{}\" RESUME", catalog.views[view].name.replace('"', "\"\""));
                Ok(freshet_sql::define_request(catalog, &freshet_sql::parse(&sql)?, &stopped.into_stops())?.has_changed)
            };
            outcome = outcome.and(self.change_catalog(Planner::Statement { running, builds: true }, change).await);
        }
        outcome.map_err(|error| {
            let kind = if error.kind == Kind::Invalid { Kind::PartlyApplied } else { Kind::Unavailable };
            let message = format!("some views are still stopped, and keep their rows, because {error}");
            let error = Error { kind, message, ..error };
            if kind == Kind::PartlyApplied { error } else { error.hint("Send the statement again.") }
        })
    }

    /// The indexes of tables that have just caught up have missed rows, so a second `RESUME` builds them again.
    async fn resume_indexes(&self, running: &Running, tables: &BTreeSet<TableId>) -> Result<Option<Epoch>> {
        if tables.is_empty() {
            return Ok(None);
        }
        let newest = self.delivery.catalogs().newest().await?;
        if tables.iter().all(|table| newest.catalog.indexes(Relation::Table(*table)).next().is_none()) {
            return Ok(None);
        }
        let (gateway, tables) = (self.clone(), tables.clone());
        let change = move |catalog: &mut Catalog| {
            let stops = gateway.stopped(catalog).into_stops();
            let has_index = |table: TableId| catalog.indexes(Relation::Table(table)).next().is_some();
            let due = tables.iter().filter(|table| has_index(**table) && !stops.tables.contains(table));
            let script: String = due
                .map(|id| format!("ALTER TABLE \"{}\" RESUME;", catalog.tables[id].name.replace('"', "\"\"")))
                .collect();
            Ok(!script.is_empty()
                && freshet_sql::define_request(catalog, &freshet_sql::parse(&script)?, &stops)?.has_changed)
        };
        self.change_catalog(Planner::Statement { running, builds: true }, change).await.map(Some)
    }

    /// `change` tells whether it changed anything, and is run again if another change comes first.
    pub async fn change_catalog(&self, planner: Planner<'_>, change: impl Change + Clone) -> Result<Epoch> {
        self.change_with_writes(planner, change, None).await
    }

    /// The commit's writes are applied with the change, if that puts the commit's DDL into effect.
    pub(super) async fn change_with_writes(
        &self,
        planner: Planner<'_>,
        change: impl Change + Clone,
        mut commit: Option<&mut Commit>,
    ) -> Result<Epoch> {
        let builds = matches!(planner, Planner::Statement { builds: true, .. });
        let mut place_in_queue: Option<(TeamId, OwnedMutexGuard<()>)> = None;
        let mut kept = Vec::new();
        // The last version that a change was refused for. If no other came first, rows may have expired meanwhile.
        let mut refused_for = None;
        let mut waits = 0;
        for _ in 0..CONFLICTS_MAX {
            // It is given up before each wait for a team, which may have stalled.
            let turn = if builds { Some(self.sql.building.lock().await) } else { None };
            let old = self.delivery.catalogs().certain().await?;
            let (sealed, status) = {
                let cluster = self.uplink.cluster();
                (cluster.newest().expect("a catalog came from it"), cluster.status().cloned().unwrap_or_default())
            };
            let (base, change, stuck) = (old.catalog.version, change.clone(), stuck_views(&status));
            let may_be_whole = builds && refused_for != Some(base);
            let whole = if may_be_whole { whole_tables(&self.uplink, &old.catalog).await? } else { BTreeSet::new() };
            let work = {
                let (old, sealed, kept) = (old.clone(), sealed.clone(), std::mem::take(&mut kept));

                let uplink = self.uplink.clone();
                move || draft(&old, change, &sealed, &status, &kept, &whole, &uplink)
            };
            let draft = match planner {
                Planner::Own => self.sql.administration.run(work).await,
                Planner::Replan => self.sql.replanning.run(work).await,
                Planner::Statement { running, .. } => running.compute(work).await,
            };
            let draft = match draft {
                Err(error) if error.code == Condition::SWAP_PENDING.code => {
                    drop((turn, place_in_queue.take()));
                    // The request may correct a pending view that comes to keep its fork behind.
                    let has_news = |cluster: &Cluster| {
                        let is_newly_stuck = cluster.status().is_some_and(|it| !stuck_views(it).is_subset(&stuck));
                        cluster.newest().filter(|sealed| sealed.catalog.version > base || is_newly_stuck)
                    };
                    self.uplink.until(has_news).await;
                    continue;
                }
                Err(error) if error.code == LACKS_KEPT => {
                    kept = self.read_kept().await?;
                    // The status may have yet to tell of a view that has only just been stopped.
                    tokio::time::sleep(Duration::from_millis(BACKOFF_MAX_MS)).await;
                    continue;
                }
                draft => draft?,
            };
            let Some(Draft { new, catalog, tables, changes, teams, needs_idle, building }) = draft else {
                return Ok(sealed.epoch);
            };
            if let Some((team, &running)) = sealed.building.iter().find(|(team, _)| needs_idle.contains(*team)) {
                drop(turn);
                if old.catalog.is_replan(running) {
                    self.cancel_replan(running, Hindrance::Statement).await?;
                    continue;
                }
                let idle = async {
                    if place_in_queue.as_ref().is_none_or(|(queue, _)| queue != team) {
                        drop(place_in_queue.take());
                        let queue = self.queue_for_builds(team);
                        place_in_queue = Some((team.clone(), queue.lock_owned().await));
                    }
                    self.uplink.until(|cluster| cluster.newest().filter(|it| !it.building.contains_key(team))).await;
                };
                self.unless_stuck(team, idle).await?;
                continue;
            }
            if let Some(lifted) = self.lifting_of_old_stops(&old.catalog, &teams) {
                drop((turn, place_in_queue.take()));
                lifted.await?;
                continue;
            }
            let batch = match &mut commit {
                Some(commit) => commit.offer_with(&old.catalog, &new).await?,
                None => None,
            };
            let new_expiries = new_expiries(&old.catalog, &new);
            let awaits_saving = !new_expiries.is_empty();
            let change = |extent| CatalogChange { base, extent, tables, new_expiries, builds: changes, teams, batch };
            let verdict = self.uplink.alter_with(catalog, change).await;
            let verdict = verdict.map_err(|why| Error::from(why).hint(UNKNOWN))?;
            commit.as_mut().map_or(Ok(()), |commit| commit.note_change(verdict))?;
            waits += u32::from(awaits_saving && verdict == Verdict::Overloaded);
            if waits == SAVE_WAITS_MAX {
                return Err(Error::unavailable(
                    "an expiry can't change until every pool has saved its table's batches",
                )
                .hint("Nothing has changed. Try again when all pools and forks have caught up."));
            }
            let Verdict::Applied(epoch) = verdict else {
                refused_for = Some(base);
                tokio::time::sleep(Duration::from_millis(self.uplink.store().nonce() % BACKOFF_MAX_MS)).await;
                continue;
            };
            drop((turn, place_in_queue));
            let epoch = if builds && !building.is_empty() {
                self.built_in(&building, new.version).await
            } else {
                self.uplink.until(|cluster| cluster.at_or_after(epoch)).await.epoch
            };
            return Ok(epoch);
        }
        Err(Error::overloaded("other changes of the catalog kept coming first"))
    }

    /// The queue of the requests that wait for a team's backfill. Forks come and go, so unused queues are forgotten.
    fn queue_for_builds(&self, team: &TeamId) -> Arc<tokio::sync::Mutex<()>> {
        let mut queues = self.sql.build_queues.lock().unwrap();
        queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        queues.entry(team.clone()).or_default().clone()
    }
}

/// `None` if nothing changes.
fn draft(
    old: &Version,
    change: impl Change,
    sealed: &Sealed,
    status: &Status,
    kept: &[Resumable],
    whole: &BTreeSet<TableId>,
    uplink: &Uplink,
) -> Result<Option<Draft>> {
    let mut new = old.catalog.clone();
    new.version = old.catalog.version.next();
    if !change(&mut new)? {
        return Ok(None);
    }
    if freshet_sharing::lacks_kept(&old.catalog, &new, kept) {
        return Err(Error::new(Kind::Unavailable, LACKS_KEPT, "the state of a stopped view has not been found"));
    }
    new.note_redefinitions(&old.catalog);
    new.note_views_of_finite_times();
    new.forget_outdated_views();
    super::outdated::check_not_sent(&old.catalog, &new)?;
    crate::copies::note_copies(&old.catalog, &mut new);
    crate::copies::check_new_sinks(&old.catalog, &new)?;
    new.epochs.insert(old.catalog.version, old.since);
    forget_unmentioned_epochs(&mut new);
    new.coverage = coverage(&old.catalog, &new, whole, status);

    let (changes, teams) =
        super::pools::plan(&old.catalog, &mut new, sealed, status, kept, |team| uplink.ask_for_loan(team))?;
    let mut needs_idle: BTreeSet<TeamId> = changes.starting().cloned().collect();
    let gets_view = |team: &&TeamId| {
        new.views.keys().any(|id| new.replicas(*id).iter().any(|it| it.team == **team && it.since == new.version))
    };
    let building = changes.starting().filter(gets_view).cloned().collect();
    // A build goes by one retention throughout, or it could leave out rows that a view covers.
    for (id, table) in &new.tables {
        if old.catalog.tables.get(id).is_some_and(|old| old.retention != table.retention) {
            let reads = |team: &&TeamId| old.catalog.plans.build_in(team).is_some_and(|build| build.reads(*id));
            needs_idle.extend(sealed.building.keys().filter(reads).cloned());
        }
    }
    needs_idle.extend(backfills_of_swapped_views(old, &new, sealed));
    let rules = new.tables.iter().map(|(id, table)| TableRules {
        id: *id,
        retention: if table.key.is_some() { Some(Duration::ZERO) } else { table.retention },
        altered: table.alterations.version,
        watermark_delay: table.watermark.map(|watermark| watermark.delay),
        watermark_idle: table.watermark.and_then(|watermark| watermark.idle),
        resumed: new.resumed.get(id).copied().unwrap_or_default(),
        holds_errors: crate::late::rejecting_table(&new, *id).is_some(),
        has_expiry: table.expiry.is_some(),
        history: table.history,
    });
    Ok(Some(Draft {
        tables: rules.collect(),
        catalog: Block::pack(&new.encode()),
        changes,
        teams,
        needs_idle,
        building,
        new,
    }))
}

/// As [`CatalogChange::new_expiries`].
fn new_expiries(old: &Catalog, new: &Catalog) -> Vec<TableId> {
    let expiring = old.tables.iter().filter(|(_, table)| table.expiry.is_some());
    let changed = expiring.filter(|(id, table)| new.tables.get(id).is_some_and(|new| new.expiry != table.expiry));
    changed.map(|(id, _)| *id).collect()
}

/// The teams that are still backfilling a view which is to take another's name by a change of its schema.
fn backfills_of_swapped_views(old: &Version, new: &Catalog, sealed: &Sealed) -> Vec<TeamId> {
    let is_swapped = |id: &&ViewId| {
        let (before, name) = (old.catalog.views.get(id), &new.views[id].name);
        before.is_some_and(|it| old.catalog.split_name(&it.name).0 != new.split_name(name).0)
            && old.find(name).is_some()
    };
    let replicas = new.views.keys().filter(is_swapped).flat_map(|id| old.catalog.replicas(*id).to_vec());
    replicas.filter(|it| sealed.building.get(&it.team) == Some(&it.since)).map(|it| it.team).collect()
}

fn forget_unmentioned_epochs(catalog: &mut Catalog) {
    let created = catalog.views.values().map(|view| view.created);
    let dropped = catalog.dropped.iter().flat_map(|dropped| [dropped.created, dropped.dropped]);
    let copied = catalog.copies.columns.values().flatten().flatten().copied();
    let mentioned: BTreeSet<_> = created.chain(dropped).chain(copied).collect();
    catalog.epochs.retain(|version, _| mentioned.contains(version));
}

/// Names each table or view that has come to show tokens no rows. It may have got row security without anybody asking.
pub(super) fn row_security_notices(old: &Catalog, new: &Version) -> Vec<String> {
    let is_shut = |catalog: &Catalog, it| catalog.is_protected(it) && !catalog.policies.contains_key(&it);
    let is_newly_shut =
        |name: &&String| new.find(name).is_some_and(|it| is_shut(&new.catalog, it) && !is_shut(old, it));
    let notice = |name| {
        format!(
            "\"{name}\" has row security and no policy, so tokens see none of its rows. \
             Use CREATE POLICY, or ALTER TABLE .. DISABLE ROW LEVEL SECURITY"
        )
    };
    let is_newly_withheld = |(id, view): &(&ViewId, &View)| {
        !old.is_named(Relation::View(**id))
            && new.catalog.is_named(Relation::View(**id))
            && new.catalog.is_withheld(Relation::View(**id))
            && new.catalog.is_read_by_pattern(&view.name)
    };
    let withheld = new.catalog.views.iter().filter(is_newly_withheld).map(|(_, View { name, .. })| {
        format!(
            "\"{name}\" reads a protected relation, so no right with a * reaches it. \
             Use CREATE POLICY, GRANT, or ALTER TABLE .. DISABLE ROW LEVEL SECURITY"
        )
    });
    new.catalog.row_security.keys().filter(is_newly_shut).map(notice).chain(withheld).collect()
}
