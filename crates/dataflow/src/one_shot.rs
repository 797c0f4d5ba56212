//! One query over rows that the caller feeds: an ad-hoc `SELECT`. It is a view that lives for one epoch on one lane,
//! so it can't disagree with a standing one.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_plan::{Catalog, Column, Node, Op, Plan, Table, Task, Type, View};
use freshet_protocol::engine::{Halt, Layout, Step};
use freshet_protocol::results::Source;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Rank, TableId, Timestamp, VNODES, ViewId, Vnode};
use freshet_rows::{Batch, Changes, Codec};
use freshet_scalar::{Code, Error};

use crate::answer;
use crate::circuit::{Port, TOO_MANY_ROWS};
use crate::errors::Cause;
use crate::lane::Lane;
use crate::ledger::Ledger;

/// For the records of one query. Its state takes about as much again.
const BUDGET_BYTES: u64 = 1 << 30;
const RESULT: ViewId = ViewId(0);
const EPOCH: Epoch = Epoch(1);

pub struct OneShot {
    lane: Lane,
    /// Whatever the query reads becomes an append-only table.
    tables: BTreeMap<Source, TableId>,
    codec: Codec,
    progress: Result<(), Halt>,
}

impl OneShot {
    pub fn new(plan: &Plan, now: Timestamp) -> Self {
        let (catalog, tables) = catalog_of(plan);
        let layout = Layout {
            me: Rank(0),
            members: 1,
            owners: vec![Rank(0); VNODES].into(),
            checkpoint: Epoch(0),
            stopped: Vec::new(),
            built: catalog.version,
        };
        let mut lane = Lane::new(BUDGET_BYTES);
        lane.restart(layout, vec![true; VNODES + 1], &[]);
        lane.set_catalog(Arc::new(catalog));
        let progress = lane.open(&Work { epoch: EPOCH, time: now, ..Work::default() }).map(drop);
        Self { lane, tables, codec: Codec::rows(&plan.types), progress }
    }

    /// Adds rows, with positive counts, to a relation that the query reads.
    pub fn feed(&mut self, source: Source, rows: Batch) {
        if let (Ok(()), Some(table)) = (&self.progress, self.tables.get(&source)) {
            self.progress = self.lane.run(EPOCH, |run, _, _| {
                let source = Port { vertex: run.circuit.entrances[table].vertex, index: 0 };
                Ok(rows.chunks().try_for_each(|rows| run.emit(source, &rows))?)
            });
        }
    }

    /// Each distinct row once, with a positive count, in no particular order.
    pub fn finish(mut self) -> Result<Vec<Batch>, Error> {
        self.run_levels().map_err(|halt| match halt {
            Halt::OutOfMemory(_) => Code::LimitExceeded.error(
                "the query needs too much memory for a gateway; make it a materialized view, and select from that",
            ),
            Halt::Broken(failures) if failures.iter().any(|it| it.message == Error::OF_BATCH.message) => {
                Error::OF_BATCH
            }
            Halt::Broken(failures) if failures.iter().any(|it| it.message == TOO_MANY_ROWS.1) => {
                Code::OutOfRange.error(TOO_MANY_ROWS.1)
            }
            Halt::Broken(_) => {
                Code::NotSupported.error("the query is nested too deeply, or met a bug that the gateway has logged")
            }
            Halt::Malformed(reason) => unreachable!("it reads only its own records: {reason}"),
        })?;
        if let Some(Cause { kind, example }) = Ledger::open(&mut self.lane.state, EPOCH).timelines.newest(RESULT) {
            let message = example.map_or_else(|| kind.code.replace('_', " "), |example| example.message);
            return Err(Code::named(&kind.code).expect("an evaluation error").error(message));
        }
        let mut rows = Changes::default();
        answer::scan(
            &mut self.lane.state,
            &self.lane.catalog,
            Source::View(RESULT),
            EPOCH,
            Vnode(0)..Vnode::SHARED,
            &mut rows,
        );
        Ok(rows.batches(&self.codec).collect())
    }

    fn run_levels(&mut self) -> Result<(), Halt> {
        self.progress.clone()?;
        let (mut level, mut payloads) = (0, Vec::new());
        while let Step::Send(next) = self.lane.resume(EPOCH, level, &payloads)? {
            (level, payloads) = (level + 1, next);
        }
        Ok(())
    }
}

fn catalog_of(plan: &Plan) -> (Catalog, BTreeMap<Source, TableId>) {
    let (graph, result) = freshet_sharing::lower(plan);
    let (mut catalog, mut tables) = (Catalog { graph, ..Catalog::default() }, BTreeMap::new());
    for node in catalog.graph.nodes.values_mut() {
        let source = match node.task {
            Task::Op(Op::Table(table)) => Source::Table(table),
            Task::Op(Op::Late(table)) => Source::Late(table),
            Task::Op(Op::View(view)) => Source::View(view),
            _ => continue,
        };
        let unused = TableId(tables.len() as u32);
        let table = *tables.entry(source).or_insert(unused);
        catalog.tables.insert(table, table_of(&node.outputs[0]));
        node.task = Task::Op(Op::Table(table));
    }
    let sink = catalog.graph.nodes.keys().next_back().map(|last| freshet_plan::NodeId(last.0 + 1));
    let node = Node { task: Task::Sink(RESULT), inputs: vec![result], outputs: Vec::new() };
    catalog.graph.nodes.insert(sink.expect("a query has a node"), node);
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
        watermark: None,
        retention: None,
        alterations: Default::default(),
    }
}
