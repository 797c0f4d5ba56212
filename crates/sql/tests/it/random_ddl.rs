//! Random requests of DDL over a few names, which must never lift row security or take history from under a name unasked.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, Relation, Stops};
use freshet_protocol::{CatalogVersion, TableId, ViewId};
use freshet_sql::{PolicyIndexes, define_request, parse, swap};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const NAMES: [&str; 6] = ["a", "a__dbt_tmp", "b", "s.a", "s.b", "t.a"];
/// `X` and `Y` stand for names.
const STATEMENTS: [&str; 36] = [
    "CREATE TABLE X (id INT PRIMARY KEY, owner TEXT)",
    "CREATE TABLE X (id INT, owner TEXT) WITH (retention = '1 day')",
    "CREATE OR REPLACE VIEW X AS SELECT id, owner FROM Y",
    "CREATE OR REPLACE MATERIALIZED VIEW X AS SELECT id, owner FROM Y",
    "CREATE OR REPLACE MATERIALIZED VIEW X AS SELECT id, max(owner) AS owner FROM Y GROUP BY id",
    "CREATE OR REPLACE MATERIALIZED VIEW X AS SELECT id, Y.owner FROM Y JOIN pings USING (id)",
    "CREATE OR REPLACE MATERIALIZED VIEW X AS SELECT owner, count(*) FROM pings GROUP BY owner",
    "CREATE OR REPLACE MATERIALIZED VIEW X WITH (history = 'discard') AS SELECT id, owner FROM pings",
    "CREATE INDEX ON X (id)",
    "CREATE POLICY p ON X USING (owner = current_user)",
    "CREATE POLICY q ON X USING (owner = current_user AND id > 0)",
    "DROP POLICY p ON X",
    "ALTER TABLE X ENABLE ROW LEVEL SECURITY",
    "ALTER TABLE X DISABLE ROW LEVEL SECURITY",
    "ALTER TABLE X RENAME TO Y",
    "ALTER TABLE X RENAME TO z; ALTER TABLE Y RENAME TO X; ALTER TABLE z RENAME TO Y",
    "ALTER TABLE X ADD note TEXT",
    "ALTER TABLE X DROP note",
    "ALTER TABLE X ADD number SERIAL",
    "ALTER TABLE X ALTER id TYPE BIGINT",
    "ALTER TABLE X ALTER owner SET NOT NULL",
    "ALTER TABLE X ALTER owner DROP NOT NULL",
    "ALTER TABLE X RENAME owner TO z; ALTER TABLE X RENAME z TO owner",
    "TRUNCATE X",
    "ALTER SCHEMA s SWAP WITH t",
    "ALTER TABLE X SET SCHEMA s",
    "ALTER TABLE X SET SCHEMA public",
    "DROP SCHEMA t CASCADE; CREATE SCHEMA t",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS t.a AS TABLE Y; CREATE MATERIALIZED VIEW IF NOT EXISTS s.a AS TABLE Y",
    "CREATE MATERIALIZED VIEW b AS SELECT id, owner FROM t.a; CREATE MATERIALIZED VIEW s.b AS SELECT id, owner FROM s.a",
    "CREATE POLICY p ON X USING (id IN (SELECT id FROM Y WHERE owner = current_user))",
    "CREATE SINK s FROM X WITH (parquet_path = '/files')",
    "DROP SINK s",
    "DROP TABLE X CASCADE",
    "DROP VIEW X CASCADE",
    "DROP MATERIALIZED VIEW X CASCADE",
];

/// Also tells whether the gateway would have to ask if rows have expired.
fn apply(catalog: &Catalog, sql: &str) -> Option<(Catalog, bool)> {
    let mut new = Catalog { version: catalog.version.next(), ..catalog.clone() };
    let defined = define_request(&mut new, &parse(sql).ok()?, &Stops::default()).ok()?;
    if new.stages_request() {
        new.version = new.version.next();
        swap(&mut new).unwrap_or_else(|error| panic!("{sql}: {}", error.message));
    }
    PolicyIndexes::of(&new).apply(&mut new).unwrap();
    assert!(PolicyIndexes::of(&new).are_in_place(), "{sql}");
    for (id, view) in &new.views {
        let exists = |read: &Relation| match read {
            Relation::Table(table) => new.tables.contains_key(table),
            Relation::View(read) => new.views.contains_key(read) && read < id,
        };
        assert!(view.reads.iter().all(exists), "{sql}");
        assert!(!view.definition.is_nameless || new.with_readers(&[*id]).len() > 1, "{sql}");
    }
    for (_, followed) in new.sinks.followed() {
        assert_eq!(new.views[&followed.view].columns, followed.columns, "{sql}");
    }
    assert!(sql.contains("DROP") || new.sinks.by_name.len() >= catalog.sinks.by_name.len(), "{sql}");
    Some((new, !defined.history_at_stake.is_empty()))
}

fn protected(catalog: &Catalog) -> BTreeMap<&'static str, Relation> {
    let named = NAMES.into_iter().filter_map(|name| Some((name, catalog.find(name)?)));
    named.filter(|(_, relation)| catalog.is_protected(*relation)).collect()
}

/// The materialized view whose rows a subscriber of this name gets.
fn followed(catalog: &Catalog, name: &str) -> Option<ViewId> {
    let bearer = || if let Some(Relation::View(id)) = catalog.find(name) { Some(id) } else { None };
    let view = catalog.former_names.get(name).map(|former| former.view).or_else(bearer);
    view.filter(|id| catalog.views[id].materialized.is_some())
}

/// For each table with a retention, the oldest version since which one of these views covers its rows.
fn covered(catalog: &Catalog, views: impl IntoIterator<Item = Relation>) -> BTreeMap<TableId, CatalogVersion> {
    let mut oldest = BTreeMap::new();
    for relation in views {
        let Relation::View(id) = relation else { continue };
        for table in catalog.forgetful_tables(id) {
            let since = oldest.entry(table).or_insert(catalog.version);
            *since = catalog.covers_as_of(id).min(*since);
        }
    }
    oldest
}

/// Whether some name stands for fewer of a table's past rows than it did, although no view says that they may go.
fn takes_covered_rows(old: &Catalog, new: &Catalog) -> bool {
    NAMES.into_iter().any(|name| {
        // No query has meant the view by a former name, so a table or a plain view takes nothing from under one.
        let queried = new.find(name).filter(|_| !old.former_names.contains_key(name));
        let (Some(view), Some(bearer)) = (followed(old, name), followed(new, name).map(Relation::View).or(queried)) else {
            return false;
        };
        let is_given_up = matches!(bearer, Relation::View(id) if new.views[&id].definition.discards_history
            || old.views[&view].definition.discards_history && new.covers_as_of(new.original(id)) <= old.covers_as_of(view));
        let (had, has) = (covered(old, [Relation::View(old.original(view))]), covered(new, new.relations_behind([bearer])));
        let is_lost = |(table, since)| new.tables.contains_key(table) && has.get(table).is_none_or(|now| now > since);
        !is_given_up && had.iter().any(is_lost)
    })
}

#[test]
fn ddl_never_lifts_row_security_or_drops_history_unasked() {
    let schema = "CREATE SCHEMA s; CREATE SCHEMA t; CREATE TABLE pings (id INT, owner TEXT) WITH (retention = '1 day')";
    let (mut applied, mut has_kept_an_original) = (BTreeSet::new(), false);
    for seed in 0..100 {
        let (mut random, mut catalog) = (SmallRng::seed_from_u64(seed), apply(&Catalog::default(), schema).unwrap().0);
        let mut secured = BTreeSet::new();
        for _ in 0..150 {
            let count = random.random_range(1..=2);
            let mut statement = || {
                let [x, y] = [(); 2].map(|()| *NAMES.choose(&mut random).unwrap());
                let pattern = *STATEMENTS.choose(&mut random).unwrap();
                let words = pattern.replace("Y.", &format!("{y}.")).replace(" Y", &format!(" {y}"));
                (pattern, words.replace(" X", &format!(" {x}")))
            };
            let (patterns, statements): (Vec<_>, Vec<_>) = (0..count).map(|_| statement()).unzip();
            let sql = statements.join("; ");
            let Some((new, is_at_stake)) = apply(&catalog, &sql) else { continue };
            applied.extend(patterns);
            if sql.contains("DISABLE") {
                secured.clear();
            } else {
                let kept = protected(&catalog).into_values().filter(|it| new.defined_in(*it).is_some());
                let mut due = kept.chain(secured.iter().filter_map(|name: &&str| new.find(name)));
                assert!(due.all(|relation| new.is_protected(relation)), "seed {seed}: {sql}");
            }
            secured.extend(protected(&new).into_keys());

            let is_rebuilt = |id: &ViewId| {
                let mut tables = catalog.logged_tables(*id).into_iter();
                !new.views.contains_key(id) && tables.any(|table| new.tables.contains_key(&table))
            };
            let may_lose = is_at_stake || sql.contains("CASCADE") || sql.contains("discard");
            assert!(may_lose || !catalog.views.keys().any(is_rebuilt), "seed {seed}: {sql}");
            let gives_name =
                ["CREATE", "RENAME", "SCHEMA"].iter().any(|word| sql.replace("CREATE POLICY", "").contains(word));
            assert!(gives_name || !is_at_stake, "seed {seed}: {sql}");
            let drops_first = statements[0].starts_with("DROP");
            assert!(is_at_stake || drops_first || !takes_covered_rows(&catalog, &new), "seed {seed}: {sql}");
            if let Some(Relation::View(id)) = new.find(NAMES.choose(&mut random).unwrap())
                && let view = &new.views[&id]
                // A star would take in the columns that have been added since.
                && !view.sql.starts_with("TABLE")
            {
                let kind = if view.materialized.is_some() { "MATERIALIZED VIEW" } else { "VIEW" };
                let columns = format!("({})", view.definition.column_names.join(", ")).replace("()", "");
                let again = format!("CREATE OR REPLACE {kind} {} {columns} AS {}", view.name, view.sql);
                let (same, is_at_stake) = apply(&new, &again).unwrap_or_else(|| panic!("seed {seed}: {again}"));
                // A view without history gets a new plan if one of its tables has been widened.
                let is_widened =
                    |it: &Relation| matches!(it, Relation::Table(it) if !new.tables[it].alterations.added.is_empty());
                let may_be_outdated = new.forgetful_tables(new.original(id)).next().is_none()
                    && new.sources_of(id).iter().any(is_widened);
                assert!(!is_at_stake && (may_be_outdated || same.views == new.views), "seed {seed}: {again}");
            }
            has_kept_an_original |= new.views.values().any(|view| view.definition.is_nameless);
            catalog = new;
        }
    }
    assert!(has_kept_an_original);
    assert_eq!(applied.len(), STATEMENTS.len());
}

#[test]
fn a_relation_gets_a_limited_number_of_automatic_indexes() {
    let mut catalog = Catalog::default();
    let mut indexes_after = |sql: &str| {
        catalog = apply(&catalog, sql).expect(sql).0;
        catalog.views.values().filter(|view| view.definition.is_automatic).count()
    };
    let columns = String::from_iter((0..20).map(|n| format!(", c{n} TEXT")));
    for (table, earlier) in [("t", 0), ("u", 16)] {
        indexes_after(&format!("CREATE TABLE {table} (id INT PRIMARY KEY{columns})"));
        indexes_after(&format!("ALTER TABLE {table} ENABLE ROW LEVEL SECURITY"));
        for n in 0..20 {
            let policy = format!("CREATE POLICY p{n} ON {table} USING (c{n} = current_user)");
            assert_eq!(indexes_after(&policy), earlier + 16.min(n + 1));
        }
    }
    assert_eq!(indexes_after("DROP POLICY p0 ON t"), 32, "one that had to wait takes the place");
}
