//! One query over rows that the caller feeds: an ad-hoc `SELECT`. It is a view that lives for one epoch on one lane,
//! so it can't disagree with a standing one. A live query that aggregates is the same, for any number of epochs.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_plan::{Column, Node, Op, Plan, Table, Task, TeamCatalog, Type, View};
use freshet_protocol::engine::{Halt, Layout};
use freshet_protocol::results::{Source, ViewError};
use freshet_protocol::step::Step;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Rank, TableId, Timestamp, VNODES, ViewId, ViewSet, Vnode};
use freshet_rows::{Batch, Changes, Codec};
use freshet_scalar::{Code, Error};

use crate::answer;
use crate::blame::Probe;
use crate::circuit::{Port, TOO_MANY_ROWS};
use crate::errors::Cause;
use crate::history::Logged;
use crate::lane::Lane;
use crate::ledger::Ledger;
use crate::run::{NO_POOL, StageInput};

/// For the records of one query. Its state takes about as much again.
const BUDGET_BYTES: u64 = 1 << 30;
const RESULT: ViewId = ViewId(0);
const FIRST_EPOCH: Epoch = Epoch(1);
/// What a lane holds before it has any rows, mostly in arrays with an element for each vnode.
const LANE_BYTES: usize = 128 << 10;

pub struct OneShot {
    lane: Lane,
    probe: Arc<Probe>,
    epoch: Epoch,
    /// Whatever the query reads becomes an append-only table.
    tables: BTreeMap<Source, TableId>,
    codec: Codec,
    progress: Result<(), Halt>,
}

impl OneShot {
    pub fn new(plan: &Plan, now: Timestamp) -> Self {
        let (catalog, tables) = catalog_of(plan);
        Self::start(catalog, tables, plan, now)
    }

    fn start(catalog: TeamCatalog, tables: BTreeMap<Source, TableId>, plan: &Plan, now: Timestamp) -> Self {
        let layout = Layout {
            me: Rank(0),
            members: 1,
            owners: vec![Rank(0); VNODES].into(),
            checkpoint: Step::default(),
            stopped_since: Default::default(),
            stopped: Vec::new(),
            stopped_tables: Vec::new(),
            is_frugal: false,
            forked_for: Vec::new(),
            built: catalog.version,
        };
        let mut lane = Lane::new(BUDGET_BYTES);
        lane.restart(layout, (0, 1), &[]);
        lane.set_catalog(Arc::new(catalog));
        let progress = lane
            .begin(&Work { epoch: FIRST_EPOCH, time: now, ..Work::default() }, Step::first_of(FIRST_EPOCH))
            .map(drop);
        Self { lane, probe: Arc::default(), epoch: FIRST_EPOCH, tables, codec: Codec::rows(&plan.types), progress }
    }

    /// Adds rows, with positive counts, to a relation that the query reads.
    pub fn feed(&mut self, source: Source, rows: Batch) {
        if let (Ok(()), Some(table)) = (&self.progress, self.tables.get(&source)) {
            self.progress = self.lane.run(self.epoch, &self.probe, NO_POOL, |run, _| {
                let source = Port { vertex: run.circuit.entrances[table].vertex, index: 0 };
                Ok(rows.chunks().try_for_each(|rows| run.emit(source, &rows))?)
            });
        }
    }

    /// Each distinct row once, with a positive count, in no particular order.
    pub fn finish(mut self) -> Result<Vec<Batch>, Error> {
        self.close_epoch()?;
        if let Some(Cause { kind, example }) = self.cause() {
            let message = example.map_or_else(|| kind.code.replace('_', " "), |example| example.message);
            return Err(Code::named(&kind.code).expect("an evaluation error").error(message));
        }
        Ok(self.rows().batches(&self.codec).collect())
    }

    fn cause(&mut self) -> Option<Cause> {
        Ledger::open(&mut self.lane.state, self.epoch).timelines.newest(RESULT)
    }

    fn rows(&mut self) -> Changes {
        let mut rows = Changes::default();
        answer::scan(
            &mut self.lane.state,
            crate::circuit::node_of(&self.lane.catalog, Source::View(RESULT)),
            Source::View(RESULT),
            self.epoch,
            Vnode(0)..Vnode::SHARED,
            |row, count| rows.push(row, count),
        );
        rows
    }

    fn close_epoch(&mut self) -> Result<(), Error> {
        self.run_stages().map_err(|halt| match halt {
            Halt::Costly(_) | Halt::OutOfMemory(_) => Code::LimitExceeded.error(
                "the query needs too much memory for a gateway; make it a materialized view, and select from that",
            ),
            Halt::Broken(failures) if failures.iter().any(|it| it.message == Error::OF_BATCH.message) => {
                Error::OF_BATCH
            }
            Halt::Broken(failures) if failures.iter().any(|it| it.message == TOO_MANY_ROWS.1) => {
                Code::OutOfRange.error(TOO_MANY_ROWS.1)
            }
            Halt::Broken(_) | Halt::BrokenTable(_) | Halt::Interrupted => {
                Code::NotSupported.error("the query is nested too deeply, or met a bug that the gateway has logged")
            }
            Halt::Malformed(reason) => unreachable!("it reads only its own records: {reason}"),
        })
    }

    fn run_stages(&mut self) -> Result<(), Halt> {
        self.progress.clone()?;
        let mut payloads = Vec::new();
        // This flushes what was fed.
        self.lane.call(self.epoch, &self.probe, NO_POOL, Vec::new())?;
        for stage in 0..=self.lane.circuit.depth() {
            payloads =
                self.lane.run_stage(self.epoch, stage, StageInput::Payloads(payloads), &self.probe)?.payloads.concat();
        }
        Ok(())
    }
}

/// One query over one relation whose rows come and go.
pub struct Incremental {
    query: OneShot,
    is_first: bool,
    source: Source,
    input: Codec,
}

impl Incremental {
    /// `columns` are those of `source`.
    pub fn new(plan: &Plan, source: Source, columns: &[Column], now: Timestamp) -> Self {
        let (mut catalog, tables) = catalog_of(plan);
        for table in catalog.tables.values_mut() {
            // Operators expect retractions of a keyed table. Its changes are fed past it, so the key is of no account.
            table.key = Some(Vec::new());
            table.columns = columns.to_vec();
        }
        let types: Vec<Type> = columns.iter().map(|column| column.ty).collect();
        Self { query: OneShot::start(catalog, tables, plan, now), is_first: true, source, input: Codec::rows(&types) }
    }

    /// Runs one epoch, and returns the result's changes. The first is at the time given to [`Incremental::new`].
    pub fn step(&mut self, changes: &Changes, now: Timestamp) -> Result<Changes, Error> {
        let query = &mut self.query;
        let is_first = std::mem::take(&mut self.is_first);
        if !is_first {
            query.epoch = query.epoch.next();
            query.progress = query
                .lane
                .begin(&Work { epoch: query.epoch, time: now, ..Work::default() }, Step::first_of(query.epoch))
                .map(drop);
        }
        for batch in changes.batches(&self.input) {
            query.feed(self.source, batch);
        }
        query.close_epoch()?;
        let (epoch, lane) = (query.epoch, &mut query.lane);
        let parts = lane.history.changes(&ViewSet::from_iter([RESULT]), Epoch(epoch.0 - 1), epoch);
        let parts = parts.and_then(|parts| Logged::copy_all(&parts)).expect("the last epoch's changes are kept");
        let changes = Changes::net(parts.iter().flat_map(|part| Changes::read(&part.rows)));
        lane.history.clear();
        lane.forget(epoch.into());
        Ok(if is_first { query.rows() } else { changes })
    }

    /// The result, with each row once.
    pub fn rows(&mut self) -> Changes {
        self.query.rows()
    }

    /// The error that the query is in.
    pub fn error(&mut self) -> Option<ViewError> {
        self.query.cause().map(Into::into)
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        LANE_BYTES + self.query.lane.state.footprints().map(|(_, bytes)| bytes as usize).sum::<usize>()
    }
}

fn catalog_of(plan: &Plan) -> (TeamCatalog, BTreeMap<Source, TableId>) {
    let (graph, result) = freshet_sharing::lower(plan);
    let (mut catalog, mut tables) = (TeamCatalog { graph, ..TeamCatalog::default() }, BTreeMap::new());
    for node in catalog.graph.nodes.values_mut() {
        let source = match node.task {
            Task::Op(Op::Table(table)) => Source::Table(table),
            Task::Op(Op::Late(table)) => Source::Late(table),
            Task::Op(Op::View(view)) => Source::View(view),
            _ => continue,
        };
        // Tables and views are numbered together, and the result is the first.
        let unused = TableId(RESULT.0 + 1 + tables.len() as u32);
        let table = *tables.entry(source).or_insert(unused);
        catalog.definitions.tables.insert(table, table_of(&node.outputs[0]));
        Arc::make_mut(node).task = Task::Op(Op::Table(table));
    }
    let sink = catalog.graph.nodes.keys().next_back().map(|last| freshet_plan::NodeId(last.0 + 1));
    let node = Node { task: Task::Sink(RESULT), inputs: vec![result], outputs: Vec::new(), reason: None };
    catalog.graph.nodes.insert(sink.expect("a query has a node"), node.into());
    let (name, sql, definition, columns, reads, created) = Default::default();
    catalog
        .views
        .insert(RESULT, View { name, sql, definition, columns, reads, created, materialized: None, index: None });
    (catalog, tables)
}

fn table_of(types: &[Type]) -> Table {
    let columns = types.iter().map(|ty| Column { name: String::new(), ty: *ty }).collect();
    Table {
        name: String::new(),
        columns,
        key: None,
        required: Vec::new(),
        declared: Default::default(),
        whole_names: Default::default(),
        watermark: None,
        retention: None,
        expiry: None,
        history: None,
        timestamp_unit: None,
        replaces_rows: false,
        version_column: None,
        constraints: Default::default(),
        alterations: Default::default(),
    }
}
