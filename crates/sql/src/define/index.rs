//! `CREATE INDEX`. An index is a materialized view with all rows and columns of one relation; see [`View::index`].
//!
//! One on a table with a retention is not materialized, since a view would keep the expired rows. The gateways keep it in the store.

use freshet_plan::{Definition, Materialized, Op, Plan, Relation, View, qualified_name};
use freshet_rows::lookup::is_comparable;

use super::Definer;
use crate::syntax::CreateIndex;
use crate::system::derived_name;
use crate::{Condition, Error, Result};

impl Definer<'_> {
    pub(super) fn create_index(&mut self, create: &CreateIndex) -> Result<bool> {
        if create.is_spatial {
            return self.check_spatial_index(create).map(|()| false);
        }
        let name =
            create.name.clone().unwrap_or_else(|| self.unused_index_name(&create.relation, &create.columns, "idx"));
        if create.if_not_exists && self.is_taken(&name) {
            return Ok(false);
        }
        self.claim(&name)?;
        let index = self.index(name, &create.relation, &create.columns)?;
        self.add_view(index);
        Ok(true)
    }

    /// Spatial joins keep their own rows in order, so the index of a PostGIS schema is accepted and makes nothing.
    fn check_spatial_index(&self, create: &CreateIndex) -> Result<()> {
        let (_, columns) = self.catalog.describe(self.existing(&create.relation, crate::syntax::RelationKind::Table)?);
        create.columns.iter().try_for_each(|name| {
            let is_shape = columns[super::table::position(columns, name)?].ty.as_shape().is_some();
            crate::error::refuse(!is_shape, "the index method gist, for anything but a shape,")
        })
    }

    /// An index of a relation as it is now.
    pub(super) fn index(&self, name: String, on: &str, indexed: &[String]) -> Result<View> {
        let missing = || Condition::UNDEFINED_TABLE.error(format!("relation \"{on}\" does not exist"));
        let relation = *self.names.get(on).ok_or_else(missing)?;
        let (op, columns, pools) = match relation {
            Relation::Table(id) => (Op::Table(id), self.catalog.tables[&id].columns.clone(), Vec::new()),
            Relation::View(id)
                if let View { materialized: Some(view), index: None, columns, .. } = &self.catalog.views[&id] =>
            {
                (Op::View(id), columns.clone(), view.pools.clone())
            }
            _ => {
                let message = format!("\"{on}\" is neither a materialized view nor a table");
                return Err(Condition::WRONG_OBJECT_TYPE.error(message).hint("Index a materialized view of it."));
            }
        };
        for name in indexed {
            let missing = || Condition::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist"));
            let ty = columns.iter().find(|column| column.name == *name).ok_or_else(missing)?.ty;
            if !is_comparable(ty) {
                return Err(Error::unsupported(format_args!("an index on {}", freshet_scalar::type_name(ty))));
            }
        }
        let plan = Plan { op, inputs: Vec::new(), types: columns.iter().map(|column| column.ty).collect() };
        let is_stored = matches!(relation, Relation::Table(id) if self.catalog.tables[&id].retention.is_some());
        Ok(View {
            name,
            definition: Definition {
                next_id: self.catalog.next_id,
                named: self.catalog.version,
                ..Definition::default()
            },
            sql: format!("SELECT * FROM \"{}\"", on.replace('"', "\"\"")),
            columns,
            reads: vec![relation],
            created: self.catalog.version,
            materialized: (!is_stored).then(|| Materialized {
                plan: plan.into(),
                key: None,
                pools,
                placement: freshet_plan::Placement::of_index(self.catalog.next_id),
            }),
            index: Some(indexed.to_vec()),
        })
    }

    /// As PostgreSQL names it: `late_desk_idx`, then `late_desk_idx1` and so on.
    pub(super) fn unused_index_name(&self, on: &str, columns: &[String], label: &str) -> String {
        let labels = std::iter::once(label.to_owned()).chain((1..).map(|number| format!("{label}{number}")));
        let (schema, on) = self.catalog.split_name(on);
        let mut names = labels.map(|label| qualified_name(schema, &derived_name(on, &columns.join("_"), &label)));
        names.find(|name| self.claim(name).is_ok()).expect("there are more numbers than names")
    }
}
