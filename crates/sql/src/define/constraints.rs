//! Adds defaults, generated columns and constraints to a table, and removes them.

use freshet_plan::{Constraints, Envelope, Formula, Table, TableSource};
use freshet_protocol::TableId;
use sqlparser::ast::{
    self, CheckConstraint, ColumnDef, ColumnOption, ConstraintCharacteristics, ForeignKeyConstraint, TableConstraint,
    UniqueConstraint,
};

use super::Definer;
use super::rewrite::Rewrite;
use super::table::{key_positions, position, unsupported_constraint};
use crate::bind::{default_formula, row_formula};
use crate::error::refuse;
use crate::syntax::{CreateTable, identifier, serial_type};
use crate::system::derived_name;
use crate::{Condition, Error, Result};

impl Definer<'_> {
    /// Adds all that a new table's definition has, beyond its key and `NOT NULL`.
    pub(super) fn add_constraints(&mut self, id: TableId, create: &CreateTable) -> Result<()> {
        for column in &create.columns {
            self.add_column_constraints(id, column)?;
        }
        for constraint in create.constraints.iter().filter(|it| !matches!(it, TableConstraint::PrimaryKey(_))) {
            self.add_constraint(id, constraint)?;
        }
        self.check_constraints(id)
    }

    pub(super) fn constraints(&mut self, id: TableId) -> &mut Constraints {
        &mut self.catalog.tables.get_mut(&id).expect("it has a name").constraints
    }

    pub(super) fn add_column_constraints(&mut self, id: TableId, column: &ColumnDef) -> Result<()> {
        let at = position(&self.catalog.tables[&id].columns, &identifier(&column.name))?;
        let gives_value =
            |it: &&ast::ColumnOptionDef| matches!(it.option, ColumnOption::Default(_) | ColumnOption::Generated { .. });
        let message = format_args!("column {} has more than one default or generation expression", column.name);
        let is_serial = serial_type(&column.data_type).is_some();
        Condition::SYNTAX
            .unless(column.options.iter().filter(gives_value).count() + usize::from(is_serial) <= 1, message)?;
        if is_serial {
            self.add_identity(id, at, None)?;
        }
        for ast::ColumnOptionDef { name, option } in column.options.iter().cloned() {
            let constraint = match option {
                ColumnOption::Null | ColumnOption::NotNull | ColumnOption::PrimaryKey(_) => continue,
                ColumnOption::Default(expr) => {
                    let formula = default_formula(self.catalog, id, at, &expr)?;
                    self.constraints(id).defaults.insert(at, formula);
                    continue;
                }
                ColumnOption::Generated { generation_expr: Some(expr), .. } => {
                    let formula = row_formula(self.catalog, id, Some(at), &expr)?;
                    self.constraints(id).generated.insert(at, formula);
                    continue;
                }
                ColumnOption::Generated { .. } => {
                    self.add_identity(id, at, Some(&option))?;
                    continue;
                }
                ColumnOption::Check(check) => CheckConstraint { name, ..check }.into(),
                ColumnOption::Unique(it) => {
                    UniqueConstraint { name, columns: vec![column.name.clone().into()], ..it }.into()
                }
                ColumnOption::ForeignKey(it) => {
                    ForeignKeyConstraint { name, columns: vec![column.name.clone()], ..it }.into()
                }
                other => return Err(unsupported_constraint(&other)),
            };
            self.add_constraint(id, &constraint)?;
        }
        Ok(())
    }

    fn add_constraint(&mut self, id: TableId, constraint: &TableConstraint) -> Result<()> {
        let (table, mut unnamed) = (&self.catalog.tables[&id], constraint.clone());
        let (name, columns, label, check) = match &mut unnamed {
            TableConstraint::Check(check) => {
                let formula = row_formula(self.catalog, id, None, &check.expr)?;
                let read = Vec::from_iter(formula.expr.columns());
                let columns = if let [only] = read[..] { vec![table.columns[only].name.clone()] } else { Vec::new() };
                (check.name.take(), columns, "check", (check.enforced != Some(false)).then_some(formula))
            }
            TableConstraint::Unique(unique) => {
                check_not_enforced("UNIQUE", unique.characteristics)?;
                let positions = key_positions(&table.columns, &unique.columns)?;
                (unique.name.take(), positions.iter().map(|at| table.columns[*at].name.clone()).collect(), "key", None)
            }
            TableConstraint::ForeignKey(key) => {
                check_not_enforced("REFERENCES", key.characteristics)?;
                key.columns.iter().try_for_each(|name| position(&table.columns, &identifier(name)).map(drop))?;
                (key.name.take(), key.columns.iter().map(identifier).collect(), "fkey", None)
            }
            _ => return Err(unsupported_constraint(constraint)),
        };
        let Constraints { checks, unenforced, .. } = &table.constraints;
        let is_free = |name: &String| !checks.contains_key(name) && !unenforced.contains_key(name);
        let name = name.as_ref().map(identifier).unwrap_or_else(|| {
            let labels = std::iter::once(label.to_owned()).chain((1..).map(|number| format!("{label}{number}")));
            let mut names =
                labels.map(|it| derived_name(self.catalog.split_name(&table.name).1, &columns.join("_"), &it));
            names.find(is_free).expect("there are more numbers than names")
        });
        let message = format_args!("constraint \"{name}\" for relation \"{}\" already exists", table.name);
        Condition::DUPLICATE_OBJECT.unless(is_free(&name), message)?;
        match check {
            Some(formula) => _ = self.constraints(id).checks.insert(name, formula),
            None => _ = self.constraints(id).unenforced.insert(name, unnamed.to_string()),
        }
        Ok(())
    }

    /// Fails if the constraints can't hold together, or with the table's source.
    pub(super) fn check_constraints(&self, id: TableId) -> Result<()> {
        let table = &self.catalog.tables[&id];
        let Constraints { defaults, generated, checks, .. } = &table.constraints;
        let reads_generated = |it: &Formula| generated.keys().any(|column| it.reads(*column));
        Condition::INVALID_OBJECT_DEFINITION
            .unless(!generated.values().any(reads_generated), "a generated column can't read a generated column")?;
        let mut key = table.key.iter().flatten();
        refuse(key.clone().any(|column| table.is_generated(*column)), "a generated column in a primary key")?;
        let mut spelled = (0..table.columns.len()).filter_map(|column| table.spelled_by(column));
        refuse(spelled.any(|it| table.is_generated(it)), "a generated bpchar without a length")?;
        let Some(source) = self.catalog.sources.get(&id) else { return Ok(()) };
        let is_kafka = matches!(source, TableSource::Kafka(_));
        // A record's key supplies the key columns that its value lacks.
        refuse(
            is_kafka && key.any(|it| defaults.contains_key(it)),
            "a default for the key of a table that is fed from Kafka",
        )?;
        let has_whole_rows = matches!(source, TableSource::Kafka(kafka) if kafka.envelope == Envelope::None);
        if !(has_whole_rows || generated.is_empty() && checks.is_empty()) {
            return Err(Error::unsupported("a CHECK or a generated column in a table that follows another database").hint(
                "Its updates may leave values out. Write CHECK (..) NOT ENFORCED, and compute the column in a view.",
            ));
        }
        Ok(())
    }

    /// `ALTER COLUMN .. SET DEFAULT`, or without an expression `DROP DEFAULT`.
    pub(super) fn set_default(&mut self, id: TableId, column: &str, default: Option<&ast::Expr>) -> Result<()> {
        self.check_not_errors_table(id)?;
        let at = position(&self.catalog.tables[&id].columns, column)?;
        Condition::SYNTAX.unless(
            !self.catalog.tables[&id].is_generated(at),
            format_args!("column \"{column}\" is a generated column"),
        )?;
        let is_identity = self.catalog.tables[&id].constraints.identities.contains_key(&at);
        Condition::SYNTAX
            .unless(!is_identity, format_args!("column \"{column}\" is an identity column"))
            .map_err(|error| error.hint("Use ALTER COLUMN .. DROP IDENTITY first."))?;
        match default.map(|expr| default_formula(self.catalog, id, at, expr)).transpose()? {
            Some(formula) => self.altered(id).constraints.defaults.insert(at, formula),
            None => self.altered(id).constraints.defaults.remove(&at),
        };
        self.check_constraints(id)
    }

    /// `ALTER TABLE .. ADD constraint [NOT VALID]`.
    pub(super) fn add_later_constraint(
        &mut self,
        id: TableId,
        constraint: &TableConstraint,
        validates: bool,
    ) -> Result<()> {
        self.check_not_errors_table(id)?;
        if matches!(constraint, TableConstraint::Check(check) if validates && check.enforced != Some(false)) {
            return Err(Error::unsupported("testing a new CHECK on the rows that a table has")
                .hint("Add NOT VALID, so that it applies to the rows that are written from now on."));
        }
        self.altered(id);
        self.add_constraint(id, constraint)?;
        self.check_constraints(id)
    }

    /// Tells whether the table had the constraint.
    pub(super) fn drop_constraint(&mut self, id: TableId, name: &str, if_exists: bool) -> Result<bool> {
        let Constraints { checks, unenforced, .. } = self.constraints(id);
        if checks.remove(name).is_some() || unenforced.remove(name).is_some() {
            self.altered(id);
            return Ok(true);
        }
        let table = &self.catalog.tables[&id];
        let is_key = table.key.is_some() && name == derived_name(self.catalog.split_name(&table.name).1, "", "pkey");
        refuse(is_key, "dropping a primary key")?;
        let message = format_args!("constraint \"{name}\" of relation \"{}\" does not exist", table.name);
        Condition::UNDEFINED_OBJECT.unless(if_exists, message).map(|()| false)
    }

    /// Workers keep the rows of a keyed table, but not those of an append-only one, so the table is replaced.
    pub(super) fn add_primary_key(&mut self, columns: &[ast::IndexColumn], rewrite: &mut Rewrite) -> Result<()> {
        let id = rewrite.id;
        let table = self.catalog.tables.get_mut(&id).expect("it has a name");
        Condition::INVALID_TABLE_DEFINITION.unless(table.key.is_none(), "a table can have only one primary key")?;
        let is_of_events =
            table.watermark.is_some() || table.retention.is_some() || self.catalog.sources.contains_key(&id);
        refuse(is_of_events, "adding a primary key to a table with a watermark, a retention or a source")?;
        let key = key_positions(&table.columns, columns)?;
        table.required.extend(&key);
        table.required.sort_unstable();
        table.required.dedup();
        table.key = Some(key);
        (rewrite.writes, rewrite.replaces) = (true, true);
        self.check_constraints(id)
    }
}

fn check_not_enforced(keyword: &str, characteristics: Option<ConstraintCharacteristics>) -> Result<()> {
    if characteristics.is_some_and(|it| it.enforced == Some(false)) {
        return Ok(());
    }
    Err(Error::unsupported(format_args!("enforcing {keyword}"))
        .hint("Add NOT ENFORCED to keep it as documentation. Only a PRIMARY KEY keeps rows distinct."))
}

/// Removes what goes with a column that is dropped. As in PostgreSQL, that includes the checks which read it.
pub fn drop_with_column(table: &mut Table, column: usize) -> Result<()> {
    let Constraints { defaults, generated, checks, unenforced, identities } = &mut table.constraints;
    let name = &table.columns[column].name;
    if let Some((reader, _)) = generated.iter().find(|(_, formula)| formula.reads(column)) {
        let message =
            format!("cannot drop column \"{name}\" because \"{}\" is generated from it", table.columns[*reader].name);
        return Err(Condition::DEPENDENT_OBJECTS.error(message).hint("Drop the generated column first."));
    }
    defaults.remove(&column);
    generated.remove(&column);
    identities.remove(&column);
    checks.retain(|_, check| !check.reads(column));
    unenforced
        .retain(|_, sql| !crate::syntax::words(sql).iter().take_while(|it| *it != "references").any(|it| it == name));
    Ok(())
}
