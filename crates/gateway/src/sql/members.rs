//! Reads the results of the subqueries in a reader's policies, at the epoch that her query reads.

use std::sync::Arc;

use freshet_delivery::Version;
use freshet_plan::{MEMBERS_MAX, Members};
use freshet_protocol::Epoch;
use freshet_protocol::gateway::Sealed;
use freshet_rows::value_at;
use freshet_sql::{LiveSelect, Select};

use super::buffer::Overlays;
use super::select::sources;
use super::snapshot::Moment;
use super::{Rows, Running};
use crate::access::PolicyInputs;
use crate::{Error, Kind, Result};

/// How often a query is tried if the workers move on from its epoch before it has read both its subqueries and its rows.
const ATTEMPTS_MAX: usize = 5;

impl Running {
    /// As [`Running::select`], for a reader whose policies have these subqueries.
    pub(super) async fn select_as_member(
        &self,
        (version, subqueries): (&Arc<Version>, &[LiveSelect]),
        mut query: (Select, Overlays),
        min_epoch: Epoch,
        mut pinned: Option<Sealed>,
        moment: Option<&Arc<Moment>>,
    ) -> Result<Rows> {
        let overlays = split_overlays(&mut query);
        let plans = Vec::from_iter(subqueries.iter().map(|subquery| &subquery.plan).chain([&query.0.plan]));
        let mut reading = self.gateway().reading(version, (&plans, self.grant()), min_epoch).await?;
        reading.needs_time |= moment.is_some();
        for _ in 0..ATTEMPTS_MAX {
            let (pinned, least) = (pinned.take(), reading.least);
            let at = tokio::select! {
                at = reading.epoch(pinned.as_ref()) => at?,
                error = self.gateway().until_stopped(&version.catalog, &reading.sources) => return Err(error),
            };
            if let Some(members) = self.read_members(version, (subqueries, &overlays), &at).await? {
                let member = self.with_policy_inputs(PolicyInputs::Read(members.into()));
                let rows = member.select_as_is(version, query.clone(), least, Some(at.clone()), moment).await?;
                if rows.epoch == at.epoch {
                    return Ok(rows);
                }
            }
            reading.least = least.max(at.epoch.next());
        }
        Err(Error::unavailable("the workers kept no epoch for long enough to read both a policy's table and the rows"))
    }

    /// `None` if the workers no longer have the epoch.
    async fn read_members(
        &self,
        version: &Arc<Version>,
        (subqueries, overlays): (&[LiveSelect], &Overlays),
        at: &Sealed,
    ) -> Result<Option<Members>> {
        let (author, mut members) = (self.with_policy_inputs(PolicyInputs::BeingRead), Members::default());
        for subquery in subqueries {
            let own = Overlays::from_iter(overlays.get(&subquery.source).map(|it| (subquery.source, it.whole())));
            let rows = author.select_as_is(version, (as_query(subquery), own), at.epoch, Some(at.clone()), None).await;
            if rows.as_ref().is_ok_and(|rows| rows.epoch != at.epoch) {
                return Ok(None);
            }
            add_members(&mut members, subquery, rows).await?;
        }
        Ok(Some(members))
    }
}

/// Leaves a query only the overlays of what it reads itself, and returns all that it had.
fn split_overlays((select, overlays): &mut (Select, Overlays)) -> Overlays {
    let (all, read) = (overlays.clone(), sources(&select.plan));
    overlays.retain(|source, _| read.iter().any(|(it, _)| it == source));
    all
}

pub(super) fn as_query(subquery: &LiveSelect) -> Select {
    Select { plan: subquery.plan.clone(), columns: subquery.columns.clone(), order: Vec::new() }
}

/// Adds the result of one subquery.
pub(super) async fn add_members(members: &mut Members, subquery: &LiveSelect, rows: Result<Rows>) -> Result<()> {
    let read = async {
        let (mut rows, mut values) = (rows?, Vec::new());
        while values.len() <= MEMBERS_MAX
            && let Some(batch) = rows.next().await?
        {
            values.extend((0..batch.len()).map(|row| value_at(&batch.columns[0], row)));
        }
        Ok::<_, Error>(values)
    };
    match read.await {
        Ok(values) => members.insert(subquery.plan.clone(), values),
        // The error may quote a row that she must not see. Without its result, the policy passes no rows.
        Err(error) if error.sqlstate.starts_with("22") => {}
        Err(error) => return Err(error),
    }
    check_size(members)
}

pub(crate) fn check_size(members: &Members) -> Result<()> {
    if !members.is_too_large() {
        return Ok(());
    }
    let message = format!("a subquery of a policy gives this reader over {MEMBERS_MAX} rows");
    Err(Error { sqlstate: "54000", ..Error::new(Kind::Invalid, "program_limit_exceeded", message) }
        .hint("Let the policy compare something coarser, such as a region in place of a customer."))
}
