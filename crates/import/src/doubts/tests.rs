use freshet_format3 as format3;
use freshet_plan::{Members, Reader, TableSource, Value};

use super::*;
use crate::samples::samples;
use crate::{convert, from_format_3};

fn define(sql: &str) -> Catalog {
    let mut catalog = Catalog::default();
    freshet_sql::define(&mut catalog, &freshet_sql::parse(sql).unwrap()).unwrap();
    catalog
}

/// The names that the import is refused for. It must succeed once they are accepted.
fn refused(catalog: &mut Catalog, old: &format4::log::Ledger) -> Vec<String> {
    let ledger = convert::ledger(old).unwrap();
    let Err(refusal) = settle(catalog, (old, &ledger), &["other".to_owned()]) else { return Vec::new() };
    let names = Vec::from_iter(refusal.to_string().lines().skip(1).map(|it| it.split('"').nth(1).unwrap().to_owned()));
    settle(catalog, (old, &ledger), &names).unwrap();
    names
}

/// In it, so many rows of the table have expired.
fn ledger_with_expired(table: TableId, rows: u64) -> format4::log::Ledger {
    let mut state = samples::<format4::log::Table>(1).next().unwrap();
    (state.rows, state.rules.history) = (rows, None);
    format4::log::Ledger { tables: [(format4::common::TableId(table.0), state)].into(), ..Default::default() }
}

#[test]
fn imported_view_over_retention_stays_wrong() {
    let view = "CREATE MATERIALIZED VIEW v AS SELECT n, to_char(n, 'FM9.') FROM";
    for (ddl, expired, is_refused) in [
        (format!("{view} log"), 0, false),
        (format!("{view} log"), 1, true),
        (format!("{view} t"), 1, false),
        (format!("{view} t; CREATE MATERIALIZED VIEW w AS SELECT * FROM v JOIN log USING (n)"), 1, true),
        (format!("{view} t; CREATE SINK s FROM v WITH (webhook_url = 'https://h/')"), 0, true),
    ] {
        let mut catalog =
            define(&format!("CREATE TABLE log (n INT) WITH (retention = '1 day'); CREATE TABLE t (n INT); {ddl}"));
        let (&log, &view) = (catalog.tables.keys().next().unwrap(), catalog.views.keys().next().unwrap());
        let ledger = ledger_with_expired(log, expired);
        assert!(refused(&mut catalog, &ledger).is_empty(), "a sound view is never in doubt");
        catalog.outdated.insert(view);
        assert_eq!(refused(&mut catalog, &ledger), Vec::from_iter(is_refused.then_some("v")), "{ddl}");
        assert_eq!(catalog.is_outdated(view), !is_refused, "only an accepted view is left as it is");
    }
}

#[test]
fn trip_before_upgrade_misses_held_fee() {
    for (options, is_refused) in [("WITH (history = '1 day')", true), ("", false)] {
        let mut catalog = define(&format!("CREATE TABLE fees (id INT PRIMARY KEY) {options}"));
        let fees = format3::common::TableId(catalog.tables.keys().next().unwrap().0);
        let mut old = format3::log::Ledger::default();
        old.recent.push_back(format3::epochs::Sealed { epoch: format3::common::Epoch(9), ..Default::default() });
        assert!(refused(&mut catalog, &from_format_3::ledger(&old).unwrap()).is_empty());
        let backlog = format3::log::Backlog { waiting: samples(1).collect(), ..Default::default() };
        old.replicas.0.values_mut().for_each(|replica| replica.held.0 = [(fees, backlog.clone())].into());
        let mut old = from_format_3::ledger(&old).unwrap();
        assert_eq!(refused(&mut catalog, &old), Vec::from_iter(is_refused.then_some("fees")));

        // Format 4 has sealed it, and so knows its time.
        for backlog in old.replicas.0.values_mut().flat_map(|replica| replica.held.0.values_mut()) {
            backlog.waiting[0].replayed.as_mut().unwrap().epoch.0 += 1;
        }
        assert!(refused(&mut catalog, &old).is_empty());
    }
}

#[test]
fn upgraded_publications_split_transactions() {
    let table = |name: &str, database: &str| {
        format!(
            "CREATE TABLE {name} (id INT PRIMARY KEY) WITH (postgres_url = 'postgresql://u@h/{database}', postgres_table = '{name}');"
        )
    };
    let mut catalog = define(&[table("debits", "d"), table("elsewhere", "e"), table("credits", "d")].concat());
    assert!(refused(&mut catalog, &Default::default()).is_empty());
    let Some(TableSource::Postgres(credits)) = catalog.sources.values_mut().next_back() else { panic!() };
    (credits.publication, credits.database.slot) = (Some("of_credits".to_owned()), 99);
    assert_eq!(refused(&mut catalog, &Default::default()), ["credits"]);
}

fn imported_with_policy(condition: &str) -> (Catalog, Relation) {
    let mut catalog = define(
        "CREATE TABLE t (id INT PRIMARY KEY, k JSON); CREATE TABLE m (id INT PRIMARY KEY, k JSON);
         CREATE POLICY p ON t USING (id IN (SELECT id FROM m))",
    );
    let (&relation, policies) = catalog.policies.iter_mut().next().unwrap();
    policies.get_mut("p").unwrap().condition = condition.to_owned();
    (convert::complete_catalog(catalog).unwrap(), relation)
}

#[test]
fn stored_policy_over_json_stops_binding() {
    let filter = |catalog: &Catalog, relation| {
        let (mut members, reader) = (Members::default(), Reader { role: "ann", ..Reader::default() });
        for subquery in freshet_sql::policy_subqueries(catalog, relation, reader) {
            let is_text = subquery.columns[0].ty == freshet_plan::Type::Text;
            members.insert(subquery.plan, Vec::from_iter(is_text.then(|| Value::Text("1".into()))));
        }
        freshet_sql::row_filter(catalog, relation, Reader { members: Some(&members), ..reader })
    };
    for (stored, meant) in [
        ("k IN (SELECT k FROM m)", "k::text IN (SELECT k::text FROM m)"),
        ("NOT t.k -> 'é' IN(SELECT (k) FROM m)", "NOT (k -> 'é')::text IN (SELECT k::text FROM m)"),
        (
            "id IN (SELECT id FROM m) OR (k) -- hers\n NOT IN (SELECT k FROM m WHERE id IN (1, 2)) AND '2' IN (SELECT k FROM m)",
            "id IN (SELECT id FROM m) OR k::text NOT IN (SELECT k::text FROM m) AND '2' IN (SELECT k::text FROM m)",
        ),
    ] {
        let [(mut imported, relation), (expected, _)] = [stored, meant].map(imported_with_policy);
        assert!(refused(&mut imported, &Default::default()).is_empty(), "{stored}");
        assert_eq!(expected.policies[&relation]["p"].condition, meant, "a sound policy is left as it is");
        assert_eq!(filter(&imported, relation), filter(&expected, relation), "{stored}");
        freshet_sql::define(&mut imported, &freshet_sql::parse("CREATE TABLE other (id INT)").unwrap()).unwrap();
    }
    assert_eq!(refused(&mut imported_with_policy("gone = 1").0, &Default::default()), ["t"]);
}
