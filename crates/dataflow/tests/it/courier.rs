//! A real company's number of views: the 1,200 of `workloads/courier`.

use std::process::Command;
use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::kernel::Strategy;
use freshet_plan::{Catalog, Type, Value};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Sql;

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/courier");
/// The default `--view-cpu-limit`.
const LIMIT: Duration = Duration::from_secs(2);
/// An epoch that touches all views passes tens of thousands of interruption points, so it takes many times the limit.
const STEP: Duration = Duration::from_micros(200);
/// Every key is one of so many, so that all joins find rows.
const KEYS: i64 = 20;
/// It decides the steps of the backfill.
const SEED: u64 = 0;

fn schema_and_views() -> String {
    let views = Command::new("python3").arg("-B").arg(format!("{WORKLOAD}/views.py")).output().unwrap();
    assert!(views.status.success(), "{views:?}");
    std::fs::read_to_string(format!("{WORKLOAD}/schema.sql")).unwrap() + &String::from_utf8(views.stdout).unwrap()
}

/// Sends rows to every table. Those of a keyed table edit the rows that it has.
fn send_rows(local: &mut Local, seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    for (id, table) in local.catalog().tables.clone() {
        let mut value = |ty, number: i64| match ty {
            Type::Bool => Value::Bool(rng.random()),
            Type::Text => Value::Text(format!("C{number}")),
            Type::Float8 => Value::Float((number as f64).to_bits()),
            Type::Numeric { .. } => Value::Numeric(number.into()),
            Type::Timestamp => Value::Int(local.time().0 + rng.random_range(0..600_000_000)),
            _ => Value::Int(number),
        };
        let number = |row: i64, column: i64| 1 + (row * (2 * column + 1) + seed as i64 * column) % KEYS;
        let rows = (0..if table.name == "clock" { 1 } else { KEYS })
            .map(|row| table.columns.iter().zip(0..).map(|(column, at)| value(column.ty, number(row, at))).collect());
        let rows: Vec<Vec<Value>> = rows.collect();
        local.write(id, Operation::Insert, &rows);
    }
}

/// Also covers `edit_during_replan_wedges`. The search for a runaway once took so long that it called for the next search
/// at once, and the epoch never ended.
#[test]
fn replan_wedges() {
    let sql = schema_and_views();
    let (mut replanned, mut control) = (Local::supervised(1, SEED, LIMIT, STEP), Local::new(1, SEED));
    for local in [&mut replanned, &mut control] {
        local.define(&sql);
        local.settle();
        send_rows(local, 0);
        local.seal();
    }

    let begin = |catalog: &mut Catalog| {
        catalog.begin_replan(Strategy::NeverKernel);
        Ok::<_, ()>(())
    };
    let old_nodes = replanned.catalog().graph.nodes.clone();
    replanned.alter(begin).unwrap();
    let new_nodes = replanned.catalog().graph.nodes.keys().filter(|node| !old_nodes.contains_key(node)).count();
    assert!(new_nodes > 500, "the replan builds only {new_nodes} operators");

    // Every dimension row is edited inside the backfill.
    for local in [&mut replanned, &mut control] {
        send_rows(local, 1);
        local.seal();
    }
    assert!(replanned.is_building(), "the backfill has ended too soon");
    replanned.checkpoint();
    let (work, reviews) = replanned.simulated_cpu_time();
    assert!(work > 4 * LIMIT && !reviews.is_zero(), "the epochs took only {work:?}");
    assert!(reviews < work / 4, "reviews took {reviews:?}, and the work {work:?}");

    for local in [&mut replanned, &mut control] {
        local.settle();
        send_rows(local, 2);
        local.seal();
        local.checkpoint();
    }
    assert_eq!(replanned.stopped(), []);
    let views = control.catalog().views.iter().filter(|(_, view)| view.materialized.is_some());
    let views: Vec<_> = views.map(|(id, view)| (Source::View(*id), view.name.clone())).collect();
    assert_eq!(views.len(), 1200);
    for (view, name) in views {
        assert_eq!(replanned.rows(view), control.rows(view), "{name}");
    }
}
