//! A shared join that fills the disk costs only the views that want its rows.

use freshet_dataflow::local::Local;
use freshet_plan::Value;
use freshet_protocol::ViewId;
use freshet_protocol::engine::Engine;
use freshet_protocol::results::Failure;
use freshet_protocol::work::Operation;

use crate::Sql;

/// The views `first` and `second` share a join of 10,000 rows, and have these conditions.
fn sharing(join: &str, conditions: [&str; 2]) -> Local {
    let mut local = Local::spilling(1, 0);
    local.define("CREATE TABLE a (id BIGINT, x BIGINT, body TEXT); CREATE TABLE b (id BIGINT, y BIGINT)");
    let view = |name, condition| {
        format!(
            "CREATE MATERIALIZED VIEW {name} AS SELECT count(y), max(x), count(body || (x + y)) AS n FROM a {join} WHERE {condition}"
        )
    };
    local.define(&format!("{}; {}", view("first", conditions[0]), view("second", conditions[1])));
    local.settle();
    let row = |id| vec![Value::Int(id), Value::Int(id), Value::Text("x".repeat(500))];
    let table = *local.catalog().tables.keys().next().unwrap();
    local.write(table, Operation::Insert, &Vec::from_iter((0..10_000).map(row)));
    local.insert("b", &[[1, 1]]);
    local.seal();
    local.checkpoint();
    local.fill_disks();
    local
}

/// The views to stop, and the bytes of state.
fn meter(local: &mut Local) -> (Vec<ViewId>, u64) {
    let meter = local.engines().next().unwrap().meter();
    (meter.hogs, meter.bytes)
}

#[test]
fn full_disk_stops_sharer() {
    for join in ["JOIN b USING (id)", "LEFT JOIN b ON a.id = b.id AND x >= y"] {
        for (conditions, hog, small) in
            [(["true", "x < 10"], "first", "second"), (["x < 10", "x >= 5"], "second", "first")]
        {
            let mut local = sharing(join, conditions);
            let (hogs, before) = meter(&mut local);
            assert_eq!(hogs, [local.view(hog)], "{join} {conditions:?}");

            local.stop(Failure::out_of_memory(hogs[0]));
            for _ in 0..40 {
                local.seal();
                local.checkpoint();
            }
            let (_, stored) = meter(&mut local);
            assert!(stored < before / 2, "{stored} of {before} bytes are left");
            local.insert("b", &[[9, 1], [10, 1]]);
            local.seal();
            assert_eq!(local.select(small).unwrap(), [[2, 9, 2]]);
        }
    }
}
