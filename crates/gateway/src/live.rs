//! Plans a subscriber's live queries for delivery, with her rights and her row filters.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use freshet_delivery::{
    CostlyQueries, Definition, Interest, LIST_PREFIX, List, LivePlan, PLAN_BYTES_FREE, Planner, Refusal,
    SUBQUERY_PREFIX, SubqueryRows, Subscription, UnfitQuery, Version,
};
use freshet_limits::{Budget, Exhausted};
use freshet_live::Query;
use freshet_plan::{Catalog, Expr, MEMBERS_MAX, Op, Plan, Relation, SearchPath, ZoneName};
use freshet_protocol::results::Source;
use freshet_protocol::{Epoch, ViewId};
use freshet_sql::{LiveSelect, Parameter, Statement};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::access::PolicyInputs;
use crate::sql::members;
use crate::{Error, Gateway, Grant, Kind, Result};

/// Of one subscription.
const QUERIES_MAX: usize = 64;
/// Of one query's SQL and parameters. It is kept for as long as the subscription lasts.
const QUERY_BYTES_MAX: usize = 64 * 1024;

/// A query that a subscriber brings.
#[derive(Clone, Debug)]
pub struct LiveSql {
    /// What it is called in her messages.
    pub name: String,
    pub sql: String,
    pub parameters: Vec<Parameter>,
    pub time_zone: ZoneName,
    pub search_path: SearchPath,
}

struct Subscriber {
    gateway: Gateway,
    grant: Grant,
    queries: Arc<[LiveSql]>,
    /// What her subqueries have last given.
    subquery_rows: Mutex<Option<Arc<SubqueryRows>>>,
    /// From this epoch on, all that has been planned for her has had its copies.
    complete_from: AtomicU64,
}

impl fmt::Debug for Subscriber {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.queries.fmt(formatter)
    }
}

impl Gateway {
    /// Says so if live queries are late because they need more than this gateway's threads for them, and names the
    /// costliest to those who may `see_names`.
    pub(crate) fn problem_of_live_queries(&self, see_names: bool) -> Option<String> {
        let (costliest, version) = (self.delivery.costliest_of_late_queries()?, self.delivery.catalogs().held());
        let mut problem = format!("gateway {} is overloaded by live queries, which are late", self.name);
        let is_known = |it: &&CostlyQueries| see_names && version.catalog.defined_in(it.source.into()).is_some();
        for (at, CostlyQueries { name, source, count, threads }) in costliest.iter().filter(is_known).enumerate() {
            let (start, relation) =
                (if at == 0 { "; the costliest are" } else { "," }, version.catalog.describe((*source).into()).0);
            problem += &format!("{start} {count} named \"{name:.64}\" over \"{relation}\" ({threads:.2} threads)");
        }
        Some(problem)
    }

    /// The caller ends it when the grant is revoked.
    pub async fn subscribe(
        &self,
        grant: &Grant,
        mut interest: Interest,
        queries: Vec<LiveSql>,
    ) -> Result<Subscription> {
        if interest.views.iter().any(|view| grant.may_read(view).is_err()) {
            // The right may just have been granted, through another gateway.
            self.delivery.catalogs().confirmed().await?;
            interest.views.iter().try_for_each(|view| grant.may_read(view))?;
        }
        check_queries(&queries, &interest.views)?;
        let subscriber = Subscriber {
            gateway: self.clone(),
            grant: grant.clone(),
            queries: queries.into(),
            subquery_rows: Mutex::default(),
            complete_from: AtomicU64::default(),
        };
        interest.planner = Some(Arc::new(subscriber));
        Ok(self.delivery.subscribe(interest).await?)
    }
}

fn check_queries(queries: &[LiveSql], views: &[String]) -> Result<()> {
    let refuse = |message: String| Err(Error::new(Kind::Invalid, "invalid_parameter", message));
    if queries.len() > QUERIES_MAX {
        return refuse(format!("a subscription can have at most {QUERIES_MAX} live queries"));
    }
    for LiveSql { name, sql, parameters, .. } in queries {
        let parameter_bytes = parameters.iter().map(|parameter| match parameter {
            Parameter::Unknown(Some(text))
            | Parameter::Literal(text)
            | Parameter::Typed(freshet_plan::Value::Text(text), _)
            | Parameter::Declared(freshet_plan::Value::Text(text), ..) => text.len(),
            Parameter::Typed(freshet_plan::Value::Bytes(bytes), _)
            | Parameter::Declared(freshet_plan::Value::Bytes(bytes), ..) => bytes.len(),
            _ => 8,
        });
        if name.len() + sql.len() + parameter_bytes.sum::<usize>() > QUERY_BYTES_MAX {
            return refuse(format!("a live query can have at most {} KiB", QUERY_BYTES_MAX / 1024));
        }
        if name.is_empty() || name.starts_with(SUBQUERY_PREFIX) || views.contains(name) {
            return refuse(format!("`query.{name}` needs a name that none of the subscription's views has"));
        }
    }
    Ok(())
}

impl Subscriber {
    /// Fails for as long as the plan reads something that has yet to be copied. Clients try again by themselves.
    fn check_copied(&self, version: &Version, plan: &Plan, row_filter: Option<&Expr>) -> Result<()> {
        let copied = crate::copies::complete_from(version, plan, |_| row_filter.cloned());
        let copied = copied.map_err(|error| Error { kind: Kind::Unavailable, ..error })?;
        self.complete_from.fetch_max(copied.0, Relaxed);
        Ok(())
    }
}

impl Planner for Subscriber {
    fn obeys_policies(&self) -> bool {
        self.grant.reader().is_some()
    }

    fn reader(&self) -> String {
        self.grant.qualify("")
    }

    fn set_subquery_rows(&self, rows: SubqueryRows) -> bool {
        let rows = Arc::new(rows);
        self.subquery_rows.lock().expect("its holders do not panic").replace(rows.clone()) != Some(rows)
    }

    fn complete_from(&self) -> Epoch {
        Epoch(self.complete_from.load(Relaxed))
    }

    fn plan(
        &self,
        version: Arc<Version>,
        views: Vec<(String, ViewId)>,
        resumes: bool,
    ) -> BoxFuture<'_, Result<Vec<Result<LivePlan, UnfitQuery>>, Refusal>> {
        let plan = async move {
            views.iter().try_for_each(|(name, _)| self.grant.may_read(name))?;
            for (_, id) in &views {
                self.grant.may_read_relation(&version.catalog, Relation::View(*id))?;
            }
            for view in views.iter().filter_map(|(_, id)| whole_view(&version.catalog, *id)) {
                self.check_copied(&version, &view.plan, None)?;
            }
            let is_filtered =
                |(_, id): &(String, ViewId)| self.grant.has_row_filter(&version.catalog, Source::View(*id));
            let filtered: Vec<_> = views.into_iter().filter(is_filtered).collect();
            if filtered.is_empty() && self.queries.is_empty() {
                return Ok(Ok(Vec::new()));
            }
            let known = self.subquery_rows.lock().expect("its holders do not panic").clone();
            let members = known.as_ref().map(|known| known.members.clone());
            members.as_deref().map_or(Ok(()), members::check_size)?;
            let grant = self.grant.with_policy_inputs(members.map_or(PolicyInputs::Unread, PolicyInputs::Read));
            let (queries, budget) = (self.queries.clone(), self.gateway.memory.text.clone());
            // All who share a token may come at once, when their gateway has died. They wait rather than being refused.
            let running = self.gateway.start_statement_in_turn(&self.grant).await;
            let planned_in = version.clone();
            let plan_all = move || {
                let (catalog, mut plans, mut lists) = (&version.catalog, Vec::new(), Vec::new());
                for (name, id) in filtered {
                    plans.extend(
                        whole_view(catalog, id)
                            .map(|select| compile(&grant, &budget, &version, name, select))
                            .transpose()?
                            .map(Ok),
                    );
                }
                for LiveSql { name, sql, parameters, time_zone, search_path } in queries.iter() {
                    let statement =
                        only_statement(sql)?.in_time_zone(time_zone.clone()).with_search_path(search_path.clone());
                    statement.check_takes(parameters.len())?;
                    let reader = grant.reader().unwrap_or_default();
                    let mut named = BTreeMap::new();
                    let bound = freshet_sql::bind_live(catalog, &statement, parameters, reader, resumes, &mut named);
                    let mut select = match bound {
                        Ok(select) => select,
                        Err(error) => {
                            let error = Error::from(error);
                            let first = freshet_sql::named_relation(catalog, &statement);
                            let Some(first) = first.filter(|first| grant.may_read(first).is_ok()) else {
                                return Err(error);
                            };
                            let vacated = catalog.vacated_names.get(&first).filter(|_| resumes).map(|it| it.0);
                            let Some(relation) = catalog.find(&first).or(vacated) else {
                                return Ok(Err(Refusal::NoSuchRelation { name: first, error: error.into() }));
                            };
                            named.insert(first, relation);
                            plans.push(Err(UnfitQuery { name: name.clone(), named, refusal: refusal(error) }));
                            continue;
                        }
                    };
                    grant.may_read_relation(catalog, select.source.into())?;
                    let id = grant.claims_filter_id(catalog, (sql, parameters), &select);
                    let claims_id = id.and_then(|_| grant.claims_id((select.source, sql)));
                    for list in select.lists.iter().map(|list| &list.select) {
                        grant.may_read_relation(catalog, list.source.into())?;
                        lists.extend((!lists.contains(list)).then(|| list.clone()));
                    }
                    if let Err(refusal) = fill_lists(&mut select, known.as_deref(), grant.reader().is_some()) {
                        plans.push(Err(UnfitQuery { name: name.clone(), named, refusal }));
                        continue;
                    }
                    let plan = compile(&grant, &budget, &version, name.clone(), select)?;
                    plans.push(Ok(LivePlan { row_filter_id: id.or(plan.row_filter_id), claims_id, named, ..plan }));
                }
                if lists.len() > QUERIES_MAX {
                    let message = format!("a subscription's live queries can join at most {QUERIES_MAX} lists");
                    return Err(Error::new(Kind::Invalid, "invalid_parameter", message));
                }
                for (number, list) in lists.into_iter().enumerate() {
                    plans.push(Ok(compile(&grant, &budget, &version, format!("{LIST_PREFIX}{number}"), list)?));
                }
                let read = plans.iter().flatten().map(|plan| plan.definition.source);
                for (number, subquery) in grant.policy_subqueries(catalog, read).into_iter().enumerate() {
                    let (author, name) =
                        (grant.with_policy_inputs(PolicyInputs::BeingRead), format!("{SUBQUERY_PREFIX}{number}"));
                    plans.push(Ok(compile(&author, &budget, &version, name, subquery)?));
                }
                Ok(Ok(plans))
            };
            let plans = running.compute(plan_all).await?;
            for live in plans.as_deref().unwrap_or_default().iter().flatten() {
                self.check_copied(&planned_in, &live.definition.plan, live.definition.row_filter.as_ref())?;
            }
            Ok(plans)
        };
        plan.map(move |plans| plans.map_err(refusal)?).boxed()
    }
}

/// Puts the rows of a query's lists into its plan. One that has not been read counts as empty, since she is sent nothing before
/// it has been, and the query is then planned again.
fn fill_lists(select: &mut LiveSelect, known: Option<&SubqueryRows>, obeys_policies: bool) -> Result<(), Refusal> {
    let in_error =
        |code: &str, message: String| Refusal::Query { code: code.into(), error: message.into(), may_pass: false };
    let rows = select.lists.iter().map(|list| match known.and_then(|known| known.lists.get(&list.select.plan)) {
        None => Ok(&[][..]),
        Some(List::Rows(rows)) => Ok(&rows[..]),
        Some(List::TooLong) => {
            let message = format!(
                "a list that the live query joins has over {MEMBERS_MAX} rows; make a materialized view of the join"
            );
            Err(in_error("program_limit_exceeded", message))
        }
        // The value may be of a row that is hidden from her.
        Some(List::InError(error)) if obeys_policies => Err(in_error(&error.code, error.without_value().message)),
        Some(List::InError(error)) => Err(in_error(&error.code, error.message.clone())),
    });
    let rows = rows.collect::<Result<Vec<_>, _>>()?;
    if !rows.is_empty() {
        select.plan = select.plan_with(&rows);
    }
    Ok(())
}

fn refusal(error: Error) -> Refusal {
    let may_pass = matches!(error.kind, Kind::Overloaded | Kind::Unavailable);
    Refusal::Query { may_pass, code: error.code.to_string(), error: error.into() }
}

fn only_statement(sql: &str) -> Result<Statement> {
    let not_one = |_| Error::new(Kind::Invalid, "syntax_error", "a live query is one SELECT");
    <[Statement; 1]>::try_from(freshet_sql::parse(sql)?).map(|[statement]| statement).map_err(not_one)
}

/// `SELECT * FROM view`, if it is materialized.
fn whole_view(catalog: &Catalog, id: ViewId) -> Option<LiveSelect> {
    let view = &catalog.views[&id];
    let plan = Plan { op: Op::View(id), inputs: Vec::new(), types: view.columns.iter().map(|it| it.ty).collect() };
    let (key, declared) = (view.materialized.as_ref()?.key.clone(), view.definition.declared.clone());
    Some(LiveSelect { declared, key, ..LiveSelect::of_relation(plan, Source::View(id), view.columns.clone()) })
}

fn compile(grant: &Grant, budget: &Budget, version: &Version, name: String, select: LiveSelect) -> Result<LivePlan> {
    let LiveSelect { plan, source, columns, declared, key, relations, calls_functions, .. } = select;
    let row_filter = grant.row_filter(&version.catalog, source);
    let (stored, filter) = (version.catalog.describe(source.into()).1, row_filter.as_ref());
    let is_indexed =
        |it: &Query| !it.finds_hidden_rows() && version.can_look_up_in_order(source, &it.lookup, &it.visible);
    let query = Query::of_extreme(&plan, source, stored, filter).filter(is_indexed);
    let query = query.unwrap_or_else(|| Query::new(&plan, source, stored, filter));
    let mut memory = budget.claim();
    memory.resize(query.bytes.saturating_sub(PLAN_BYTES_FREE)).map_err(|why| match why {
        Exhausted::ForNow => Error::overloaded("the plans of other live queries hold this gateway's memory"),
        Exhausted::ForGood => Error::new(Kind::Invalid, "query_too_costly", "the live query's plan is too large"),
    })?;
    Ok(LivePlan {
        memory: Some(memory),
        row_filter_id: row_filter.as_ref().and_then(|_| grant.row_filter_id(&version.catalog, source)),
        claims_id: None,
        definition: Definition { name, columns, key, plan, source, row_filter },
        query,
        declared,
        relations,
        named: BTreeMap::new(),
        calls_functions,
    })
}
