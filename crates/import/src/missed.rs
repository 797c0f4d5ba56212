//! Earlier formats did not note every row of a Kafka table that had missed a record.

use freshet_coordinator::Ledger;
use freshet_plan::{Catalog, TableSource};

/// Tells `freshet-sources` that any value may be outdated, in each keyed table that has ever had a record refused.
pub fn note_missed_records(ledger: &mut Ledger, catalog: &Catalog) {
    let epoch = ledger.sealed().epoch;
    for (id, source) in &catalog.sources {
        let TableSource::Kafka(source) = source else { continue };
        if catalog.tables[id].key.is_none() || ledger.tables.get(&source.errors).is_none_or(|errors| errors.rows == 0) {
            continue;
        }
        let mut set = |name: &str, mark: u64| {
            let name = format!("source:kafka:{}:missed:{name}", source.errors.0);
            ledger.producers.insert(name.into(), (mark, epoch));
        };
        // This may revive a list of single rows from before a `TRUNCATE`, which only adds to the doubt.
        set("table", u64::from(id.0) + 1);
        set("everywhere", u64::MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::convert;
    use crate::samples::samples;

    #[test]
    fn refusal_before_upgrade_leaves_outdated_value() {
        let mut catalog = Catalog::default();
        let sql = "CREATE TABLE t (id INT PRIMARY KEY, body TEXT) WITH (kafka_brokers = 'nowhere', kafka_topic = 't')";
        freshet_sql::define(&mut catalog, &freshet_sql::parse(sql).unwrap()).unwrap();
        let Some(TableSource::Kafka(source)) = catalog.sources.values().next() else { unreachable!() };
        let mut ledgers = samples(2000).map(|old| convert::ledger(&old).unwrap());
        let mut ledger = ledgers.find(|it| !it.tables.is_empty() && !it.recent.is_empty()).unwrap();
        let table = ledger.tables.pop_first().unwrap().1;
        ledger.tables.insert(source.errors, table);
        for (refused, expected) in [(0, None), (1, Some(u64::MAX))] {
            ledger.tables.get_mut(&source.errors).unwrap().rows = refused;
            note_missed_records(&mut ledger, &catalog);
            let mark = ledger.producers.get(&*format!("source:kafka:{}:missed:everywhere", source.errors.0));
            assert_eq!(mark.map(|(columns, _)| *columns), expected);
        }
    }
}
