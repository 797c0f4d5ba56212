//! Which pools there are, and what they decide together.
//!
//! A pool is opened when its first worker calls, and closed once it has neither workers nor views. One that falls too
//! far behind begins again with its views stopped, so that the log need not be kept for it.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_protocol::control::{Order, Report};
use freshet_protocol::gateway::PoolSettings;
use freshet_protocol::results::Failure;
use freshet_protocol::stop::StoppedTable;
use freshet_protocol::{DEFAULT_POOL, Epoch, Message, Name, Peer};
use tokio::time::Instant;

use super::Leader;
use super::workers::Pool;
use crate::log::{Ledger, PoolRecord, Record, Seal};

/// A pool without views is closed after its last worker has been away for this long.
const CLOSE_AFTER: Duration = Duration::from_secs(10);
/// An epoch adds at most this much to a pool's lag. Sealed time jumps after an outage or a restore, and when a leader takes
/// over whose clock is ahead. None of that must get views stopped.
const EPOCH_LAG_MAX: Duration = Duration::from_secs(5);

/// A pool that holds producers back does so, replica or not, once an acknowledged row has waited for it this long.
const STAND_IN_MAX: Duration = Duration::from_secs(3);

impl Leader {
    /// Whether the sender is welcome. The first worker of a pool is not: it calls again, and by then the pool is open.
    pub(super) fn report(&mut self, now: Instant, peer: &Peer, report: Report) -> bool {
        let Report::Hello(identity, _) = &report else {
            let mut pool = self.pools.values_mut().find(|pool| pool.steering.roster.knows(peer));
            if let Report::Heartbeat(vitals) = &report
                && let Some(clock) = vitals.clock
                && let Some(known) = pool.as_mut().and_then(|pool| pool.steering.roster.heard_from(now, peer))
            {
                self.timekeeper.hear(now, Some(&known.identity.name), clock);
            }
            return pool.is_some_and(|pool| pool.report(now, &self.ledger.pool(&pool.name), peer, report));
        };
        if self.ledger.distrusted_workers.contains(&identity.incarnation) {
            self.outbox.push((peer.clone(), Message::Order(self.term, Order::Restart)));
            return true;
        }
        let (worker, own) = (identity.name.clone(), identity.pool.clone());
        let has_namesake = self.pools.values().filter(|pool| pool.name != own).any(|pool| {
            let roster = &pool.steering.roster;
            roster.get(&worker).is_some_and(|known| roster.is_alive(now, known))
        });
        let had_met_member = self.has_met_member(&own);
        let Some(pool) = self.pools.get_mut(&own) else {
            self.unopened.insert(own);
            return false;
        };
        let is_welcome = !has_namesake && pool.report(now, &self.ledger.pool(&own), peer, report);
        if !is_welcome {
            self.problem = Some(format!("two running workers are named {worker}; rename one"));
        } else if !had_met_member {
            self.announce_members(&own, &self.gateways.iter().cloned().collect::<Vec<_>>());
        }
        is_welcome
    }

    pub(super) fn default_pool(&self) -> &Pool {
        &self.pools[DEFAULT_POOL]
    }

    /// Sums up every pool's reports, and sends each the epochs that it can take.
    pub(super) fn observe(&mut self, now: Instant) {
        for pool in self.pools.values_mut() {
            let ledger = self.ledger.pool(&pool.name);
            pool.observe(now, &ledger);
            pool.dispatch(&ledger);

            let (builder, admission) = (self.sealer.builders.of(&pool.name), &pool.admission);
            let paces = ledger.paces_build();
            builder.observe(now, if paces { admission.computed() } else { ledger.sealed().epoch });
            builder.note_checkpoint(if paces { ledger.checkpoint.epoch } else { ledger.sealed().epoch });
            if !ledger.is_building() {
                builder.usual_latency = admission.latency();
            }
            builder.workers = if paces { ledger.members.workers.len() as u64 } else { 0 };
            builder.short_of_memory = paces && (admission.short_of_memory.is_some() || admission.needs_checkpoint());
            builder.rows_that_fit = paces.then(|| admission.rows_that_fit() as u64);
            builder.bytes_that_fit = Some(admission.bytes_that_fit());
            builder.state_bytes = pool.steering.roster.iter().map(|known| known.vitals.state_bytes).sum();
        }

        let replicates = |pool: &&Pool| self.ledger.rules_of(&pool.name).is_some_and(|rules| rules.replicates);
        let replicas = self.pools.values().filter(replicates);
        self.sealer.replica_computed = replicas.map(|pool| pool.admission.computed()).max().unwrap_or_default();
        self.sealer.default_computed = self.default_pool().admission.computed();
    }

    /// The pools whose pace producers must keep.
    pub(super) fn pacing_pools(&self, now: Instant) -> impl Iterator<Item = &Pool> {
        let holds_back =
            |pool: &&Pool| self.ledger.has_views(&pool.name) && self.ledger.settings_of(&pool.name).backpressure;
        let pools = std::iter::once(self.default_pool()).chain(self.pools.values().filter(holds_back));
        pools.map(move |pool| self.stand_in(now, pool).unwrap_or(pool))
    }

    /// The pool that holds producers back the most, among those that may.
    pub(super) fn strictest_pool(&self, now: Instant) -> &Pool {
        let strictness = |pool: &&Pool| {
            let room = pool.admission.room(now);
            (room > 0, pool.admission.short_of_memory.is_none(), room)
        };
        self.pacing_pools(now).min_by_key(strictness).expect("there is a default pool")
    }

    /// While a pool with replicated views recovers from the loss of a worker, producers keep the pace of a replica. If they
    /// were held back, the replica would have nothing fresh to serve.
    fn stand_in(&self, now: Instant, pool: &Pool) -> Option<&Pool> {
        let replicates = |pool: &Pool| self.ledger.rules_of(&pool.name).is_some_and(|rules| rules.replicates);
        let is_recovering = |pool: &Pool| pool.steering.is_recovering(now, &self.ledger.pool(&pool.name));
        let is_brief = pool.admission.backlog_age(now) < STAND_IN_MAX && pool.admission.short_of_memory.is_none();
        if !replicates(pool) || !is_brief || !is_recovering(pool) {
            return None;
        }
        self.pools.values().find(|other| replicates(other) && !is_recovering(other) && other.admission.room(now) > 0)
    }

    /// The pools' records for the next entry. `seal` is the epoch that it seals, if any.
    pub(super) fn steer_pools(&mut self, now: Instant, seal: Option<&Seal>) -> Vec<Record> {
        let new_rules = seal.and_then(|seal| seal.pools.as_deref());
        let opened = std::mem::take(&mut self.unopened).into_iter().filter(|name| !self.ledger.is_open(name));
        let mut records: Vec<_> = opened.map(|name| Record::Pool(name, PoolRecord::Opened(Vec::new()))).collect();
        let mut unused = self.ledger.generation.next();
        for name in self.pools.keys().cloned().collect::<Vec<_>>() {
            // The pool would take a view for dropped that this entry gives back to it, so it decides in the next entry.
            if new_rules
                .into_iter()
                .flatten()
                .any(|rules| rules.name == name && self.ledger.pool(&name).gets_back(rules))
            {
                continue;
            }
            // Nor may it stop a replan that this entry ends.
            if seal
                .and_then(|seal| seal.builds.get(&name))
                .is_some_and(|(step, build)| step.last && build.ends_with_others)
            {
                continue;
            }
            if new_rules.is_none()
                && let Some(record) = self.close_or_reopen(now, &name)
            {
                records.push(Record::Pool(name, record));
                continue;
            }
            let pool = self.pools.get_mut(&name).expect("it was just listed");
            // That is not worth an entry of its own, and a `DROP` comes with a seal.
            let reached = seal.and_then(|_| self.ledger.pool(&name).note_reached(pool.admission.computed()));
            records.extend(reached.map(|record| Record::Pool(name.clone(), record)));
            for record in pool.steering.decide(now, &self.ledger.pool(&name), &pool.admission, unused) {
                if matches!(record, PoolRecord::Members(_)) {
                    unused = unused.next();
                }
                pool.proposed(&record);
                records.push(Record::Pool(name.clone(), record));
            }
        }
        records
    }

    fn close_or_reopen(&self, now: Instant, name: &Name) -> Option<PoolRecord> {
        if **name == *DEFAULT_POOL {
            return None;
        }
        let (pool, ledger) = (&self.pools[name], self.ledger.pool(name));
        // The checkpoint that the pool would begin from must not be of a time when it had views that are now gone.
        let fork = self.ledger.default_pool.checkpoint.epoch;
        if fork < ledger.state.emptied {
            return None;
        }
        if !self.ledger.has_views(name) && pool.steering.roster.is_deserted(now, CLOSE_AFTER) {
            return Some(PoolRecord::Closed);
        }
        // A pool without views loses nothing by beginning again, from a checkpoint that has what it could not apply.
        let is_own = |stop: &StoppedTable| {
            let runs_in_default = !self.ledger.default_pool.members.has_stopped_table(stop.table);
            stop.is_stopped() && runs_in_default && self.ledger.tables.contains_key(&stop.table)
        };
        if !self.ledger.has_views(name)
            && fork > ledger.members.start.max(ledger.state.forked)
            && ledger.members.stopped_tables.iter().any(is_own)
        {
            return Some(PoolRecord::Opened(Vec::new()));
        }
        // A pool for which nothing waits only has to let go of the log in the end. It needs time to load its state.
        let settings = if ledger.is_awaited() { self.ledger.settings_of(name) } else { PoolSettings::default() };
        // A new leader must hear from the workers before it can know how far they have come.
        let is_known = now - self.leading_since > CLOSE_AFTER;
        let is_lost = || is_behind_by(&self.ledger, pool.furthest, settings.max_lag);
        if settings.backpressure || !is_known || fork <= pool.furthest || !is_lost() {
            return None;
        }
        tracing::warn!(pool = %name, max_lag = ?settings.max_lag, "a pool is too far behind; stopping its views");
        let message = format!(
            "the view was stopped, because pool {name} fell further behind than its max_lag of {:?}",
            settings.max_lag
        );
        let views = self.ledger.rules_of(name).into_iter().flat_map(|rules| rules.views.iter());
        // The replay still has the views that were dropped since, and the new checkpoint has no state for them either.
        let views: BTreeSet<_> = views.chain(ledger.state.dropped.iter().map(|(_, view)| *view)).collect();
        Some(PoolRecord::Opened(
            views.into_iter().map(|view| Failure::stopped(view, "pool_too_far_behind", &message)).collect(),
        ))
    }

    /// Carries out a pool's record that has become durable.
    pub(super) fn pool_committed(&mut self, now: Instant, name: &Name, record: &PoolRecord) {
        let before = match record {
            PoolRecord::Opened(_) => {
                tracing::info!(pool = %name, "opened a pool");
                let pool = Pool::new(name.clone(), &self.config, now, self.term, &self.ledger.pool(name));
                self.pools.insert(name.clone(), pool)
            }
            PoolRecord::Closed => {
                tracing::info!(pool = %name, "closed a pool");
                self.sealer.builders.forget(name);
                self.pools.remove(name)
            }
            _ => {
                let pool = self.pools.get_mut(name).expect("only an open pool has records");
                pool.committed(now, &self.ledger.pool(name), record);
                None
            }
        };
        // Its workers are hung up on, and enroll again when they call back.
        if let Some(before) = before {
            self.hang_ups.extend(before.steering.roster.iter().filter_map(|known| known.peer.clone()));
        }
        if matches!(record, PoolRecord::Members(_)) {
            // First, so that a client who is told of a stop by the new members finds it in the status too.
            self.send_status(now);
            self.announce_members(name, &self.gateways.iter().cloned().collect::<Vec<_>>());
        }
    }
}

/// Whether the epochs after `computed` span more than `lag` of the time in which the cluster was running.
fn is_behind_by(ledger: &Ledger, computed: Epoch, lag: Duration) -> bool {
    let times = || ledger.epochs_after(computed).map(|work| work.time);
    let steps = times().zip(times().skip(1)).map(|(earlier, later)| later.since(earlier).min(EPOCH_LAG_MAX));
    // The first test spares a pool that keeps within its lag the sum.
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
