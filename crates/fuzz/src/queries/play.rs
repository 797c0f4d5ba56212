//! Plays a scenario on both systems. PostgreSQL is asked at each seal; Freshet only at the next comparison, so that
//! several epochs are in flight when a fault comes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use freshet_dataflow::local::{Local, Unread};
use freshet_plan::kernel::Strategy;
use freshet_plan::{
    Catalog, Comparison, Expr, ExprKind, Function, JoinKind, Node, Op, Plan, Relation, Task, Type, Value,
};
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, ViewId};
use freshet_rows::Codec;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::oracle::{Expected, Oracle};
use super::parts;
use super::scenario::{Scenario, Step, View};
use crate::campaign::{Tally, catch};
use crate::cells::{self, Row};
use crate::postgres::{Refusal, Session};

/// Each stop replays all epochs since the checkpoint. So a step stops only so many views one by one, and the rest together.
const SINGLE_STOPS_MAX: usize = 8;
/// Of each table, for the queries that are run in parts. No key keeps their joins small.
const ROWS_IN_PARTS_MAX: usize = 24;

pub(super) struct Finding {
    /// Shrinking keeps this the same.
    pub kind: &'static str,
    /// It starts with the name of the view, if one is to blame.
    pub detail: String,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "-- {}: {}", self.kind, self.detail)
    }
}

enum Stop {
    Found(Finding),
    Broken(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Broken(error.into())
    }
}

fn found(kind: &'static str, detail: String) -> Result<(), Stop> {
    Err(Stop::Found(Finding { kind, detail }))
}

pub(super) fn play(scenario: &Scenario, session: &mut Session, tally: &mut Tally) -> anyhow::Result<Option<Finding>> {
    let oracle = Oracle::new(session, &scenario.tables)?;
    let local = Local::maybe_spilling(scenario.members, scenario.seed);
    let mut player = Player { scenario, local, oracle, watches: BTreeMap::new(), written: BTreeMap::new(), tally };
    match catch(|| player.run()) {
        Ok(Ok(())) => Ok(None),
        Ok(Err(Stop::Found(finding))) => Ok(Some(finding)),
        Ok(Err(Stop::Broken(error))) => Err(error),
        Err(panic) => Ok(Some(Finding { kind: "panic", detail: panic })),
    }
}

struct Player<'a> {
    scenario: &'a Scenario,
    local: Local,
    oracle: Oracle<'a>,
    /// The views that are compared. One that reads another has the greater id.
    watches: BTreeMap<ViewId, Watch>,
    written: parts::Written,
    tally: &'a mut Tally,
}

#[derive(Default)]
struct Watch {
    is_built: bool,
    /// Why it is in error at the last sealed epoch.
    failure: Option<Refusal>,
    /// The epochs since the last comparison.
    pending: Vec<(Epoch, Expected)>,
}

impl Player<'_> {
    fn run(&mut self) -> Result<(), Stop> {
        let tables: String = self.scenario.tables.iter().map(|table| format!("{table};")).collect();
        self.local.alter(|catalog| define(catalog, &tables))?;
        for step in &self.scenario.steps {
            match step {
                Step::Write { table, operation, rows } => {
                    let (catalog, name) = (self.local.catalog(), &self.scenario.tables[*table].name);
                    let Some(Relation::Table(id)) = catalog.find(name) else { unreachable!("it was created") };
                    let declared = &catalog.tables[&id];
                    let value = |(cell, column): (&Option<String>, &freshet_plan::Column)| {
                        cell.as_ref().map_or(Ok(Value::Null), |text| freshet_scalar::parse(text, column.ty))
                    };
                    let values = rows.iter().map(|row| row.iter().zip(&declared.columns).map(value).collect());
                    let values: Vec<Vec<Value>> = values.collect::<Result<_, _>>()?;
                    self.local.write(id, *operation, &values);
                    let written = self.written.entry(id).or_default();
                    let room = if *operation == Operation::Insert { ROWS_IN_PARTS_MAX - written.len() } else { 0 };
                    written.extend(values.into_iter().take(room).map(|row| (row, 1)));
                    self.oracle.write(*table, *operation, rows)?;
                }
                Step::Create(views) => self.create(views)?,
                Step::Drop(view) => self.drop(view)?,
                Step::Truncate(table) => self.truncate(*table)?,
                Step::DropTable(table) => self.drop_table(*table)?,
                Step::Stop { views, after_checkpoint } => self.stop(views, *after_checkpoint)?,
                Step::Resume { together } => self.resume(*together)?,
                Step::Seal(minutes) => self.seal(*minutes)?,
                Step::Replan(seed) => self.replan(*seed)?,
                Step::CancelReplan => self.cancel_replan()?,
                Step::Shake => self.local.shake(),
                Step::Compare => self.compare()?,
            }
        }
        self.seal(0)?;
        self.finish_build()?;
        self.compare()?;
        for view in self.watches.keys().map(|id| &self.local.catalog().views[id]) {
            let Some(materialized) = &view.materialized else { continue };
            if let Err(why) = parts::compare(&materialized.plan, &self.written, self.local.time(), self.tally) {
                return found("wrong in parts", format!("{} {why}", view.name));
            }
        }
        Ok(())
    }

    fn finish_build(&mut self) -> Result<(), Stop> {
        while self.local.is_building() {
            self.seal(0)?;
        }
        Ok(())
    }

    /// A view that either system refuses is left out, and so are those that read it.
    fn create(&mut self, views: &[View]) -> Result<(), Stop> {
        self.finish_build()?;
        let has_expired = self.oracle.expire(self.local.time())?;
        self.tally.add("requests for views after rows had expired", has_expired.into());
        let (mut trial, mut script) = (self.local.catalog().clone(), String::new());
        for view in views {
            let their_types = match self.oracle.create(view) {
                Ok(types) => types,
                Err(refusal) => {
                    self.tally.add(format!("queries that PostgreSQL refused: {}", refusal.sqlstate), 1);
                    continue;
                }
            };
            let mut catalog = trial.clone();
            let (outcome, passes) = freshet_sql::noting_passes(|| define(&mut catalog, &view.to_string()));
            if let Err(error) = outcome {
                if error.condition != freshet_sql::Condition::UNSUPPORTED
                    && error.condition != freshet_sql::Condition::TOO_COMPLEX
                {
                    return found("refused", format!("{}: {error}", view.name));
                }
                self.tally.add(
                    format!("queries that Freshet refused: {}", error.message.split(" (in").next().unwrap_or_default()),
                    1,
                );
                self.oracle.drop(&view.name)?;
                continue;
            }
            let (&id, created) = catalog.views.last_key_value().expect("it was created");
            let types: Vec<_> = created.columns.iter().map(|column| cells::short_name(column.ty)).collect();
            if types != their_types {
                return found("wrong types", format!("{} has {types:?}, not {their_types:?}", view.name));
            }
            self.watches.insert(id, Watch::default());
            self.tally.add("queries", u64::from(view.is_materialized));
            for pass in passes.iter().filter(|_| view.is_materialized) {
                self.tally.add(format!("queries changed by the pass {pass}"), 1);
            }
            (trial, script) = (catalog, format!("{script}{view};"));
        }
        let seed = self.scenario.seed;
        self.local.alter(|catalog| {
            catalog.strategy = strategy(seed, catalog.version.0);
            // Nodes that were placed for pools of different sizes meet in one graph.
            let workers = [1, 1, 40, 300][(seed / 3 + catalog.version.0) as usize % 4];
            catalog.pools.teams.pool_workers.insert(freshet_protocol::DEFAULT_POOL.into(), workers);
            define(catalog, &script)
        })?;
        let operators = BTreeSet::from_iter(self.local.catalog().graph.nodes.values().map(|it| operator(&it.task)));
        operators.into_iter().for_each(|name| self.tally.add(format!("plans with the operator {name}"), 1));
        Ok(())
    }

    /// Counts, for each epoch, the operators that only some plans have. That shows whether a campaign has reached them.
    fn count_plans(&mut self) {
        let nodes = &self.local.catalog().graph.nodes;
        let reads_kernel = |node: &Node| matches!(nodes[&node.inputs[0].node].task, Task::Kernel(_));
        let is_join = |stream: freshet_plan::Stream| {
            let input = &nodes[&stream.node];
            let source = if matches!(input.task, Task::Select(_)) { &nodes[&input.inputs[0].node] } else { input };
            matches!(source.task, Task::Op(Op::Join(_)))
        };
        let is_guarded = |test: &Expr| matches!(test.kind, ExprKind::Call(Function::Coalesce, _));
        let epoch = Expr::column(0, Type::Int8);
        let is_coverage = |test: &Expr| matches!(&test.kind, ExprKind::Call(Function::Compare(Comparison::GtEq), sides) if sides[0] == epoch);
        for node in nodes.values() {
            let kind = match &node.task {
                Task::Kernel(kernel) if kernel.lookups.iter().any(|it| it.parent.is_some()) => "kernels with paths",
                Task::Kernel(_) => "kernels without paths",
                Task::Dimension(dimension) if dimension.key_columns == 0 => "sliding windows",
                Task::Dimension(_) if node.outputs.len() > 1 => "shared dimensions",
                Task::Facts(facts) if facts.expiry.is_some() => "facts that expire",
                Task::Partials(members)
                    if members.iter().any(|it| it.filter.iter().any(is_coverage)) && reads_kernel(node) =>
                {
                    "views that cover a part of their facts"
                }
                Task::Op(Op::AsOf(_)) => "as-of joins",
                Task::Op(Op::Nearest(_)) => "searches for the nearest",
                Task::Op(Op::Join(join)) if format!("{:?}", join.condition).contains("period ends") => {
                    "spatial joins with periods"
                }
                Task::Op(Op::Closed(_)) => "windows that close",
                Task::Stamp => "facts with their epochs",
                Task::Op(Op::Join(_)) if node.reason.is_some() => "lookups by a general join",
                Task::Op(Op::Join(join)) if join.kind != JoinKind::Semi && is_join(node.inputs[1]) => {
                    "joins with joined dimensions"
                }
                Task::Op(Op::Join(join)) if join.condition.iter().flat_map(Expr::conjuncts).any(is_guarded) => {
                    "bounds for values that can fail"
                }
                Task::Totals(_) if node.reason.is_some() => "deferred lookups",
                Task::Totals(totals) if totals.only_counted => "distinct values that are only counted",
                Task::Totals(totals) if totals.rankings.len() > 1 => "shared rankings",
                _ => continue,
            };
            self.tally.add(format!("epochs of {kind}"), 1);
        }
    }

    fn replan(&mut self, seed: u64) -> Result<(), Stop> {
        self.finish_build()?;
        let strategy = strategy(self.scenario.seed, seed);
        if strategy == self.local.catalog().strategy {
            return Ok(());
        }
        self.tally.add("replans", 1);
        self.local.alter(|catalog| {
            catalog.begin_replan(strategy);
            Ok(())
        })
    }

    fn cancel_replan(&mut self) -> Result<(), Stop> {
        let Some(version) =
            self.local.catalog().build.as_ref().map(|build| build.version).filter(|_| self.local.is_building())
        else {
            return Ok(());
        };
        let was_replan = self.local.alter(|catalog| Ok::<_, Stop>(catalog.cancel_replan(version)))?;
        self.tally.add("replans that were cancelled", u64::from(was_replan));
        Ok(())
    }

    fn drop(&mut self, name: &str) -> Result<(), Stop> {
        let Some(Relation::View(id)) = self.local.catalog().find(name) else { return Ok(()) };
        self.compare()?;
        let kind = if self.local.catalog().views[&id].materialized.is_some() { "MATERIALIZED VIEW" } else { "VIEW" };
        self.local.alter(|catalog| define(catalog, &format!("DROP {kind} {name} CASCADE")))?;
        self.watches.retain(|id, _| self.local.catalog().views.contains_key(id));
        Ok(self.oracle.drop(name)?)
    }

    /// As a gateway does it: the new table and views are built beside the old ones, and then take their names.
    fn truncate(&mut self, table: usize) -> Result<(), Stop> {
        self.finish_build()?;
        self.compare()?;
        let name = |id: &ViewId| self.local.catalog().views[id].name.clone();
        let watched: Vec<String> = self.watches.keys().map(name).collect();
        let statements = freshet_sql::parse(&format!("TRUNCATE {}", self.scenario.tables[table].name))?;
        self.local.alter(|catalog| freshet_sql::define_or_stage(catalog, &statements))?;
        if !self.local.catalog().pending.is_empty() {
            self.seal(0)?;
            self.finish_build()?;
            self.compare()?;
            self.local.alter(freshet_sql::swap)?;
            self.tally.add("tables that were truncated under views", 1);
        }
        let views = self.local.catalog().views.iter().filter(|(_, view)| watched.contains(&view.name));
        self.watches = views.map(|(id, _)| (*id, Watch::default())).collect();
        Ok(self.oracle.truncate(table)?)
    }

    fn drop_table(&mut self, position: usize) -> Result<(), Stop> {
        self.compare()?;
        let (table, before) = (&self.scenario.tables[position], self.local.catalog().views.clone());
        self.local.alter(|catalog| define(catalog, &format!("DROP TABLE {} CASCADE", table.name)))?;
        self.local.alter(|catalog| define(catalog, &table.to_string()))?;
        let views = &self.local.catalog().views;
        self.watches.retain(|id, _| views.contains_key(id));
        self.tally.add("tables that were dropped beside views", u64::from(!views.is_empty()));
        before
            .iter()
            .filter(|(id, _)| !views.contains_key(id))
            .try_for_each(|(_, view)| self.oracle.drop(&view.name))?;
        Ok(self.oracle.truncate(position)?)
    }

    fn stop(&mut self, names: &[String], after_checkpoint: bool) -> Result<(), Stop> {
        // So that the joins which are narrowed delete the rows that they no longer want.
        self.local.fill_disks();
        self.compare()?;
        if after_checkpoint {
            self.local.checkpoint();
        }
        let (singles, rest) = names.split_at(names.len().min(SINGLE_STOPS_MAX));
        for names in singles.chunks(1).chain([rest]) {
            let (catalog, stopped) = (self.local.catalog(), self.local.stops().views);
            let failures = Vec::from_iter(names.iter().filter_map(|name| {
                let Relation::View(id) = catalog.find(name)? else { return None };
                let is_running = catalog.views[&id].materialized.is_some() && !stopped.contains_key(&id);
                is_running.then(|| Failure::out_of_memory(id))
            }));
            if !failures.is_empty() {
                self.local.stop_together(failures);
            }
        }
        // A kernel is narrowed only if a worker asks for that.
        let views = self.local.catalog().views.iter().filter(|(_, view)| view.materialized.is_some());
        let requests = views.map(|(id, _)| id.narrowing()).filter(|it| !self.local.stopped().contains(it));
        let requests = Vec::from_iter(requests.map(Failure::out_of_memory));
        if names.len() % 2 == 1 && !requests.is_empty() {
            self.local.stop_together(requests);
        }
        Ok(())
    }

    fn resume(&mut self, together: bool) -> Result<(), Stop> {
        self.finish_build()?;
        self.compare()?;
        let (stops, before) = (self.local.stops(), self.local.catalog().views.clone());
        let names = stops.views.keys().map(|id| &before[id].name);
        let mut statements: Vec<_> = names.map(|name| format!("ALTER MATERIALIZED VIEW {name} RESUME;")).collect();
        if statements.is_empty() {
            return Ok(());
        }
        let define =
            |catalog: &mut _, sql: &str| freshet_sql::define_request(catalog, &freshet_sql::parse(sql)?, &stops);
        let is_all = together && self.local.can_resume(|catalog| define(catalog, &statements.concat()));
        let sql: String = statements.drain(..if is_all { statements.len() } else { 1 }).collect();
        self.local.alter(|catalog| define(catalog, &sql))?;
        let catalog = self.local.catalog();
        let seeds = catalog.build.iter().flat_map(|build| &build.seeds);
        self.tally.add("views that were restored", seeds.map(|seed| seed.views.len() as u64).sum());
        for (id, view) in before.iter().filter(|(id, _)| !catalog.views.contains_key(id)) {
            let Some(Relation::View(renewed)) = catalog.find(&view.name) else { unreachable!("it has kept its name") };
            self.watches.remove(id).and_then(|_| self.watches.insert(renewed, Watch::default()));
        }
        if statements.is_empty() { Ok(()) } else { self.resume(together) }
    }

    fn seal(&mut self, minutes: u64) -> Result<(), Stop> {
        self.local.pass_time(Duration::from_secs(60 * minutes));
        let epoch = self.local.seal();
        self.count_plans();
        self.oracle.seal(self.local.time())?;
        let stopped = self.local.stops().views;
        for id in self.watches.keys().copied().filter(|id| !stopped.contains_key(id)).collect::<Vec<_>>() {
            let view = &self.local.catalog().views[&id];
            let Some(materialized) = &view.materialized else { continue };
            // A view that is named, but that the plan has no need of, may fail its reader or not.
            let (named, planned) = (named_views(self.local.catalog(), id), planned_views(&materialized.plan));
            let failure = |input| self.watches.get(input).map(|watch| watch.failure.clone());
            let inherited = planned.iter().find_map(|input| failure(input)?);
            if named.iter().any(|input| failure(input).is_none_or(|failure| failure.is_some() && inherited.is_none())) {
                self.watches.remove(&id);
                continue;
            }
            let watch = self.watches.get_mut(&id).expect("it was listed");
            watch.is_built |= !self.local.is_building();
            if !watch.is_built {
                continue;
            }
            match inherited.map_or_else(|| self.oracle.read(&view.name), |known| Ok(Expected::Failure(known))) {
                Ok(expected) => {
                    let failure = if let Expected::Failure(failure) = &expected { Some(failure.clone()) } else { None };
                    self.tally.add("views that healed", u64::from(watch.failure.is_some() && failure.is_none()));
                    watch.failure = failure;
                    watch.pending.push((epoch, expected));
                }
                Err(refusal) => {
                    self.tally.add(format!("queries that PostgreSQL could not run: {}", refusal.sqlstate), 1);
                    self.watches.remove(&id);
                }
            }
        }
        Ok(())
    }

    fn compare(&mut self) -> Result<(), Stop> {
        let pending = self.watches.iter_mut().map(|(id, watch)| (*id, std::mem::take(&mut watch.pending)));
        for (id, epochs) in pending.collect::<Vec<_>>() {
            epochs.iter().try_for_each(|(epoch, expected)| self.compare_epoch(id, *epoch, expected))?;
            if !epochs.is_empty() {
                // This checks that the view's deltas add up to its rows.
                let _ = self.local.rows(Source::View(id));
            }
        }
        Ok(())
    }

    fn compare_epoch(&mut self, id: ViewId, epoch: Epoch, expected: &Expected) -> Result<(), Stop> {
        let contents = self.local.contents(Source::View(id), epoch);
        let view = &self.local.catalog().views[&id];
        let place = format!("{} at epoch {epoch}", view.name);
        let (changes, expected) = match (contents, expected) {
            (Ok(changes), Expected::Rows(expected)) => (changes, expected),
            (Ok(_), Expected::Failure(refusal)) => return found("missed failure", format!("{place}: {refusal}")),
            // Times are also subtracted where SQL does not say on which rows that is done.
            (Err(Unread::Failed(failure)), Expected::Rows(_)) if !failure.message.contains("infinite") => {
                return found("spurious failure", format!("{place}: {}", failure.message));
            }
            (Err(unread), _) => {
                self.tally.add(
                    if unread == Unread::TooOld { "answers no longer retained" } else { "answers compared: failures" },
                    1,
                );
                return Ok(());
            }
        };
        self.tally.add(if expected.is_empty() { "answers compared: empty" } else { "answers compared: with rows" }, 1);
        let types: Vec<Type> = view.columns.iter().map(|column| column.ty).collect();
        let (codec, types) = (Codec::rows(&types), types[..freshet_plan::visible(&view.columns).len()].to_vec());
        let copies = |(row, count)| vec![cells::printed(&codec.values(row)[..types.len()], &types); count as usize];
        let rows: Vec<Row> = changes.iter().flat_map(copies).collect();

        let [extra, missing] = cells::difference([&rows, expected], &types)
            .map(|rows| rows.iter().take(8).map(cells::show).collect::<Vec<_>>().join(" "));
        if !(extra.is_empty() && missing.is_empty()) {
            return found("wrong rows", format!("{place} has too many of [{extra}] and too few of [{missing}]"));
        }
        if let Some(key) = view.materialized.as_ref().and_then(|materialized| materialized.key.as_ref()) {
            let keys: BTreeSet<Vec<_>> =
                rows.iter().map(|row| key.iter().map(|&column| &row[column]).collect()).collect();
            if keys.len() < rows.len() {
                return found("wrong key", format!("{place} has rows that the columns {key:?} do not tell apart"));
            }
        }
        Ok(())
    }
}

fn operator(task: &Task) -> String {
    let described = match task {
        Task::Op(Op::Join(join)) => return format!("{:?} Join", join.kind),
        Task::Op(op) => format!("{op:?}"),
        _ => format!("{task:?}"),
    };
    described.chars().take_while(char::is_ascii_alphabetic).collect()
}

/// A fifth of all scenarios have each strategy. The rest change it from one request to the next, so that older views move
/// between kernels and general operators.
fn strategy(seed: u64, occasion: u64) -> Strategy {
    const STRATEGIES: [Strategy; 3] = [Strategy::Cheapest, Strategy::AlwaysKernel, Strategy::NeverKernel];
    let draw = |seed: u64, choices| SmallRng::seed_from_u64(seed.rotate_left(17)).random_range(0..choices);
    STRATEGIES.get(draw(!seed, 5)).copied().unwrap_or_else(|| STRATEGIES[draw(seed ^ occasion << 32, 3)])
}

/// Those that its SQL names, directly or through others.
fn named_views(catalog: &Catalog, view: ViewId) -> Vec<ViewId> {
    let named = catalog.views[&view].reads.iter().flat_map(|read| match read {
        Relation::View(id) => [vec![*id], named_views(catalog, *id)].concat(),
        Relation::Table(_) => Vec::new(),
    });
    named.collect()
}

fn planned_views(plan: &Plan) -> Vec<ViewId> {
    if let Op::View(id) = plan.op { vec![id] } else { plan.inputs.iter().flat_map(planned_views).collect() }
}

fn define(catalog: &mut Catalog, sql: &str) -> freshet_sql::Result<()> {
    freshet_sql::define(catalog, &freshet_sql::parse(sql)?).map(drop)
}
