//! Formats 2 and 3 said only in marks of the log what had been copied from PostgreSQL.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_format4::common::Epoch;
use freshet_plan::Catalog;
use freshet_protocol::CatalogVersion;

/// The low bits of a table's mark count the columns that it was copied with, unless a new copy is due.
const COLUMNS_MASK: u64 = 0xffff;

/// A ledger's producers.
pub type Marks = BTreeMap<Arc<str>, (u64, Epoch)>;

/// Fills in [`Catalog::copies`].
pub fn note_copies(mut catalog: Catalog, marks: &Marks) -> Catalog {
    for (&id, table) in &catalog.tables {
        let Some(source) = catalog.followed(id) else { continue };
        let mark = marks.get(&*format!("source:postgres:{}:{}", source.database.slot, id.0)).map_or(0, |it| it.0);
        let last_counted = table.live_columns().take((mark & COLUMNS_MASK) as usize).last().map(|(at, _)| at);
        let first_width = table.columns.len().saturating_sub(table.alterations.added.len());
        let since = |at| (mark != 0 && (at < first_width || Some(at) <= last_counted)).then_some(CatalogVersion(0));
        let columns = (0..table.columns.len()).map(|at| since(table.spelled_by(at).unwrap_or(at))).collect();
        catalog.copies.columns.insert(id, columns);
    }
    catalog.copies.awaited_by = freshet_gateway::views_awaiting_copies(&catalog);
    catalog
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_copied_can_be_read_after_an_import() {
        let sql =
            "CREATE TABLE t (id INT PRIMARY KEY) WITH (postgres_url = 'postgresql://u@h/d', postgres_table = 't');
            ALTER TABLE t ADD a INT; ALTER TABLE t ADD b INT; CREATE MATERIALIZED VIEW v AS SELECT a FROM t;
            CREATE SINK s FROM v WITH (webhook_url = 'https://h/')";
        let mut catalog = Catalog::default();
        freshet_sql::define(&mut catalog, &freshet_sql::parse(sql).unwrap()).unwrap();
        let id = *catalog.tables.keys().next().unwrap();
        let name = format!("source:postgres:{}:{}", catalog.followed(id).unwrap().database.slot, id.0);
        for (mark, copied) in [(0, 0), (0x1_0000, 1), (0xab_0002, 2), (0xab_0003, 3)] {
            let imported = note_copies(catalog.clone(), &[(name.as_str().into(), (mark, Epoch(1)))].into());
            assert_eq!(imported.copies.columns[&id].iter().flatten().count(), copied);
            assert_eq!(imported.copies.awaited_by.len(), usize::from(copied < 2));
        }
    }
}
