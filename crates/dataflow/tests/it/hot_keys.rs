//! A join takes several epochs to spread a hot key, and a fault may strike in any of them.

use std::collections::BTreeMap;

use freshet_dataflow::local::Local;
use freshet_protocol::work::Operation;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Sql;

const KEYS: i64 = 4;
/// Enough for a key to count as hot at once.
const EPOCH_ROWS: usize = 2500;

#[test]
fn a_fault_while_a_key_is_being_spread_changes_no_answer() {
    for seed in 0..6 {
        let (mut local, mut rng) = (Local::maybe_spilling(3, seed), SmallRng::seed_from_u64(seed));
        // Among several joins, each has a placement of its own.
        let others = "CREATE TABLE idle (k INT);
            CREATE MATERIALIZED VIEW others AS SELECT k FROM idle a JOIN idle b USING (k) JOIN idle c USING (k) JOIN idle d USING (k)";
        local.define(&format!(
            "CREATE TABLE facts (k INT, v INT); CREATE TABLE items (k INT PRIMARY KEY, g INT);
             CREATE MATERIALIZED VIEW sums AS
             SELECT coalesce(g, -1) AS g, sum(v * coalesce(g, 1)) FROM facts LEFT JOIN items USING (k) GROUP BY 1; {}",
            if seed % 3 == 0 { "" } else { others },
        ));
        local.settle();
        let (mut sums, mut items) = (BTreeMap::<i64, i64>::new(), BTreeMap::new());
        for epoch in 0..60 {
            let facts: Vec<_> = (0..EPOCH_ROWS).map(|_| [epoch / 15, rng.random_range(0..50)]).collect();
            facts.iter().for_each(|[key, value]| *sums.entry(*key).or_default() += value);
            local.insert("facts", &facts);
            for key in 0..KEYS {
                match rng.random_range(0..8) {
                    group @ 0..3 => {
                        items.insert(key, group);
                        local.insert("items", &[[key, group]]);
                    }
                    3 => {
                        items.remove(&key);
                        local.send("items", Operation::Delete, &[[key, 0]]);
                    }
                    _ => {}
                }
            }
            local.seal();
            if rng.random_bool(0.5) {
                local.shake();
            }
            if rng.random_bool(0.3) {
                let mut expected = BTreeMap::<i64, i64>::new();
                for (key, sum) in &sums {
                    *expected.entry(*items.get(key).unwrap_or(&-1)).or_default() += sum * items.get(key).unwrap_or(&1);
                }
                let expected = expected.into_iter().map(|(group, sum)| vec![group, sum]).collect();
                assert_eq!(local.select("sums"), Ok(expected), "seed {seed}, epoch {epoch}");
            }
        }
    }
}

/// A fact that was stored before its key became hot is retracted in another vnode, and the two must cancel in a replay.
#[test]
fn a_star_join_spreads_facts_that_are_edited_too() {
    for seed in 0..4 {
        let (mut local, mut rng) = (Local::maybe_spilling(3, seed), SmallRng::seed_from_u64(seed));
        local.define(
            "CREATE TABLE facts (id INT PRIMARY KEY, k INT, v INT); CREATE TABLE items (k INT PRIMARY KEY, g INT);
             CREATE TABLE least (id INT PRIMARY KEY, v INT);
             CREATE MATERIALIZED VIEW sums AS SELECT g, sum(v), min(facts.id) FROM facts JOIN items USING (k)
             WHERE v > (SELECT v FROM least) GROUP BY 1",
        );
        local.settle();
        let (mut facts, mut items) = (BTreeMap::new(), BTreeMap::new());
        for epoch in 0..30 {
            let edit = |id| [id, epoch / 10 * rng.random_range(0..2), rng.random_range(0..50)];
            let edits: Vec<_> = (0..2 * EPOCH_ROWS as i64).skip(epoch as usize % 2).step_by(2).map(edit).collect();
            facts.extend(edits.iter().map(|[id, key, value]| (*id, (*key, *value))));
            local.insert("facts", &edits);
            let (item, least) = ([rng.random_range(0..3), rng.random_range(0..3)], rng.random_range(0..20));
            items.insert(item[0], item[1]);
            local.insert("items", &[item]);
            local.insert("least", &[[0, least]]);
            local.seal();
            if rng.random_bool(0.5) {
                local.shake();
            }
            if rng.random_bool(0.3) {
                let mut expected = BTreeMap::<i64, Vec<i64>>::new();
                for (id, (key, value)) in facts.iter().filter(|(_, (_, value))| *value > least) {
                    if let Some(group) = items.get(key) {
                        expected.entry(*group).or_insert(vec![*group, 0, *id])[1] += value;
                    }
                }
                assert_eq!(local.select("sums"), Ok(expected.into_values().collect()), "seed {seed}, epoch {epoch}");
            }
        }
    }
}
