//! Which teams there are, and what they decide together.
//!
//! A pool's first team is opened when its first worker calls, and closed once it has neither workers nor views. Other teams
//! come and go with the catalog. One that falls too far behind begins again with its views stopped, so that the log need
//! not be kept for it. But one that has sinks' backlogs keeps its checkpoint, and so the log, until `max_backlog` halts them.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_protocol::backlog::OwedToSinks;
use freshet_protocol::control::{Order, Report};
use freshet_protocol::gateway::PoolSettings;
use freshet_protocol::results::Failure;
use freshet_protocol::stop::StoppedTable;
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{Epoch, Message, Peer};
use tokio::time::Instant;

use super::Leader;
use super::workers::Crew;
use crate::log::{Ledger, Record, ReplicaRecord, Seal};
use crate::seal::{EPOCH_LAG_MAX, Laggard, Restraint, pacing};

/// A team without views is closed after its last worker has been away for this long.
const CLOSE_AFTER: Duration = Duration::from_secs(10);
/// A team that the catalog no longer has goes on answering for this long. It alone has the changes from before its views
/// left, and a subscriber may resume from a minute ago.
const CLOSING_TIME: Duration = Duration::from_secs(65);
/// A team that is being split off has this long to catch up by itself. Then producers are held back until it has.
const STARTING_PATIENCE: Duration = Duration::from_secs(10);
/// A fork is not blamed for standing still while its trunk has finished no epoch for this long.
const HINDERED_AFTER: Duration = Duration::from_secs(1);

/// A build that another pool's waits for no longer keeps the pace of a team that has finished no epoch for this long.
const AWAITED_BUILD_STALL_MAX: Duration = Duration::from_secs(10);

/// A team that holds producers back does so, replica or not, once an acknowledged row has waited for it this long.
const STAND_IN_MAX: Duration = Duration::from_secs(3);

impl Leader {
    /// Whether the sender is welcome. The first worker of a team is not: it calls again, and by then the team is open.
    pub(super) fn report(&mut self, now: Instant, peer: &Peer, report: Report) -> bool {
        let Report::Hello(identity, _) = &report else {
            let mut crew = self.crews.values_mut().find(|crew| crew.steering.roster.knows(peer));
            if let Report::Heartbeat(vitals) = &report
                && let Some(clock) = vitals.clock
                && let Some(known) = crew.as_mut().and_then(|crew| crew.steering.roster.heard_from(now, peer))
            {
                self.timekeeper.hear(now, Some(&known.identity.name), clock);
            }
            return crew.is_some_and(|crew| crew.report(now, &self.ledger.replica(&crew.id), peer, report));
        };
        if self.ledger.distrusted_workers.contains(&identity.incarnation) {
            self.outbox.push((peer.clone(), Message::Order(self.term, Order::Restart)));
            return true;
        }
        let (worker, own) = (identity.name.clone(), identity.replica.clone());
        let has_namesake = self.crews.values().filter(|crew| crew.id.team.pool() != own.team.pool()).any(|crew| {
            let roster = &crew.steering.roster;
            roster.get(&worker).is_some_and(|known| roster.is_alive(now, known))
        });
        let had_met_member = self.has_met_member(&own);
        let Some(crew) = self.crews.get_mut(&own) else {
            if own.is_first() {
                self.unopened.insert(own);
            }
            return false;
        };
        let is_welcome = !has_namesake && crew.report(now, &self.ledger.replica(&own), peer, report);
        if !is_welcome {
            self.problem = Some(format!("two running workers are named {worker}; rename one"));
        } else if !had_met_member {
            self.announce_members(&own, &self.gateways.iter().cloned().collect::<Vec<_>>());
        }
        is_welcome
    }

    /// Gives a crew to each team that a new catalog has split off, and to each new fork.
    pub(super) fn staff_new_teams(&mut self, now: Instant) {
        for ledger in self.ledger.replicas().filter(|ledger| !ledger.id.team.is_first() && ledger.id.twin == Twin::A) {
            self.crews.entry(ledger.id.clone()).or_insert_with(|| {
                tracing::info!(team = %ledger.id, checkpoint = %ledger.checkpoint.epoch, "split a team off");
                Crew::new(&self.config, now, self.term, &ledger)
            });
        }
    }

    pub(super) fn default_crew(&self) -> &Crew {
        &self.crews[&Replica::default()]
    }

    /// Sums up every team's reports, and sends each the epochs that it can take.
    pub(super) fn observe(&mut self, now: Instant) {
        for crew in self.crews.values_mut() {
            let ledger = self.ledger.replica(&crew.id);
            crew.observe(now, &ledger);
            crew.admission.is_checkpoint_awaited = self.sealer.awaits_checkpoint_of(&ledger);
            crew.dispatch(&ledger);
            crew.note_shown(now, &ledger);
        }
        self.follow_other_pools();
        self.follow_laggards(now);
        let mut builders = std::mem::take(&mut self.sealer.builders);
        for first in self.crews.values().filter(|crew| crew.id.twin == Twin::A) {
            let (ledger, crew) = (self.ledger.replica(&first.id), self.foremost(now, first));
            let (builder, admission) = (builders.of(&crew.id.team), &crew.admission);
            // Its steps only have to be in the log, from which the team computes them when it can.
            let is_stuck =
                first.steering.shown.suspension.is_some() || admission.standstill(now) > AWAITED_BUILD_STALL_MAX;
            let holds_up_screens = || ledger.builds.keys().any(|other| ledger.shows_events_of(other, &crew.id.team));
            let paces = ledger.paces_build() && !(is_stuck && holds_up_screens());
            builder.observe(now, if paces { admission.computed() } else { ledger.sealed().epoch });
            builder.note_checkpoint(if paces { ledger.checkpoint.epoch } else { ledger.sealed().epoch });
            if !ledger.is_building() {
                builder.usual_latency = admission.latency();
            }
            builder.workers = if paces { ledger.members.workers.len() as u64 } else { 0 };
            builder.short_of_memory = paces && (admission.short_of_memory.is_some() || admission.needs_checkpoint());
            builder.rows_that_fit = paces.then(|| admission.rows_that_fit() as u64);
            builder.bytes_that_fit = Some(admission.bytes_that_fit());
            builder.state_bytes = crew.steering.roster.iter().map(|known| known.vitals.state_bytes).sum();
        }
        self.sealer.builders = builders;

        self.choose_interval(now);
        let replicates = |crew: &&Crew| self.ledger.rules_of(&crew.id.team).is_some_and(|rules| rules.replicates);
        let replicas = self.crews.values().filter(replicates);
        self.sealer.replica_computed = replicas.map(|crew| crew.admission.computed()).max().unwrap_or_default();
        self.sealer.default_computed = self.foremost(now, self.default_crew()).admission.computed();
    }

    /// Tells each team which epochs other pools have shown of the views that its sinks need.
    fn follow_other_pools(&mut self) {
        for ledger in self.ledger.replicas() {
            let Some(crew) = self.crews.get_mut(ledger.id) else { continue };
            let mut elsewhere = std::mem::take(&mut crew.steering.shown.elsewhere);
            elsewhere.observe(&ledger, |other| self.crews.get(other).map(|crew| crew.furthest).unwrap_or_default());
            self.crews.get_mut(ledger.id).expect("it was just found").steering.shown.elsewhere = elsewhere;
        }
    }

    /// Notes how the teams get on that may fall behind, and what the forks among them ask of the producers.
    fn follow_laggards(&mut self, now: Instant) {
        let stalled = self.crews.values().filter(|crew| crew.admission.standstill(now) > HINDERED_AFTER);
        let stalled = BTreeSet::from_iter(stalled.map(|crew| crew.id.clone()));
        for crew in self.crews.values_mut().filter(|crew| !crew.id.team.always_holds_back()) {
            let is_hindered =
                is_rationed(&self.ledger, &crew.id) && stalled.contains(&Replica::of(&crew.id.team.trunk()));
            crew.note_headway(now, &self.ledger.replica(&crew.id), is_hindered);
        }
        let (ledger, rations) = (&self.ledger, &mut self.sealer.rations);
        ledger.epochs_after(rations.noted.max(ledger.oldest_checkpoint())).for_each(|work| rations.note_epoch(work));
        let forks = self.crews.values().filter(|crew| is_rationed(ledger, &crew.id)).filter_map(|crew| {
            let rules = ledger.rules_of(&crew.id.team).filter(|_| ledger.replica(&crew.id).is_awaited())?;
            let tables = ledger.tables.keys().copied().filter(|table| !rules.ignored.contains(table)).collect();
            Some(Laggard { team: &crew.id.team, headway: &crew.headway, tables, max_lag: rules.settings.max_lag })
        });
        rations.review(now, forks);
    }

    /// All teams get the same epochs, whose length follows the costs of those that may hold producers back.
    fn choose_interval(&mut self, now: Instant) {
        let shortest = self.config.epoch_interval;
        let before = self.default_crew().admission.interval;
        let held_back = self.sealer.waited(now).saturating_sub(before);
        let costs = |crew: &Crew| {
            // Rows that wait for memory, a checkpoint or another team are no work that this one is behind with.
            let is_holding_back = crew.admission.restraint(now) == Some(Restraint::Compute);
            let held_back = if is_holding_back { held_back } else { Duration::ZERO };
            crew.epoch_costs.costs(crew.admission.backlog_age(now) + held_back)
        };
        let teams = Vec::from_iter(self.pacing_crews(now).map(costs));
        let interval = pacing::interval(&teams, shortest..=self.config.epoch_interval_max.max(shortest));
        if interval != before {
            tracing::debug!(?interval, ?teams, offered = ?self.sealer.demands(now), "the epoch interval has changed");
        }
        self.crews.values_mut().for_each(|crew| crew.admission.interval = interval);
    }

    /// The teams whose pace producers must keep.
    pub(super) fn pacing_crews(&self, now: Instant) -> impl Iterator<Item = &Crew> {
        let is_excused = move |crew: &Crew| {
            let ledger = self.ledger.replica(&crew.id);
            ledger.is_starting() && (crew.furthest <= ledger.state.forked || now - crew.opened < STARTING_PATIENCE)
        };
        let holds_back = move |crew: &&Crew| {
            crew.id.twin == Twin::A
                && self.ledger.has_views(&crew.id.team)
                && self.ledger.settings_of(&crew.id.team).backpressure
                && !is_excused(crew)
        };
        let crews = std::iter::once(self.default_crew()).chain(self.open_crews().filter(holds_back));
        crews.map(move |crew| self.foremost(now, crew)).map(move |crew| self.stand_in(now, crew).unwrap_or(crew))
    }

    /// The team that holds producers back the most, among those that may.
    pub(super) fn strictest_crew(&self, now: Instant) -> &Crew {
        let strictness = |crew: &&Crew| {
            let room = crew.admission.room(now);
            (room > 0, crew.admission.short_of_memory.is_none(), room)
        };
        self.pacing_crews(now).min_by_key(strictness).expect("there is a default pool")
    }

    /// While a team with replicated views recovers from the loss of a worker, producers keep the pace of a replica. If they
    /// were held back, the replica would have nothing fresh to serve. The same goes for the other teams of its pool.
    fn stand_in(&self, now: Instant, crew: &Crew) -> Option<&Crew> {
        let replicates = |crew: &Crew| self.ledger.rules_of(&crew.id.team).is_some_and(|rules| rules.replicates);
        let is_recovering = |crew: &Crew| crew.steering.is_recovering(now, &self.ledger.replica(&crew.id));
        let is_brief = crew.admission.backlog_age(now) < STAND_IN_MAX && crew.admission.short_of_memory.is_none();
        if !is_brief || !is_recovering(crew) {
            return None;
        }
        let is_sibling =
            |other: &Crew| other.id.team.pool() == crew.id.team.pool() && self.ledger.has_views(&other.id.team);
        let can_stand_in = |other: &Crew| replicates(crew) && replicates(other) || is_sibling(other);
        let mut others = self.open_crews().filter(|other| !other.id.team.is_fork());
        others.find(|other| can_stand_in(other) && !is_recovering(other) && other.admission.room(now) > 0)
    }

    /// The teams' records for the next entry. `seal` is the epoch that it seals, if any.
    pub(super) fn steer_crews(&mut self, now: Instant, seal: Option<&Seal>) -> Vec<Record> {
        let new_rules = seal.and_then(|seal| seal.teams.as_deref());
        let opened = std::mem::take(&mut self.unopened).into_iter().filter(|name| !self.ledger.is_open(name));
        let mut records: Vec<_> = opened.map(|name| Record::Replica(name, ReplicaRecord::Opened(Vec::new()))).collect();
        let mut unused = self.ledger.generation.next();
        self.review_fitness(now);
        for name in self.crews.keys().cloned().collect::<Vec<_>>() {
            // It may not stop a replan that this entry ends.
            if seal
                .and_then(|seal| seal.builds.get(&name.team))
                .is_some_and(|(step, build)| step.last && build.ends_with_others)
            {
                continue;
            }
            if new_rules.is_none()
                && let Some(record) = self.close_or_reopen(now, &name)
            {
                records.push(Record::Replica(name, record));
                continue;
            }
            self.show_twin(now, &name);
            let crew = self.crews.get_mut(&name).expect("it was just listed");
            if std::mem::take(&mut crew.is_asked_to_lend) {
                records.push(Record::Replica(name.clone(), ReplicaRecord::Lent));
            }
            // That is not worth an entry of its own, and a `DROP` comes with a seal.
            let reached = seal.and_then(|_| self.ledger.replica(&name).note_reached(crew.admission.computed()));
            records.extend(reached.map(|record| Record::Replica(name.clone(), record)));
            // This entry may take views from the team or give some back, so it stops and forks them only in the next.
            if new_rules.is_some() {
                continue;
            }
            for record in crew.steering.decide(now, &self.ledger.replica(&name), &crew.admission, unused) {
                if matches!(record, ReplicaRecord::Members(_)) {
                    unused = unused.next();
                }
                crew.proposed(&record);
                records.push(Record::Replica(name.clone(), record));
            }
            seal.into_iter().for_each(|seal| crew.announce(&self.ledger.replica(&name), seal));
        }
        self.open_and_close_twins(now, new_rules.is_some(), &mut records);
        records
    }

    fn close_or_reopen(&self, now: Instant, name: &Replica) -> Option<ReplicaRecord> {
        if name.team.is_default() || name.twin == Twin::B {
            return None;
        }
        let (crew, ledger) = (&self.crews[name], self.ledger.replica(name));
        if ledger.is_unadopted() {
            return None;
        } else if let Some(since) = crew.closing_since {
            // A fork that has not come to the end of its views may never do so, and would only waste its workers' time.
            let is_stuck = name.team.is_fork() && crew.is_retired(now) && crew.furthest < ledger.state.emptied;
            return (now - since > CLOSING_TIME || is_stuck).then_some(ReplicaRecord::Closed);
        }
        // The checkpoint that the team would begin from must not be of a time when it had views that are now gone.
        let fork = self.ledger.default_replica().checkpoint.epoch;
        if fork < ledger.state.emptied {
            return None;
        }
        let is_alone = self.crews_with_forks(name.team.pool()).count() == 1;
        let has_backlogs = ledger.owed_to_sinks() != OwedToSinks::Nothing;
        let is_deserted = crew.steering.roster.is_deserted(now, CLOSE_AFTER);
        if is_alone && !self.ledger.has_views(&name.team) && !has_backlogs && is_deserted {
            return Some(ReplicaRecord::Closed);
        }
        // A team without views loses nothing by beginning again, from a checkpoint that has what it could not apply.
        let is_own = |stop: &StoppedTable| {
            let runs_in_default = !self.ledger.default_replica().members.has_stopped_table(stop.table);
            stop.is_stopped() && runs_in_default && self.ledger.tables.contains_key(&stop.table)
        };
        if !self.ledger.has_views(&name.team)
            && !has_backlogs
            && fork > ledger.members.start.max(ledger.state.forked)
            && ledger.members.stopped_tables.iter().any(is_own)
        {
            return Some(ReplicaRecord::Opened(Vec::new()));
        }
        // A team for which nothing waits only has to let go of the log in the end. It needs time to load its state.
        let (own, default) = (self.ledger.settings_of(&name.team), PoolSettings::default());
        let settings = match ledger.is_awaited() || has_backlogs {
            true => own,
            false if is_deserted => PoolSettings { max_lag: own.max_lag.min(default.max_lag), ..default },
            false => default,
        };
        // A new leader must hear from the workers before it can know how far they have come.
        let is_known = now - self.leading_since > CLOSE_AFTER;
        // A team that has kept its checkpoint may still be catching up when a view is resumed, which is not that view's lag.
        let excused = if has_backlogs && !is_deserted { crew.furthest.max(crew.unawaited) } else { crew.furthest };
        let is_lost = || match crew.headway.standstill() > settings.max_lag {
            true => is_behind_by(&self.ledger, excused, settings.max_lag),
            // It holds producers back instead.
            false if is_rationed(&self.ledger, name) && ledger.is_awaited() => false,
            false => is_behind_by(&self.ledger, excused, settings.max_lag.saturating_add(crew.headway.excused_lag())),
        };
        // No screen can show another epoch of a view that has been replaced, so its sinks do not wait for one that spins.
        let holds_up_sinks = has_backlogs && !self.ledger.has_views(&name.team) && crew.steering.stands_still;
        if settings.backpressure || !is_known || fork <= crew.furthest || !holds_up_sinks && !is_lost() {
            return None;
        }
        let views = self.ledger.rules_of(&name.team).into_iter().flat_map(|rules| rules.views.iter());
        // The replay still has the views that were dropped since, and the new checkpoint has no state for them either.
        let mut views: BTreeSet<_> = views.chain(ledger.state.dropped.iter().map(|(_, view)| *view)).collect();
        views.retain(|view| self.ledger.rules_of(&name.team).is_none_or(|rules| !rules.outlasting.contains(*view)));
        // A team with backlogs keeps its checkpoint, so once its views are stopped it can only catch up, or lose its members.
        let has_lost_members = is_deserted && !ledger.members.workers.is_empty();
        if has_backlogs && !has_lost_members && views.iter().all(|view| ledger.members.has_stopped(*view)) {
            return None;
        }
        tracing::warn!(team = %name, max_lag = ?settings.max_lag, "a pool is too far behind; stopping its views");
        let message = format!(
            "the view was stopped, because {}pool {} fell further behind than its max_lag of {:?}",
            if name.team.is_fork() { "its fork in " } else { "" },
            name.team.pool(),
            settings.max_lag
        );
        let stopped = views.into_iter().map(|view| Failure::stopped(view, "pool_too_far_behind", &message)).collect();
        let shown = &crew.steering.shown;
        Some(match has_backlogs {
            true if ledger.is_replay() => ReplicaRecord::Reopened(stopped, ledger.sealed().epoch.next()),
            true => ReplicaRecord::Reopened(stopped, shown.first_unshown().max(shown.elsewhere.of_ended().next())),
            false => ReplicaRecord::Opened(stopped),
        })
    }

    /// Carries out a team's record that has become durable.
    pub(super) fn crew_committed(&mut self, now: Instant, name: &Replica, record: &ReplicaRecord) {
        let before = match record {
            ReplicaRecord::Opened(_) | ReplicaRecord::Reopened(..) | ReplicaRecord::Twinned => {
                tracing::info!(team = %name, "opened a team");
                let mut crew = Crew::new(&self.config, now, self.term, &self.ledger.replica(name));
                if matches!(record, ReplicaRecord::Reopened(..)) {
                    crew.steering.shown = self.crews[name].steering.shown.handed_on();
                }
                self.crews.insert(name.clone(), crew)
            }
            ReplicaRecord::Closed => {
                tracing::info!(team = %name, "closed a team");
                self.sealer.builders.forget(&name.team);
                self.crews.remove(name)
            }
            _ => {
                let crew = self.crews.get_mut(name).expect("only an open pool has records");
                crew.committed(now, &self.ledger.replica(name), record);
                None
            }
        };
        // Its workers are hung up on, and enroll again when they call back.
        if let Some(before) = before {
            self.hang_ups.extend(before.steering.roster.iter().filter_map(|known| known.peer.clone()));
        }
        if let ReplicaRecord::Forked(generation, _) = record {
            self.staff_new_teams(now);
            let (shown, fork) =
                (self.crews[name].steering.shown.handed_on(), Replica::of(&name.team.fork(*generation)));
            self.crews.get_mut(&fork).expect("it has just been opened").steering.shown = shown;
        }
        if matches!(record, ReplicaRecord::Members(_)) {
            // First, so that a client who is told of a stop by the new members finds it in the status too.
            self.send_status(now);
            self.announce_members(name, &self.gateways.iter().cloned().collect::<Vec<_>>());
        }
    }
}

/// Whether it is a fork in a pool that holds producers back.
fn is_rationed(ledger: &Ledger, replica: &Replica) -> bool {
    replica.team.is_fork() && ledger.settings_of(&replica.team.first_of_pool()).backpressure
}

/// Whether the epochs after `computed` span more than `lag` of the time in which the cluster was running.
fn is_behind_by(ledger: &Ledger, computed: Epoch, lag: Duration) -> bool {
    let times = || ledger.epochs_after(computed).map(|work| work.time);
    let steps = times().zip(times().skip(1)).map(|(earlier, later)| later.since(earlier).min(EPOCH_LAG_MAX));
    // The first test spares a team that keeps within its lag the sum.
    times().next().is_some_and(|first| ledger.sealed().time.since(first) > lag) && steps.sum::<Duration>() > lag
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::Timestamp;
    use freshet_protocol::gateway::Sealed;
    use freshet_protocol::work::Work;

    use super::*;

    #[test]
    fn downtime_does_not_count_against_max_lag() {
        // An epoch a second, with an outage of an hour after the first ten.
        let mut ledger = Ledger::default();
        for epoch in 1..=60 {
            let time = Timestamp(0) + Duration::from_secs(epoch + if epoch > 10 { 3600 } else { 0 });
            ledger.epochs.push_back(Arc::new(Work { epoch: Epoch(epoch), time, ..Work::default() }));
            ledger.recent.push_back(Sealed { epoch: Epoch(epoch), time, ..ledger.sealed() });
            assert_eq!(is_behind_by(&ledger, Epoch(0), Duration::from_secs(40)), epoch > 37, "epoch {epoch}");
        }
    }
}
