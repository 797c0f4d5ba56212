//! Point queries: `SELECT columns FROM relation WHERE column = value [AND ..] [ORDER BY ..] [LIMIT ..]`, without planning.
//!
//! Planning a statement costs several times as much as looking its rows up, and needs a trip to a statement's thread. So
//! all statements that differ only in these values share the plan of the statement without its `WHERE`, which is run on
//! the rows that the values find. The first of them is also planned in full, to see that the planner reads its
//! conditions as they were read here. Whatever is unusual, an error included, is left to the general way.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_delivery::Version;
use freshet_live::{Evaluator, Query, common_lookup};
use freshet_plan::{Op, Plan, Type, Value, qualified_name};
use freshet_protocol::CatalogVersion;
use freshet_protocol::results::Source;
use freshet_rows::Codec;
use freshet_rows::lookup::{Condition, Test, Visible};
use freshet_sql::{Command, Environment, Parameter, Select, Settings};
use tokio::time::timeout;

use super::now::has_view_over_now;
use super::select::{INLINE_BYTES_MAX, sorted_rows, sources};
use super::{Rows, Running, Session};
use crate::{Error, Kind, Result};

const SQL_BYTES_MAX: usize = 1024;
/// When there are more, all are forgotten.
const TEMPLATES_MAX: usize = 1024;
/// After this the general way takes over, which waits longer and can say what for.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// The plans of one catalog version, by the text that their statements have in common. `None` if there can be none.
#[derive(Default)]
pub(crate) struct Templates(Mutex<(CatalogVersion, ByShape)>);

type ByShape = HashMap<String, Option<Arc<Template>>>;

struct Template {
    /// Without the conditions.
    select: Select,
    /// With those of the first statement, whose columns all statements read.
    full: Plan,
    query: Arc<Query>,
    source: Source,
    /// The position and the type of each condition's column.
    columns: Vec<(usize, Type)>,
}

/// A statement, taken apart.
#[derive(Debug, PartialEq)]
struct Parts<'a> {
    /// All before `WHERE`, and all after the conditions.
    head: &'a str,
    tail: &'a str,
    schema: Option<&'a str>,
    relation: &'a str,
    conditions: Vec<(&'a str, Written<'a>)>,
}

#[derive(Debug, PartialEq)]
enum Written<'a> {
    Integer(&'a str),
    Quoted(&'a str),
    /// From 1.
    Parameter(usize),
}

/// Takes a name, a keyword or a number from the front. It is empty if something else comes next.
fn word<'a>(rest: &mut &'a str) -> &'a str {
    let text = rest.trim_ascii_start();
    let word;
    (word, *rest) = text.split_at(text.find(|c: char| !c.is_ascii_alphanumeric() && c != '_').unwrap_or(text.len()));
    word
}

fn digits<'a>(rest: &mut &'a str) -> Option<&'a str> {
    let starts_here = rest.starts_with(|c: char| c.is_ascii_digit());
    Some(word(rest)).filter(|word| starts_here && word.bytes().all(|byte| byte.is_ascii_digit()))
}

fn keyword(rest: &mut &str, wanted: &str) -> bool {
    let mut after = *rest;
    let is_next = word(&mut after).eq_ignore_ascii_case(wanted);
    if is_next {
        *rest = after;
    }
    is_next
}

fn symbol(rest: &mut &str, wanted: char) -> bool {
    rest.trim_ascii_start().strip_prefix(wanted).map(|after| *rest = after).is_some()
}

impl<'a> Parts<'a> {
    fn read(sql: &'a str) -> Option<Parts<'a>> {
        let sql = sql.trim_ascii().trim_end_matches(';');
        let rest = &mut &*sql;
        if sql.len() > SQL_BYTES_MAX || !keyword(rest, "select") {
            return None;
        }
        while !keyword(rest, "from") {
            if !symbol(rest, ',') && !symbol(rest, '*') && word(rest).is_empty() {
                return None;
            }
        }
        let (first, mut conditions) = (word(rest), Vec::new());
        let (schema, relation) = if symbol(rest, '.') { (Some(first), word(rest)) } else { (None, first) };
        let head = &sql[..sql.len() - rest.len()];
        while keyword(rest, if conditions.is_empty() { "where" } else { "and" }) {
            let column = word(rest);
            if !symbol(rest, '=') {
                return None;
            }
            let value = if symbol(rest, '\'') {
                let text;
                (text, *rest) = rest.split_once('\'')?;
                Written::Quoted(text)
            } else if symbol(rest, '$') {
                Written::Parameter(digits(rest)?.parse().ok()?)
            } else {
                *rest = rest.trim_ascii_start();
                Written::Integer(digits(rest)?)
            };
            conditions.push((column, value));
        }
        let tail = *rest;
        let is_tail = rest.is_empty() || ["order", "limit", "offset"].iter().any(|first| keyword(rest, first));
        let is_plain = tail
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || byte.is_ascii_whitespace() || b"_,".contains(&byte));
        (is_tail && is_plain && !conditions.is_empty()).then_some(Parts { head, tail, schema, relation, conditions })
    }

    /// What all statements of one template have in common.
    fn shape(&self) -> String {
        let mut shape = format!("{} {}", self.head, self.tail);
        for (column, _) in &self.conditions {
            shape.extend(["=", column]);
        }
        shape
    }

    /// `None` unless each value is plainly one of its column's type, and the last parameter is used.
    fn conditions(&self, columns: &[(usize, Type)], parameters: &[Parameter]) -> Option<Vec<Condition>> {
        let condition = |((_, written), &(column, ty)): (&(_, Written), &(usize, Type))| {
            let parse = |text| freshet_scalar::parse(text, ty).ok();
            let value = match written {
                _ if !is_plain(ty) => None,
                Written::Integer(digits) => parse(digits).filter(|_| is_integer(ty)),
                Written::Quoted(text) => parse(text),
                Written::Parameter(number) => match parameters.get(number.checked_sub(1)?)? {
                    Parameter::Unknown(text) => parse(text.as_deref()?),
                    Parameter::Literal(text) | Parameter::Typed(Value::Text(text), Type::Text) => parse(text),
                    Parameter::Typed(Value::Int(number), given) if is_integer(*given) && is_integer(ty) => {
                        parse(&number.to_string())
                    }
                    Parameter::Declared(..) => None,
                    Parameter::Typed(value, given) => (*given == ty && *value != Value::Null).then(|| value.clone()),
                },
            };
            // Whether trailing spaces count depends on how the column was declared.
            let value = value.filter(|value| !matches!(value, Value::Text(text) if text.ends_with(' ')))?;
            Some(Condition { column, test: Test::OneOf(vec![Codec::keys(&[ty]).encode_values(&[value])]) })
        };
        let is_last = |(_, written): &(_, Written)| *written == Written::Parameter(parameters.len());
        (parameters.is_empty() || self.conditions.iter().any(is_last)).then_some(())?;
        self.conditions.iter().zip(columns).map(condition).collect()
    }
}

fn is_integer(ty: Type) -> bool {
    matches!(ty, Type::Int2 | Type::Int4 | Type::Int8)
}

/// Whether a literal of this type is read in one way only, with no rounding and whatever the connection's settings.
fn is_plain(ty: Type) -> bool {
    is_integer(ty) || matches!(ty, Type::Text | Type::Uuid)
}

/// Whether it does no more than pick columns and page through rows. Such a plan is the same for every client.
fn only_picks(plan: &Plan) -> bool {
    let picks = match &plan.op {
        Op::Project(exprs) => exprs.iter().all(|expr| expr.as_column().is_some()),
        Op::TopN(top) => top.order.iter().all(|key| key.expr.as_column().is_some()),
        op => matches!(op, Op::View(_) | Op::Table(_)),
    };
    picks && plan.inputs.iter().all(only_picks)
}

impl Template {
    /// An error if the statement's own values are in the way, so that nothing is to be remembered of its shape.
    fn plan(version: &Version, settings: Settings, sql: &str, parameters: &[Parameter]) -> Result<Option<Template>> {
        let (catalog, parts) = (&version.catalog, Parts::read(sql).expect("it was read before"));
        let own = parts.relation.to_ascii_lowercase();
        let named = match parts.schema {
            Some(schema) => qualified_name(&schema.to_ascii_lowercase(), &own),
            None => catalog.search(&settings.search_path(), &own, |name| version.find(name).is_some()),
        };
        let environment = Environment { settings: settings.into(), ..Environment::default() };
        let bind = |sql: &str, parameters| -> Result<_> {
            let command = environment.bind(catalog, &freshet_sql::parse(sql)?[0], parameters)?;
            Ok(if let Command::Select(select) = command { Some(select) } else { None })
        };
        let (Some(full), Some(select)) =
            (bind(sql, parameters)?, bind(&format!("{} {}", parts.head, parts.tail), &[])?)
        else {
            return Ok(None);
        };
        let Some((source, _)) = sources(&select.plan).pop_first().filter(|_| only_picks(&select.plan)) else {
            return Ok(None);
        };
        let (name, all) = catalog.describe(source.into());
        let find = |(name, _): &(&str, _)| {
            let position = all.iter().position(|column| column.name == name.to_ascii_lowercase())?;
            // A constant is cut before it is compared with a `name`.
            let is_name = catalog.declared(source.into()).get(&position) == Some(&freshet_plan::Declared::Name);
            (!is_name).then_some((position, all[position].ty))
        };
        let Some(columns) = parts.conditions.iter().map(find).collect::<Option<Vec<_>>>() else { return Ok(None) };
        let Some(conditions) = parts.conditions(&columns, parameters) else {
            // Only a value such as NULL is in the way if the types are right.
            let unusual = Error::new(Kind::Invalid, "invalid_parameter", "an unusual value");
            return if columns.iter().all(|(_, ty)| is_plain(*ty)) { Err(unusual) } else { Ok(None) };
        };
        let all_rows = Visible::default();
        let (planned, query) =
            (common_lookup(&full.plan, source, &all_rows), Query::new(&select.plan, source, all, None));
        let agrees = name == named
            && planned.conditions.len() == conditions.len()
            && conditions.iter().all(|condition| planned.conditions.contains(condition));
        // Under a policy, an index may begin with columns that only the policy gives.
        let has_path = version.can_look_up(source, &planned, &all_rows) || catalog.is_protected(source.into());
        let is_quick = agrees && query.is_simple() && has_path;
        Ok(is_quick.then(|| Template { select, full: full.plan, query: query.into(), source, columns }))
    }
}

impl Templates {
    fn of<T>(&self, version: CatalogVersion, work: impl FnOnce(&mut ByShape) -> T) -> Option<T> {
        let (held, templates) = &mut *self.0.lock().expect("its holders do not panic");
        if *held < version || templates.len() > TEMPLATES_MAX {
            *held = version.max(*held);
            templates.clear();
        }
        (*held == version).then(|| work(templates))
    }
}

impl Session {
    /// The rows of a point query. `None` if the statement must be run in the general way.
    pub async fn point_query(&mut self, sql: &str, parameters: &[Parameter]) -> Option<Rows> {
        if !self.transaction.is_empty() || !self.settings.allows_policies() {
            return None;
        }
        let parts =
            Parts::read(sql).filter(|_| !self.settings.is_repeatable_read() && self.settings.snapshot().is_none())?;
        let running = self.start().ok()?;
        let catalogs = self.gateway.delivery.catalogs();
        let version = catalogs.newest().await.ok()?;
        let last_statement = || self.gateway.uplink.last_statement();
        let known = last_statement();
        // Whether the catalog and that statement were the newest is found out meanwhile.
        let both =
            futures::future::join(self.look_up(&running, &version, sql, &parts, parameters), catalogs.confirmed());
        let (rows, confirmed) = timeout(WAIT_MAX, both).await.ok()?;
        let mut rows = rows.filter(|_| confirmed.is_ok_and(|it| it.catalog.version == version.catalog.version))?;
        if last_statement() > known.max(rows.epoch) {
            rows = timeout(WAIT_MAX, self.look_up(&running, &version, sql, &parts, parameters)).await.ok()??;
        }
        self.follow(rows.epoch);
        self.fix_now(&version.catalog).await.ok()?;
        Some(rows)
    }

    async fn look_up(
        &self,
        running: &Running,
        version: &Arc<Version>,
        sql: &str,
        parts: &Parts<'_>,
        parameters: &[Parameter],
    ) -> Option<Rows> {
        let (gateway, catalog, mut shape) = (&self.gateway, &version.catalog, parts.shape());
        shape.extend(catalog.searched(&self.settings.search_path()).into_iter().flat_map(|schema| [",", schema]));
        let template = match gateway.sql.templates.of(catalog.version, |templates| templates.get(&shape).cloned())? {
            Some(template) => template?,
            None => {
                let (version, sql, parameters) = (version.clone(), sql.to_owned(), parameters.to_vec());
                let settings = self.settings.clone();
                let template = running
                    .compute(move || Template::plan(&version, settings, &sql, &parameters))
                    .await
                    .ok()?
                    .map(Arc::new);
                gateway.sql.templates.of(catalog.version, |templates| templates.insert(shape, template.clone()));
                template?
            }
        };
        let Template { select, full, query, source, columns } = &*template;
        self.grant.may_read_relation(catalog, (*source).into()).ok()?;
        self.grant.policy_subqueries(catalog, [*source]).is_empty().then_some(())?;
        // Such a view may have to wait for the transaction's `now()`.
        (self.is_alone() && self.transaction.now.is_none() || !has_view_over_now(catalog, [(*source).into()]))
            .then_some(())?;
        // The template's query is for those who see all rows. A row filter must fit into the conditions of the lookup.
        let query = match self.grant.row_filter(catalog, *source) {
            None => query.clone(),
            Some(filter) => {
                let own = Query::new(&select.plan, *source, catalog.describe((*source).into()).1, Some(&filter));
                Arc::new(Some(own).filter(|own| own.is_light && own.is_simple() && !own.finds_hidden_rows())?)
            }
        };
        let mut lookup = query.lookup.clone();
        lookup.conditions.extend(parts.conditions(columns, parameters)?);
        let find = async {
            let at =
                gateway.reading(version, (&[full], &self.grant), self.min_epoch).await.ok()?.epoch(None).await.ok()?;
            // The reader chooses `min_epoch`, and that epoch may have policies that this catalog lacks.
            if at.catalog.version > catalog.version {
                return None;
            }
            Some((at.clone(), gateway.delivery.look_up(version, *source, (&lookup, &query.visible), at).await?.ok()?))
        };
        let (at, found) = tokio::select! {
            biased;
            found = find => found?,
            _ = gateway.until_stopped(catalog, std::slice::from_ref(source)) => return None,
        };
        self.grant.share_filter_uses(&gateway.uplink, catalog, &[*source], at.epoch);
        let (is_small, template) =
            (query.is_light && found.rows.as_bytes().len() <= INLINE_BYTES_MAX, template.clone());
        let codec = Codec::rows(&select.plan.types);
        let finish = move || {
            let rows = Evaluator::new(query, found, at.time).ok().map(|mut evaluator| evaluator.result());
            Ok(rows.map(|rows| sorted_rows(&template.select, rows.batches(&codec).collect(), at.epoch)))
        };
        let rows = if is_small { finish() } else { running.compute(finish).await };
        Some(rows.ok()??.claiming(running.claim()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_equalities_are_taken_apart() {
        let parts =
            Parts::read("select a, * FROM v where a=7 AND b = 'x y' and c = $2 ORDER BY a DESC LIMIT 3;").unwrap();
        assert_eq!((parts.head, parts.tail), ("select a, * FROM v", " ORDER BY a DESC LIMIT 3"));
        assert_eq!(
            parts.conditions,
            [("a", Written::Integer("7")), ("b", Written::Quoted("x y")), ("c", Written::Parameter(2))]
        );
        for condition in [
            "a = 7 OR true",
            "a = 7.5",
            "a = 7 + 1",
            "a = 'it''s'",
            "a = '1'::int",
            "a = 1e3",
            "a = b",
            "a = 1; DROP",
            "a = $ 1",
            "a = $",
        ] {
            let taken = Parts::read(&format!("SELECT * FROM v WHERE {condition}")).map(|it| format!("{it:?}"));
            assert_eq!(taken, None, "{condition}");
        }
    }
}
