//! Format 3 gave each publication of one database a replication slot of its own, and so showed a transaction in parts.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, TableSource};
use freshet_protocol::TableId;

use crate::copies::{MUST_BE_COPIED, Marks, copy_mark};

/// Moves the tables of each such database to one new slot, where they keep their rows until all are copied again.
///
/// None of the old slots would do, since a stream fails at changes from before one of its publications was made.
pub fn merge_slots(catalog: &mut Catalog, marks: &mut Marks) {
    let mut databases = BTreeMap::<_, (BTreeSet<u32>, Vec<TableId>)>::new();
    for (id, source) in catalog.sources.keys().filter_map(|id| Some((*id, catalog.followed(*id)?.clone()))) {
        let database = source.database;
        let (slots, tables) = databases.entry((database.host, database.port, database.name, source.from)).or_default();
        slots.insert(database.slot);
        tables.push(id);
    }
    for (mut old_slots, tables) in databases.into_values().filter(|(slots, _)| slots.len() > 1) {
        let slot = catalog.next_id;
        catalog.next_id += 1;
        for id in tables {
            let Some(TableSource::Postgres(source)) = catalog.sources.get_mut(&id) else { continue };
            if let Some(&(1.., epoch)) = marks.get(&*copy_mark(source.database.slot, id)) {
                marks.insert(copy_mark(slot, id).into(), (MUST_BE_COPIED, epoch));
            }
            catalog.unused_slots.extend(old_slots.remove(&source.database.slot).then(|| source.database.clone()));
            source.database.slot = slot;
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Epoch;

    use super::*;

    #[test]
    fn the_tables_of_one_database_come_to_share_a_slot() {
        let (mut catalog, mut marks) = (Catalog::default(), Marks::new());
        for name in ["a", "b", "other"] {
            let options = format!("postgres_url = 'postgresql://u@h/{name}', postgres_table = 't'");
            let sql = format!("CREATE TABLE {name} (id INT PRIMARY KEY) WITH ({options})");
            freshet_sql::define(&mut catalog, &freshet_sql::parse(&sql).unwrap()).unwrap();
        }
        let ids = <[_; 3]>::try_from(Vec::from_iter(catalog.sources.keys().copied())).unwrap();
        let Some(TableSource::Postgres(b)) = catalog.sources.get_mut(&ids[1]) else { unreachable!() };
        (b.database.name, b.publication) = ("a".to_owned(), Some("given".to_owned()));
        let slots = |catalog: &Catalog| ids.map(|id| catalog.followed(id).unwrap().database.slot);
        let (old, new) = (slots(&catalog), catalog.next_id);
        marks.insert(copy_mark(old[0], ids[0]).into(), (0xab_0001, Epoch(1)));

        merge_slots(&mut catalog, &mut marks);
        assert_eq!(slots(&catalog), [new, new, old[2]]);
        assert_eq!(Vec::from_iter(catalog.unused_slots.iter().map(|it| it.slot)), old[..2]);
        assert_eq!(ids.map(|id| marks.get(&*copy_mark(new, id)).map(|it| it.0)), [Some(MUST_BE_COPIED), None, None]);
    }
}
