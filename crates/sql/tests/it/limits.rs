//! SQL that is made to be deep or huge is refused, on a small stack and without exhausting the memory.

use freshet_plan::Catalog;
use freshet_sql::{Command, Condition, Explain, Result, bind, define, parse};
use sqllogictest::DB;

use crate::cluster::Cluster;
use crate::plans::catalog;
use crate::slt::Output;

/// Plans the SQL, and then recurses over the result, as the other crates do.
fn create(script: String) -> Result<()> {
    let plan = move || {
        let mut catalog = catalog();
        define(&mut catalog, &parse(&script)?)?;
        assert!(Catalog::decode(&catalog.encode()).unwrap() == catalog);
        Ok(())
    };
    std::thread::Builder::new().stack_size(1 << 20).spawn(plan).unwrap().join().unwrap()
}

fn view(query: String) -> String {
    format!("CREATE MATERIALIZED VIEW v AS {query}")
}

fn nest(open: &str, core: &str, close: &str, depth: usize) -> String {
    format!("{}{core}{}", open.repeat(depth), close.repeat(depth))
}

fn list(count: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(separator)
}

#[test]
fn too_much_is_refused() {
    let doubling = |n: usize| format!("v{} AS (SELECT a.id FROM v{n} a JOIN v{n} b USING (id))", n + 1);
    let scripts = [
        view(format!("SELECT {}", "(".repeat(50_000))),
        view(format!("SELECT id{} FROM users", " + 1".repeat(400_000))),
        view(format!("SELECT id{} FROM users", "::int".repeat(400_000))),
        view(format!("SELECT sum(id) OVER (ORDER BY id{}) FROM users", " + 1".repeat(12_000))),
        view(format!("SELECT {}", nest("(", "1", &format!("{})", " + 1".repeat(10_000)), 40))),
        view(format!("SELECT 1, 1{}", " UNION SELECT 1, 1".repeat(100_000))),
        view(format!("SELECT {}true", "NOT ".repeat(100_000))),
        view(format!("SELECT {}", nest("CASE WHEN true THEN ", "1", " END", 10_000))),
        view(format!("SELECT {} FROM users", nest("(", "(id > 0)", " BETWEEN false AND true)", 60))),
        view(format!("SELECT {}", nest("(SELECT ", "1", ")", 150))),
        view(format!("SELECT 1{}", " EXCEPT SELECT 1".repeat(100_000))),
        view(format!("SELECT 1{}", " UNION ALL SELECT id FROM users".repeat(20_000))),
        view(format!("SELECT 1 FROM {}", list(5_000, ", ", |n| format!("users u{n}")))),
        view(format!(
            "SELECT 1 FROM users{}",
            list(20_000, "", |n| format!(" JOIN users u{n}")) + &" ON true".repeat(20_000)
        )),
        view(format!("SELECT 1 FROM users WHERE {}", list(20_000, " AND ", |n| format!("id > (SELECT {n})")))),
        view(format!("SELECT 1 FROM users GROUP BY CUBE ({})", list(70, ", ", |n| format!("id + {n}")))),
        view(format!("WITH v0 AS (TABLE users), {} TABLE v60", list(60, ", ", doubling))),
        format!("CREATE VIEW v0 AS TABLE users; {}", list(60, ";", |n| format!("CREATE VIEW {}", doubling(n)))),
        format!(
            "CREATE VIEW v0 AS TABLE users; {}",
            list(300, ";", |n| format!("CREATE VIEW v{} AS TABLE v{n}", n + 1))
        ),
        view(format!("SELECT 1{}", " ".repeat(9 << 20))),
    ];
    for script in scripts {
        let beginning = script[..90].to_owned();
        let outcome = create(script).map_err(|error| error.condition);
        assert!(matches!(outcome, Err(Condition::TOO_COMPLEX | Condition::SYNTAX)), "{beginning}: {outcome:?}");
    }
}

#[test]
fn a_parser_that_backtracks_for_ever_can_be_interrupted() {
    let sql = format!("SELECT {}", nest("position(", "1", ")", 60));
    let mut checks = 0;
    let time_limit = move |_| {
        checks += 1;
        if checks < 10_000 { Ok(()) } else { Err("too long") }
    };
    assert_eq!(freshet_limits::supervise(time_limit, || parse(&sql).is_ok()), Err("too long"));
}

#[test]
fn what_generators_write_is_not_too_much() {
    let doubling = |n: usize| format!("v{} AS (SELECT id + id AS id FROM v{n})", n + 1);
    let queries = [
        format!("SELECT id FROM users WHERE id IN ({})", list(50_000, ", ", |n| n.to_string())),
        format!("SELECT id FROM users WHERE {}", list(5_000, " OR ", |n| format!("(id = {n} AND region = 'r{n}')"))),
        format!("SELECT (SELECT 1 WHERE true{}) AS one", " OR true".repeat(12_000)),
        format!("SELECT CASE id {} END FROM users", list(2_000, " ", |n| format!("WHEN {n} THEN 'n{n}'"))),
        format!("SELECT id{} FROM users", " + id".repeat(150)),
        format!(
            "SELECT {} FROM orders",
            list(1_000, ", ", |n| format!("sum(amount) FILTER (WHERE buyer = {n}) AS s{n}"))
        ),
        format!("SELECT id FROM users{}", " UNION ALL SELECT id FROM users".repeat(500)),
        format!(
            "SELECT u0.id FROM {} WHERE {}",
            list(60, ", ", |n| format!("users u{n}")),
            list(59, " AND ", |n| format!("u{n}.id = u59.id"))
        ),
        format!(
            "SELECT {} FROM users u",
            list(60, ", ", |n| format!("(SELECT count(*) FROM orders WHERE buyer < u.id + {n}) AS c{n}"))
        ),
        format!("WITH v0 AS (TABLE users), {} SELECT * FROM v60 WHERE id > 0", list(60, ", ", doubling)),
        format!("SELECT * FROM {}", nest("(SELECT * FROM ", "users", ") x", 40)),
        format!("SELECT 1 AS one FROM {}", nest("(", "users JOIN events ON true", ")", 60)),
        format!("VALUES {}", list(50_000, ", ", |n| format!("({n}, 'row', -1.5)"))),
    ];
    for query in queries {
        let beginning = query[..60].to_owned();
        let outcome = create(view(query));
        assert_eq!(outcome, Ok(()), "{beginning}");
    }
}

#[test]
fn unasked_row_of_huge_subquery_fails() {
    let joins = list(50, " ", |n| format!("JOIN users u{n} USING (id)"));
    let conditions = list(220, " AND ", |n| format!("100 / amount > -{n}"));
    let query =
        format!("EXPLAIN SELECT (SELECT count(*) FROM orders {joins} WHERE id = who AND {conditions}) FROM events");
    let Ok(Command::Explain(Explain::Text(plan))) = bind(&catalog(), &parse(&query).unwrap()[0], &[]) else {
        panic!("it has no plan")
    };
    assert!(plan.contains("raise("), "its errors are not deferred");
}

#[test]
fn unasked_row_of_deep_subquery_fails() {
    let level =
        |n: usize| format!("(SELECT sum(100 / o{0}.amount) FROM orders o{0} WHERE o{0}.id = o{n}.id AND", n + 1);
    let query = format!("SELECT id FROM orders o0 WHERE {} true{}", list(36, " ", level), ") > 0".repeat(36));
    let statement = &parse(&format!("EXPLAIN {query}")).unwrap()[0];
    let Ok(Command::Explain(Explain::Text(plan))) = bind(&catalog(), statement, &[]) else { panic!("it has no plan") };
    assert!(plan.contains("raise("), "its errors are not deferred");
    assert_eq!(create(view(query)), Ok(()));
}

#[test]
fn unasked_row_of_many_subqueries_fails() {
    let mut cluster = Cluster::new(0, Vec::new());
    let tables = ["t (id INT)", "u (k INT PRIMARY KEY, b INT)"].map(|it| format!("CREATE TABLE {it}"));
    let writes = ["INSERT INTO u VALUES (1, 1), (2, 0)", "INSERT INTO t VALUES (1)"];
    for sql in tables.iter().map(String::as_str).chain(writes) {
        cluster.run(sql).unwrap();
    }
    let latest = |n| format!("(SELECT {n} / b FROM u WHERE k <= id AND {n} / b >= 0 ORDER BY k DESC LIMIT 1) AS c{n}");
    let query = format!("SELECT (SELECT sum(50 / b) FROM u WHERE k = id) AS n, {} FROM t", list(100, ", ", latest));
    let Output::Rows { rows, .. } = cluster.run(&query).unwrap() else { panic!("it has no rows") };
    assert_eq!([&rows[0][0], &rows[0][100]], ["50", "99"]);
    cluster.run("INSERT INTO t VALUES (2)").unwrap();
    assert!(cluster.run(&query).is_err_and(|error| error.0.contains("division by zero")));
}

/// This does not end if the search for a key's constant follows each of the 2^60 paths to the table.
#[test]
fn repeated_column_hangs_planner() {
    let steps = list(60, " ", |n| format!(", c{} AS (SELECT a + b AS a, a - b AS b FROM c{n} LIMIT 9)", n + 1));
    let first = "c0 AS (SELECT id AS a, id + 1 AS b FROM users)";
    create(view(format!("WITH {first} {steps} SELECT (SELECT count(*) FROM users WHERE id = a) FROM c60"))).unwrap();
}

/// None of these plans has room for a witness of each error. A row fails in them only for the `id` 2.
#[test]
fn unasked_row_fails_in_deepest_plan() {
    let mut cluster = Cluster::new(0, Vec::new());
    let tables = ["t (id INT PRIMARY KEY)", "u (k INT PRIMARY KEY, b INT, at DATE)"];
    for table in tables {
        cluster.run(&format!("CREATE TABLE {table}")).unwrap();
    }
    cluster.run("INSERT INTO u VALUES (1, 2, '2020-01-01'), (2, 0, '2020-01-01')").unwrap();
    let repeated =
        |count, part: &str| list(count, " ", |n| part.replace('#', &(n + 1).to_string()).replace('@', &n.to_string()));
    let chain = |count, select: &str, outputs: &str| {
        let steps = repeated(count, &format!(", c# AS (SELECT {select} FROM c@)"));
        let first = "c0 AS (SELECT id, date '2021-01-01' AS d FROM t)";
        format!("WITH {first} {steps} SELECT (SELECT sum(2 / b) FROM u WHERE k = id) {outputs} FROM c{count}")
    };
    let lateral = |join: &str| format!("SELECT k20 FROM (SELECT id AS k0 FROM t) t {}", repeated(20, join));
    let latest = ", (SELECT # / b FROM u WHERE k <= id AND # / b >= 0 ORDER BY k DESC LIMIT 1) AS a#";
    let earlier = "FROM u WHERE k = id AND at <= d AND 2 / b > 0";
    let queries = [
        chain(0, "", &repeated(100, latest)),
        chain(170, "max(id) AS id", &repeated(15, latest)),
        // This one has more than 256 stages.
        format!(
            "WITH b0 AS (TABLE t) {} SELECT (SELECT sum(2 / b) FROM u WHERE k = id) FROM b195",
            repeated(195, ", b# AS (SELECT max(id) AS id FROM b@)").replacen(
                "max(id) AS id",
                "(SELECT max(k) FROM u WHERE k * 2 - k = id) AS id",
                65
            )
        ),
        chain(20, &format!("id, (SELECT at {earlier} ORDER BY at DESC LIMIT 1) AS d"), ", d"),
        chain(20, &format!("id, (SELECT max(at) {earlier}) AS d"), ", d"),
        lateral(", LATERAL (SELECT max(2 / b) AS k# FROM u WHERE k = k@) l#"),
        lateral("JOIN LATERAL (SELECT 2 / b AS k# FROM u WHERE k = k@ AND 2 / b > 0 LIMIT 2) l# ON true"),
        lateral("LEFT JOIN LATERAL (SELECT 2 / b AS k# FROM u WHERE k = k@ ORDER BY 1 LIMIT 1) l# ON k# > 0"),
        format!(
            "SELECT (SELECT count(*) FROM u x WHERE k = id {}) FROM t",
            repeated(110, "AND EXISTS (SELECT FROM u WHERE k = # * 2 / x.b / # AND 2 / b > 0)")
        ),
    ];
    cluster.run("INSERT INTO t VALUES (1)").unwrap();
    for (at, query) in queries.iter().enumerate() {
        cluster.run(&format!("CREATE MATERIALIZED VIEW v{at} (n) AS {query}")).unwrap();
        let Ok(Output::Rows { rows, .. }) = cluster.run(&format!("SELECT n FROM v{at}")) else { panic!("v{at} fails") };
        assert_eq!(rows, [["1"]], "v{at}");
    }
    cluster.run("INSERT INTO t VALUES (2)").unwrap();
    for at in 0..queries.len() {
        let outcome = cluster.run(&format!("SELECT n FROM v{at}"));
        assert!(outcome.is_err_and(|error| error.0.contains("division by zero")), "v{at}");
    }
}

/// Each of these subqueries is too large for a witness of each error. A row fails in it only for the `id` 2.
#[test]
fn unasked_row_of_vast_subquery_fails() {
    let mut cluster = Cluster::new(0, Vec::new());
    let tables = ["t (id INT PRIMARY KEY)", "u (k INT PRIMARY KEY, b INT)"].map(|it| format!("CREATE TABLE {it}"));
    for sql in tables.iter().map(String::as_str).chain(["INSERT INTO u VALUES (1, 2), (2, 0)"]) {
        cluster.run(sql).unwrap();
    }
    let repeated = |part: &str| list(90, " ", |n| part.replace('#', &(n + 1).to_string()).replace('@', &n.to_string()));
    let subqueries = [
        format!("FROM u u0 {} WHERE u0.k = id", repeated("JOIN u u# ON u#.k = u@.k AND 100 / u#.b > 0")),
        format!("FROM u u0 {} WHERE u0.k = id", repeated("JOIN u u# ON u#.k = 2 / u@.b")),
        // failed_key_of_vast_subquery_counts
        format!(
            "FROM u u0 {} JOIN u x ON 2 / x.b = u0.k JOIN t y ON y.id = x.k WHERE u0.k = t.id",
            repeated("JOIN u u# ON u#.k = u@.k AND 100 / u#.b > 0")
        ),
        format!("FROM u u0 WHERE k = id {}", repeated("AND # * 2 / b / # IN (SELECT k FROM u)")),
    ];
    for subquery in subqueries {
        let query = format!("SELECT (SELECT count(*) {subquery}) FROM t");
        cluster.run("INSERT INTO t VALUES (1)").unwrap();
        let Output::Rows { rows, .. } = cluster.run(&query).unwrap() else { panic!("it has no rows") };
        assert_eq!(rows, [["1"]]);
        cluster.run("INSERT INTO t VALUES (2)").unwrap();
        assert!(cluster.run(&query).is_err_and(|error| error.0.contains("division by zero")));
        cluster.run("DELETE FROM t").unwrap();
    }
}
