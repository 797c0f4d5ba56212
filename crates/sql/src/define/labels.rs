//! `ALTER COLUMN .. TYPE ENUM (..)`, which gives a column the labels that its enum has in PostgreSQL by now.
//!
//! The values are stored as texts, so no row changes. But a plan that orders them has the labels as a constant.

use freshet_plan::{Declared, Relation};
use freshet_protocol::TableId;
use sqlparser::ast::DataType;

use super::Definer;
use super::table::{column_type, note_enum, position};
use crate::Result;
use crate::error::refuse;

impl Definer<'_> {
    /// Tells whether that changed anything.
    pub(super) fn set_labels(&mut self, id: TableId, column: &str, written: &DataType) -> Result<bool> {
        let (table, declared) = (&self.catalog.tables[&id], crate::bind::declared(written).expect("it is an enum"));
        let at = position(&table.columns, column)?;
        let old = table.declared.get(&at).copied();
        let is_alike = table.columns[at].ty == column_type(written)? && matches!(old, None | Some(Declared::Enum(_)));
        refuse(!is_alike, "giving labels to a column that is neither an enum nor a text")?;
        if old == Some(declared) {
            return Ok(false);
        }
        let readers = self.all_readers([Relation::Table(id)]);
        let meanings = Vec::from_iter(readers.iter().map(|reader| self.meaning(*reader)));
        note_enum(self.catalog, id, written)?;
        self.altered(id).declared.insert(at, declared);
        self.catalog.redefined.insert(Relation::Table(id), self.catalog.version);
        for (reader, before) in readers.into_iter().zip(meanings) {
            let view = &self.catalog.views[&reader];
            let has_inputs = view.named_reads().iter().all(|read| self.catalog.defined_in(*read).is_some());
            if has_inputs && before.as_ref().is_some_and(|(_, plan)| plan.is_some()) && self.meaning(reader) == before {
                // It keeps its state, and only passes the labels on.
                let declared = self.bind_again(reader, false)?.declared;
                self.catalog.views.get_mut(&reader).expect("it was just bound").definition.declared = declared;
                self.catalog.redefined.insert(Relation::View(reader), self.catalog.version);
            } else {
                self.make_again(reader)?;
            }
        }
        Ok(true)
    }
}
