//! What the nearest few cost. `crates/fuzz` compares their answers with PostGIS's.

use freshet_dataflow::local::Local;
use freshet_protocol::Vnode;
use freshet_protocol::engine::Engine;
use rand::prelude::*;

use crate::Sql;

#[test]
fn the_nearest_follow_moves_without_state_for_every_pair() {
    let (mut local, draws) = (Local::new(3, 1), &mut SmallRng::seed_from_u64(1));
    local.define(
        "CREATE TABLE trucks (id INT PRIMARY KEY, x INT, y INT); CREATE TABLE loads (id INT PRIMARY KEY, x INT, y INT);
         CREATE MATERIALIZED VIEW v AS SELECT l.id AS load, n.id FROM loads l, LATERAL (
             SELECT id FROM trucks t ORDER BY ST_Point(t.x, t.y) <-> ST_Point(l.x, l.y), id LIMIT 3) n",
    );
    let mut scatter = |id, side| [id, draws.random_range(0..side), draws.random_range(0..side)];
    let mut trucks = Vec::from_iter((0..3000).map(|id| scatter(id, 100_000)));
    let mut loads = Vec::from_iter((0..200).map(|id| scatter(id, 100_000)));
    local.insert("trucks", &trucks);
    local.insert("loads", &loads);
    local.settle();
    for round in 0..8 {
        // In one round all trucks gather in a corner, far from most loads.
        let (moved, side) = if round == 3 { (0..3000, 10_000) } else { (300 * round..300 * round + 400, 100_000) };
        moved.clone().for_each(|id| trucks[id] = scatter(id as i64, side));
        loads[round] = scatter(round as i64, 100_000);
        local.insert("trucks", &trucks[moved]);
        local.insert("loads", &loads[round..=round]);
        local.seal();
        local.shake();
        let mut expected = Vec::new();
        for [load, x, y] in &loads {
            let mut all = Vec::from_iter(trucks.iter().map(|it| ((it[1] - x).pow(2) + (it[2] - y).pow(2), it[0])));
            all.sort_unstable();
            expected.extend(all[..3].iter().map(|(_, truck)| vec![*load, *truck]));
        }
        expected.sort();
        assert_eq!(local.select("v").unwrap(), expected, "round {round}");
    }
    local.checkpoint();
    let bytes: usize =
        local.engines().map(|engine| Vnode::all().map(|it| engine.size(it) as usize).sum::<usize>()).sum();
    assert!(bytes < 4 * trucks.len() * loads.len(), "{bytes} bytes");
}
