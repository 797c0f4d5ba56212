//! From the names in a request to a subscription.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_plan::{Declared, Dropped, Relation, Type, cut_name};
use freshet_protocol::results::{Source, ViewError};
use freshet_protocol::{CatalogVersion, Epoch, PublicEpoch, ViewId};
use freshet_scalar::text::{JsonText, from_json};

use crate::delta::Filter;
use crate::live::LiveQuery;
use crate::origin::{Origin, meaning};
use crate::recall::RETENTION;
use crate::subscription::Followed;
use crate::{
    Delivery, InError, LivePlan, NoCatalog, Planner, Reason, SUBQUERY_PREFIX, Shape, Shared, Subscription, Version,
};

/// What a subscriber asks for.
#[derive(Clone, Debug, Default)]
pub struct Interest {
    pub views: Vec<String>,
    /// The epoch that it holds. Without one it starts with a snapshot.
    pub after: Option<PublicEpoch>,
    /// Whether it starts with a snapshot all the same. Its names still mean what they meant at `after`.
    pub wants_snapshot: bool,
    /// The least time between two messages.
    pub every: Duration,
    /// Columns and their values as text. Each applies to those of the views that have the column.
    pub filters: Vec<(String, String)>,
    /// The time zone in which those values are read.
    pub time_zone: freshet_plan::ZoneName,
    /// For her live queries, and for the views of which she may see only some rows.
    pub planner: Option<Arc<dyn Planner>>,
}

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("there is no materialized view \"{0}\"")]
    NoSuchView(String),
    #[error("\"{0}\" is not a materialized view")]
    NotMaterialized(String),
    #[error("none of the views has a column \"{0}\" to filter by")]
    NoSuchColumn(String),
    #[error("the filter on \"{column}\" is wrong: {error}")]
    BadValue { column: String, error: freshet_scalar::Error },
    #[error(transparent)]
    NoCatalog(#[from] NoCatalog),
    /// A [`Planner`]'s own error, with its code. `may_pass` if the same request may succeed a little later.
    #[error("{error}")]
    Query { code: String, error: Box<dyn std::error::Error + Send + Sync>, may_pass: bool },
    /// A live query reads a relation of this name, and there is none. The error is the [`Planner`]'s own.
    #[error("{error}")]
    NoSuchRelation { name: String, error: Box<dyn std::error::Error + Send + Sync> },
}

impl Refusal {
    /// The code that a subscriber is told, if it is too late to refuse her request.
    pub(crate) fn code(&self) -> &str {
        match self {
            Refusal::Query { code, .. } => code,
            Refusal::NoSuchRelation { .. } => "undefined_table",
            Refusal::NoSuchColumn(_) => "undefined_column",
            Refusal::BadValue { .. } => "invalid_parameter",
            _ => "invalid_subscription",
        }
    }

    /// Shows it as the error of one of a subscription's views or queries.
    fn as_error_of(&self, name: &str) -> InError {
        let error = ViewError { code: self.code().into(), message: self.to_string(), expression: None };
        InError { name: name.into(), error: error.into() }
    }
}

/// What the names in a request stand for.
pub(crate) enum Resolved {
    Following(Box<[Followed]>, Box<Origin>),
    /// She comes back to a view whose last epoch this was.
    Dropped(Epoch),
}

impl Delivery {
    pub async fn subscribe(&self, mut interest: Interest) -> Result<Subscription, Refusal> {
        let mut named = foldhash::HashSet::default();
        interest.views.retain(|name| named.insert(name.clone()));
        interest.after = interest.after.filter(|after| *after > PublicEpoch(0));

        // The client may have just changed a name or a right through another gateway, or know a later epoch.
        let version = self.catalogs().confirmed().await?;
        let held = interest.after.map(|after| {
            let cluster = self.0.uplink.cluster();
            cluster.numbering.held_epoch(after, cluster.sealed_epoch().unwrap_or_default())
        });
        let after = held.map(|(Ok(epoch) | Err(epoch))| epoch);
        Ok(match self.0.resolve(interest.clone(), after, &version, false).await? {
            Resolved::Following(followed, origin) => {
                if let Some(Ok(held)) = held.filter(|_| !interest.wants_snapshot)
                    && let Some(then) = self.0.catalog_of_resumable(held)
                    && let Some(stop) = origin.stop_since(&version.catalog, then)
                {
                    return Ok(Subscription::over(self.0.clone(), held, stop));
                }
                let mut subscription = Subscription::new(self.0.clone(), followed, Some(origin), after, interest.every);
                match interest.after.zip(held) {
                    Some((lost, Err(before_gap))) => subscription.come_from_lost_epoch(lost, before_gap),
                    Some((_, Ok(held))) if interest.wants_snapshot => subscription.start_over(held),
                    _ => {}
                }
                subscription
            }
            Resolved::Dropped(last) => Subscription::over(self.0.clone(), last, Reason::ViewDropped),
        })
    }
}

impl Shared {
    /// The catalog's version at an epoch, unless that is so old that it gets a snapshot in any case.
    fn catalog_of_resumable(&self, epoch: Epoch) -> Option<CatalogVersion> {
        let cluster = self.uplink.cluster();
        let (then, newest) = (cluster.at_or_before(epoch)?.catalog.version, cluster.newest()?.catalog.version);
        (then == newest || !cluster.has_aged(epoch, RETENTION)).then_some(then)
    }

    /// A query or a filter that does not fit its relation is refused, unless it may have fitted an earlier definition.
    /// It is then in error until another one fits it. That is always so if the subscription `is_running`.
    ///
    /// `after` is the epoch that she holds by now, whatever the `interest` says.
    pub async fn resolve(
        self: &Arc<Self>,
        interest: Interest,
        after: Option<Epoch>,
        version: &Arc<Version>,
        is_running: bool,
    ) -> Result<Resolved, Refusal> {
        let is_altered = |relation: &Relation| after.is_some() && may_have_lost_columns(version, *relation);
        let dropped = |is_hers: &dyn Fn(&Dropped) -> bool| dropped_since(version, is_hers, after?);
        if let Some(last) = dropped(&|dropped| interest.views.contains(&dropped.name)) {
            return Ok(Resolved::Dropped(last));
        }
        let named = |name: &String| Ok((name.clone(), find(version, name, after.is_some())?));
        let views = interest.views.iter().map(named).collect::<Result<Vec<_>, Refusal>>()?;
        let plans = match &interest.planner {
            Some(planner) => planner.plan(version.clone(), views.clone(), after.is_some()).await,
            None => Ok(Vec::new()),
        };
        if let Err(Refusal::NoSuchRelation { name, .. }) = &plans
            && let Some(last) = dropped(&|dropped| dropped.name == *name)
        {
            return Ok(Resolved::Dropped(last));
        }
        let (planned, mut plans, mut unfit_queries) = (plans?, Vec::new(), Vec::new());
        for plan in planned {
            match plan {
                Ok(plan) => plans.push(plan),
                Err(query) => unfit_queries.push(query),
            }
        }
        let subqueries = Vec::from_iter(plans.extract_if(.., |plan| plan.definition.name.starts_with(SUBQUERY_PREFIX)));
        let queries = plans.iter().filter(|plan| !interest.views.contains(&plan.definition.name));
        let with_name = |relation: &Relation| (version.catalog.describe(*relation).0.to_owned(), *relation);
        let named = queries.clone().map(|plan| &plan.named).chain(unfit_queries.iter().map(|query| &query.named));
        let queried = Vec::from_iter(named.flat_map(Clone::clone));
        let underlying = queries
            .flat_map(|plan| plan.relations.iter().filter(|relation| plan.named.values().all(|it| it != *relation)));
        let underlying = underlying.chain(subqueries.iter().flat_map(|plan| &plan.relations)).map(with_name).collect();
        let was_read =
            |dropped: &Dropped| !dropped.name_was_taken && queried.iter().any(|(name, _)| *name == dropped.name);
        if let Some(last) = dropped(&was_read) {
            return Ok(Resolved::Dropped(last));
        }
        let subscribed = views.iter().map(|(name, id)| (name.clone(), Relation::View(*id))).collect();
        let mut unfit = Vec::new();
        for query in unfit_queries {
            if !is_running && !query.named.values().any(is_altered) {
                return Err(query.refusal);
            }
            unfit.push(query.refusal.as_error_of(&query.name));
        }

        let calls_functions = plans.iter().any(|plan| plan.calls_functions);
        let row_filters = plans.iter().chain(&subqueries).filter_map(|plan| plan.row_filter_id).collect();
        let claims = plans.iter().filter_map(|plan| plan.claims_id).collect();
        let mut sources = Vec::new();
        for (name, id) in views {
            let filtered = plans.iter().position(|plan| plan.definition.name == name).map(|at| plans.remove(at));
            sources.push((name, Source::View(id), filtered));
        }
        sources
            .extend(plans.into_iter().map(|plan| (plan.definition.name.clone(), plan.definition.source, Some(plan))));
        let reader = interest.planner.as_ref().map(|planner| planner.reader()).unwrap_or_default();
        let (mut followed, mut altered) = (Vec::with_capacity(sources.len()), Vec::new());
        let mut unused: Vec<&String> = interest.filters.iter().map(|(column, _)| column).collect();
        for (name, source, plan) in sources {
            let may_be_unfit = is_altered(&source.into()) || plan.iter().flat_map(|it| &it.relations).any(is_altered);
            let channel = self.watch(version, source);
            let declared = match (&plan, source) {
                (Some(plan), _) => plan.declared.clone(),
                (None, Source::View(id)) => version.catalog.views[&id].definition.declared.clone(),
                (None, _) => BTreeMap::new(),
            };
            let live = plan.map(|plan| LiveQuery::find_or_create(self, version, plan, &channel, &reader));
            if let Some(live) = &live {
                live.wake_cluster().await;
            }
            let one = Followed { name: name.as_str().into(), channel, live, filter: Filter::default() };
            unused.retain(|name| one.output().shape.columns.iter().all(|column| column.name != cut_name(name)));
            match filter(&one.output().shape, &interest, &declared) {
                Ok(filter) => {
                    altered.extend(may_be_unfit.then(|| one.name.clone()));
                    followed.push(Followed { filter, ..one });
                }
                Err(refusal) if is_running || may_be_unfit => unfit.push(refusal.as_error_of(&name)),
                Err(refusal) => return Err(refusal),
            }
        }
        if let Some(&name) = unused.first() {
            // Any of the altered views may have had the column, and must not be sent unfiltered.
            let refusal = Refusal::NoSuchColumn(name.clone());
            followed.retain(|it| !altered.contains(&it.name));
            unfit.extend(altered.iter().map(|name| refusal.as_error_of(name)));
            if unfit.is_empty() {
                return Err(refusal);
            }
        }
        let follow = |plan: LivePlan| {
            let (name, channel) = (plan.definition.name.as_str().into(), self.watch(version, plan.definition.source));
            let live = Some(LiveQuery::find_or_create(self, version, plan, &channel, &reader));
            Followed { name, channel, live, filter: Filter::default() }
        };
        let mut origin = Origin::new(interest, queried, subscribed, underlying, unfit, version);
        if calls_functions {
            origin.depend_on_functions(&version.catalog);
        }
        (origin.row_filters, origin.claims) = (row_filters, claims);
        origin.subqueries = subqueries.into_iter().map(follow).collect();
        Ok(Resolved::Following(followed.into(), origin.into()))
    }
}

/// Whether the relation's name may have stood for other columns before.
fn may_have_lost_columns(version: &Version, relation: Relation) -> bool {
    match relation {
        // A materialized view that replaces another is created first, and gets its name at the swap.
        Relation::View(id) => {
            let view = &version.catalog.views[&id];
            view.materialized.is_none() || view.definition.named > view.created
        }
        Relation::Table(id) => version.catalog.tables[&id].alterations.version > CatalogVersion(0),
    }
}

/// A former name is only for one who `resumes`.
fn find(version: &Version, name: &str, resumes: bool) -> Result<ViewId, Refusal> {
    let is_followable = |view: &freshet_plan::View| view.materialized.is_some() && view.index.is_none();
    match if resumes { meaning(version, name).map(|(relation, _)| relation) } else { version.find(name) } {
        Some(Relation::View(id)) if is_followable(&version.catalog.views[&id]) => Ok(id),
        Some(_) => Err(Refusal::NotMaterialized(name.into())),
        None => Err(Refusal::NoSuchView(name.into())),
    }
}

/// The last epoch of a view that she followed at `after` and is gone. An `end` names that epoch and not the
/// one of the drop, so that a client that resumes after the `end` is never taken for one of the name's next bearer.
fn dropped_since(version: &Version, is_hers: &dyn Fn(&Dropped) -> bool, after: Epoch) -> Option<Epoch> {
    let dropped = version.catalog.dropped.iter().filter(|dropped| is_hers(dropped));
    let first = dropped.map(|dropped| version.epoch_of(dropped.dropped)).filter(|epoch| *epoch > after).min()?;
    Some(Epoch(first.0 - 1))
}

/// Each value is read as SQL reads a constant that is compared with its column.
fn filter(
    shape: &Shape,
    Interest { filters, time_zone, .. }: &Interest,
    declared: &BTreeMap<usize, Declared>,
) -> Result<Filter, Refusal> {
    let (mut columns, mut values, mut can_match) = (Vec::new(), Vec::new(), true);
    for (index, column) in shape.columns.iter().enumerate() {
        for (name, text) in filters.iter().filter(|(name, _)| cut_name(name) == column.name) {
            let value = match column.ty {
                // A client may take an array from a message, where it is JSON.
                Type::Array(_) if text.starts_with('[') => {
                    JsonText::new(text).and_then(|json| from_json(json, column.ty))
                }
                _ => freshet_scalar::parse_in(text, column.ty, &freshet_scalar::Zone::stored(time_zone)),
            };
            let value = value.map_err(|error| Refusal::BadValue { column: name.clone(), error })?;
            values.push(match declared.get(&index) {
                Some(Declared::Char(_)) => freshet_scalar::unpadded(value, column.ty),
                Some(Declared::Name) => freshet_scalar::as_name(value, column.ty),
                _ => value,
            });
            columns.push(index);
            can_match &= !would_be_rounded(text, column.ty);
        }
    }
    // The key of one or more columns is never empty.
    let values = if can_match { shape.key_codec(&columns).encode_values(&values) } else { Vec::new() };
    Ok(Filter { values: values.into(), columns: columns.into() })
}

/// Whether a valid value has a number with more decimal places than its type.
fn would_be_rounded(text: &str, ty: Type) -> bool {
    match ty {
        Type::Numeric { scale, .. } => decimal_places(text) > scale.into(),
        Type::Array(element) => {
            text.split(['{', '}', '[', ']', ',', '"']).any(|item| would_be_rounded(item, element.ty()))
        }
        _ => false,
    }
}

/// The least scale that holds a valid number without rounding. It may be negative.
fn decimal_places(number: &str) -> i64 {
    let number = number.trim();
    let (digits, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let fraction = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    match digits.bytes().rev().filter(u8::is_ascii_digit).position(|digit| digit != b'0') {
        Some(trailing_zeros) => fraction as i64 - trailing_zeros as i64 - exponent.parse().unwrap_or(0),
        None => 0,
    }
}
