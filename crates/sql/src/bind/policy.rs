//! Binds row policies for one reader. The reader's claims become constants, so the result is a plain condition on one
//! row.

use freshet_plan::{Catalog, Expr, Function, Policy, Reader, Relation, Type, Value};
use freshet_scalar::{self as scalar, Zone};
use sqlparser::ast;

use super::scope::Scope;
use super::{Binder, Parameters, literal};
use crate::rel::exprs::{as_literal, boolean, null, or, text};
use crate::rel::{Context, Var};
use crate::syntax::parse_expression;
use crate::{Error, Result};

/// The setting that holds a JWT's claims. The name is PostgREST's.
const CLAIMS_SETTING: &str = "request.jwt.claims";

/// A condition that is true for the rows that pass any of the policies which apply to this reader.
pub fn any_policy<'a>(
    catalog: &Catalog,
    relation: Relation,
    policies: impl Iterator<Item = &'a Policy>,
    reader: Reader,
) -> Expr {
    let own = policies.filter(|policy| policy.roles.is_empty() || policy.roles.iter().any(|role| role == reader.role));
    // Every policy was checked to bind without claims. So a failure here is caused by this reader's claims, such as a
    // word where a number should be, and the policy then passes no rows.
    let conditions: Vec<_> =
        own.filter_map(|policy| policy_condition(catalog, relation, policy, reader).ok()).collect();
    match <[Expr; 1]>::try_from(conditions) {
        Ok([condition]) => condition,
        Err(none) if none.is_empty() => boolean(false),
        // A policy that raises an error for a row must not keep another policy from passing that row.
        Err(several) => {
            let or_null =
                |one| if scalar::can_fail(&one) { Expr::call(Function::OrNull, vec![one], Type::Bool) } else { one };
            or(several.into_iter().map(or_null).collect())
        }
    }
}

/// Binds one policy's condition. The result refers to the relation's columns by position.
pub fn policy_condition(catalog: &Catalog, relation: Relation, policy: &Policy, reader: Reader) -> Result<Expr> {
    bind(catalog, relation, policy, Some(reader))
}

/// As [`policy_condition`], but the reader's name and claims are a column of text that follows the relation's own.
pub fn policy_for_any_reader(catalog: &Catalog, relation: Relation, policy: &Policy) -> Result<Expr> {
    bind(catalog, relation, policy, None)
}

fn bind(catalog: &Catalog, relation: Relation, policy: &Policy, reader: Option<Reader>) -> Result<Expr> {
    let columns = match relation {
        Relation::Table(id) => &catalog.tables[&id].columns,
        Relation::View(id) => &catalog.views[&id].columns,
    };
    let (mut context, find) = (Context::new(catalog), |name: &str| catalog.find(name));
    context.reader = Some(reader.unwrap_or_default());
    // These are the context's first variables, so each one's number is its column's position.
    let vars: Vec<Var> = columns.iter().map(|column| context.var(column.ty)).collect();
    context.declare(relation, &vars);
    let scope = Scope::new(Some(&policy.written_on), columns.iter().map(|column| column.name.clone()), &vars);
    let any_reader = reader.is_none().then(|| context.var(Type::Text));
    let mut binder = Binder { is_policy: true, any_reader, ..Binder::new(&context, &find, Parameters::Given(&[])) };
    let written = parse_expression(&policy.condition)?;
    binder.within(scope, |binder| {
        let condition = scalar::in_time_zone(&Zone::stored(&policy.time_zone), || binder.condition(&written))?;
        let condition = scalar::fold(condition);
        if !binder.level().attachments.is_empty() {
            return Err(Error::unsupported("a subquery or the time in a policy")
                .hint("Compute that as a column of the view, and compare the column with the claims."));
        }
        scalar::check_constants(&condition)?;
        Ok(condition)
    })
}

impl Binder<'_> {
    /// Binds the functions that identify the reader, such as `current_user`. `None` for any other call.
    pub(super) fn reader_function(&mut self, name: &str, args: &[&ast::Expr]) -> Result<Option<Expr>> {
        let Some(reader) = self.context.reader else { return Ok(None) };
        match (name, args) {
            ("current_user" | "session_user" | "user" | "current_role", []) if self.is_policy => {
                Ok(Some(self.any_reader.map_or_else(|| text(reader.role), Var::expr)))
            }
            ("current_setting", [setting] | [setting, _]) if is_claims_setting(setting) => {
                Ok(Some(self.any_reader.map_or_else(|| reader.claims.map_or(null(Type::Text), text), Var::expr)))
            }
            ("current_setting", _) if self.is_policy => Err(Error::unsupported("another setting in a policy")
                .hint(format!("A client could change it. Only '{CLAIMS_SETTING}' comes from her JWT."))),
            _ => Ok(None),
        }
    }
}

fn is_claims_setting(name: &ast::Expr) -> bool {
    match name {
        // As pg_dump writes it: with a cast to text.
        ast::Expr::Cast { expr, .. } => is_claims_setting(expr),
        _ => {
            matches!(literal(name).ok().as_ref().and_then(as_literal), Some(Value::Text(name)) if name.eq_ignore_ascii_case(CLAIMS_SETTING))
        }
    }
}
