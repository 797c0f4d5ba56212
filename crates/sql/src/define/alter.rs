//! What `ALTER` does to a table or a view.

use freshet_plan::{Column, Constraints, ExprKind, Relation, Table, TableSource, Value};
use freshet_protocol::{TableId, ViewId};
use sqlparser::ast::{ColumnDef, ColumnOption, SqlOption};

use super::rewrite::Rewrite;
use super::table::{column_type, is_required, note_enum, position, set_option, whole_name};
use super::{Bound, Definer};
use crate::bind::declared;
use crate::error::refuse;
use crate::limits::{COLUMNS_MAX, too_complex};
use crate::syntax::{Action, Alter, DropRelations, RelationKind, identifier, parse_query};
use crate::{Condition, Result};

impl Definer<'_> {
    pub(super) fn alter(&mut self, Alter { kind, if_exists, name, actions }: &Alter) -> Result<bool> {
        // A name keeps its row security while nothing has it.
        if matches!(actions[..], [Action::RowSecurity { enables: false }]) && self.disable_row_security_of_vacant(name)
        {
            return Ok(true);
        }
        if *if_exists && !self.is_taken(name) {
            return Ok(false);
        }
        let relation = self.existing(name, *kind)?;
        // As in PostgreSQL, ALTER TABLE can rename a view too. It also sets any relation's row security.
        if *kind != RelationKind::Table
            || !matches!(
                actions[..],
                [Action::Rename(_) | Action::SetSchema(_) | Action::SetOwner | Action::RowSecurity { .. }]
            )
        {
            self.check_kind(relation, *kind)?;
        }
        let mut has_changed = false;
        let mut rewrite = match relation {
            Relation::Table(id) if actions.iter().any(Action::may_rewrite) => {
                Some(Rewrite::of(id, &self.catalog.tables[&id]))
            }
            _ => None,
        };
        for action in actions {
            has_changed |= match (action, relation) {
                (Action::Rename(name), _) => {
                    self.claim(name)?;
                    self.rename_all(&[(relation, name.clone())]).map(|()| true)?
                }
                (Action::SetSchema(schema), _) => self.set_schema(relation, schema)?,
                (Action::SetOwner, _) => false,
                (Action::RowSecurity { enables }, _) => self.set_row_security(relation, *enables)?,
                (_, Relation::View(_)) => unreachable!("the grammar has these actions only for tables"),
                (Action::AddColumn { column, if_not_exists }, Relation::Table(id)) => self
                    .altering(&[relation].into(), |this| {
                        this.add_column(id, column, *if_not_exists, rewrite.as_mut())
                    })?,
                (Action::DropColumn { name, if_exists, cascade }, Relation::Table(id)) => {
                    let is_missing = position(&self.catalog.tables[&id].columns, name).is_err();
                    if *if_exists && is_missing {
                        false
                    } else {
                        self.altering(&[relation].into(), |this| this.drop_column(id, name, *cascade)).map(|()| true)?
                    }
                }
                (Action::SetDefault(column, default), Relation::Table(id)) => {
                    self.set_default(id, column, default.as_deref()).map(|()| true)?
                }
                (Action::SetLabels(column, written), Relation::Table(id)) => self.set_labels(id, column, written)?,
                (Action::SetType(column, written, using), Relation::Table(_)) => {
                    self.set_type(column, (written, using.as_deref()), rewrite.as_mut().expect("it may rewrite"))?
                }
                (Action::SetRequired(column, is_required), Relation::Table(id)) => {
                    self.set_required(id, column, *is_required)?
                }
                (Action::AddIdentity(column, option), Relation::Table(id)) => {
                    let at = position(&self.altered(id).columns, column)?;
                    self.add_identity(id, at, Some(option)).map(|()| true)?
                }
                (Action::DropIdentity { column, if_exists }, Relation::Table(id)) => {
                    self.drop_identity(id, column, *if_exists)?
                }
                (Action::Restart(column, first), Relation::Table(id)) => {
                    self.restart_identity(id, column, first.as_deref()).map(|()| true)?
                }
                (Action::RenameColumn(old, new), Relation::Table(id)) => {
                    self.rename_column(id, old, new).map(|()| true)?
                }
                (Action::AddKey(columns), Relation::Table(_)) => {
                    self.add_primary_key(columns, rewrite.as_mut().expect("it may rewrite")).map(|()| true)?
                }
                (Action::AddConstraint { constraint, validates }, Relation::Table(id)) => {
                    self.add_later_constraint(id, constraint, *validates).map(|()| true)?
                }
                (Action::DropConstraint { name, if_exists }, Relation::Table(id)) => {
                    self.drop_constraint(id, name, *if_exists)?
                }
                (Action::Set(options), Relation::Table(id)) => {
                    self.move_source_of(id, options)? | self.set_options(id, options)?
                }
            };
        }
        rewrite.map_or(Ok(()), |rewrite| self.finish_rewrite(rewrite))?;
        Ok(has_changed)
    }

    /// The relation of this name. `kind` is only for the error if there is none.
    pub(super) fn existing(&self, name: &str, kind: RelationKind) -> Result<Relation> {
        match self.names.get(name) {
            Some(relation) => Ok(*relation),
            None if self.is_taken(name) => Err(Condition::WRONG_OBJECT_TYPE
                .error(format!("\"{name}\" holds a table's late rows"))
                .hint("It changes with its table.")),
            None => Err(Condition::UNDEFINED_TABLE.error(format!("{} \"{name}\" does not exist", kind.name()))),
        }
    }

    /// Refuses the table into which a Kafka source writes its bad records.
    pub(super) fn check_not_errors_table(&self, id: TableId) -> Result<()> {
        let writes_here = |source: &TableSource| matches!(source, TableSource::Kafka(kafka) if kafka.errors == id);
        if self.catalog.sources.values().any(writes_here) {
            let message = format!("\"{}\" holds a table's bad records", self.catalog.tables[&id].name);
            return Err(Condition::WRONG_OBJECT_TYPE
                .error(message)
                .hint("Its columns are fixed, and DELETE empties it."));
        }
        Ok(())
    }

    /// The table whose name or columns are about to change. Records this version as its latest alteration.
    pub(super) fn altered(&mut self, id: TableId) -> &mut Table {
        let table = self.catalog.tables.get_mut(&id).expect("it has a name");
        table.alterations.version = self.catalog.version;
        table
    }

    /// There is a `rewrite` if the column has a default or a constraint.
    fn add_column(
        &mut self,
        id: TableId,
        column: &ColumnDef,
        if_not_exists: bool,
        rewrite: Option<&mut Rewrite>,
    ) -> Result<bool> {
        self.check_not_errors_table(id)?;
        let (table, name) = (&self.catalog.tables[&id], identifier(&column.name));
        if position(&table.columns, &name).is_ok() {
            let message = format_args!("column \"{name}\" of relation \"{}\" already exists", table.name);
            return Condition::DUPLICATE_COLUMN.unless(if_not_exists, message).map(|()| false);
        }
        if table.columns.len() >= COLUMNS_MAX {
            return Err(too_complex("has too many columns, counting those that were dropped"));
        }
        let is_key = column.options.iter().any(|it| matches!(it.option, ColumnOption::PrimaryKey(_)));
        refuse(is_key, "adding a column as the primary key")?;
        let ty = column_type(&column.data_type)?;
        note_enum(self.catalog, id, &column.data_type)?;
        let added = self.next_id();
        let table = self.altered(id);
        table.declared.extend(declared(&column.data_type).map(|declared| (table.columns.len(), declared)));
        table.whole_names.extend(whole_name(column).map(|whole| (table.columns.len(), whole)));
        table.columns.push(Column { name, ty });
        table.alterations.added.push(added);
        let at = table.columns.len() - 1;
        table.required.extend(is_required(column).then_some(at));
        let is_spelled = table.add_spelling(at);
        table.alterations.added.extend(is_spelled.then_some(added));
        if let Some(rewrite) = rewrite {
            self.add_column_constraints(id, column)?;
            self.check_constraints(id)?;
            let Constraints { defaults, generated, identities, checks, .. } = &self.catalog.tables[&id].constraints;
            let default = defaults.get(&at).filter(|it| it.expr.kind != ExprKind::Literal(Value::Null));
            refuse(is_spelled && default.is_some(), "adding a bpchar without a length that has a default")?;
            rewrite.defaults.extend(default.map(|default| (at, default.clone())));
            rewrite.writes |= default.is_some() || generated.contains_key(&at) || identities.contains_key(&at);
            rewrite.has_new_checks |= checks.values().any(|check| check.reads(at));
        }
        // An index holds whole rows, so it must be rebuilt with the new column.
        for index in self.indexes_of(id) {
            self.make_again(index)?;
        }
        Ok(true)
    }

    fn indexes_of(&self, table: TableId) -> Vec<ViewId> {
        self.catalog.indexes(Relation::Table(table)).map(|(index, _)| index).collect()
    }

    fn drop_column(&mut self, id: TableId, name: &str, cascade: bool) -> Result<()> {
        self.check_not_errors_table(id)?;
        let table = &self.catalog.tables[&id];
        let at = position(&table.columns, name)?;
        let cannot = format!("cannot drop column \"{name}\" of table \"{}\"", table.name);
        let refuse_if = |holds: bool, why: &str| {
            Condition::INVALID_TABLE_DEFINITION.unless(!holds, format_args!("{cannot}, {why}"))
        };
        refuse_if(table.key.iter().flatten().any(|key| *key == at), "which is in its primary key")?;
        refuse_if(table.watermark.is_some_and(|watermark| watermark.column == at), "which has its watermark")?;
        refuse_if(table.version_column == Some(at), "which has its rows' versions")?;
        refuse_if(table.expiry.iter().any(|it| it.time.columns().contains(&at)), "by which its rows expire")?;
        refuse_if(table.live_columns().count() == 1, "which is its last")?;
        refuse_if(self.catalog.followed(id).is_some(), "which follows a table of PostgreSQL")?;

        for index_id in self.indexes_of(id) {
            let index = self.catalog.views.get_mut(&index_id).expect("it was just listed");
            index.columns[at].name.clear();
            if index.index.iter().flatten().any(|indexed| indexed == name) {
                self.remove(Relation::View(index_id));
            }
        }

        // A view reads the column if it would have other columns or another plan without it.
        let mut readers = self.readers_of(Relation::Table(id));
        readers.retain(|reader| self.catalog.views[reader].index.is_none());
        let before: Vec<_> = readers.iter().map(|reader| self.meaning(*reader)).collect();
        let table = self.altered(id);
        super::constraints::drop_with_column(table, at)?;
        table.columns[at].name.clear();
        table.required.retain(|required| *required != at);
        let changed = readers.into_iter().zip(before).filter(|(reader, before)| self.meaning(*reader) != *before);
        for (name, kind) in changed.map(|(reader, _)| self.describe(Relation::View(reader))).collect::<Vec<_>>() {
            if !cascade {
                return Err(Condition::DEPENDENT_OBJECTS
                    .error(format!("{cannot} because view \"{name}\" depends on it"))
                    .hint("Replace the view first, or use DROP COLUMN ... CASCADE to drop it too."));
            }
            self.drop(&DropRelations { kind, if_exists: true, names: vec![name], cascade })?;
        }
        Ok(())
    }

    /// The columns and the plan that a view's SQL would get now. The plan is `None` if only planning fails, and the
    /// whole is `None` if binding does.
    pub(super) fn meaning(&self, view: ViewId) -> Option<(Vec<Column>, Option<freshet_plan::Plan>)> {
        let bound = self.bind_again(view, true).or_else(|_| self.bind_again(view, false)).ok()?;
        Some((bound.columns, bound.optimized.map(|optimized| optimized.plan)))
    }

    /// Binds the SQL of a view that exists.
    pub(super) fn bind_again(&self, view: ViewId, plans: bool) -> Result<Bound> {
        self.bind_stored(&self.catalog.views[&view], plans)
    }

    pub(super) fn bind_stored(&self, view: &freshet_plan::View, plans: bool) -> Result<Bound> {
        self.bind((&*parse_query(&view.sql)?, &Default::default()), &view.definition, plans)
    }

    fn set_options(&mut self, id: TableId, options: &[SqlOption]) -> Result<bool> {
        let mut table = self.catalog.tables[&id].clone();
        let (unit, expiry, replaces_rows) = (table.timestamp_unit, table.expiry.clone(), table.replaces_rows);
        let mut own = options.iter().filter(|option| !super::source::is_source_option(option));
        own.try_for_each(|option| set_option(self.catalog, &mut table, option))?;
        Condition::INVALID_TABLE_DEFINITION.unless(
            table.key.is_none() || table.retention.is_none(),
            "a table with a primary key can't have a retention",
        )?;
        let has_new_retention = table.retention != self.catalog.tables[&id].retention;
        let has_same_version = table.version_column == self.catalog.tables[&id].version_column;
        crate::error::refuse(!has_same_version, "giving a table a version_column after CREATE TABLE")?;
        super::version_column::check(&table)?;
        if table.expiry != expiry && self.stops.tables.contains(&id) {
            return Err(Condition::NOT_IN_PREREQUISITE_STATE
                .error(format!("cannot change the expiry of \"{}\", which is stopped", table.name))
                .hint("The batches that wait must expire as they would have. Run ALTER TABLE .. RESUME first."));
        }
        if table.timestamp_unit != unit || table.expiry != expiry || table.replaces_rows != replaces_rows {
            // A batch must not be stored after this if it was decoded in the old unit, if it keeps a value of a row that
            // may now have expired, or if its keys were not checked.
            table.alterations.version = self.catalog.version;
        }
        let has_changed = self.catalog.tables.insert(id, table).as_ref() != self.catalog.tables.get(&id);
        // An index moves to the store, or there has rows that a shorter retention has taken from the table meanwhile.
        for index in self.indexes_of(id).into_iter().filter(|_| has_new_retention) {
            self.make_again(index)?;
        }
        Ok(has_changed)
    }
}
