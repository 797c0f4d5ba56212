//! What plans look like, and what is inferred about them. `FRESHET_BLESS=1` rewrites `plans.txt` from `plans.sql`.

use freshet_plan::{Catalog, Materialized, Type, Value};
use freshet_protocol::CatalogVersion;
use freshet_sql::{Command, Condition, Explain, Parameter, bind, define, describe, parse};
use freshet_tidewater::Mix;

const SCRIPT: &str = include_str!("plans.sql");

pub fn catalog() -> Catalog {
    let mut catalog = Catalog::default();
    define(&mut catalog, &parse(SCRIPT).unwrap()).unwrap();
    catalog
}

fn materialize(query: &str) -> Materialized {
    let mut catalog = catalog();
    define(&mut catalog, &parse(&format!("CREATE MATERIALIZED VIEW v AS {query}")).unwrap()).expect(query);
    catalog.views.pop_last().unwrap().1.materialized.unwrap()
}

#[test]
fn snapshots() {
    let (catalog, mut plans) = (catalog(), Vec::new());
    for statement in parse(SCRIPT).unwrap() {
        if let Command::Explain(Explain::Text(plan)) = bind(&catalog, &statement, &[]).unwrap() {
            plans.push(format!("{}\n----\n{plan}", statement.sql()));
        }
    }
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/it/plans.txt");
    if std::env::var_os("FRESHET_BLESS").is_some() {
        std::fs::write(file, plans.join("\n")).unwrap();
    }
    let expected = std::fs::read_to_string(file).unwrap();
    assert_eq!(plans.join("\n").lines().collect::<Vec<_>>(), expected.lines().collect::<Vec<_>>());
}

#[test]
fn equal_queries_have_equal_plans() {
    let spellings = [
        "SELECT region, sum(amount + 1) FROM orders JOIN users ON buyer = users.id WHERE amount > 5 AND region IN ('a', 'b') GROUP BY region",
        "SELECT u.region AS r, sum(o.more) FROM (SELECT *, amount + 1 AS more FROM orders WHERE NOT 2 + 3 >= amount) o, users u
         WHERE u.id = o.buyer GROUP BY 1 HAVING u.region IN ('b', 'a')",
        "WITH big AS (SELECT * FROM orders WHERE amount > '5')
         SELECT region, sum FROM (SELECT count(*), sum(amount + 1), region FROM big LEFT JOIN users u ON u.id = buyer GROUP BY region) x
         WHERE region = ANY ('{a,b}')",
    ];
    for other in &spellings[1..] {
        assert_eq!(materialize(other), materialize(spellings[0]), "{other}");
    }
}

#[test]
fn keys() {
    let cases: [(&str, Option<&[usize]>); 14] = [
        ("SELECT region, id FROM users", Some(&[1])),
        ("SELECT region FROM users", None),
        ("SELECT region FROM users WHERE id = 7", Some(&[])),
        ("SELECT id / 2 AS half FROM users", None),
        ("SELECT * FROM events", None),
        ("SELECT count(*) FROM events", Some(&[])),
        ("SELECT count(*), who, at::date FROM events GROUP BY 2, 3", Some(&[1, 2])),
        ("SELECT who, count(*) FROM events GROUP BY who, contact", None),
        ("SELECT who, count(*) FROM events GROUP BY ROLLUP (who)", None),
        ("SELECT DISTINCT ON (who) at, who FROM events ORDER BY who, at", Some(&[1])),
        ("SELECT region, o.id FROM users u JOIN orders o ON buyer = u.id", Some(&[1])),
        ("SELECT u.id AS who, o.id FROM users u LEFT JOIN orders o ON buyer = u.id", Some(&[0, 1])),
        ("SELECT o.id FROM users u LEFT JOIN orders o ON buyer = u.id", None),
        ("SELECT (SELECT max(at) FROM events WHERE who = u.id), id FROM users u", Some(&[1])),
    ];
    for (query, key) in cases {
        assert_eq!(materialize(query).key.as_deref(), key, "{query}");
    }
}

#[test]
fn plain_numeric_is_no_key() {
    let tables = "CREATE TABLE sales (id int PRIMARY KEY, shop int, price numeric, tax numeric(4, 2));
                  CREATE TABLE bands (shop int, price numeric, name text, PRIMARY KEY (shop, price))";
    let cases: [(&str, Option<&[usize]>); 13] = [
        ("SELECT price, count(*) FROM sales GROUP BY 1", Some(&[0])),
        ("SELECT count(*), shop, tax / 2 FROM sales GROUP BY 2, 3", Some(&[1, 2])),
        ("SELECT DISTINCT coalesce(tax, 0) FROM sales", Some(&[0])),
        ("SELECT DISTINCT ARRAY[price] FROM sales", Some(&[0])),
        ("SELECT DISTINCT ON (price) shop, price FROM sales ORDER BY price, id", Some(&[1])),
        ("SELECT * FROM bands", Some(&[0, 1])),
        ("SELECT name FROM bands WHERE shop = 1 AND price = 2", Some(&[])),
        ("SELECT name, id FROM sales JOIN bands USING (shop, price)", Some(&[1])),
        ("SELECT name, id FROM sales s LEFT JOIN bands b ON (b.shop, b.price) = (s.shop, s.tax)", Some(&[1])),
        // Each of these can have both `1.0` and `1.00`.
        ("SELECT price FROM sales GROUP BY price, price::text", None),
        ("SELECT price FROM (SELECT DISTINCT price, price::text AS spelled FROM sales) s", None),
        ("SELECT price FROM (SELECT DISTINCT price, price / 3 AS third FROM sales) s", None),
        ("SELECT price FROM sales WHERE id = length(price::text)", None),
    ];
    for (query, key) in cases {
        let mut catalog = Catalog::default();
        define(&mut catalog, &parse(&format!("{tables}; CREATE MATERIALIZED VIEW v AS {query}")).unwrap())
            .expect(query);
        assert_eq!(catalog.views.pop_last().unwrap().1.materialized.unwrap().key.as_deref(), key, "{query}");
    }
}

#[test]
fn columns_have_postgresqls_names() {
    let query = "SELECT id, u.email, upper(region), id::text, 1::int, 1 + 1, CASE WHEN true THEN 1 END, count(*) OVER (), \
                 (SELECT max(amount) FROM orders), EXISTS (SELECT 1), trim(email), current_date, 1 AS \"One\" FROM users u";
    let columns = describe(&catalog(), &parse(query).unwrap()[0], &[]).unwrap().columns;
    let names: Vec<&str> = columns.iter().map(|column| column.name.as_str()).collect();
    assert_eq!(names.join(" "), "id email upper id int4 ?column? case count max exists btrim current_date One");
}

#[test]
fn parameters_take_their_types_from_where_they_stand() {
    use Type::*;
    let catalog = catalog();
    let cases: [(&str, &[Type]); 4] = [
        (
            "SELECT $1, $2::date FROM orders WHERE $3 = id AND amount IN ($4, 1) LIMIT $5",
            &[Text, Date, Int8, Int4, Int8],
        ),
        (
            "SELECT amount + $1, left(region, $2) FROM orders, users WHERE $3 AND email LIKE $4",
            &[Int4, Int4, Bool, Text],
        ),
        ("INSERT INTO events VALUES ($1, $2, $3)", &[Timestamp, Int4, Text]),
        ("UPDATE orders SET amount = $2 WHERE id = $1", &[Int8, Int4]),
    ];
    for (sql, types) in cases {
        assert_eq!(describe(&catalog, &parse(sql).unwrap()[0], &[]).unwrap().parameters, types, "{sql}");
    }
    let bound = |sql: &str, parameters: &[Parameter]| bind(&catalog, &parse(sql).unwrap()[0], parameters);
    let values = [Parameter::Unknown(Some("7".to_owned())), Parameter::Typed(Value::Int(2), Int8)];
    let with_parameters = "SELECT * FROM users WHERE id > $1 LIMIT $2";
    assert_eq!(bound(with_parameters, &values), bound("SELECT * FROM users WHERE id > 7 LIMIT 2", &[]));
    assert_eq!(bound(with_parameters, &values[..1]).unwrap_err().condition, Condition::UNDEFINED_PARAMETER);
}

#[test]
fn a_dropped_view_is_remembered_and_its_number_is_not_used_again() {
    let mut catalog = catalog();
    let mut apply = |sql: &str| {
        catalog.version = catalog.version.next();
        define(&mut catalog, &parse(sql).unwrap()).unwrap()
    };
    assert!(apply(
        "CREATE VIEW named AS -- all\n TABLE users; CREATE MATERIALIZED VIEW v AS SELECT 'é', id FROM named"
    ));
    assert!(!apply("DROP VIEW IF EXISTS nothing; CREATE VIEW IF NOT EXISTS named AS SELECT 1"));
    assert!(apply("DROP VIEW named CASCADE; CREATE MATERIALIZED VIEW v AS\nSELECT 'ü' WITH DATA"));
    let ([dropped], (id, view)) = (&catalog.dropped[..], catalog.views.first_key_value().unwrap()) else { panic!() };
    assert_eq!((dropped.name.as_str(), dropped.created, dropped.dropped), ("v", CatalogVersion(1), CatalogVersion(3)));
    assert_eq!((view.sql.as_str(), *id > dropped.id), ("SELECT 'ü'", true));
}

#[test]
fn tidewater_plans() {
    for mix in [Mix::Standard, Mix::Bi] {
        let mut catalog = Catalog::default();
        define(&mut catalog, &parse(&mix.script()).unwrap()).unwrap();
        assert_eq!(catalog.views.values().filter(|view| view.materialized.is_some()).count(), mix.views().len());
    }
}

#[test]
fn parameter_between_takes_two_types() {
    let statement = &parse("SELECT $1 BETWEEN 0.25::real AND 12").unwrap()[0];
    assert!(bind(&catalog(), statement, &[Parameter::Unknown(Some("0.5".to_owned()))]).is_ok());
}

#[test]
fn parameter_before_list_takes_two_types() {
    let mut catalog = Catalog::default();
    define(&mut catalog, &parse("CREATE TABLE days (d DATE)").unwrap()).unwrap();
    let plan = |value: &str, parameters: &[Parameter]| {
        let query = format!("EXPLAIN SELECT {value} IN (d, timestamp '2021-01-01', timestamp '2022-01-01') FROM days");
        let command = bind(&catalog, &parse(&query).unwrap()[0], parameters).unwrap();
        let Command::Explain(Explain::Text(plan)) = command else { panic!("it is not explained") };
        plan
    };
    let parameter = Parameter::Unknown(Some("2020-01-01 10:00".to_owned()));
    for written in ["$1", "($1)", "(($1))"] {
        assert_eq!(plan(written, std::slice::from_ref(&parameter)), plan("timestamp '2020-01-01 10:00'", &[]));
    }
}

#[test]
fn listed_parameter_takes_wrong_type() {
    let lists = [
        ("1000 IN ($1, NULL::numeric)", Type::VarNumeric),
        ("d IN ($1, timestamp '2021-01-01')", Type::Timestamp),
        ("d IN ($1, t)", Type::Date),
        ("$1 IN (1, 2::bigint)", Type::Int8),
    ];
    for (list, ty) in lists {
        let query = format!("SELECT {list} FROM (VALUES (date '2020-01-01', timestamp '2021-01-01')) v (d, t)");
        assert_eq!(describe(&catalog(), &parse(&query).unwrap()[0], &[]).unwrap().parameters, [ty], "{list}");
    }
}

#[test]
fn parameter_before_list_takes_type_of_column() {
    let lists = [
        ("date '2020-01-01', date '2020-01-02', t", Type::Date),
        ("t, date '2020-01-01', '2020-01-02'", Type::Date),
        ("0.1::real, 0.2::real, f", Type::Float4),
        ("1, 2, f::real", Type::Int4),
        ("1, 2, f", Type::Float8),
        ("'NaN', 1.5, f::real", Type::VarNumeric),
    ];
    for (list, ty) in lists {
        let query = format!("SELECT $1 IN ({list}) FROM (VALUES (timestamp '2021-01-01', 1::float8)) v (t, f)");
        assert_eq!(describe(&catalog(), &parse(&query).unwrap()[0], &[]).unwrap().parameters, [ty], "{list}");
    }
}

#[test]
fn resumed_cut_name_means_another_table() {
    let (mut catalog, whole) = (Catalog::default(), "a".repeat(64));
    define(&mut catalog, &parse(&format!("CREATE TABLE {whole} (id INT PRIMARY KEY)")).unwrap()).unwrap();
    let is_live = |name: &str| {
        let statement = &parse(&format!("SELECT id FROM {name}")).unwrap()[0];
        freshet_sql::bind_live(&catalog, statement, &[], Default::default(), false, &mut Default::default()).is_ok()
    };
    assert!(is_live(&whole) && !is_live(&whole[..63]));
}

#[test]
fn parameter_takes_two_kinds_of_text() {
    let mut catalog = Catalog::default();
    let table = "CREATE TABLE t (id INT PRIMARY KEY, c CHAR(4), n NAME, t TEXT)";
    define(&mut catalog, &parse(table).unwrap()).unwrap();
    let plan = |sql: &str, value: &str| {
        bind(&catalog, &parse(sql).unwrap()[0], &[Parameter::Unknown(Some(value.to_owned()))]).expect(sql)
    };
    let long = "n".repeat(64);
    // Each statement with a value, and with what PostgreSQL makes of that.
    for (sql, given, settled) in [
        ("SELECT id FROM t WHERE c = $1 OR t = $1", "a ", "a"),
        ("SELECT c IN ($1, 'b') FROM t WHERE t = $1", "a ", "a"),
        ("SELECT rank() OVER (ORDER BY t = $1) FROM t WHERE c = $1", "a ", "a"),
        ("SELECT $1 BETWEEN c AND t FROM t", "a ", "a"),
        ("SELECT id FROM t WHERE n = $1 OR t = $1", &long, &long[..63]),
        ("SELECT id FROM t WHERE id = $1 OR t = $1::text", "05", "5"),
        ("UPDATE t SET t = $1 WHERE c = $1", "a ", "a"),
    ] {
        assert_eq!(plan(sql, given), plan(sql, settled), "{sql}");
    }
    for sql in ["SELECT t = $1 FROM t WHERE c = $1", "INSERT INTO t (id, c, t) VALUES (1, $1, $1)"] {
        assert_ne!(plan(sql, "a "), plan(sql, "a"), "{sql}");
    }
}

#[test]
fn array_position_takes_a_number() {
    let statement = &parse("SELECT array_position(ARRAY['a', 'b'], $1)").unwrap()[0];
    assert_eq!(describe(&catalog(), statement, &[]).unwrap().parameters, [Type::Text]);
}

#[test]
fn parameter_is_both_text_and_number() {
    let mut catalog = Catalog::default();
    define(&mut catalog, &parse("CREATE TABLE t (id INT PRIMARY KEY, t TEXT)").unwrap()).unwrap();
    // Each statement with the type that its parameter has in PostgreSQL.
    for (sql, ty) in [
        ("SELECT $1 || 'x' FROM t WHERE id = $1::int", Type::Text),
        ("SELECT t FROM t WHERE t LIKE $1 OR id = $1::int OR t = $1 || 'x'", Type::Text),
        ("SELECT id = $1 FROM t WHERE t = $1::text", Type::Int4),
        ("SELECT id = $1 FROM t WHERE t = concat($1, 'x')", Type::Int4),
        ("SELECT CASE WHEN id = 1 THEN $1 ELSE id END, $1 || 'x' FROM t", Type::Int4),
    ] {
        let statement = &parse(sql).unwrap()[0];
        assert_eq!(describe(&catalog, statement, &[]).expect(sql).parameters, [ty], "{sql}");
        let plan = |value: &str| bind(&catalog, statement, &[Parameter::Unknown(Some(value.to_owned()))]).expect(sql);
        assert_eq!(plan("05") == plan("5"), ty == Type::Int4, "{sql}");
    }
}

#[test]
fn listed_parameter_is_not_described() {
    let statement = &parse("SELECT $1 IN (5, 6), upper($1)").unwrap()[0];
    assert_eq!(describe(&catalog(), statement, &[]).unwrap().parameters, [Type::Text]);
}

#[test]
fn parameter_forgets_an_indirect_first_use() {
    let mut catalog = Catalog::default();
    let table = "CREATE TABLE t (id INT PRIMARY KEY, t TEXT, u UUID, j JSONB)";
    define(&mut catalog, &parse(table).unwrap()).unwrap();
    let plan = |sql: &str, value: &str| {
        bind(&catalog, &parse(sql).unwrap()[0], &[Parameter::Unknown(Some(value.to_owned()))]).expect(sql)
    };
    for sql in [
        "SELECT $1 = ANY (ARRAY[5, 6]), $1::text",
        "SELECT $1::text FROM (SELECT id FROM t UNION SELECT $1) AS ids",
        "SELECT lag(id, 1, $1) OVER (ORDER BY id), $1::text FROM t",
        "SELECT array_append(ARRAY[id], $1), $1::text FROM t",
        "UPDATE t SET t = $1 WHERE id = $1",
    ] {
        assert!(plan(sql, "05") == plan(sql, "5"), "{sql}");
    }
    let (sql, uuid) = ("SELECT u = $1 FROM t WHERE t = $1::text", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
    for sql in [sql, "SELECT $1 = ANY (ARRAY[u]), $1::text FROM t"] {
        assert!(plan(sql, uuid) == plan(sql, &uuid.to_uppercase()), "{sql}");
    }
    let sql = "SELECT length($1), j || $1 FROM t";
    assert!(plan(sql, "[1, 2 ]") != plan(sql, "[1 , 2]"));
}

#[test]
fn parameter_takes_type_of_later_use() {
    let mut catalog = Catalog::default();
    let table = "CREATE TABLE t (id INT PRIMARY KEY, c CHAR(2), t TEXT, u UUID, j JSONB, at TIMESTAMPTZ)";
    define(&mut catalog, &parse(table).unwrap()).unwrap();
    let plan =
        |sql: &str, value: &str| bind(&catalog, &parse(sql).unwrap()[0], &[Parameter::Unknown(Some(value.to_owned()))]);
    let uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    for (sql, one, other) in [
        ("SELECT $1::text FROM (SELECT lag(ARRAY[5], 1, $1) OVER ()) AS first", "{05}", "{5}"),
        ("SELECT $1::text FROM (SELECT ARRAY[5] UNION SELECT $1) AS first", "{05}", "{5}"),
        ("SELECT coalesce(u, $1), $1::text FROM t", uuid, &uuid.to_uppercase()),
        ("SELECT id = ANY ($1), concat($1) FROM t", "{05}", "{5}"),
        ("SELECT id / $1 FROM t GROUP BY id / $1", "05", "5"),
        ("SELECT $1::text FROM (SELECT at >= $1 AND at < $1 + interval '1 day' FROM t) s", "2027-1-4", "2027-01-04"),
    ] {
        assert!(plan(sql, one).expect(sql) == plan(sql, other).expect(sql), "{sql}");
    }
    for (sql, value) in [
        ("SELECT length($1), j || $1 FROM t", "no JSON"),
        ("SELECT at AT TIME ZONE $1 FROM t GROUP BY at AT TIME ZONE $1", "Europe/Oslo"),
        ("SELECT date_part($1, at), date_trunc($1, at) FROM t GROUP BY date_part($1, at), 2", "day"),
        ("SELECT DISTINCT ON (t = $1) c = $1 AND t = $1 FROM t ORDER BY t = $1", "a"),
        ("SELECT DISTINCT ON (t = $1::bpchar) c = $1::bpchar FROM t ORDER BY t = $1::bpchar", "a "),
        ("SELECT id FROM t WHERE at >= $1 AND at < $1 + interval '1 day'", "2027-01-04"),
        (
            "SELECT id FROM t WHERE at <> $1 AND at BETWEEN $1 - interval '1 day' AND $1 + interval '1 day'",
            "2027-01-04",
        ),
        ("SELECT id FROM t WHERE id = ANY ($1) OR cardinality($1) = 0", "{5}"),
        ("SELECT $1::regclass, $1::regclass::oid", "t"),
    ] {
        plan(sql, value).expect(sql);
        describe(&catalog, &parse(sql).unwrap()[0], &[]).expect(sql);
    }

    // Where a key is repeated, it is not known which use PostgreSQL meets first.
    for (sql, value, cast) in [
        ("SELECT DISTINCT ON (t = $1) c = $1 AND t = $1 FROM t ORDER BY t = $1", "a ", "$1::"),
        ("SELECT t || $1 FROM t WHERE id > $1::int GROUP BY t || $1", "05", "$1::integer"),
        ("SELECT bool_or(c = $1) FROM t GROUP BY (t, id) = ($1, 1) ORDER BY (t, id) = ($1, 1)", "a ", "$1::"),
        ("SELECT t LIKE $1, min((j || $1)::text) FROM t GROUP BY t LIKE $1", "[]", "$1::"),
    ] {
        let error = plan(sql, value).expect_err(sql);
        assert!(error.condition.sqlstate == "42P08" && format!("{error:?}").contains(cast), "{error:?}");
    }
}

#[test]
fn number_parameter_beside_a_quoted_number() {
    let plan = |sql: &str, given: &[Parameter]| bind(&Catalog::default(), &parse(sql).unwrap()[0], given).expect(sql);
    for (sql, number) in
        [("SELECT $1 > '9.25'", "10.5"), ("SELECT $1 BETWEEN '9' AND '11'", "10"), ("SELECT '5' = $1", "5.0")]
    {
        let (sql, given) = (format!("{sql} AS it"), [Parameter::Literal(number.to_owned())]);
        assert!(plan(&sql, &given) == plan("SELECT true AS it", &[]), "{sql}");
    }
}
