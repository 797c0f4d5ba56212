//! DISTINCTs whose values fill whole blocks and leave them again, against a model.

use std::collections::{BTreeMap, BTreeSet};

use freshet_dataflow::local::Local;
use freshet_protocol::work::Operation;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Sql;

/// Stands for NULL. The block of the value before it also holds the bytes of NULL.
const NOTHING: i64 = 200;

const SCRIPT: &str = "
    CREATE TABLE t (id BIGINT PRIMARY KEY, g BIGINT, x BIGINT);
    CREATE MATERIALIZED VIEW pairs AS SELECT DISTINCT g, x FROM t;
    CREATE MATERIALIZED VIEW counted AS SELECT g, count(DISTINCT nullif(x, 200)) AS n FROM t GROUP BY g;
    CREATE MATERIALIZED VIEW texts AS SELECT g, count(DISTINCT nullif(x, 200)::TEXT) AS n FROM t GROUP BY g";

#[test]
fn distinct_values_come_and_go_in_dense_and_sparse_blocks() {
    for (seed, values) in [(0, 199..202), (1, -300..300), (2, 0..1 << 20)] {
        let (mut local, mut rng) = (Local::maybe_spilling(3, seed), SmallRng::seed_from_u64(seed));
        let mut rows = BTreeMap::new();
        local.define(SCRIPT);
        for round in 0..10 {
            let mut row = |_| [rng.random_range(0..5000), rng.random_range(0..3), rng.random_range(values.clone())];
            // Group 3 has nothing but a NULL.
            let written: Vec<[i64; 3]> = (0..[2000, 20][round % 2]).map(&mut row).chain([[-1, 3, NOTHING]]).collect();
            rows.extend(written.iter().map(|row| (row[0], *row)));
            local.insert("t", &written);
            local.seal();
            local.shake();
            if round % 3 == 2 {
                let gone: Vec<_> = rows.extract_if(..4990, |_, _| true).map(|(_, row)| row).collect();
                local.send("t", Operation::Delete, &gone);
            }
            local.settle();

            let pairs: BTreeSet<_> = rows.values().map(|[_, g, x]| vec![*g, *x]).collect();
            let mut counts = BTreeMap::new();
            pairs.iter().for_each(|pair| *counts.entry(pair[0]).or_insert(0) += i64::from(pair[1] != NOTHING));
            let counts: Vec<_> = counts.into_iter().map(|(g, n)| vec![g, n]).collect();
            assert_eq!(local.select("pairs"), Ok(Vec::from_iter(pairs)));
            assert_eq!(local.select("counted"), Ok(counts.clone()));
            assert_eq!(local.select("texts"), Ok(counts));
        }
    }
}

/// Only a DISTINCT of many columns has pages, and only if its table has many aggregates.
#[test]
fn distinct_values_come_and_go_in_pages() {
    let visit = "'visit 100000' || (x % 50)::TEXT";
    let mut script = "CREATE TABLE t (id BIGINT PRIMARY KEY, g BIGINT, x BIGINT);".to_owned();
    for n in 1..=4 {
        script += &format!(
            "CREATE MATERIALIZED VIEW rows_{n} AS SELECT DISTINCT g % 2 AS a, g / 300 AS b, g % {n} AS c, g / 590 AS d, x FROM t;
             CREATE MATERIALIZED VIEW ids_{n} AS SELECT g % 2 AS a, g / 300 AS b, g % {n} AS c, g / 590 AS d, count(DISTINCT x)
                 FROM t GROUP BY 1, 2, 3, 4;
             CREATE MATERIALIZED VIEW visits_{n} AS SELECT g, x % {n} AS b, count(DISTINCT {visit}) FROM t GROUP BY 1, 2;"
        );
    }
    for (seed, values) in [(0, -300..300), (1, -20_000..20_000), (2, 0..1 << 20)] {
        let (mut local, mut rng) = (Local::maybe_spilling(3, seed), SmallRng::seed_from_u64(seed));
        let mut rows = BTreeMap::new();
        local.define(&script);
        for round in 0..7 {
            let mut row = |_| [rng.random_range(0..5000), rng.random_range(0..600), rng.random_range(values.clone())];
            let written: Vec<[i64; 3]> = (0..[200, 3000][round % 2]).map(&mut row).collect();
            rows.extend(written.iter().map(|row| (row[0], *row)));
            local.insert("t", &written);
            local.seal();
            local.shake();
            if round % 3 == 2 {
                let gone: Vec<_> = rows.extract_if(..4900, |_, _| true).map(|(_, row)| row).collect();
                local.send("t", Operation::Delete, &gone);
            }
            local.settle();

            let ids: BTreeSet<_> = rows.values().map(|&[_, g, x]| vec![g % 2, g / 300, g % 3, g / 590, x]).collect();
            let visits = rows.values().map(|&[_, g, x]| vec![g, x % 3, x % 50]).collect();
            for (view, pairs) in [("ids_3", &ids), ("visits_3", &visits)] {
                let mut counts = BTreeMap::new();
                pairs.iter().for_each(|pair| *counts.entry(&pair[..pair.len() - 1]).or_insert(0) += 1);
                assert_eq!(
                    local.select(view),
                    Ok(counts.into_iter().map(|(group, n)| [group, &[n]].concat()).collect())
                );
            }
            assert_eq!(local.select("rows_3"), Ok(Vec::from_iter(ids)));
        }
    }
}
