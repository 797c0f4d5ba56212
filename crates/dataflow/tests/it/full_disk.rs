//! A shared join that fills the disk costs only the views that want its rows.

use freshet_dataflow::local::Local;
use freshet_plan::Value;
use freshet_plan::kernel::Strategy;
use freshet_protocol::ViewId;
use freshet_protocol::engine::Engine;
use freshet_protocol::kept::InputAfter;
use freshet_protocol::results::Failure;
use freshet_protocol::work::Operation;

use crate::Sql;
use crate::resumption::resume;

/// The views `first` and `second` share a join of 10,000 rows, and have these conditions.
fn sharing(join: &str, conditions: [&str; 2]) -> Local {
    sharing_tables_with("", join, conditions)
}

fn sharing_tables_with(options: &str, join: &str, conditions: [&str; 2]) -> Local {
    let mut local = Local::spilling(1, 0);
    local.define(&format!("CREATE TABLE a (id BIGINT, x BIGINT, body TEXT) {options}"));
    local.define(&format!("CREATE TABLE b (id BIGINT, y BIGINT) {options}"));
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

/// The join's rows are purged while the view is stopped, so only its kept checkpoint still has them.
#[test]
fn a_full_worker_costs_a_view_over_a_retention_no_rows() {
    for join in ["JOIN b USING (id)", "LEFT JOIN b ON a.id = b.id AND x >= y"] {
        let mut local = sharing_tables_with("WITH (retention = '1 second')", join, ["true", "x < 10"]);
        let (hogs, before) = meter(&mut local);
        assert_eq!(hogs, [local.view("first")]);
        local.stop(Failure::out_of_memory(hogs[0]));
        local.insert("b", &Vec::from_iter((2..5000).map(|id| [id, 0])));
        for _ in 0..40 {
            local.seal();
            local.checkpoint();
        }
        assert!(meter(&mut local).1 < before / 2, "the join was not purged");

        resume(&mut local, "first");
        let seed = &local.catalog().build.as_ref().unwrap().seeds[0];
        assert!(seed.kept.is_some() && seed.logs.values().all(|after| *after > InputAfter::BEGINNING));
        local.settle();
        // The disk is still full, which must not get the restored join purged too.
        for _ in 0..10 {
            local.seal();
            local.checkpoint();
        }
        local.insert("b", &Vec::from_iter((5000..10_000).chain([0]).map(|id| [id, 0])));
        local.seal();
        assert_eq!(local.select("first").unwrap(), [[10_000, 9999, 10_000]], "{join}");
        assert_eq!(local.select("second").unwrap(), [[10, 9, 10]], "{join}");
    }
}

/// One fact in fifty is wanted by both views, so no block can simply go.
#[test]
fn full_disk_stops_star_sharer() {
    for key in ["", "PRIMARY KEY"] {
        let mut local = Local::spilling(1, 0);
        local.alter(|catalog| Ok::<_, ()>(std::mem::replace(&mut catalog.strategy, Strategy::AlwaysKernel))).unwrap();
        local.settle();
        let query =
            "SELECT count(*), sum(y + z)::bigint, count(body || y) AS n FROM a JOIN b ON b.id = x JOIN c ON c.id = y
                     WHERE a.id >= (SELECT max(at) FROM clock)";
        local.define(&format!(
            "CREATE TABLE a (id BIGINT {key}, x BIGINT, body TEXT); CREATE TABLE b (id BIGINT PRIMARY KEY, y BIGINT);
             CREATE TABLE c (id BIGINT PRIMARY KEY, z BIGINT); CREATE TABLE clock (id INT PRIMARY KEY, at BIGINT);
             CREATE MATERIALIZED VIEW hog AS {query}; CREATE MATERIALIZED VIEW small AS {query} AND length(body) < 10"
        ));
        local.settle();
        let table = *local.catalog().tables.keys().next().unwrap();
        let fact = |id: i64, is_short| {
            vec![Value::Int(id), Value::Int(id % 3), Value::Text(format!("{id:0$}", if is_short { 1 } else { 500 }))]
        };
        local.write(table, Operation::Insert, &Vec::from_iter((0..6000).map(|id| fact(id, id % 50 == 0))));
        local.insert("b", &[[0, 1], [1, 1], [2, 1]]);
        local.insert("c", &[[1, 10], [2, 20]]);
        local.insert("clock", &[[0, 0]]);
        local.seal();
        local.checkpoint();
        local.fill_disks();

        let (hogs, before) = meter(&mut local);
        // Beside a keyed table and its recent changes, no view has a third of the state.
        assert!(hogs == [local.view("hog")] || !key.is_empty() && hogs.is_empty(), "{hogs:?}");
        local.stop(Failure::out_of_memory(local.view("hog")));
        local.seal();
        let request = local.view("small").narrowing();
        assert!(meter(&mut local).0 == [request] || !key.is_empty());
        local.stop(Failure::out_of_memory(request));
        for _ in 0..20 {
            local.seal();
            local.checkpoint();
        }
        let (_, stored) = meter(&mut local);
        assert!(stored < before - 2_500_000, "{stored} of {before} bytes are left");

        local.write(table, Operation::Insert, &[fact(3001, true), fact(3002, false)]);
        local.insert("b", &[[0, 2]]);
        local.insert("c", &[[1, 100]]);
        local.insert("clock", &[[0, 3000]]);
        local.seal();
        let rows = [[61, 20 * 22 + 41 * 101, 61]];
        assert_eq!(local.select("small").unwrap(), rows);
        local.crash(2);
        local.define(&format!("CREATE MATERIALIZED VIEW later AS {query}"));
        local.settle();
        assert_eq!(local.select("small").unwrap(), rows);
        assert_eq!(local.select("later").unwrap()[0][0], if key.is_empty() { 3002 } else { 3000 });
    }
}
