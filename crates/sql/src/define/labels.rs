//! `ALTER COLUMN .. TYPE ENUM (..)`, which gives a column the labels that its enum has in PostgreSQL by now.
//!
//! The values are stored as texts, so no row changes. But a plan that orders them has the labels as a constant.

use freshet_plan::Declared;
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
        self.redefine(id, |this| {
            note_enum(this.catalog, id, written)?;
            this.altered(id).declared.insert(at, declared);
            Ok(())
        })?;
        Ok(true)
    }
}
