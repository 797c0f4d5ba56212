//! `serial` and identity columns. Gateways take their numbers from a counter in the log.

use freshet_plan::{Identity, Relation, Type, Value};
use freshet_protocol::TableId;
use sqlparser::ast::{self, ColumnOption, GeneratedAs, SequenceOptions};

use super::Definer;
use super::pools::constant;
use super::table::position;
use crate::error::refuse;
use crate::{Condition, Result};

impl Definer<'_> {
    /// Makes a column an identity column, as the option says. Without one it is a `serial`.
    pub(super) fn add_identity(&mut self, id: TableId, at: usize, option: Option<&ColumnOption>) -> Result<()> {
        let (table, counter) = (self.catalog.tables[&id].clone(), self.new_counter(id, at));
        let (name, type_max) = (&table.columns[at].name, greatest(table.columns[at].ty)?);
        let has_value = table.constraints.defaults.contains_key(&at)
            || table.is_generated(at)
            || table.constraints.identities.contains_key(&at);
        Condition::NOT_IN_PREREQUISITE_STATE
            .unless(!has_value, format_args!("column \"{name}\" already has a default or an identity"))?;
        Condition::NOT_IN_PREREQUISITE_STATE.unless(
            table.required.contains(&at),
            format_args!("column \"{name}\" must be NOT NULL to be an identity"),
        )?;
        refuse(self.catalog.sources.contains_key(&id), "an identity column in a table with a source")?;
        let mut identity = Identity { counter, first: 1, start: 1, step: 1, max: None, is_always: false };
        if let Some(ColumnOption::Generated { generated_as, sequence_options, .. }) = option {
            identity.is_always = *generated_as == GeneratedAs::Always;
            for option in sequence_options.iter().flatten() {
                match option {
                    SequenceOptions::IncrementBy(step, _) => identity.step = number(step)?,
                    SequenceOptions::MaxValue(Some(max)) => {
                        identity.max = Some(number(max)?).filter(|it| *it < type_max)
                    }
                    SequenceOptions::StartWith(start, _) => identity.start = number(start)?,
                    _ => {}
                }
            }
        }
        refuse(identity.step <= 0, "an identity that does not count upwards")?;
        identity.first = check_first(&identity, identity.start, table.columns[at].ty)?;
        self.constraints(id).identities.insert(at, identity);
        Ok(())
    }

    /// Tells whether the column had one.
    pub(super) fn drop_identity(&mut self, id: TableId, column: &str, if_exists: bool) -> Result<bool> {
        match self.identity_column(id, column) {
            Ok(at) => Ok(self.altered(id).constraints.identities.remove(&at).is_some()),
            Err(error) => {
                position(&self.catalog.tables[&id].columns, column).and(if if_exists { Ok(false) } else { Err(error) })
            }
        }
    }

    pub(super) fn restart_identity(&mut self, id: TableId, column: &str, first: Option<&ast::Expr>) -> Result<()> {
        let at = self.identity_column(id, column)?;
        let (counter, table) = (self.new_counter(id, at), self.altered(id));
        let identity = table.constraints.identities.get_mut(&at).expect("it was just found");
        identity.first = check_first(identity, first.map_or(Ok(identity.start), number)?, table.columns[at].ty)?;
        identity.counter = counter;
        Ok(())
    }

    /// For a table that has just been truncated.
    pub(super) fn restart_identities(&mut self, name: &str) {
        let Relation::Table(id) = self.names[name] else { unreachable!("it has been truncated") };
        for (at, identity) in self.constraints(id).identities.clone() {
            let restarted = Identity { counter: self.new_counter(id, at), first: identity.start, ..identity };
            self.constraints(id).identities.insert(at, restarted);
        }
    }

    fn identity_column(&self, id: TableId, column: &str) -> Result<usize> {
        let table = &self.catalog.tables[&id];
        let at = position(&table.columns, column)?;
        let message = format_args!("column \"{column}\" of relation \"{}\" is not an identity column", table.name);
        Condition::NOT_IN_PREREQUISITE_STATE
            .unless(table.constraints.identities.contains_key(&at), message)
            .map(|()| at)
    }

    /// The number makes it unique. A transaction that is rolled back leaves that number to others, whom the names then keep
    /// from going on where it has stopped counting.
    fn new_counter(&mut self, id: TableId, at: usize) -> String {
        let (number, table) = (self.next_id(), &self.catalog.tables[&id]);
        format!("{number}:{}:{at}", table.name)
    }
}

/// The greatest number that an identity column of this type can have.
pub(super) fn greatest(ty: Type) -> Result<i64> {
    match ty {
        Type::Int2 => Ok(i16::MAX.into()),
        Type::Int4 => Ok(i32::MAX.into()),
        Type::Int8 => Ok(i64::MAX),
        _ => Err(Condition::INVALID_PARAMETER.error("identity column type must be smallint, integer, or bigint")),
    }
}

fn check_first(identity: &Identity, first: i64, ty: Type) -> Result<i64> {
    let fits = (!greatest(ty)?..=identity.max.unwrap_or(greatest(ty)?)).contains(&first);
    Condition::INVALID_PARAMETER.unless(fits, format_args!("an identity can't begin at {first}")).map(|()| first)
}

fn number(written: &ast::Expr) -> Result<i64> {
    match constant(written, Type::Int8)? {
        Value::Int(number) => Ok(number),
        _ => Err(Condition::INVALID_PARAMETER.error("an option of an identity can't be NULL")),
    }
}
