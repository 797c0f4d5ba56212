//! Rankings of more groups than pruning lets through, and extremes of more values than a head holds, against a model.

use std::collections::BTreeMap;

use freshet_dataflow::local::Local;
use freshet_protocol::work::Operation;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Sql;

const TABLE: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, g BIGINT, x INT, at BIGINT)";
const SCORES: [&str; 4] = ["count(*)", "sum(x)", "max(at)", "min(at)"];

/// The rows of `t`, by their ids.
type Rows = BTreeMap<i64, [i64; 4]>;

#[derive(Debug)]
struct Ranking {
    /// Groups are `g` over this.
    coarseness: i64,
    above: i64,
    score: usize,
    descending: bool,
    offset: usize,
    limit: usize,
}

impl Ranking {
    fn random(rng: &mut SmallRng) -> Self {
        Self {
            coarseness: [1, 1, 1, 60_000][rng.random_range(0..4)],
            above: [-1, -1, 3, 6][rng.random_range(0..4)],
            score: rng.random_range(0..SCORES.len()),
            descending: rng.random_bool(0.7),
            offset: rng.random_range(0..2),
            limit: rng.random_range(1..3),
        }
    }

    fn create(&self, name: &str) -> String {
        let Self { coarseness, above, offset, limit, .. } = self;
        let (score, direction) = (SCORES[self.score], if self.descending { "DESC" } else { "" });
        let filter = if *above < 0 { String::new() } else { format!("WHERE x > {above}") };
        format!(
            "CREATE MATERIALIZED VIEW {name} AS SELECT g / {coarseness} AS g, {score} AS score, max(x) AS most
             FROM t {filter} GROUP BY 1 ORDER BY 2 {direction}, 1 LIMIT {limit} OFFSET {offset}"
        )
    }

    /// Best first.
    fn all(&self, rows: &Rows) -> Vec<Vec<i64>> {
        let mut groups = BTreeMap::new();
        for &[_, g, x, at] in rows.values().filter(|[_, _, x, _]| *x > self.above) {
            let [count, sum, max, min, most] = groups.entry(g / self.coarseness).or_insert([0, 0, at, at, x]);
            (*count, *sum, *max, *min, *most) = (*count + 1, *sum + x, at.max(*max), at.min(*min), x.max(*most));
        }
        let mut ranked: Vec<_> = groups.into_iter().map(|(g, calls)| vec![g, calls[self.score], calls[4]]).collect();
        ranked.sort_by_key(|row| if self.descending { -row[1] } else { row[1] });
        ranked
    }

    fn check(&self, local: &mut Local, name: &str, rows: &Rows) {
        let mut expected: Vec<_> = self.all(rows).into_iter().skip(self.offset).take(self.limit).collect();
        expected.sort();
        assert_eq!(local.select(name), Ok(expected), "{name}: {self:?}");
    }
}

fn write(local: &mut Local, rows: &mut Rows, rng: &mut SmallRng, len: usize) {
    let mut row = |_| {
        let [id, g, x, at] = [30_000, 9000, 10, 1 << 20].map(|end| rng.random_range(0..end));
        [id, g * 20, x, (1 << 40) + at]
    };
    let written: Vec<_> = (0..len).map(&mut row).collect();
    rows.extend(written.iter().map(|row| (row[0], *row)));
    local.insert("t", &written);
}

#[test]
fn rankings_stay_right_while_they_come_and_go_and_their_leaders_leave() {
    for seed in 0..3 {
        let (mut local, mut rng) = (Local::maybe_spilling(3, seed), SmallRng::seed_from_u64(seed));
        let (mut rows, mut views) = (Rows::new(), BTreeMap::<String, Ranking>::new());
        local.define(TABLE);
        for round in 0..24 {
            if round < 6 || rng.random_bool(0.4) {
                let (name, ranking) = (format!("v{round}"), Ranking::random(&mut rng));
                local.define(&ranking.create(&name));
                views.insert(name, ranking);
            } else if rng.random_bool(0.3) {
                views.pop_first().inspect(|(name, _)| local.define(&format!("DROP MATERIALIZED VIEW {name}")));
            }
            write(&mut local, &mut rows, &mut rng, 4000);
            local.seal();
            local.shake();
            if let Some(ranking) = views.values().nth(round % 5).filter(|ranking| ranking.coarseness == 1) {
                let leaders: Vec<_> = ranking.all(&rows).iter().take(round * 120).map(|row| row[0]).collect();
                let gone: Vec<_> =
                    rows.extract_if(.., |_, row| leaders.contains(&row[1])).map(|(_, row)| row).collect();
                local.send("t", Operation::Delete, &gone);
            }
            local.settle();
            views.iter().for_each(|(name, ranking)| ranking.check(&mut local, name, &rows));
        }
    }
}

/// The second top-N was once built on a copy of the aggregate, whose lanes showed other rows than the first's.
#[test]
fn a_new_reader_of_an_old_ranking_is_right() {
    let (mut local, mut rng, mut rows) = (Local::new(3, 1), SmallRng::seed_from_u64(1), Rows::new());
    let ranking = |offset, limit| Ranking { coarseness: 1, above: -1, score: 2, descending: true, offset, limit };
    local.define(TABLE);
    local.define(&ranking(0, 2).create("first"));
    for round in 0..12 {
        if round == 4 {
            local.define(&ranking(1, 1).create("second"));
        }
        write(&mut local, &mut rows, &mut rng, 8000);
        local.settle();
    }
    let gone: Vec<_> = rows.extract_if(5.., |_, _| true).map(|(_, row)| row).collect();
    local.send("t", Operation::Delete, &gone);
    local.settle();
    ranking(0, 2).check(&mut local, "first", &rows);
    ranking(1, 1).check(&mut local, "second", &rows);
}

/// A ranking dismisses most groups without computing their sort keys. The other view has no limit, and so computes all of them.
#[test]
fn no_group_is_dismissed_that_belongs_among_the_first() {
    let float =
        "CASE x WHEN 9 THEN CASE g % 997 WHEN 0 THEN 'NaN' WHEN 1 THEN 'Infinity' WHEN 2 THEN '-Infinity' END::FLOAT
                 ELSE (x - 4) * 0.1::FLOAT * (at % 50) END";
    let arguments = ["nullif(x, 3) - 5", "at", "(x * 0.01 - 0.03)::NUMERIC(9, 2)", float, &format!("({float})::REAL")];
    let scores = ["sum", "avg", "min", "max"].map(|call| arguments.map(|argument| format!("{call}({argument})")));
    for (seed, order) in ["DESC", "ASC", "DESC NULLS LAST", "ASC NULLS FIRST"].into_iter().enumerate() {
        let (mut local, mut rng) = (Local::maybe_spilling(2, seed as u64), SmallRng::seed_from_u64(seed as u64));
        let mut rows = Rows::new();
        local.define(TABLE);
        for (n, score) in scores.as_flattened().iter().enumerate() {
            // Each has groups of its own, or it would share a ranking in which most groups are near some top.
            local.define(&format!(
                "CREATE MATERIALIZED VIEW all_{n} AS SELECT g / 20 AS g, {n} AS n, {score} AS score FROM t GROUP BY 1;
                 CREATE MATERIALIZED VIEW ranked_{n} AS SELECT g FROM (SELECT g, row_number() OVER (ORDER BY score {order}, g) AS place
                     FROM all_{n}) r WHERE place + 0 * place <= 30;
                 CREATE MATERIALIZED VIEW top_{n} AS SELECT g / 20 AS g FROM t GROUP BY g / 20, g / 20 / {} ORDER BY {score} {order}, 1 LIMIT 30",
                n + 2
            ));
        }
        for _ in 0..5 {
            write(&mut local, &mut rows, &mut rng, 1500);
            local.settle();
            for (n, score) in scores.as_flattened().iter().enumerate() {
                let expected = local.select(&format!("ranked_{n}"));
                assert_eq!(expected.as_ref().map(Vec::len), Ok(30));
                assert_eq!(local.select(&format!("top_{n}")), expected, "{score} {order}");
            }
        }
    }
}
