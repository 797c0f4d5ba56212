//! Random histories of writes, DDL and faults. Every view's rows and every epoch's changes must be those of its query,
//! run from scratch over a model of the tables. `FRESHET_SEEDS=from..to` runs other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_dataflow::OneShot;
use freshet_dataflow::local::{Local, Unread};
use freshet_plan::{Relation, Type, Value};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, ViewId};
use freshet_rows::{Batch, Changes, Codec};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::Sql;

const SECOND: i64 = 1_000_000;
const DELAY: i64 = 10 * SECOND;
const TABLES: &str = "
    CREATE TABLE events (at TIMESTAMP, k INT, v INT, WATERMARK FOR at AS at - INTERVAL '10' SECOND);
    CREATE TABLE items (k INT PRIMARY KEY, g INT, v INT)";

/// Each with a view that it reads, if any.
const VIEWS: &[(&str, &str, &str)] = &[
    ("copy", "", "SELECT * FROM items"),
    ("bag", "", "SELECT g FROM items UNION ALL SELECT v FROM events WHERE k < 3 UNION ALL VALUES (7), (7)"),
    ("late", "", "SELECT k, count(*) FROM events_late GROUP BY k"),
    ("total", "", "SELECT count(*) AS n, sum(v) AS s, max(v) AS m FROM events"),
    ("groups", "", "SELECT g, count(*) AS n, min(v) AS low, count(DISTINCT v) AS d FROM items GROUP BY g"),
    ("best", "groups", "SELECT g, n FROM groups ORDER BY n DESC, g LIMIT 2"),
    ("above", "groups", "SELECT k FROM items i JOIN groups USING (g) WHERE i.v > low"),
    ("deep", "above", "SELECT count(*) FROM events WHERE k NOT IN (SELECT k FROM above)"),
    ("lookup", "", "SELECT i.g, sum(e.v) FROM events e LEFT JOIN items i ON i.k = e.k GROUP BY 1"),
    ("lookup_one", "", "SELECT e.v, count(*) FROM events e JOIN items i ON i.k = e.k WHERE i.g = 1 GROUP BY 1"),
    ("lookup_two", "", "SELECT i.v, count(*) FROM events e JOIN items i ON i.k = e.k WHERE i.g = 2 GROUP BY 1"),
    (
        "pairs",
        "",
        "SELECT a.k, count(*) FROM events a JOIN events b
         ON a.k = b.k AND b.at BETWEEN a.at AND a.at + INTERVAL '5' SECOND GROUP BY 1",
    ),
    ("latest", "", "SELECT DISTINCT ON (k) k, v FROM events ORDER BY k, at DESC, v"),
    ("recent", "", "SELECT k, count(*) FROM events WHERE at > now() - INTERVAL '8' SECOND GROUP BY k"),
    ("series", "", "SELECT k, s FROM items, generate_series(1, g) s"),
    ("risky", "", "SELECT k, 100 / (v + g - 12) AS q FROM items"),
    ("risky_reader", "risky", "SELECT max(q) FROM risky"),
    ("risky_total", "", "SELECT 100 / (count(*) - 9) FROM items"),
];

#[derive(Default)]
struct Model {
    events: Vec<(Vec<Value>, i64)>,
    late: Vec<(Vec<Value>, i64)>,
    items: BTreeMap<Value, Vec<Value>>,
    newest: Option<i64>,
    watermark: Option<i64>,
    /// The rows of each complete view at each epoch at which it is not in error.
    views: BTreeMap<ViewId, BTreeMap<Epoch, Changes>>,
    in_error: BTreeSet<(ViewId, Epoch)>,
}

struct History {
    local: Local,
    model: Model,
    rng: SmallRng,
}

impl History {
    fn small(&mut self, below: i64) -> Value {
        if self.rng.random_bool(0.05) { Value::Null } else { Value::Int(self.rng.random_range(0..below)) }
    }

    fn write_events(&mut self) {
        let mut rows = Vec::new();
        for _ in 0..self.rng.random_range(1..8) {
            let at = self.local.time().0 + self.rng.random_range(-14..2) * SECOND;
            let row = vec![Value::Int(at), self.small(8), self.small(10)];
            let model = &mut self.model;
            if Some(at) < model.watermark { &mut model.late } else { &mut model.events }.push((row.clone(), 1));
            model.newest = model.newest.max(Some(at));
            rows.push(row);
        }
        self.local.write(self.local.table("events"), Operation::Insert, &rows);
    }

    fn write_items(&mut self) {
        let (mut rows, delete) = (Vec::new(), self.rng.random_bool(0.3));
        for _ in 0..self.rng.random_range(1..5) {
            let row = vec![Value::Int(self.rng.random_range(0..12)), self.small(4), self.small(10)];
            self.model.items.remove(&row[0]);
            self.model.items.extend((!delete).then(|| (row[0].clone(), row.clone())));
            rows.push(row);
        }
        self.local.write(self.local.table("items"), if delete { Operation::Delete } else { Operation::Insert }, &rows);
    }

    fn alter(&mut self) {
        let exists = |name: &str| self.local.catalog().find(name).is_some();
        let (name, ..) = VIEWS.choose(&mut self.rng).unwrap();
        if exists(name) {
            self.local.define(&format!("DROP MATERIALIZED VIEW {name} CASCADE"));
        } else if !self.local.is_building() {
            let ready = VIEWS.iter().filter(|(name, read, _)| !exists(name) && (read.is_empty() || exists(read)));
            let chosen = ready.filter(|view| view.0 == *name || self.rng.random_bool(0.2));
            let script: String =
                chosen.map(|(name, _, query)| format!("CREATE MATERIALIZED VIEW {name} AS {query};")).collect();
            self.local.define(&script);
        }
    }

    fn seal(&mut self) -> Epoch {
        let (epoch, building, now) = (self.local.seal(), self.local.is_building(), self.local.time());
        let (model, catalog) = (&mut self.model, self.local.catalog());
        model.watermark = model.newest.map(|newest| newest - DELAY);
        model.views.retain(|view, _| catalog.views.contains_key(view));
        let (events, items) = (self.local.table("events"), self.local.table("items"));
        let event_types = [Type::Timestamp, Type::Int4, Type::Int4];
        let item_rows: Vec<_> = model.items.values().map(|row| (row.clone(), 1)).collect();
        let mut sources = vec![
            (Source::Table(events), Batch::from_values(&event_types, &model.events)),
            (Source::Late(events), Batch::from_values(&event_types, &model.late)),
            (Source::Table(items), Batch::from_values(&[Type::Int4; 3], &item_rows)),
        ];
        for (id, view) in &catalog.views {
            let Some(materialized) = view.materialized.as_ref().filter(|_| !building || model.views.contains_key(id))
            else {
                continue;
            };
            let (epochs, codec) = (model.views.entry(*id).or_default(), Codec::rows(&materialized.plan.types));
            let mut query = OneShot::new(&materialized.plan, now);
            sources.iter().for_each(|(source, rows)| query.feed(*source, rows.clone()));
            let has_failed =
                |read: &Relation| matches!(read, Relation::View(read) if model.in_error.contains(&(*read, epoch)));
            match query.finish() {
                Ok(batches) if !view.reads.iter().any(has_failed) => {
                    let mut rows = Changes::default();
                    batches.iter().for_each(|batch| rows.append(&Changes::from_batch(&codec, batch)));
                    sources.push((Source::View(*id), rows.to_batch(&codec)));
                    epochs.insert(epoch, rows.consolidate());
                }
                _ => _ = model.in_error.insert((*id, epoch)),
            }
        }
        epoch
    }

    fn check(&mut self, epoch: Epoch) {
        for (view, epochs) in &self.model.views {
            let name = self.local.catalog().views[view].name.clone();
            let rows = self.local.contents(Source::View(*view), epoch);
            if self.model.in_error.contains(&(*view, epoch)) {
                assert!(
                    matches!(&rows, Err(Unread::Failed(failure)) if failure.code == "division_by_zero"),
                    "{name}: {rows:?}"
                );
            } else {
                assert_eq!(rows.as_ref(), Ok(&epochs[&epoch]), "{name} at {epoch}");
            }
            let (Some(first), Some(last)) = (epochs.keys().next(), epochs.keys().next_back()) else { continue };
            let differences = epochs.iter().zip(epochs.iter().skip(1)).map(|((_, before), (epoch, after))| {
                (*epoch, Changes::net(before.iter().map(|(row, count)| (row, -count)).chain(after.iter())))
            });
            let expected = differences.filter(|(_, changes)| !changes.is_empty()).collect();
            // The changes of the epochs in error must add up with the next good epoch's.
            let mut changes = BTreeMap::<Epoch, Changes>::new();
            for (epoch, rows) in self.local.changes(*view, *first, *last).unwrap() {
                let next_good = epochs.range(epoch..).next().expect("the last is good").0;
                let sum = changes.entry(*next_good).or_default();
                *sum = Changes::net(sum.iter().chain(rows.iter()));
            }
            changes.retain(|_, changes| !changes.is_empty());
            assert_eq!(changes, expected, "the changes of {name}");
        }
    }
}

fn run(seed: u64) {
    let mut history =
        History { local: Local::maybe_spilling(3, seed), model: Model::default(), rng: SmallRng::seed_from_u64(!seed) };
    history.local.define(TABLES);
    for round in 1..=50 {
        if history.rng.random_bool(if round < 10 { 0.6 } else { 0.15 }) {
            history.alter();
        }
        for _ in 0..history.rng.random_range(0..4) {
            if history.rng.random_bool(0.5) { history.write_events() } else { history.write_items() }
        }
        history.local.pass_time(Duration::from_secs(history.rng.random_range(0..2)));
        let epoch = history.seal();
        if history.rng.random_bool(0.5) {
            history.local.shake();
        }
        if round == 50 || history.rng.random_bool(0.1) {
            history.check(epoch);
        }
    }
}

#[test]
fn every_view_is_its_query_at_every_epoch() {
    let seeds = std::env::var("FRESHET_SEEDS").unwrap_or("0..40".into());
    let (from, to) = seeds.split_once("..").expect("a range");
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        println!("seed {seed}");
        run(seed);
    }
}
