//! An epoch gives the same answers in many steps as in one, and nobody sees the state between two of them.

use freshet_dataflow::local::Local;
use freshet_plan::kernel::Strategy;
use freshet_protocol::Vnode;
use freshet_protocol::engine::Engine;
use freshet_protocol::results::{OnError, Question, Reply, Source};
use freshet_protocol::work::Operation;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Sql;
use crate::kernel::with_strategy;

/// In each of these, one change of `d` or of the first rows of `f` meets many rows.
const QUERIES: [&str; 14] = [
    "SELECT id, d.v FROM f JOIN d USING (k)",
    "SELECT id, coalesce(d.v, -1) FROM f LEFT JOIN d USING (k)",
    "SELECT coalesce(id, -1) AS id, coalesce(d.v, -1) AS v FROM f FULL JOIN d ON f.k = d.k AND f.v % 3 <> d.v % 3",
    "SELECT id FROM f WHERE NOT EXISTS (SELECT FROM d WHERE d.k = f.k)",
    "SELECT id FROM f WHERE v > (SELECT max(v) FROM d)",
    "SELECT a.id, count(*) FROM f a JOIN f b ON a.v BETWEEN b.v - 3 AND b.v + 3 GROUP BY 1",
    "SELECT d.v, min(f.v), count(DISTINCT f.v) FROM f JOIN d USING (k) GROUP BY 1",
    "SELECT id, d.v FROM f JOIN d USING (k) ORDER BY d.v, id LIMIT 7",
    "SELECT id, row_number() OVER (ORDER BY v, id) FROM f",
    "SELECT id, rank() OVER w, dense_rank() OVER w, sum(id) OVER w FROM f WINDOW w AS (PARTITION BY k ORDER BY v)",
    "SELECT id, lag(id, 2, 0) OVER (ORDER BY v, id) FROM f",
    "SELECT id, ntile(5) OVER (ORDER BY v, id) FROM f",
    "SELECT k, n FROM d, generate_series(1, v) n",
    "SELECT id, n FROM f, unnest(ARRAY[k, v, 7]) n",
];

fn define_all(local: &mut Local) {
    let views = QUERIES.iter().enumerate().map(|(n, query)| format!("CREATE MATERIALIZED VIEW v{n} AS {query};"));
    let tables = "CREATE TABLE f (id INT PRIMARY KEY, k INT, v INT); CREATE TABLE d (k INT PRIMARY KEY, v INT);";
    local.define(&(tables.to_owned() + &views.collect::<String>()));
    local.settle();
}

#[test]
fn every_operator_gives_the_same_rows_in_tiny_steps_through_faults() {
    for seed in 0..6 {
        let stepping = if seed % 2 == 0 { Local::new(3, seed) } else { Local::spilling(3, seed) };
        let (mut both, mut rng) = ([Local::new(1, 0), stepping.in_tiny_steps()], SmallRng::seed_from_u64(seed));
        let mut checkpoints = 0;
        let plan_for_large_pool = |catalog: &mut freshet_plan::Catalog| {
            catalog.pools.teams.pool_workers.insert(freshet_protocol::DEFAULT_POOL.into(), 300);
            Ok::<_, ()>(())
        };
        if seed >= 4 {
            both[1].alter(plan_for_large_pool).unwrap();
        }
        both.iter_mut().for_each(define_all);
        for epoch in 0..8 {
            let facts = Vec::from_iter((0..60).map(|_| [0..200, 0..3, 0..100].map(|range| rng.random_range(range))));
            let (edit, gone) = ([rng.random_range(0..3), rng.random_range(0..100)], rng.random_range(0..6));
            for local in &mut both {
                if epoch == 6 {
                    local.send("f", Operation::Clear, &[[0; 3]]);
                }
                local.insert("f", &facts[..if epoch % 2 == 0 { 60 } else { 2 }]);
                local.insert("d", &[edit]);
                local.send("d", Operation::Delete, &[[gone, 0]]);
                local.seal();
            }
            let [plain, stepping] = &mut both;
            checkpoints += usize::from(stepping.checkpoint_after_steps(rng.random_range(1..12)));
            stepping.crash(rng.random_range(1..4));
            stepping.shake();
            for (n, query) in QUERIES.iter().enumerate() {
                let name = format!("v{n}");
                assert_eq!(stepping.select(&name), plain.select(&name), "seed {seed}, epoch {epoch}: {query}");
            }
        }
        assert!(checkpoints >= 4, "only {checkpoints} epochs had a checkpoint within them");
    }
}

#[test]
fn a_rollback_equals_a_reload_at_every_step() {
    for (seed, strategy) in [(0, Strategy::NeverKernel), (1, Strategy::AlwaysKernel), (2, Strategy::AlwaysKernel)] {
        let stepping = if seed < 2 { Local::new(2, seed) } else { Local::spilling(2, seed) };
        let mut both = [Local::new(1, 0), with_strategy(stepping.in_tiny_steps().strict(1), strategy)];
        let (mut rng, mut rollbacks) = (SmallRng::seed_from_u64(seed), 0);
        both.iter_mut().for_each(define_all);
        for epoch in 0..6 {
            let facts = Vec::from_iter((0..40).map(|_| [0..80, 0..3, 0..100].map(|range| rng.random_range(range))));
            let edits = [0, 1].map(|_| [rng.random_range(0..3), rng.random_range(0..10)]);
            for local in &mut both {
                local.insert("f", &facts);
                local.insert("d", &edits);
                local.seal();
            }
            let [plain, stepping] = &mut both;
            // A generation begins with another round of the checkpoint's part, so it may take two steps to get further.
            while stepping.checkpoint_after_steps(rng.random_range(1..=2)) {
                stepping.run_stages(rng.random_range(1..20));
                stepping.roll_back();
                rollbacks += 1;
            }
            for (n, query) in QUERIES.iter().enumerate() {
                let name = format!("v{n}");
                assert_eq!(stepping.select(&name), plain.select(&name), "seed {seed}, epoch {epoch}: {query}");
            }
            stepping.checkpoint();
        }
        assert!(rollbacks >= 30, "only {rollbacks} steps were rolled back to");
    }
}

#[test]
fn a_small_table_takes_one_page_however_much_the_unfinished_epoch_has_done_to_a_view() {
    let mut local = Local::new(1, 0);
    local.define(
        "CREATE TABLE d (k INT PRIMARY KEY, v INT);
         CREATE MATERIALIZED VIEW wide AS SELECT lpad(n::text, 50000) FROM d, generate_series(1, v) n",
    );
    local.insert("d", &[[0, 1]]);
    local.settle();
    let (epoch, mut local) = (local.seal(), local.in_tiny_steps());
    local.checkpoint();
    local.insert("d", &[[0, 2000]]);
    local.seal();
    assert!(local.checkpoint_after_steps(10));
    let has_more_pages = [Source::Table(local.table("d")), Source::View(local.view("wide"))].map(|source| {
        let (from, on_error) = (Vnode(0), OnError::Refuse);
        let question = Question::Contents { source, epoch, from, on_error, bytes_max: u64::MAX, sieve: None };
        let Reply::Contents { next, .. } = local.engines().next().unwrap().answer(&question) else { panic!() };
        next.is_some()
    });
    assert_eq!(has_more_pages, [false, true]);
}
