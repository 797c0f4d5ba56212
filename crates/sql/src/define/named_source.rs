//! Creates and drops named sources, and changes the addresses of sources.

use std::collections::BTreeSet;

use freshet_plan::{Catalog, Relation, TableSource};
use freshet_protocol::TableId;
use sqlparser::ast::{self, SqlOption};

use super::Definer;
use super::source::{
    KEY_FORMAT, Options, TRUST_ROWS, check_shared, is_address, is_source_option, key_format, known_options,
    options_of_source, read_options, set_address,
};
use crate::syntax::{SourceAction, SourceStatement, identifier};
use crate::{Condition, Error, Result};

pub fn options_of(catalog: &Catalog, name: &str) -> Result<Options> {
    let Some(stored) = catalog.named_sources.get(name) else {
        return Err(Condition::UNDEFINED_OBJECT
            .error(format!("source \"{name}\" does not exist"))
            .hint("SHOW SOURCES lists the sources, and CREATE SOURCE makes one."));
    };
    Ok(known_options().into_iter().filter_map(|(name, ..)| Some((name, stored.get(name)?.clone()))).collect())
}

/// The options that a Kafka table can change without moving its source.
const OF_TABLE: [&str; 2] = [KEY_FORMAT, TRUST_ROWS];

/// The options after a `SET`, in which NULL removes one.
fn changed(mut options: Options, set: &[SqlOption]) -> Result<Options> {
    let mut given = Vec::new();
    for option in set {
        let SqlOption::KeyValue { key, value } = option else { continue };
        let name = identifier(key);
        let is_known = known_options().iter().any(|(known, ..)| *known == name);
        if is_known && !is_address(&name) && !OF_TABLE.contains(&&*name) {
            return Err(Error::unsupported(format_args!("changing {name}"))
                .hint("Only a source's hosts and credentials can change. Drop it, and create it again."));
        }
        match value {
            ast::Expr::Value(value) if is_known && value.value == ast::Value::Null => _ = options.remove(&*name),
            _ => given.push(option.clone()),
        }
    }
    options.extend(read_options(&given, &known_options())?);
    Ok(options)
}

impl Definer<'_> {
    pub(super) fn named_source(
        &mut self,
        SourceStatement { name, is_conditional, action }: &SourceStatement,
    ) -> Result<bool> {
        let exists = self.catalog.named_sources.contains_key(name);
        if *is_conditional && exists == matches!(action, SourceAction::Create(_)) {
            return Ok(false);
        }
        let options = match action {
            SourceAction::Create(options) => {
                Condition::DUPLICATE_OBJECT.unless(!exists, format_args!("source \"{name}\" already exists"))?;
                read_options(options, &known_options())?
            }
            SourceAction::Set(options) => changed(options_of(self.catalog, name)?, options)?,
            SourceAction::Drop { cascade } => return self.drop_source(name, *cascade).map(|()| true),
        };
        check_shared(options.clone())?;
        for source in self.catalog.sources.values_mut().filter(|source| source.named() == Some(name)) {
            set_address(source, options.clone())?;
        }
        let stored = options.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
        let before = self.catalog.named_sources.insert(name.clone(), stored);
        Ok(before.as_ref() != self.catalog.named_sources.get(name))
    }

    fn drop_source(&mut self, name: &str, cascade: bool) -> Result<()> {
        options_of(self.catalog, name)?;
        let fed = self.catalog.sources.iter().filter(|(_, source)| source.named() == Some(name));
        let tables = BTreeSet::from_iter(fed.map(|(id, _)| Relation::Table(*id)));
        if let Some(table) = tables.first().filter(|_| !cascade) {
            let table = self.catalog.describe(*table).0;
            return Err(Condition::DEPENDENT_OBJECTS
                .error(format!("cannot drop source \"{name}\" because table \"{table}\" depends on it"))
                .hint("Use DROP SOURCE ... CASCADE to drop its tables and their views too."));
        }
        self.catalog.named_sources.remove(name);
        self.drop_all(tables, true).map(drop)
    }

    /// Applies the options of `ALTER TABLE .. SET` that belong to its source. All tables of a replication slot move together.
    pub(super) fn move_source_of(&mut self, id: TableId, options: &[SqlOption]) -> Result<bool> {
        let given = Vec::from_iter(options.iter().filter(|option| is_source_option(option)).cloned());
        if given.is_empty() {
            return Ok(false);
        }
        let Some(before) = self.catalog.sources.get(&id).cloned() else {
            return Err(Condition::INVALID_PARAMETER.error("a table can get a source only when it is created"));
        };
        let options = changed(options_of_source(&before), &given)?;
        if let Some(TableSource::Kafka(source)) = self.catalog.sources.get_mut(&id) {
            source.key_format = key_format(&options);
            if options.contains_key(TRUST_ROWS) {
                source.trusted = source.trusted.wrapping_add(1);
                // A gateway that has not heard of this must store no more bad records, or their doubt would count as ended.
                let errors = source.errors;
                self.altered(errors);
            }
            if given
                .iter()
                .all(|it| matches!(it, SqlOption::KeyValue { key, .. } if OF_TABLE.contains(&&*identifier(key))))
            {
                return Ok(true);
            }
        } else if let Some(name) = OF_TABLE.into_iter().find(|name| options.contains_key(name)) {
            return Err(Condition::INVALID_PARAMETER.error(format!("{name} is an option of another kind of source")));
        }
        if let Some(name) = before.named() {
            return Err(Condition::WRONG_OBJECT_TYPE
                .error(format!("the table has its address from the source \"{name}\""))
                .hint("Use ALTER SOURCE."));
        }
        let slot = self.catalog.followed(id).map(|it| it.database.slot);
        for (other, source) in &mut self.catalog.sources {
            if *other == id || matches!(source, TableSource::Postgres(it) if Some(it.database.slot) == slot) {
                set_address(source, options.clone())?;
            }
        }
        Ok(true)
    }
}
