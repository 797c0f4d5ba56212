//! Follows the subqueries of a subscriber's policies, as in `desk IN (SELECT desk FROM members WHERE name = current_user)`,
//! and the lists that her own queries join.
//!
//! Each is a live query whose rows she is never sent. Her row filters and plans have those rows as constants. Before she is
//! taken to an epoch, the subqueries are taken there, and if their rows have changed, her views and queries are planned again.
//! A list may itself be under a policy with a subquery. It is then a new live query, and is read once more.

use std::iter::repeat_n;
use std::sync::Arc;
use std::time::Duration;

use freshet_plan::{MEMBERS_MAX, Members};
use freshet_protocol::Epoch;
use freshet_protocol::gateway::Sealed;

use super::{Followed, Position, Step, Subscription};
use crate::{Body, LIST_PREFIX, List, Reason, SubqueryRows};

pub(super) struct Subqueries {
    cursor: Subscription,
    /// The epoch at which their rows are known to be those that her planner has.
    known_at: Option<Epoch>,
}

impl Subscription {
    /// What to do instead of going on to this epoch, unless her row filters and plans are right for it.
    pub(super) async fn follow_subqueries(&mut self, shown: &Sealed) -> Option<Step> {
        loop {
            let step = self.follow_present_subqueries(shown).await;
            let planned = self.origin.as_ref().map_or(&[][..], |origin| &origin.subqueries);
            let is_outdated = self.subqueries.take_if(|subqueries| !subqueries.are(planned)).is_some();
            if step.is_some() || !is_outdated {
                return step;
            }
        }
    }

    async fn follow_present_subqueries(&mut self, shown: &Sealed) -> Option<Step> {
        let origin = self.origin.as_mut().filter(|_| !matches!(self.position, Position::Ended(_)))?;
        self.subqueries.take_if(|subqueries| !subqueries.are(&origin.subqueries));
        let subqueries = self.subqueries.get_or_insert_with(|| {
            let cursor = Subscription::new(self.shared.clone(), origin.subqueries.clone(), None, None, Duration::ZERO);
            Subqueries { cursor, known_at: None }.into()
        });
        let resumed = if let Position::Resuming(held) = self.position { Some(held) } else { None };
        if let Some(since) = subqueries.known_at.or(resumed) {
            match subqueries.have_changed(since, shown.epoch).await {
                Err(step) => return Some(step),
                Ok(false) => subqueries.known_at = subqueries.known_at.and(Some(shown.epoch)),
                // The filters under which a returning subscriber got her rows are not known.
                Ok(true) => {
                    (subqueries.known_at, self.position) = (None, resumed.map_or(self.position, Position::Stranded))
                }
            }
        }
        if subqueries.known_at.is_none() {
            match subqueries.read(shown).await {
                Ok(rows) => origin.set_subquery_rows(rows),
                Err(Step::Say(_, end)) => return Some(Step::Say(self.epoch().unwrap_or(Epoch(1)), end)),
                Err(step) => return Some(step),
            }
            subqueries.known_at = Some(shown.epoch);
        }
        if !origin.has_new_members {
            return None;
        }
        // She goes on to this very epoch with the new plans, or rows that change in every epoch would keep her planning.
        self.renew().await.filter(|step| !matches!(step, Step::Again) || self.subqueries.is_none())
    }
}

impl Subqueries {
    fn are(&self, planned: &[Followed]) -> bool {
        self.cursor
            .followed
            .iter()
            .map(|it| Arc::as_ptr(it.output()))
            .eq(planned.iter().map(|it| Arc::as_ptr(it.output())))
    }

    /// Whether her row filters may be wrong at an epoch where a delta is cut short. The rows may have changed before it,
    /// and changed back since.
    pub(super) async fn differ_at(&mut self, epoch: Epoch) -> Result<bool, Step> {
        let Some(known_at) = self.known_at else { return Ok(true) };
        self.have_changed(epoch, known_at).await
    }

    /// Whether their rows may differ between two epochs. The error says what to wait for.
    async fn have_changed(&mut self, since: Epoch, upto: Epoch) -> Result<bool, Step> {
        if since == upto {
            return Ok(false);
        }
        self.cursor.position = Position::Holding(since);
        match self.cursor.advance(since, upto).await {
            Step::Say(reached, Body::Progress) => Ok(reached < upto),
            Step::Say(..) | Step::Again => Ok(true),
            wait => Err(wait),
        }
    }

    /// Their rows at an epoch. A policy's subquery that is in error is left out, so that the policy passes no rows.
    async fn read(&self, at: &Sealed) -> Result<SubqueryRows, Step> {
        let (snapshots, errors) = match self.cursor.snapshot_at(Epoch(1), at.clone()).await.unwrap_or(Step::Idle) {
            Step::Say(_, Body::Snapshot { snapshots, errors }) => (snapshots, errors),
            // The table has been redefined, and her subscription is about to be renewed.
            Step::Say(_, Body::End(Reason::ViewDropped)) | Step::Again => return Err(Step::Idle),
            other => return Err(other),
        };
        let plan = |name: &str| {
            let query = self.cursor.followed.iter().find(|it| *it.name == *name).and_then(|it| it.live.as_ref());
            query.expect("it is one of these live queries").definition().plan.clone()
        };
        let (mut members, mut lists) = (Members::default(), foldhash::HashMap::default());
        for (name, mut snapshot) in snapshots {
            let (mut rows, copies_max) = (Vec::new(), if name.starts_with(LIST_PREFIX) { MEMBERS_MAX + 1 } else { 1 });
            while rows.len() <= MEMBERS_MAX
                && let Some(batch) = snapshot.next_batch().await.map_err(|_| Step::Idle)?
            {
                let copies =
                    batch.to_values().into_iter().flat_map(|(row, n)| repeat_n(row, copies_max.min(n as usize)));
                rows.extend(copies.take(MEMBERS_MAX + 1));
            }
            if name.starts_with(LIST_PREFIX) {
                rows.sort_unstable();
                lists.insert(plan(&name), if rows.len() > MEMBERS_MAX { List::TooLong } else { List::Rows(rows) });
            } else {
                members.insert(plan(&name), rows.into_iter().map(|mut row| row.swap_remove(0)).collect());
            }
        }
        let of_lists = errors.into_iter().filter(|it| it.name.starts_with(LIST_PREFIX));
        lists.extend(of_lists.map(|it| (plan(&it.name), List::InError(it.error))));
        Ok(SubqueryRows { members: members.into(), lists })
    }
}
