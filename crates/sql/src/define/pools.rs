//! What the options that concern pools mean. Whether a pool has workers is for the gateway to check.

use std::collections::BTreeSet;

use freshet_plan::{Move, Relation, Type, Value, View, is_pool_name};
use freshet_protocol::gateway::PoolSettings;
use freshet_protocol::{DEFAULT_POOL, Name, ViewId};
use freshet_scalar as scalar;
use sqlparser::ast::{Expr, SqlOption};

use super::Definer;
use super::table::duration;
use crate::bind::literal;
use crate::syntax::{SetOptions, identifier};
use crate::{Condition, Error, Result};

const INVALID: Condition = Condition::INVALID_PARAMETER;

pub(super) fn constant(value: &Expr, ty: Type) -> Result<Value> {
    Ok(scalar::constant(&scalar::coerce(literal(value)?, ty)?)?)
}

fn unrecognized(option: &SqlOption, hint: &str) -> Error {
    INVALID
        .error(format!("unrecognized option {}", option.to_string().split(' ').next().unwrap_or_default()))
        .hint(hint)
}

/// The [`freshet_plan::Materialized::pools`] of a new view. If it names no pool and replaces another view, it inherits
/// that view's pools.
pub fn of_new_view(options: &[SqlOption], replaced: Option<&View>) -> Result<Vec<Name>> {
    match replaced.and_then(|view| view.materialized.as_ref()) {
        Some(replaced) if options.is_empty() => Ok(replaced.pools.clone()),
        _ => named_pools(options),
    }
}

fn named_pools(options: &[SqlOption]) -> Result<Vec<Name>> {
    let mut pools = BTreeSet::new();
    for option in options {
        let list = match option {
            SqlOption::KeyValue { key, value } if identifier(key) == "pool" => constant(value, Type::Text)?,
            _ => return Err(unrecognized(option, "A materialized view can have a pool, as in (pool = 'adhoc').")),
        };
        INVALID.unless(pools.is_empty(), "the option pool is given twice; name several pools as in 'east,west'")?;
        let Value::Text(list) = list else { return Err(INVALID.error("the option pool can't be NULL")) };
        for name in list.split(',').map(str::trim) {
            INVALID.unless(is_pool_name(name), format_args!("\"{name}\" can't be the name of a pool"))?;
            pools.insert(Name::from(name));
        }
    }
    if pools.iter().all(|pool| **pool == *DEFAULT_POOL) {
        pools.clear();
    }
    Ok(pools.into_iter().collect())
}

impl Definer<'_> {
    pub(super) fn set_view_options(&mut self, SetOptions { name, options }: &SetOptions) -> Result<bool> {
        let not_materialized = || Condition::WRONG_OBJECT_TYPE.error(format!("\"{name}\" is not a materialized view"));
        let id = match self.names.get(name) {
            Some(Relation::View(id)) => *id,
            Some(Relation::Table(_)) => return Err(not_materialized()),
            None => {
                return Err(Condition::UNDEFINED_TABLE.error(format!("materialized view \"{name}\" does not exist")));
            }
        };
        let view = &self.catalog.views[&id];
        view.materialized.as_ref().filter(|_| view.index.is_none()).ok_or_else(not_materialized)?;
        INVALID.unless(!options.is_empty(), "SET needs an option, as in SET (pool = 'adhoc')")?;
        Ok(self.place(id, named_pools(options)?))
    }

    /// Sets the pools of a materialized view, and tells whether that moves it.
    pub(super) fn place(&mut self, id: ViewId, pools: Vec<Name>) -> bool {
        let view = self.catalog.views.get_mut(&id).and_then(|view| view.materialized.as_mut());
        let view = view.expect("it is a materialized view");
        let from = std::mem::replace(&mut view.pools, pools);
        self.placed.insert(id);
        if from == view.pools {
            return false;
        }
        self.catalog.pools.moves.entry(id).or_insert(Move { version: self.request, from });
        true
    }

    pub(super) fn alter_pool(&mut self, SetOptions { name, options }: &SetOptions) -> Result<bool> {
        INVALID.unless(is_pool_name(name), format_args!("\"{name}\" can't be the name of a pool"))?;
        let all = &mut self.catalog.pools.settings;
        let before = all.remove(&**name).unwrap_or_default();
        let mut settings = before;
        for option in options {
            match option {
                SqlOption::KeyValue { key, value } if identifier(key) == "backpressure" => {
                    INVALID.unless(name != DEFAULT_POOL, "the default pool always holds producers back")?;
                    let Value::Bool(backpressure) = constant(value, Type::Bool)? else {
                        return Err(INVALID.error("backpressure must be true or false"));
                    };
                    settings.backpressure = backpressure;
                }
                SqlOption::KeyValue { key, value } if identifier(key) == "max_lag" => {
                    settings.max_lag = duration(value)?;
                    INVALID.unless(!settings.max_lag.is_zero(), "max_lag must be more than zero")?;
                }
                _ => return Err(unrecognized(option, "A pool has the options backpressure and max_lag.")),
            }
        }
        if settings != PoolSettings::default() {
            all.insert(name.as_str().into(), settings);
        }
        Ok(settings != before)
    }
}
