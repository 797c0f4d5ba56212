//! Requests of several statements, and requests that meet a pending one.

use freshet_plan::{Catalog, GivenUp, Outcome, Relation, Stops};
use freshet_protocol::results::Failure;
use freshet_protocol::{DEFAULT_POOL, TeamId, ViewId};
use freshet_sql::{Defined, define_request, parse, swap, swap_request};

/// A catalog, and what its default pool has stopped.
#[derive(Default)]
struct Scene {
    catalog: Catalog,
    stops: Stops,
}

impl Scene {
    fn new(sql: &str) -> Scene {
        let mut scene = Scene::default();
        scene.run(sql).unwrap();
        scene
    }

    fn run(&mut self, sql: &str) -> Result<Defined, String> {
        let mut new = Catalog { version: self.catalog.version.next(), ..self.catalog.clone() };
        let defined = define_request(&mut new, &parse(sql).unwrap(), &self.stops).map_err(|error| error.message)?;
        self.catalog = new;
        Ok(defined)
    }

    /// Stages one request, applies another, and then swaps if that is still due. Returns whether the first was applied.
    fn interleave(&mut self, staged: &str, meanwhile: &str) -> bool {
        self.run(staged).unwrap();
        let request = self.catalog.pending.last().expect("it is staged").version;
        self.run(meanwhile).unwrap();
        if !self.catalog.pending.is_empty() {
            self.catalog.version = self.catalog.version.next();
            swap(&mut self.catalog).unwrap();
        }
        let outcome = self.catalog.outcome(request);
        assert!(matches!(outcome, Outcome::Applied | Outcome::GivenUp(GivenUp::Request(_))));
        outcome == Outcome::Applied
    }

    fn view(&self, name: &str) -> ViewId {
        let Some(Relation::View(view)) = self.catalog.find(name) else { panic!("there is no view {name}") };
        view
    }

    fn stop(&mut self, name: &str) {
        match self.catalog.find(name).unwrap() {
            Relation::Table(table) => _ = self.stops.tables.insert(table),
            Relation::View(view) => {
                for view in self.catalog.with_readers(&[view]) {
                    self.stops.views.insert(view, [(DEFAULT_POOL.into(), Failure::out_of_memory(view))].into());
                }
            }
        }
    }

    /// The views that a worker would leave out although its pool has stopped none.
    fn left_stopped(&self) -> Vec<&str> {
        self.catalog
            .clone()
            .into_team(&TeamId::default())
            .stopped_views(&[], &[])
            .keys()
            .map(|view| &*self.catalog.views[view].name)
            .collect()
    }
}

const SCHEMA: &str = "CREATE TABLE t (id INT PRIMARY KEY, x INT); CREATE TABLE scratch (n INT);
    CREATE MATERIALIZED VIEW v AS SELECT 0::bigint AS sum";
const REPLACE: &str = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT sum(x) FROM t";

#[test]
fn swap_overwrites_new_table_no_more() {
    for (rest, meanwhile) in [
        ("CREATE TABLE IF NOT EXISTS scratch (n INT)", "DROP TABLE scratch; CREATE TABLE orders (n INT)"),
        ("DROP TABLE IF EXISTS orders", "CREATE TABLE orders (n INT)"),
        ("ALTER TABLE IF EXISTS orders DROP COLUMN n", "CREATE TABLE orders (id INT, n INT)"),
        ("CREATE TABLE IF NOT EXISTS orders (n TEXT)", "CREATE TABLE orders (n INT)"),
    ] {
        let mut scene = Scene::new(SCHEMA);
        assert!(!scene.interleave(&format!("{REPLACE}; {rest}"), meanwhile), "{rest}");
        assert!(scene.catalog.find("orders").is_some(), "{rest}");
    }
}

#[test]
fn swap_reads_the_wrong_column_no_more() {
    for columns in ["id INT PRIMARY KEY, y INT, x INT", "id INT PRIMARY KEY, x INT"] {
        let mut scene = Scene::new(SCHEMA);
        let meanwhile = format!("DROP TABLE t CASCADE; CREATE TABLE t ({columns})");
        assert!(!scene.interleave(&format!("TRUNCATE t; {REPLACE}"), &meanwhile), "{columns}");
        assert!(scene.catalog.views[&scene.view("v")].reads.is_empty());
    }
}

#[test]
fn a_swap_goes_ahead_beside_unrelated_changes() {
    let rest = "ALTER TABLE t ADD y INT; CREATE TABLE new (n INT); DROP TABLE IF EXISTS scratch";
    for meanwhile in ["CREATE TABLE orders (n INT)", "DROP TABLE scratch"] {
        assert!(Scene::new(SCHEMA).interleave(&format!("{REPLACE}; {rest}"), meanwhile), "{meanwhile}");
    }
    let moving = "ALTER MATERIALIZED VIEW v SET (pool = 'adhoc'); DROP TABLE scratch";
    assert!(Scene::new(SCHEMA).interleave(moving, "CREATE TABLE orders (n INT)"));
}

#[test]
fn resume_after_rename_loses_rows_no_more() {
    let mut scene = Scene::new(&format!("{SCHEMA}; CREATE MATERIALIZED VIEW broken AS SELECT x FROM t"));
    let (running, broken) = (scene.view("v"), scene.view("broken"));
    scene.stop("broken");
    scene.run("ALTER MATERIALIZED VIEW v RENAME TO w; ALTER MATERIALIZED VIEW w RESUME").unwrap();
    assert_eq!(scene.view("w"), running);
    let exchange = "ALTER MATERIALIZED VIEW broken RENAME TO v; ALTER MATERIALIZED VIEW w RENAME TO broken;
        ALTER MATERIALIZED VIEW broken RESUME; ALTER MATERIALIZED VIEW v RESUME";
    scene.run(exchange).unwrap();
    assert_eq!((scene.view("broken"), scene.view("v") > broken), (running, true));
}

#[test]
fn resume_rebuilds_readers_only_if_they_lose_nothing_or_are_named() {
    let mut scene = Scene::new(
        "CREATE TABLE ports (id INT PRIMARY KEY); CREATE TABLE moves (id INT) WITH (retention = '1 second');
         CREATE MATERIALIZED VIEW names AS SELECT id FROM ports;
         CREATE MATERIALIZED VIEW copied AS SELECT id FROM names;
         CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM moves JOIN names USING (id);
         CREATE MATERIALIZED VIEW top AS SELECT * FROM total",
    );
    scene.stop("names");
    let mut together = Scene { catalog: scene.catalog.clone(), stops: scene.stops.clone() };
    together.run("ALTER MATERIALIZED VIEW names RESUME; ALTER MATERIALIZED VIEW total RESUME").unwrap();
    assert_eq!(together.left_stopped(), [""; 0]);

    scene.run("ALTER MATERIALIZED VIEW names RESUME").unwrap();
    assert_eq!(scene.left_stopped(), ["total", "top"]);
    scene.stop("total");
    assert!(scene.run("ALTER MATERIALIZED VIEW top RESUME").unwrap_err().contains("\"total\", which is stopped"));
    scene.run("ALTER MATERIALIZED VIEW total RESUME").unwrap();
    assert_eq!(scene.left_stopped(), [""; 0]);
}

#[test]
fn renamed_table_resumes_too_soon_no_more() {
    let mut scene = Scene::new(SCHEMA);
    scene.stop("t");
    let defined = scene.run("ALTER TABLE t RESUME; ALTER TABLE t RENAME TO u; ALTER TABLE scratch RESUME").unwrap();
    assert_eq!(defined.resumed, scene.stops.tables);
}

#[test]
fn a_request_makes_no_view_of_a_table_that_it_resumes() {
    let mut scene = Scene::new(SCHEMA);
    scene.stop("t");
    let refusal = scene.run("ALTER TABLE t RESUME; CREATE MATERIALIZED VIEW w AS SELECT x FROM t").unwrap_err();
    assert_eq!(refusal, "\"w\" reads \"t\", which is stopped");
}

#[test]
fn resumed_table_repeats_rows_no_more_since_its_subscribers_get_a_snapshot() {
    let mut scene = Scene::new(SCHEMA);
    scene.stop("t");
    scene.run("ALTER TABLE t RESUME").unwrap();
    assert_eq!(scene.catalog.defined_in(scene.catalog.find("t").unwrap()), Some(scene.catalog.version));
}

#[test]
fn resume_strands_former_name_no_more() {
    let mut scene = Scene::new(SCHEMA);
    let before = scene.view("v");
    scene.run("ALTER MATERIALIZED VIEW v RENAME TO w").unwrap();
    scene.stop("w");
    scene.run("ALTER MATERIALIZED VIEW w RESUME").unwrap();
    assert_ne!(scene.view("w"), before);
    assert_eq!(scene.catalog.former_names["v"].view, scene.view("w"));
}

#[test]
fn a_former_name_outlasts_a_view_that_has_it_only_within_one_request() {
    let mut scene = Scene::new(&format!("{SCHEMA}; CREATE MATERIALIZED VIEW other AS SELECT 1"));
    scene.run("ALTER MATERIALIZED VIEW v RENAME TO w").unwrap();
    for take in ["CREATE MATERIALIZED VIEW v AS SELECT 2", "ALTER MATERIALIZED VIEW other RENAME TO v"] {
        scene.run(&format!("{take}; DROP MATERIALIZED VIEW v")).unwrap();
        assert_eq!(scene.catalog.former_names["v"].view, scene.view("w"));
        assert!(scene.catalog.dropped.iter().all(|dropped| dropped.name != "v"));
    }
}

#[test]
fn a_replacement_does_not_change_which_query_a_name_in_a_reader_refers_to() {
    let replace = |columns| format!("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT {columns}");
    for (before, after, is_refused) in
        [("1 AS x", "1 AS y", true), ("1 AS y", "1 AS x", true), ("1 AS y", "2 AS z", false)]
    {
        let reader = "CREATE MATERIALIZED VIEW reader AS SELECT id FROM t WHERE EXISTS (SELECT FROM v WHERE x = 1)";
        let mut scene = Scene::new(&format!("{SCHEMA}; {}; {reader}", replace(before)));
        let refusal = scene.run(&replace(after)).err();
        assert_eq!(refusal.is_some_and(|why| why.contains("\"x\" in its subquery")), is_refused, "{before}, {after}");
    }
}

#[test]
fn column_type_not_kept_by_a_policy() {
    let filter = |constant: &str| {
        let sql = format!("CREATE TABLE t (k CHAR(4) PRIMARY KEY); CREATE POLICY p ON t USING (k <> '{constant}')");
        let catalog = Scene::new(&sql).catalog;
        let reader = freshet_plan::Reader { role: "reader", ..Default::default() };
        freshet_sql::row_filter(&catalog, catalog.find("t").unwrap(), reader).unwrap()
    };
    assert_eq!(filter("ab  "), filter("ab"));
}

#[test]
fn a_staged_relation_does_not_take_its_own_cut_name() {
    let (view, table) = ("v".repeat(63), "t".repeat(63));
    let mut scene = Scene::new(&format!("{SCHEMA}; CREATE MATERIALIZED VIEW {view} AS SELECT x FROM t"));
    let staged = format!("CREATE OR REPLACE MATERIALIZED VIEW {view} AS SELECT 1 FROM t; CREATE TABLE {table} (n INT)");
    assert!(scene.interleave(&staged, "CREATE TABLE orders (n INT)"));
}

const TWO_STACKS: &str = "CREATE TABLE t (n INT); CREATE TABLE u (n INT);
    CREATE MATERIALIZED VIEW a AS SELECT n FROM t; CREATE MATERIALIZED VIEW over_a AS SELECT n FROM a;
    CREATE MATERIALIZED VIEW b AS SELECT n FROM u; CREATE MATERIALIZED VIEW c AS SELECT n FROM t";
const REPLACE_A: &str = "CREATE OR REPLACE MATERIALIZED VIEW a AS SELECT n + 1 AS n FROM c";

#[test]
fn independent_requests_are_pending_together_and_end_in_either_order() {
    for other in ["CREATE OR REPLACE MATERIALIZED VIEW b AS SELECT -n AS n FROM t", "TRUNCATE u"] {
        let [forward, backward] = [[0, 1], [1, 0]].map(|order| {
            let mut scene = Scene::new(TWO_STACKS);
            scene.run(REPLACE_A).unwrap();
            scene.run(other).unwrap();
            for request in order.map(|at| scene.catalog.pending[at].version) {
                swap_request(&mut scene.catalog, request).unwrap();
            }
            (scene.catalog.tables, scene.catalog.views)
        });
        assert!(forward == backward, "{other}");
        assert_eq!(Vec::from_iter(forward.1.values().map(|view| &view.name[..])), ["c", "a", "over_a", "b"]);
    }
}

#[test]
fn only_a_request_that_meets_a_pending_one_waits_for_it() {
    for sql in ["ALTER TABLE u ADD COLUMN m INT", "ALTER MATERIALIZED VIEW b RENAME TO d"] {
        assert!(Scene::new(TWO_STACKS).interleave(REPLACE_A, sql), "{sql}");
    }
    for sql in [
        REPLACE_A,
        "CREATE OR REPLACE MATERIALIZED VIEW over_a AS SELECT n FROM u",
        "CREATE OR REPLACE MATERIALIZED VIEW b AS SELECT n FROM over_a",
        "CREATE OR REPLACE MATERIALIZED VIEW c AS SELECT n FROM u",
        "ALTER MATERIALIZED VIEW c RENAME TO d",
        "ALTER TABLE t ADD COLUMN m INT",
        "TRUNCATE t",
    ] {
        let mut scene = Scene::new(TWO_STACKS);
        scene.run(REPLACE_A).unwrap();
        assert_eq!(scene.run(sql).unwrap_err(), "another request is replacing views", "{sql}");
    }
}

#[test]
fn a_restored_cluster_halts_the_sinks_of_an_older_request_and_no_others() {
    let sink = |name| format!("CREATE SINK {name} FROM v WITH (parquet_path = '/{name}')");
    let mut scene = Scene::new("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT n FROM t");
    scene
        .run(&format!("CREATE TABLE u (n INT); CREATE MATERIALIZED VIEW w AS SELECT n FROM u; {}", sink("old")))
        .unwrap();
    scene.run(&format!("CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT -n AS n FROM u; {}", sink("staged"))).unwrap();
    scene.catalog.version = scene.catalog.version.next();
    assert!(scene.catalog.adopt_sinks(7));
    scene.run("ALTER SINK old RESUME FROM NOW").unwrap();
    scene.catalog.version = scene.catalog.version.next();
    swap(&mut scene.catalog).unwrap();
    assert_eq!(["old", "staged"].map(|name| scene.catalog.sinks.by_name[name].run.is_ok()), [true, false]);
}

#[test]
fn failed_move_commits_its_writes() {
    let mut catalog = Catalog::default();
    let parse = |sql| parse(sql).unwrap();
    freshet_sql::define(&mut catalog, &parse("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS TABLE t")).unwrap();
    catalog.version = catalog.version.next();
    for has_writes in [false, true] {
        let (mut after, statements) = (catalog.clone(), parse("ALTER MATERIALIZED VIEW v SET (pool = 'side')"));
        Defined::of_transaction(&mut after, &statements, &Default::default(), has_writes).unwrap();
        assert_eq!(after.stages_request(), has_writes);
    }
}

const READERS: &str = "CREATE VIEW plain AS SELECT x FROM t; CREATE VIEW other AS SELECT n FROM scratch;
    CREATE MATERIALIZED VIEW reader AS SELECT x, n FROM plain, other";

#[test]
fn only_another_query_for_a_view_that_spins_ends_its_pending_request() {
    let plain = |query| format!("CREATE OR REPLACE VIEW plain AS SELECT {query} AS x FROM t");
    for (later, is_correction) in [
        (&*plain("x + 2"), true),
        ("CREATE OR REPLACE VIEW plain AS SELECT x FROM t", true),
        ("CREATE OR REPLACE MATERIALIZED VIEW reader AS SELECT 1", true),
        ("DROP MATERIALIZED VIEW reader; CREATE MATERIALIZED VIEW reader AS SELECT 1", true),
        (&*plain("x + 1"), false),
        (&*plain("nothing"), false),
        ("CREATE OR REPLACE VIEW other AS SELECT n + 1 AS n FROM scratch", false),
        ("CREATE INDEX ON reader (x)", false),
    ] {
        let mut scene = Scene::new(&format!("{SCHEMA}; {READERS}"));
        scene.run(&plain("x + 1")).unwrap();
        let first = scene.catalog.version;
        assert!(scene.run(later).is_err(), "{later} waits for a backfill that gets on");
        scene.stops.stuck.extend(scene.catalog.views.keys().last());
        assert_eq!(scene.run(later).is_ok_and(|it| it.has_changed), is_correction, "{later}");
        assert_eq!(matches!(scene.catalog.outcome(first), Outcome::GivenUp(_)), is_correction, "{later}");
    }
}

#[test]
fn a_policy_does_not_wait_for_a_replacement_that_it_fits() {
    let mut scene = Scene::new(&format!("{SCHEMA}; {READERS}"));
    scene.run("CREATE OR REPLACE MATERIALIZED VIEW reader AS SELECT id, x FROM t").unwrap();
    assert!(scene.run("CREATE POLICY lacking ON reader USING (n = 1)").is_err());
    scene.run("ALTER TABLE reader ENABLE ROW LEVEL SECURITY").unwrap();
    scene.run("CREATE POLICY own ON reader USING (x = 1)").unwrap();
    for is_swapped in [false, true] {
        if is_swapped {
            swap(&mut scene.catalog).unwrap();
        }
        let reader = Relation::View(scene.view("reader"));
        assert!(scene.catalog.is_protected(reader));
        assert_eq!(Vec::from_iter(scene.catalog.policies[&reader].keys()), ["own"]);
    }
}
