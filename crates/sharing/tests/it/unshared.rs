//! Sharing never changes an answer: each view, among many that come and go, equals its query run by itself.

use std::collections::BTreeMap;

use freshet_dataflow::Streamed;
use freshet_plan::{Op, Plan, Value};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_protocol::{TableId, Timestamp, ViewId};
use freshet_rows::Batch;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::harness::Cluster;
use crate::queries::{TABLES, Writer};

/// `None` for a view that is in error.
type Answer = Option<Vec<(Vec<Value>, i64)>>;

/// `SEEDS=0..1000` runs more.
#[test]
fn shared_answers_equal_unshared_ones() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..6".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let cluster = Cluster::new(seed, &Writer::tables());
        let mut run = Run { seed, cluster, writer: Writer::new(seed), tables: BTreeMap::new() };
        (0..25).for_each(|_| run.epoch());
    }
}

struct Run {
    seed: u64,
    cluster: Cluster,
    writer: Writer,
    tables: BTreeMap<TableId, Vec<Vec<Value>>>,
}

impl Run {
    fn epoch(&mut self) {
        match self.writer.rng.random_range(0..8) {
            0 | 1 if !self.cluster.0.is_building() => self.create(),
            2 | 3 => self.drop(),
            _ => {}
        }
        self.write();
        self.cluster.0.seal();
        self.cluster.0.shake();
        self.check();
    }

    fn create(&mut self) {
        let catalog = self.cluster.catalog();
        let readable = catalog.views.iter().filter(|(_, view)| view.name.starts_with("rows"));
        let (mut readable, mut sql): (Vec<_>, _) =
            (readable.map(|(_, view)| view.name.clone()).collect(), String::new());
        for number in catalog.next_id..catalog.next_id + [1, 2, 4, 30].choose(&mut self.writer.rng).unwrap() {
            if self.writer.rng.random_ratio(1, 4) {
                sql += &format!("CREATE MATERIALIZED VIEW rows{number} AS {};", self.writer.rows(&[]));
                readable.push(format!("rows{number}"));
            } else {
                sql += &format!("CREATE MATERIALIZED VIEW summary{number} AS {};", self.writer.summary(&readable));
            }
        }
        if self.writer.rng.random_ratio(1, 6) {
            let members = self.writer.family().into_iter().enumerate();
            sql.extend(
                members.map(|(n, query)| format!("CREATE MATERIALIZED VIEW family{}_{n} AS {query};", catalog.next_id)),
            );
        }
        self.cluster.define(&sql);
    }

    /// Most often one of the newest views, which may still be under construction.
    fn drop(&mut self) {
        let names: Vec<_> = self.cluster.catalog().views.values().map(|view| view.name.clone()).collect();
        let name = if self.writer.rng.random() { names.last() } else { names.choose(&mut self.writer.rng) };
        name.inspect(|name| self.cluster.define(&format!("DROP MATERIALIZED VIEW {name} CASCADE")));
    }

    fn write(&mut self) {
        for (name, keyed) in TABLES {
            let (ids, most) = match name {
                "near" | "far" => (7, 3),
                // Enough at once for the ways of large chunks.
                "events" if self.writer.rng.random_ratio(1, 20) => (1000, 1000),
                _ => (60, 16),
            };
            let rows: Vec<_> = (0..self.writer.rng.random_range(1..most)).map(|_| self.writer.row(ids)).collect();
            let operation =
                if keyed && self.writer.rng.random_ratio(1, 5) { Operation::Delete } else { Operation::Insert };
            let table = self.tables.entry(self.cluster.table(name)).or_default();
            for row in self.cluster.write(name, operation, &rows.join(";")) {
                table.retain(|old| !keyed || old[0] != row[0]);
                table.extend((operation == Operation::Insert).then_some(row));
            }
        }
    }

    fn check(&mut self) {
        let catalog = self.cluster.catalog().clone();
        let building = catalog.build.as_ref().filter(|_| self.cluster.0.is_building()).map(|build| build.version);
        let mut answers = BTreeMap::new();
        for (id, view) in catalog.views.iter().filter(|(_, view)| Some(view.created) != building) {
            let plan = &view.materialized.as_ref().unwrap().plan;
            let alone = self.alone(plan, &answers);
            let mut shared = self.cluster.0.rows(Source::View(*id)).ok();
            shared.iter_mut().for_each(|rows| rows.sort());
            let explained = || freshet_sharing::explain(&catalog, *id, freshet_sql::describe_operator);
            assert_eq!(shared, alone, "seed {}: {}\n{}", self.seed, view.sql, explained());
            answers.insert(*id, alone);
        }
    }

    fn alone(&self, plan: &Plan, views: &BTreeMap<ViewId, Answer>) -> Answer {
        let (mut unvisited, mut inputs) = (vec![plan], BTreeMap::new());
        while let Some(plan) = unvisited.pop() {
            unvisited.extend(&plan.inputs);
            let (source, rows) = match plan.op {
                Op::Table(table) => {
                    (Source::Table(table), self.tables[&table].iter().map(|row| (row.clone(), 1)).collect())
                }
                Op::View(view) => (Source::View(view), views[&view].clone()?),
                _ => continue,
            };
            inputs.insert(source, Batch::from_values(&plan.types, &rows));
        }
        let answer = |last: Option<Source>| {
            let mut query = Streamed::new(plan, Timestamp(0), last);
            for source in inputs.keys().copied().filter(|source| Some(*source) != last).chain(last) {
                query.feed(source, inputs[&source].clone()).unwrap();
            }
            let mut rows: Vec<_> = query.finish().ok()?.iter().flat_map(Batch::to_values).collect();
            rows.sort();
            Some(rows)
        };
        let stored = answer(None);
        for last in inputs.keys().filter(|_| inputs.len() > 1) {
            assert_eq!(answer(Some(*last)), stored, "seed {}: streaming {last:?} through {plan:?}", self.seed);
        }
        stored
    }
}
