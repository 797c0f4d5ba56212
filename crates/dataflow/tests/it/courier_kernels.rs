//! All 1,200 of Courier's views against the plan without kernels, at every epoch, under rollbacks, moves and crashes.
//!
//! The events are the workload's own. Its edits change only a few columns, so others are added that change any column of a
//! dimension, or delete the row. `FRESHET_COURIER_SEED=N` draws other events, faults and sizes, and another 640 of the views.

use std::collections::BTreeMap;
use std::fs::{File, read_to_string};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use freshet_dataflow::local::{Crews, Local};
use freshet_plan::kernel::Strategy;
use freshet_plan::{Table, Task, Type};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation::{self, Delete, Insert};
use freshet_protocol::{Epoch, TableId, ViewId};
use freshet_rows::{Batch, data_type, value_at};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rand::prelude::*;

use crate::Sql;
use crate::kernel::with_strategy;

const GENERATE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/courier/generate");
/// The rows that the keyed tables begin with, in a business as small as these.
const LOADED_ROWS: u64 = 37_900;
/// The time of the generator's first event.
const OPENING_MICROS: i64 = 1_772_836_200_000_000;
/// Every reader of a kernel pays for each chunk, so smaller ones would take too long.
const LEAST_SIZE: usize = 32;

/// How the workload is generated and run.
struct Form {
    flags: &'static [&'static str],
    /// Events in a second of the run.
    rate: u64,
    epochs: u64,
    epoch_events: u64,
    /// The views are created in so many parts, an epoch apart. All but the first are backfilled.
    parts: usize,
}

const PLAIN: Form = Form { flags: &[], rate: 1000, epochs: 24, epoch_events: 700, parts: 1 };

#[test]
fn as_it_stands() {
    compare(0, &PLAIN, |seed| Local::new(2, seed));
}

#[test]
fn with_every_lookup_in_a_kernel() {
    compare(1, &PLAIN, |seed| with_strategy(Local::new(2, seed), Strategy::AlwaysKernel));
}

#[test]
fn in_tiny_steps() {
    compare(2, &Form { epochs: 12, ..PLAIN }, |seed| Local::new(2, seed).in_tiny_steps());
}

/// No result may depend on how a stage is cut into tasks, or on their order.
#[test]
fn in_a_drawn_schedule() {
    compare(6, &Form { epochs: 12, parts: 2, ..PLAIN }, |seed| Local::new(2, seed).with_crews(Crews::Drawn));
}

#[test]
fn on_threads_that_share_the_lanes() {
    compare(7, &Form { epochs: 12, ..PLAIN }, |seed| Local::new(2, seed).with_crews(Crews::Threads));
}

#[test]
fn in_tiny_steps_on_threads_that_share_the_lanes() {
    compare(8, &Form { epochs: 6, ..PLAIN }, |seed| Local::new(2, seed).with_crews(Crews::Threads).in_tiny_steps());
}

#[test]
fn spilled() {
    compare(3, &Form { epochs: 12, ..PLAIN }, |seed| Local::spilling(2, seed));
}

/// The run is longer than the windows of five minutes, and than an order's life.
#[test]
fn for_ever() {
    compare(4, &Form { flags: &["--forever"], rate: 40, ..PLAIN }, |seed| Local::new(2, seed));
}

#[test]
fn created_in_parts_over_a_retention() {
    compare(5, &Form { flags: &["--retention", "1 day"], epochs: 12, parts: 4, ..PLAIN }, |seed| Local::new(2, seed));
}

fn compare(number: u64, form: &Form, start: impl Fn(u64) -> Local) {
    let base: u64 = std::env::var("FRESHET_COURIER_SEED").map_or(0, |seed| seed.parse().expect("a seed is a number"));
    let seed = 10 * base + number;
    let (workload, mut rng) = (Workload::generate(form, seed, base + 1), SmallRng::seed_from_u64(seed));
    let (mut tested, mut control) = (start(seed), with_strategy(Local::new(1, 0), Strategy::NeverKernel));
    tested = tested.strict(LEAST_SIZE);
    let statements = Vec::from_iter(workload.views.lines());
    let mut parts = statements.chunks(statements.len().div_ceil(form.parts)).map(|part| part.join("\n"));

    [&mut tested, &mut control].into_iter().for_each(|local| local.define(&workload.schema));
    let shift = tested.time().0 - OPENING_MICROS - (LOADED_ROWS * 1_000_000 / form.rate) as i64;
    let mut events = Events::read(workload.folder.path(), &tested, shift);
    let mut compared = Comparison::default();
    for round in 0..=form.epochs {
        let (sql, writes) = (parts.next(), events.take(LOADED_ROWS + round * form.epoch_events, &mut rng));
        for local in [&mut tested, &mut control] {
            sql.iter().for_each(|sql| local.define(sql));
            writes.iter().for_each(|(table, operation, columns)| local.write_columns(*table, *operation, columns));
            local.pass_time(Duration::from_micros(form.epoch_events * 1_000_000 / form.rate));
        }
        compared.epochs.push([&mut tested, &mut control].map(Local::settle));
        // A fault strikes while one or more epochs are under way.
        if sql.is_some() || round == form.epochs || rng.random_bool(0.6) {
            tested.shake();
            compared.catch_up(&mut tested, &mut control, &format!("round {round} of seed {seed}"));
        }
    }

    let has_kernel = |it: &Local| it.catalog().graph.nodes.values().any(|node| matches!(node.task, Task::Kernel(_)));
    assert_eq!([&tested, &control].map(has_kernel), [true, false]);
    assert_eq!(compared.changes.len(), 1200);
    let idle = compared.changes.values().filter(|epochs| **epochs == 0).count();
    // Some views are of rare events, such as a card that several customers use.
    assert!(idle < 300, "{idle} views have never changed");
    println!(
        "seed {seed}: {} changes of {} views were compared",
        compared.changes.values().sum::<usize>(),
        1200 - idle
    );
}

#[derive(Default)]
struct Comparison {
    /// The last epoch that was compared, and those sealed since. The two clusters number them differently, as their backfills differ.
    epochs: Vec<[Epoch; 2]>,
    /// For each view, in how many of the compared epochs it has changed.
    changes: BTreeMap<ViewId, usize>,
}

impl Comparison {
    /// Compares each view's rows at the newest epoch, and the changes that have led there.
    fn catch_up(&mut self, tested: &mut Local, control: &mut Local, place: &str) {
        let views = control.catalog().views.iter().filter(|(_, view)| view.materialized.is_some());
        for (view, name) in Vec::from_iter(views.map(|(id, view)| (*id, view.name.clone()))) {
            let [found, expected] = [&mut *tested, &mut *control].map(|local| local.rows(Source::View(view)));
            assert!(expected.is_ok() && found == expected, "{name} in {place}:\n{found:?}\nis not\n{expected:?}");
            let Some(changed) = self.changes.get_mut(&view) else {
                self.changes.insert(view, 0);
                continue;
            };
            for pair in self.epochs.windows(2) {
                let [found, expected] = [(&mut *tested, 0), (&mut *control, 1)].map(|(local, side)| {
                    let epochs = local.changes(view, pair[0][side], pair[1][side]).expect("they are recent");
                    Vec::from_iter(epochs.into_values())
                });
                assert!(found == expected, "{name} has other changes in epoch {}, before {place}", pair[1][0]);
                *changed += found.len();
            }
        }
        self.epochs.drain(..self.epochs.len() - 1);
        control.checkpoint();
    }
}

struct Workload {
    folder: tempfile::TempDir,
    schema: String,
    views: String,
}

impl Workload {
    fn generate(form: &Form, seed: u64, views_seed: u64) -> Workload {
        // The generator installs its packages when it first runs.
        static TURN: Mutex<()> = Mutex::new(());
        let (folder, events) = (tempfile::tempdir().unwrap(), LOADED_ROWS + form.epochs * form.epoch_events);
        let numbers = [("seed", seed), ("views-seed", views_seed), ("events", events), ("rate", form.rate)];
        let mut command = Command::new(GENERATE);
        command.args(numbers.map(|(flag, number)| format!("--{flag}={number}"))).args(form.flags);
        let output = TURN.lock().map(|_turn| command.arg("--out").arg(folder.path()).output()).unwrap().unwrap();
        assert!(output.status.success(), "{output:?}");
        let [schema, views] = ["schema.sql", "views.sql"].map(|file| read_to_string(folder.path().join(file)).unwrap());
        Workload { folder, schema, views }
    }
}

/// All of a table's rows, in the order of their sequence numbers.
struct TableEvents {
    table: Table,
    numbers: Vec<i64>,
    columns: Vec<ArrayRef>,
    sent: usize,
}

struct Events(BTreeMap<TableId, TableEvents>);

impl Events {
    /// Adds `shift` microseconds to all times.
    fn read(folder: &Path, local: &Local, shift: i64) -> Events {
        let read = |(id, table): (&TableId, &Table)| {
            let files = std::fs::read_dir(folder.join("data").join(&table.name)).unwrap();
            let open = |file| ParquetRecordBatchReaderBuilder::try_new(File::open(file).unwrap()).unwrap().build();
            let batches: Vec<RecordBatch> =
                files.flat_map(|file| open(file.unwrap().path()).unwrap()).map(Result::unwrap).collect();
            let rows = concat_batches(&batches[0].schema(), &batches).unwrap();
            let column = |column: &freshet_plan::Column| -> ArrayRef {
                let values = cast(&rows[&column.name], &data_type(column.ty)).unwrap();
                if column.ty != Type::Timestamp {
                    return values;
                }
                let times = values.as_primitive::<TimestampMicrosecondType>();
                Arc::new(times.unary::<_, TimestampMicrosecondType>(|time| time + shift))
            };
            let numbers = rows["_seq"].as_primitive::<Int64Type>().values().to_vec();
            (
                *id,
                TableEvents {
                    table: table.clone(),
                    numbers,
                    columns: table.columns.iter().map(column).collect(),
                    sent: 0,
                },
            )
        };
        Events(local.catalog().tables.iter().map(read).collect())
    }

    /// The writes of an epoch that ends before this sequence number.
    fn take(&mut self, end: u64, rng: &mut SmallRng) -> Vec<(TableId, Operation, Vec<ArrayRef>)> {
        let mut writes = Vec::new();
        for (id, events) in &mut self.0 {
            let (start, end) = (events.sent, events.numbers.partition_point(|number| *number < end as i64));
            events.sent = end;
            writes.push((*id, Insert, events.columns.iter().map(|column| column.slice(start, end - start)).collect()));
            if start > 0 && events.table.name != "clock" {
                writes.extend(events.edits(rng).into_iter().map(|(operation, columns)| (*id, operation, columns)));
            }
        }
        writes
    }
}

impl TableEvents {
    /// Some rows that were sent lately, each with one value of another row, or to be deleted. Those are the rows that facts reach.
    fn edits(&self, rng: &mut SmallRng) -> Vec<(Operation, Vec<ArrayRef>)> {
        let Some(key) = &self.table.key else { return Vec::new() };
        let types = Vec::from_iter(self.table.columns.iter().map(|column| column.ty));
        let edit = |_| {
            let age = (self.sent as f64).powf(rng.random()) as usize;
            let mut row = Vec::from_iter(self.columns.iter().map(|column| value_at(column, self.sent - age)));
            let edited = (0..row.len()).filter(|column| !key.contains(column)).choose(rng).unwrap();
            row[edited] = value_at(&self.columns[edited], rng.random_range(0..self.sent));
            (if rng.random_bool(0.1) { Delete } else { Insert }, Batch::from_values(&types, &[(row, 1)]).columns)
        };
        (0..8).map(edit).collect()
    }
}
