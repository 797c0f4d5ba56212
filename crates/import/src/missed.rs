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
