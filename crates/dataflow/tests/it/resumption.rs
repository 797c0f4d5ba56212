//! A view over a retention goes on from its kept state, and is fed only what it has missed.

use freshet_dataflow::local::Local;
use freshet_protocol::results::Failure;
use freshet_protocol::work::Operation;

use crate::Sql;

const TABLES: &str = "CREATE TABLE ports (id BIGINT PRIMARY KEY, zone BIGINT);
    CREATE TABLE moves (port BIGINT, tons BIGINT) WITH (retention = '1 hour')";

pub fn stop(local: &mut Local, view: &str) {
    local.checkpoint();
    local.stop(Failure::out_of_memory(local.view(view)));
}

pub fn resume(local: &mut Local, view: &str) {
    let statements = freshet_sql::parse(&format!("ALTER MATERIALIZED VIEW {view} RESUME")).unwrap();
    let stops = local.stops();
    local.alter(|catalog| freshet_sql::define_request(catalog, &statements, &stops)).unwrap();
}

#[test]
fn a_resumed_view_follows_what_its_tables_did_meanwhile() {
    for seed in 0..8 {
        let mut local = Local::maybe_spilling(2, seed);
        local.define(TABLES);
        let query = "SELECT count(*), sum(tons * zone)::BIGINT FROM moves JOIN ports ON id = port";
        local.define(&format!("CREATE MATERIALIZED VIEW v AS {query}"));
        local.insert("ports", &[[1, 1], [2, 10], [3, 100]]);
        local.insert("moves", &[[1, 1], [2, 1], [3, 1]]);
        local.settle();
        stop(&mut local, "v");
        local.insert("moves", &[[1, 2]]);
        local.insert("ports", &[[2, 20]]);
        local.send("ports", Operation::Delete, &[[3, 0]]);
        local.seal();
        local.define("ALTER TABLE ports ADD COLUMN note BIGINT; ALTER TABLE moves RENAME TO lifts");
        local.seal();
        resume(&mut local, "v");
        assert!(local.catalog().build.as_ref().unwrap().seeds[0].kept.is_some());
        local.insert("lifts", &[[1, 4]]);
        while local.is_building() {
            local.seal();
            local.shake();
        }
        assert_eq!(local.select("v").unwrap(), [[4, 27]]);
    }
}
