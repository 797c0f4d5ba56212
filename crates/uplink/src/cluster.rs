//! What a gateway knows of its cluster: the sum of the coordinators' notices.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::{LateBatch, Problems, Sealed, Sequence};
use freshet_protocol::row_filters::{FilterUse, FilterUses, RowFilterId};
use freshet_protocol::status::{ClusterState, Status, WorkerState};
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{Epoch, Generation, Name, Numbering, Owners, PublicEpoch, Rank, TableId, TeamId, Timestamp};
use tokio::time::Instant;

use crate::caught_up::History;

/// So many are kept before those that any team has yet to compute. They outlast the deltas that workers retain.
const SEALED_EPOCHS_MAX: usize = 130 * freshet_protocol::EPOCHS_A_SECOND_MAX as usize;
/// A leader speaks several times a second, so after this its last status says nothing about the present.
const STATUS_AGE_MAX: Duration = Duration::from_millis(2500);
/// After this long it can no longer be taken for granted that results are fresh.
const STATUS_AGE_USUAL: Duration = Duration::from_millis(1400);
/// A gateway repeats its problems every second, so after this it has lost its connection or is gone.
const PROBLEMS_AGE_MAX: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct Cluster {
    /// There is a gap wherever this gateway was away for longer than a coordinator remembers.
    sealed: BTreeMap<Epoch, Sealed>,
    /// The last epoch after which the cluster has rested, and until when.
    rest: Option<(Epoch, Timestamp)>,
    pub numbering: Numbering,
    /// Each recent [`Notice::Late`](freshet_protocol::gateway::Notice::Late).
    late: BTreeMap<Epoch, Vec<(TableId, Timestamp)>>,
    pub(crate) late_batches: VecDeque<LateBatch>,
    /// When each of the last epochs became the newest one known.
    heard: VecDeque<(Instant, Epoch)>,
    status: Option<(Arc<Status>, Instant)>,
    /// Why the last leader that was tried has not admitted this gateway.
    pub refusal: Option<String>,
    /// Of each replica that has had members, until its team is closed.
    pub placements: BTreeMap<Replica, Arc<Placement>>,
    /// The members that this gateway has not heard for long on their own connections, although it asks them.
    pub(crate) unreached: BTreeMap<Replica, Vec<Rank>>,
    /// The problems of each other gateway, and when it told them.
    problems: BTreeMap<Name, (Problems, Instant)>,
    pub(crate) caught_up: History,
    pub(crate) filter_uses: FilterUses,
    pub disowned: freshet_protocol::disowned::Disowned,
}

#[derive(Debug)]
pub struct Placement {
    pub generation: Generation,
    /// Since when it holds.
    pub epoch: Epoch,
    /// By rank.
    pub names: Vec<Name>,
    pub owners: Owners,
}

/// Whether the team still answers. A former one does, for subscribers who resume.
pub(crate) fn is_open(status: &Status, team: &TeamId) -> bool {
    status.teams.iter().any(|open| open.name == *team) || status.former_teams.contains(team)
}

impl Cluster {
    pub fn newest(&self) -> Option<Sealed> {
        self.sealed.values().next_back().cloned()
    }

    /// The last time at which an epoch is known to have been current. That is its own, unless the cluster has rested since.
    pub fn current_until(&self, sealed: &Sealed) -> Timestamp {
        self.rest.filter(|(epoch, _)| *epoch == sealed.epoch).map_or(sealed.time, |(_, until)| until.max(sealed.time))
    }

    /// The first known epoch that has been current at this time or later. It is 0 if all have.
    pub fn first_current_from(&self, time: Timestamp) -> Option<Epoch> {
        let is_late_enough = |sealed: &&Sealed| self.current_until(sealed) >= time;
        let all = self.sealed.values().next().filter(is_late_enough).map(|_| Epoch(0));
        all.or_else(|| Some(self.sealed.values().rev().take_while(is_late_enough).last()?.epoch))
    }

    /// Whether the last rest that this gateway has heard of came after this epoch.
    pub fn has_rested_after(&self, epoch: Epoch) -> bool {
        self.rest.is_some_and(|(rested, _)| rested == epoch)
    }

    /// Whether it may have rested after each epoch from `first` to `last`. Input is followed by epochs after which it may not.
    pub fn was_quiet(&self, first: Epoch, last: Epoch) -> bool {
        first <= last && (first.0..=last.0).all(|epoch| self.sealed.get(&Epoch(epoch)).is_some_and(|it| it.may_rest))
    }

    /// The epoch of the last rest, if nothing has changed between this one and that. Otherwise this one.
    pub fn unchanged_until(&self, epoch: Epoch) -> Epoch {
        self.rest.map(|(rested, _)| rested).filter(|rested| self.was_quiet(epoch, *rested)).unwrap_or(epoch)
    }

    /// The newest epoch, if the cluster has rested since.
    pub(crate) fn resting_at(&self) -> Option<Epoch> {
        self.rest.map(|(epoch, _)| epoch).filter(|epoch| Some(*epoch) == self.sealed_epoch())
    }

    pub(crate) fn add_rest(&mut self, epoch: Epoch, until: Timestamp) {
        self.rest = self.rest.max(Some((epoch, until)));
    }

    /// `None` until a coordinator has been heard, and 0 if it has sealed nothing yet.
    pub fn sealed_epoch(&self) -> Option<Epoch> {
        self.newest().map(|sealed| sealed.epoch).or(self.status().map(|status| status.sealed_epoch))
    }

    /// Whether the sealed epochs have come as far as this number. Until then, a gap may yet come before it.
    pub fn has_reached(&self, public: PublicEpoch) -> bool {
        self.sealed_epoch().is_some_and(|sealed| self.numbering.public(sealed) >= public)
    }

    /// The newest epoch that was known at that time. If that was too long ago, it is the oldest that is remembered.
    pub fn sealed_epoch_at(&self, time: Instant) -> Option<Epoch> {
        let known = self.heard.partition_point(|(heard, _)| *heard <= time);
        self.heard.get(known.saturating_sub(1)).map(|(_, epoch)| *epoch)
    }

    /// What the epochs' clock showed at that moment, or a little less. `None` if no epoch from before it is remembered.
    pub(crate) fn time_at(&self, moment: Instant) -> Option<Timestamp> {
        let (heard, epoch) = self.heard.iter().rfind(|(heard, _)| *heard <= moment)?;
        // A notice may have been on its way for long, which only makes the result earlier.
        Some(self.sealed.get(epoch)?.time + (moment - *heard))
    }

    /// An early epoch by which a table's source had been read to its end, if it ever has.
    pub fn first_caught_up(&self, table: TableId) -> Option<Epoch> {
        self.caught_up.first(table)
    }

    /// The time up to which a table has all of its source's changes at this epoch. `None` if no such time is known.
    pub fn caught_up_as_of(&self, table: TableId, epoch: Epoch) -> Option<Timestamp> {
        self.caught_up.as_of(table, epoch)
    }

    /// That epoch, or the nearest earlier one that is known.
    pub fn at_or_before(&self, epoch: Epoch) -> Option<Sealed> {
        self.sealed.range(..=epoch).next_back().map(|(_, sealed)| sealed.clone())
    }

    /// That epoch, or the nearest later one that is known.
    pub fn at_or_after(&self, epoch: Epoch) -> Option<Sealed> {
        self.sealed.range(epoch..).next().map(|(_, sealed)| sealed.clone())
    }

    /// Whether its reader is known to have got the rows of this epoch through this filter.
    pub fn has_served(&self, filter: RowFilterId, at: &Sealed) -> bool {
        self.filter_uses.was_only(filter, at.time, self.newest().unwrap_or_default().time)
    }

    /// Whether its reader is known to have got rows of this epoch through another filter than this.
    pub fn has_served_other(&self, filter: RowFilterId, at: &Sealed) -> bool {
        self.filter_uses.had_other(filter, at.time)
    }

    pub(crate) fn add_filter_uses(&mut self, uses: &[FilterUse]) {
        self.filter_uses.add(uses, self.newest().unwrap_or_default().time);
    }

    /// Whether the team is known to have skipped this epoch.
    pub(crate) fn has_skipped(&self, team: &TeamId, epoch: Epoch) -> bool {
        self.sealed.get(&epoch).is_some_and(|sealed| sealed.skipped_by.contains(team))
    }

    /// Whether an epoch's changes are at least this old, in the way that workers count it. No clock of ours enters into it.
    pub fn has_aged(&self, epoch: Epoch, age: Duration) -> bool {
        let newest_first = || self.sealed.range(epoch..).rev().map(|(_, sealed)| sealed);
        let mut total = Duration::ZERO;
        newest_first().zip(newest_first().skip(1)).any(|(later, earlier)| {
            total += later.time.aging_since(earlier.time, later.epoch.0 - earlier.epoch.0);
            total >= age
        })
    }

    /// The table's watermark in a recent epoch, if any of that epoch's rows were behind it.
    pub fn watermark_missed(&self, table: TableId, epoch: Epoch) -> Option<Timestamp> {
        self.late.get(&epoch)?.iter().find(|(late, _)| *late == table).map(|(_, watermark)| *watermark)
    }

    /// The watermark that a recent numbered batch was judged by, if any of its rows were behind it.
    pub fn watermark_missed_by(&self, sequence: &Sequence) -> Option<Timestamp> {
        self.late_batches.iter().rfind(|batch| batch.sequence == *sequence).map(|batch| batch.watermark)
    }

    pub(crate) fn add_late(&mut self, epoch: Epoch, tables: Vec<(TableId, Timestamp)>) {
        self.late.insert(epoch, tables);
        if self.late.len() > SEALED_EPOCHS_MAX {
            self.late.pop_first();
        }
    }

    /// The problems that the other gateways have.
    pub fn problems(&self) -> impl Iterator<Item = &Problems> {
        let recent = self.problems.values().filter(|(_, told)| told.elapsed() < PROBLEMS_AGE_MAX);
        recent.map(|(problems, _)| problems)
    }

    pub(crate) fn set_problems(&mut self, gateway: Name, problems: Problems) {
        self.problems.retain(|_, (_, told)| told.elapsed() < PROBLEMS_AGE_MAX);
        self.problems.insert(gateway, (problems, Instant::now()));
    }

    /// The workers of a team that the leader hears, and that this gateway has long been unable to reach.
    pub fn unreached_workers(&self, team: &TeamId) -> Vec<Name> {
        let is_active = |name: &&Name| {
            let mut workers = self.status().into_iter().flat_map(|status| &status.workers);
            workers.any(|worker| worker.name == **name && worker.state != WorkerState::Down)
        };
        let ranks = self.unreached.iter().filter(|(replica, _)| replica.team == *team);
        let ranks = ranks.flat_map(|(replica, ranks)| ranks.iter().map(move |rank| (replica, rank)));
        let names = ranks.filter_map(|(replica, rank)| self.placements.get(replica)?.names.get(rank.index()));
        names.filter(is_active).cloned().collect()
    }

    /// The last one heard, however old.
    pub fn status(&self) -> Option<&Arc<Status>> {
        self.status.as_ref().map(|(status, _)| status)
    }

    /// The newest epoch that some replica of a team is said to have finished. `None` if no such team is known.
    pub fn computed_epoch(&self, team: &TeamId) -> Option<Epoch> {
        self.status()?.teams.iter().find(|status| status.name == *team).map(|status| status.computed_epoch)
    }

    /// Whether a team has workers that have come as far as this epoch.
    pub(crate) fn can_answer(&self, team: &TeamId, epoch: Epoch) -> bool {
        let status = self.status().into_iter().flat_map(|status| &status.teams).find(|status| status.name == *team);
        status.is_some_and(|it| it.workers > 0 && it.state != ClusterState::Unavailable && it.computed_epoch >= epoch)
    }

    /// As [`Cluster::computed_epoch`], of one replica. `None` unless it is open. A twin B must also have caught up once.
    pub fn computed_by(&self, replica: &Replica) -> Option<Epoch> {
        let team = self.status()?.teams.iter().find(|status| status.name == replica.team)?;
        match (team.twins.get(replica.twin as usize), replica.twin) {
            (twin, Twin::A) => Some(twin.map_or(team.computed_epoch, |twin| twin.computed_epoch)),
            (twin, Twin::B) => twin.filter(|twin| twin.state != ClusterState::Starting).map(|twin| twin.computed_epoch),
        }
    }

    /// The owners of the vnodes, while that generation lasts. No two replicas have the same generation.
    pub(crate) fn owners_in(&self, generation: Generation) -> Option<Owners> {
        self.placements.values().find(|it| it.generation == generation).map(|it| it.owners.clone())
    }

    /// How many workers a question to all of a team goes to.
    pub fn members_of(&self, team: &TeamId) -> usize {
        self.replicas_of(team).filter_map(|replica| Some(self.placements.get(&replica)?.names.len())).sum()
    }

    /// Those that are worth asking. Twin A always is.
    pub(crate) fn replicas_of(&self, team: &TeamId) -> impl Iterator<Item = Replica> + use<> {
        let second = Some(Replica::of(team).other_twin()).filter(|second| self.computed_by(second).is_some());
        std::iter::once(Replica::of(team)).chain(second)
    }

    pub fn has_leader(&self) -> bool {
        self.status.as_ref().is_some_and(|(_, heard)| heard.elapsed() < STATUS_AGE_MAX)
    }

    /// Whether the leader has missed several of its turns to speak, as one does that is paused.
    pub fn is_leader_overdue(&self) -> bool {
        self.status.as_ref().is_none_or(|(_, heard)| heard.elapsed() > STATUS_AGE_USUAL)
    }

    pub(crate) fn add_sealed(&mut self, epochs: Vec<Sealed>) {
        self.sealed.extend(epochs.into_iter().map(|sealed| (sealed.epoch, sealed)));
        self.heard.extend(self.newest().map(|newest| (Instant::now(), newest.epoch)));
        self.heard.drain(..self.heard.len().saturating_sub(SEALED_EPOCHS_MAX));
        // Until the first status, it is not known how far the teams lag.
        let Some(status) = self.status() else { return };
        let hindmost = status.teams.iter().map(|team| team.computed_epoch).fold(status.computed_epoch, Epoch::min);
        let oldest = Epoch(hindmost.0.saturating_sub(SEALED_EPOCHS_MAX as u64));
        while self.sealed.len() > SEALED_EPOCHS_MAX
            && let Some(first) = self.sealed.first_entry().filter(|first| *first.key() < oldest)
        {
            first.remove();
        }
    }

    pub(crate) fn set_status(&mut self, status: Arc<Status>) {
        self.placements.retain(|replica, _| is_open(&status, &replica.team));
        (self.status, self.refusal) = (Some((status, Instant::now())), None);
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::status::TeamStatus;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn healthy_after_leader_pauses() {
        let mut cluster = Cluster::default();
        cluster.set_status(Status::default().into());
        for is_overdue in [false, true] {
            tokio::time::advance(Duration::from_millis(750)).await;
            assert_eq!((cluster.is_leader_overdue(), cluster.has_leader()), (is_overdue, true));
        }
    }

    #[test]
    fn a_closed_fork_is_forgotten() {
        let (mut cluster, first) = (Cluster::default(), TeamId::default());
        let [closed, former] = [2, 3].map(|generation| first.fork(Generation(generation)));
        for team in [&first, &closed, &former] {
            let placement =
                Placement { generation: Generation(1), epoch: Epoch(1), names: Vec::new(), owners: Owners::default() };
            cluster.placements.insert(Replica::of(team), placement.into());
        }
        let teams = vec![TeamStatus { name: first.clone(), ..TeamStatus::default() }];
        cluster.set_status(Status { teams, former_teams: [former.clone()].into(), ..Status::default() }.into());
        assert!(cluster.placements.into_keys().eq([&first, &former].map(Replica::of)));
    }

    #[test]
    fn the_epochs_of_a_greeting_date_requests() {
        let (mut cluster, epoch) = (Cluster::default(), Epoch(7));
        cluster.add_sealed(vec![Sealed {
            epoch,
            time: Timestamp(0),
            catalog: Default::default(),
            ..Sealed::default()
        }]);
        assert_eq!(cluster.sealed_epoch_at(Instant::now()), Some(epoch));
    }

    #[test]
    fn epochs_are_kept_until_every_team_has_computed_them() {
        let (mut cluster, last) = (Cluster::default(), 3 * SEALED_EPOCHS_MAX as u64);
        let sealed = |epoch| Sealed {
            epoch: Epoch(epoch),
            time: Timestamp(0),
            catalog: Default::default(),
            ..Sealed::default()
        };
        for (computed, oldest) in [(7, 1), (last, last - SEALED_EPOCHS_MAX as u64)] {
            let teams = vec![TeamStatus { computed_epoch: Epoch(computed), ..TeamStatus::default() }];
            cluster.set_status(Status { computed_epoch: Epoch(last), teams, ..Status::default() }.into());
            cluster.add_sealed((1..=last).map(sealed).collect());
            assert_eq!(cluster.at_or_after(Epoch(0)).unwrap().epoch, Epoch(oldest));
        }
    }
}
