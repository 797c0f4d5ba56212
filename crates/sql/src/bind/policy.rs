//! Binds row policies for one reader. The reader's claims become constants, so the result is a plain condition on one
//! row. So do the values of an `IN (SELECT ..)`, which the caller reads beforehand.

use std::collections::BTreeMap;

use freshet_plan::{
    Catalog, Comparison, Expr, ExprKind, Function, Op, Policy, Reader, Relation, SearchPath, Type, Value,
};
use freshet_protocol::results::Source;
use freshet_scalar::{self as scalar, Zone};
use sqlparser::ast;

use super::scope::Scope;
use super::{Binder, Mention, Parameters, literal};
use crate::rel::exprs::{as_literal, boolean, not, null, or, text};
use crate::rel::{Context, Var};
use crate::syntax::parse_expression;
use crate::{Condition, Error, LiveSelect, Result};

/// The setting that holds a JWT's claims. The name is PostgREST's.
const CLAIMS_SETTING: &str = "request.jwt.claims";

/// A condition that is true for the rows that pass any of the policies which apply to this reader.
pub fn any_policy<'a>(
    catalog: &Catalog,
    relation: Relation,
    policies: impl Iterator<Item = &'a Policy>,
    reader: Reader,
) -> Expr {
    let own = policies.filter(|policy| applies_to(policy, reader));
    // Every policy was checked to bind without claims. So a failure here is caused by this reader's claims, such as a
    // word where a number should be, and the policy then passes no rows.
    let conditions: Vec<_> =
        own.filter_map(|policy| policy_condition(catalog, relation, policy, reader).ok()).collect();
    match <[Expr; 1]>::try_from(conditions) {
        Ok([condition]) => condition,
        Err(none) if none.is_empty() => boolean(false),
        Err(several) if several.contains(&boolean(true)) => boolean(true),
        // A policy that raises an error for a row must not keep another policy from passing that row.
        Err(several) => {
            let or_null =
                |one| if scalar::can_fail(&one) { Expr::call(Function::OrNull, vec![one], Type::Bool) } else { one };
            or(several.into_iter().map(or_null).collect())
        }
    }
}

fn applies_to(policy: &Policy, reader: Reader) -> bool {
    policy.roles.is_empty() || policy.roles.iter().any(|role| role == reader.role)
}

/// The subqueries of those of a relation's policies that apply to this reader.
pub fn policy_subqueries(catalog: &Catalog, relation: Relation, reader: Reader) -> Vec<LiveSelect> {
    let policies = catalog.policies.get(&relation).into_iter().flat_map(|policies| policies.values());
    let own = policies.filter(|policy| policy.has_subquery && applies_to(policy, reader));
    let bound =
        own.filter_map(|policy| bind_policy(catalog, (relation, policy), &SearchPath::default(), Some(reader)).ok());
    bound.flat_map(|bound| bound.subqueries).collect()
}

/// A policy's condition, and what it reads beside its row.
pub struct BoundPolicy {
    pub condition: Expr,
    pub subqueries: Vec<LiveSelect>,
    pub mentions: Vec<Mention>,
    /// Its bare names that mean no column. A column that comes or goes may change that.
    pub other_names: Vec<String>,
    /// As in [`super::inline::Inlining`].
    pub called: std::collections::BTreeSet<u32>,
    pub searched: Vec<(sqlparser::tokenizer::Span, String)>,
}

/// Binds one policy's condition. The result refers to the relation's columns by position.
pub fn policy_condition(catalog: &Catalog, relation: Relation, policy: &Policy, reader: Reader) -> Result<Expr> {
    let bound = bind_policy(catalog, (relation, policy), &SearchPath::default(), Some(reader))?;
    let is_known = |subquery: &LiveSelect| reader.members.is_some_and(|members| members.get(&subquery.plan).is_some());
    Ok(if bound.subqueries.iter().all(is_known) { bound.condition } else { boolean(false) })
}

/// As [`policy_condition`], but the reader's name and claims are a column of text that follows the relation's own.
pub fn policy_for_any_reader(catalog: &Catalog, relation: Relation, policy: &Policy) -> Result<Expr> {
    Ok(bind_policy(catalog, (relation, policy), &SearchPath::default(), None)?.condition)
}

/// Only a new policy needs a search path. A stored one has whole names.
pub fn bind_policy(
    catalog: &Catalog,
    (relation, policy): (Relation, &Policy),
    path: &SearchPath,
    reader: Option<Reader>,
) -> Result<BoundPolicy> {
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
    let mut binder = Binder {
        is_policy: true,
        any_reader,
        search_path: path.clone(),
        ..Binder::new(&context, &find, Parameters::Given(&[]))
    };
    let written = parse_expression(&policy.condition)?;
    binder.within(scope.without_dropped(), |binder| {
        let condition = scalar::in_time_zone(&Zone::stored(&policy.time_zone), || binder.condition(&written))?;
        let condition = with_members(condition, &binder.policy_members);
        let is_listed = condition.columns().iter().all(|var| !binder.policy_members.contains_key(var));
        crate::error::refuse(!is_listed, "IN (SELECT ..) of this type in a policy")?;
        let condition = scalar::fold(condition);
        if !binder.level().attachments.is_empty() {
            return Err(Error::unsupported("the time, or a subquery other than IN (SELECT ..), in a policy")
                .hint("Compute that as a column of the view, and compare the column with the claims."));
        }
        scalar::check_constants(&condition)?;
        let (subqueries, mentions) =
            (std::mem::take(&mut binder.policy_subqueries), std::mem::take(&mut binder.mentions));
        let super::inline::Inlining { called, searched, .. } = std::mem::take(&mut binder.inlining);
        Ok(BoundPolicy { condition, subqueries, mentions, other_names: binder.other_names.take(), called, searched })
    })
}

impl Binder<'_> {
    /// Binds `value [NOT] IN (SELECT ..)` in a policy, as a comparison with a variable that stands for the subquery's column.
    /// A list of constants would be compared in other types. [`with_members`] puts the reader's values in at the end.
    pub(super) fn membership(&mut self, value: &ast::Expr, query: &ast::Query, negated: bool) -> Result<Expr> {
        let (value, subquery) = (self.expr(value)?, self.policy_subquery(query)?);
        let ty = subquery.columns[0].ty;
        let listed: Vec<Expr> =
            match (self.any_reader, self.context.reader.and_then(|it| it.members?.get(&subquery.plan))) {
                (Some(reader), _) => vec![Expr::call(Function::Cast, vec![reader.expr()], ty); 2],
                (None, values) => values.into_iter().flatten().map(|it| Expr::literal(it.clone(), ty)).collect(),
            };
        let member = self.context.var(ty);
        self.context.declared.borrow_mut().extend(subquery.declared.get(&0).map(|it| (member.id, *it)));
        self.policy_subqueries.push(subquery);
        self.policy_members.insert(member.id, listed);
        let is_among = scalar::binary("=", value, member.expr())?;
        Ok(if negated { not(is_among) } else { is_among })
    }

    fn policy_subquery(&mut self, query: &ast::Query) -> Result<LiveSelect> {
        let refusal = || {
            Error::unsupported("this subquery in a policy").hint(
                "It may select one column of one keyed table, with a WHERE that reads only that table and the reader.",
            )
        };
        let mut context = Context::new(self.context.catalog);
        context.reader = self.context.reader;
        let mut binder = Binder::new(&context, self.find, Parameters::Given(&[]));
        (binder.is_policy, binder.depth, binder.search_path) = (true, self.depth, self.search_path.clone());
        let bound = binder.query(query).map_err(|error| if self.query(query).is_ok() { refusal() } else { error })?;
        Condition::SYNTAX.unless(bound.outputs.len() == 1, "subquery must have exactly one column")?;
        let source = match (&binder.mentions[..], &binder.policy_subqueries[..]) {
            ([Mention { relation: Relation::Table(id), .. }], []) if context.catalog.tables[id].key.is_some() => {
                Source::Table(*id)
            }
            _ => return Err(refusal()),
        };
        if !only_filters(&bound.rel) {
            return Err(refusal());
        }
        self.mentions.append(&mut binder.mentions);
        self.inlining.called.append(&mut binder.inlining.called);
        self.inlining.searched.append(&mut binder.inlining.searched);
        self.other_names.get_mut().append(binder.other_names.get_mut());
        let columns = bound.columns();
        let declared = context.declared(&bound.outputs[0]).map(|it| (0, it)).into_iter().collect();
        let plan = crate::optimize::optimize(&context, bound.rel, bound.outputs)?.plan;
        Ok(LiveSelect { declared, ..LiveSelect::of_relation(plan, source, columns) })
    }

    /// Binds the functions that identify the reader, such as `current_user`. `None` for any other call.
    pub(super) fn reader_function(&mut self, name: &str, args: &[&ast::Expr]) -> Result<Option<Expr>> {
        let is_her_name = args.is_empty() && ["current_user", "session_user", "user", "current_role"].contains(&name);
        if is_her_name && self.is_formula {
            return Err(Error::unsupported(format_args!("{name} in a table's definition"))
                .hint("It would be one name for all writers. Write it in the INSERT, and check it with a policy."));
        }
        let Some(reader) = self.context.reader else { return Ok(None) };
        match (name, args) {
            // The system catalog has one user, who has her name.
            ("pg_get_userbyid", [oid]) if !self.is_policy && reader.obeys_policies() => {
                self.expr(oid).map(|_| Some(text(reader.role)))
            }
            _ if is_her_name && (self.is_policy || reader.obeys_policies()) => {
                self.context.reads_claims.set(true);
                Ok(Some(self.any_reader.map_or_else(|| text(reader.role), Var::expr)))
            }
            ("current_setting", [setting] | [setting, _]) if is_claims_setting(setting) => {
                self.context.reads_claims.set(true);
                Ok(Some(self.any_reader.map_or_else(|| reader.claims.map_or(null(Type::Text), text), Var::expr)))
            }
            ("current_setting", _) if self.is_policy => Err(Error::unsupported("another setting in a policy")
                .hint(format!("A client could change it. Only '{CLAIMS_SETTING}' comes from her JWT."))),
            _ => Ok(None),
        }
    }
}

/// Turns each comparison with a variable that stands for a subquery into one with the list of its values.
fn with_members(mut expr: Expr, members: &BTreeMap<usize, Vec<Expr>>) -> Expr {
    let ExprKind::Call(function, args) = &mut expr.kind else { return expr };
    *args = std::mem::take(args).into_iter().map(|arg| with_members(arg, members)).collect();
    let (Function::Compare(Comparison::Eq), [value, member]) = (function, &args[..]) else { return expr };
    match member.columns().iter().find_map(|var| members.get(var)) {
        None => expr,
        Some(listed) if listed.is_empty() => boolean(false),
        Some(listed) => {
            let items = listed.iter().map(|item| scalar::fold(member.substitute(&|_, _| item.clone())));
            Expr::call(Function::In, [value.clone()].into_iter().chain(items).collect(), Type::Bool)
        }
    }
}

fn only_filters(rel: &crate::rel::Rel) -> bool {
    matches!(rel.op, Op::Table(_) | Op::Filter(_) | Op::Project(_)) && rel.inputs.iter().all(only_filters)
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
