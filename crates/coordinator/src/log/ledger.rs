//! What the log adds up to. Every coordinator that has read the same entries has the same ledger.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::{LateBatch, Sealed, TableRules, TeamRules};
use freshet_protocol::status::{Coverage, Diversion};
use freshet_protocol::work::{BuildStep, Operation, Work};
use freshet_protocol::{Epoch, Generation, Leap, Name, Numbering, TableId, TeamId, Term, Timestamp};
use serde::{Deserialize, Serialize};

use super::hashes::HashesByProducer;
use super::kept::Keep;
use super::leaps::Pin;
use super::{Build, Entry, LastWrite, PageRef, Reach, Record, Replicas, Seal};

/// A gateway can still learn the time and the catalog of this many epochs, and of all that are younger than
/// [`RECENT_TIME`]. That is longer than any subscriber can resume from.
const RECENT_EPOCHS: usize = 2000;
const RECENT_TIME: Duration = Duration::from_secs(70);
/// More than the largest cluster has workers.
const DRAINED_WORKERS_MAX: usize = 2000;

/// A restore renumbers its epochs. An epoch here that is compared with those of `epochs` must be renumbered with them,
/// in `begin_new_cluster`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    pub next_entry: u64,
    /// The nonce of the last entry. It is `None` if the store is not meant to have that entry: before the first one, and
    /// in a snapshot that a backup or a restore wrote.
    pub last_nonce: Option<u64>,
    /// After a [`Record::Interrupted`], the log names no segment or catalog that was born before this epoch, and no
    /// checkpoint of the workers with these incarnations.
    pub trusted_since: Epoch,
    pub distrusted_workers: BTreeSet<u64>,
    /// As in the last [`Record::Abandoned`].
    pub abandoned_before: Epoch,
    /// The incarnations of the latest workers that were asked to drain. The order to one can be lost with its connection.
    pub drained_workers: VecDeque<u64>,
    pub term: Term,
    pub leader: Name,
    /// What the last leader to write more than its first entry could reach, if it then yielded.
    pub yielded: Option<Reach>,
    /// Whether that was in the last entry, so that the leader is waiting for a standby.
    pub is_yielding: bool,
    /// As in [`Record::SlowStore`], if the last entry has that.
    pub slow_store: Option<Duration>,
    pub tables: BTreeMap<TableId, Table>,
    /// The last `seq` of each, and its epoch.
    pub producers: BTreeMap<Arc<str>, (u64, Epoch)>,
    /// Of the producers whose batches have proofs.
    pub hashes: HashesByProducer,
    pub numbering: Numbering,
    /// The latest time from which at least as many microseconds had passed at each epoch as its public number says.
    /// That is about the time of the first epoch, unless the cluster was restored or a clock was wrong.
    pub numbered_from: Option<Timestamp>,
    /// As [`Work::leaps`], of the newest epoch.
    pub leaps: Arc<[Leap]>,
    /// The leaps that can still be taken back, oldest first.
    pub pins: Vec<Pin>,
    /// The most recent.
    pub late_batches: VecDeque<LateBatch>,
    pub recent: VecDeque<Sealed>,
    /// The newest epoch of the backup that the cluster was last restored from, or 0. The epochs before it have been
    /// renumbered beyond all that the original acknowledged, although they lack some of that. So they are never shown.
    pub shown_from: Epoch,
    /// For each restore, oldest first: the new numbers of the epochs that it has renumbered, and how far it has raised them.
    pub renumbered: Vec<(RangeInclusive<Epoch>, u64)>,
    /// All since the last page, and so all since the oldest checkpoint.
    pub epochs: VecDeque<Arc<Work>>,
    pub pages: Vec<PageRef>,
    /// The builds that are running, by team.
    pub builds: BTreeMap<TeamId, Build>,
    /// The build steps of `epochs`, by team.
    pub steps: BTreeMap<Epoch, BTreeMap<TeamId, BuildStep>>,
    pub coverage: Vec<Coverage>,
    pub keep: Keep,
    pub replicas: Replicas,
    /// Of the newest catalog.
    pub team_rules: Vec<TeamRules>,
    /// The newest of any team.
    pub generation: Generation,
    pub ingested_rows: u64,
    /// The late rows that teams have counted which are closed now.
    pub former_late_rows: u64,
    /// See [`Seal::window`].
    pub window: u64,
    pub disowned: freshet_protocol::disowned::Disowned,
}

/// Once a table has got nothing but times from the future for this long, its watermark trails the present by as much. That is
/// more than any time zone is from UTC.
const TRAIL: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub rules: TableRules,
    /// It never goes back, whatever becomes of the rules.
    pub watermark: Option<Timestamp>,
    /// The time of its last epoch with rows, or of the first one since which its silence counts.
    pub silent_since: Option<Timestamp>,
    /// The time of its first epoch with only times from the future, unless a later one has had others.
    pub ahead_since: Option<Timestamp>,
    /// Inputs up to this time had expired under an earlier retention. They may be gone, so a longer one does not bring them back.
    pub expired: Option<Timestamp>,
    /// The time of its first epoch with a history. Once a version may have left that, it is the earliest of all times, since
    /// a longer history brings none back.
    pub history_since: Option<Timestamp>,
    /// Ever sealed.
    pub rows: u64,
    /// A restore leaves its epochs as they are, like those in the catalog that they are compared with.
    pub last_write: LastWrite,
    pub diversion: Option<Diversion>,
}

impl Table {
    pub fn new(rules: TableRules) -> Table {
        Table {
            rules,
            watermark: None,
            silent_since: None,
            ahead_since: None,
            expired: None,
            history_since: None,
            rows: 0,
            last_write: LastWrite::default(),
            diversion: None,
        }
    }

    /// Moves the watermark on after an epoch, in which this was the table's greatest event time. `is_ahead` says whether a
    /// write had only times from the future.
    fn advance_watermark(&mut self, newest: Option<Timestamp>, is_ahead: bool, work: &Work) {
        let Some(delay) = self.rules.watermark_delay else { return };
        self.ahead_since = self.ahead_since.or(is_ahead.then_some(work.time)).filter(|_| newest.is_none());
        // All its senders may write local time, and a watermark that never moved would let their state grow for ever.
        let is_trailing = is_ahead && self.ahead_since.is_some_and(|since| since <= work.time.ago(TRAIL, &work.leaps));
        let newest = newest.or(is_trailing.then(|| work.time - TRAIL));
        self.watermark = self.watermark.max(newest.map(|newest| newest - delay));
        let idle = self.rules.watermark_idle;
        self.silent_since =
            idle.map(|_| self.silent_since.filter(|_| newest.is_none() && !is_ahead).unwrap_or(work.time));
        if let Some((idle, since)) = idle.zip(self.silent_since)
            && since < work.time.ago(idle, &work.leaps)
        {
            // After a leap, producers get this long to send what the downtime has held up.
            let grace = idle.min(delay);
            self.watermark = self.watermark.max(Some(work.time.ago(grace, &work.leaps) - (delay - grace)));
        }
    }

    /// Whether no version can have left its history by `now`. `None` if it has no history.
    pub(super) fn has_all_versions(&self, now: Timestamp, leaps: &[Leap]) -> Option<bool> {
        Some(self.history_since.unwrap_or(now) >= now.ago(self.rules.history?, leaps))
    }

    fn age_history(&mut self, work: &Work) {
        let since = |is_whole| if is_whole { self.history_since.unwrap_or(work.time) } else { Timestamp(i64::MIN) };
        self.history_since = self.has_all_versions(work.time, &work.leaps).map(since);
    }

    /// Whether a view made at `now` covers an input that was sealed at `sealed`.
    pub fn retains(&self, sealed: Timestamp, now: Timestamp, leaps: &[Leap]) -> bool {
        Some(sealed) > self.expired_at(now, leaps)
    }

    /// The time up to which its inputs have expired by `now`.
    pub fn expired_at(&self, now: Timestamp, leaps: &[Leap]) -> Option<Timestamp> {
        self.expired.max(self.rules.retention.map(|retention| now.ago(retention, leaps)))
    }

    /// The same table under the rules of a catalog that begins with this epoch.
    fn with_rules(self, rules: TableRules, work: &Work) -> Table {
        let is_replaced = rules.retention != self.rules.retention;
        let expired = if is_replaced { self.expired_at(work.time, &work.leaps) } else { self.expired };
        Table { rules, expired, ..self }
    }

    fn note_diverted(&mut self, count: u64, last: Timestamp) {
        let count = count + self.diversion.map_or(0, |earlier| earlier.count);
        self.diversion = Some(Diversion { table: self.rules.id, count, last });
    }
}

impl Ledger {
    /// The newest epoch.
    pub fn sealed(&self) -> Sealed {
        self.recent.back().cloned().unwrap_or_default()
    }

    /// What a coordinator records that takes over at `now`, and has not seen the log grow.
    pub fn skip(&self, now: Timestamp) -> Option<Record> {
        let numbers = self.numbering.gap(self.sealed().epoch, self.numbered_from.unwrap_or(Numbering::ORIGIN), now);
        (numbers > 0).then_some(Record::Skipped(numbers))
    }

    /// No later entry will name a segment or a catalog that was born before this epoch. It never goes back.
    pub fn orphaned_before(&self, orphan_epochs: u64) -> Epoch {
        let Sealed { epoch, time, .. } = self.sealed();
        // By default that is 20 s, after which a gateway has given its batch up.
        let long_ago = time - Duration::from_secs(orphan_epochs) / 15;
        let young = self.recent.get(self.recent.partition_point(|sealed| sealed.time < long_ago));
        Epoch(epoch.0.saturating_sub(orphan_epochs)).min(young.map_or(epoch, |sealed| sealed.epoch))
    }

    /// Any since the oldest checkpoint.
    pub fn work(&self, epoch: Epoch) -> &Arc<Work> {
        &self.epochs[(epoch.0 - self.epochs[0].epoch.0) as usize]
    }

    pub fn epochs_after(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<Work>> {
        self.epochs.range(self.epochs.partition_point(|work| work.epoch <= epoch)..)
    }

    /// Whether a view that is being built, or is yet to be made or resumed, may need this input.
    pub fn retains(&self, table: TableId, sealed: Timestamp) -> bool {
        let now = self.builds.values().map(|build| build.time).min().unwrap_or_else(|| self.sealed().time);
        let mut kept = self.keep.iter().map(|kept| &kept.input).chain(self.builds.values().map(|it| &it.resumed_input));
        self.tables.get(&table).is_some_and(|it| {
            it.retains(sealed, now, &self.leaps)
                || it.rules.history.is_none() && kept.any(|it| it.includes(table, sealed))
        })
    }

    pub fn apply(&mut self, entry: &Entry) {
        assert!(entry.term >= self.term, "entry {} goes back to term {}", self.next_entry, entry.term);
        self.next_entry += 1;
        self.last_nonce = Some(entry.nonce);
        self.yielded.take_if(|_| entry.term == self.term);
        (self.is_yielding, self.slow_store) = (false, None);
        self.term = entry.term;
        self.leader.clone_from(&entry.leader);
        for record in &entry.records {
            let changes_replicas = matches!(record, Record::Replica(..) | Record::Seal(Seal { teams: Some(_), .. }));
            let saved = changes_replicas.then(|| self.saved_views());
            match record {
                Record::Seal(seal) => self.seal(seal),
                Record::Replica(name, record) => self.apply_to_replica(name, record),
                Record::Yielding(reach) => (self.yielded, self.is_yielding) = (Some(*reach), true),
                Record::SlowStore(latency) => self.slow_store = Some(*latency),
                Record::Skipped(numbers) => self.numbering.skip(self.sealed().epoch, *numbers),
                Record::Drain(incarnation) => {
                    self.drained_workers.retain(|earlier| earlier != incarnation);
                    self.drained_workers.push_front(*incarnation);
                    self.drained_workers.truncate(DRAINED_WORKERS_MAX);
                }
                Record::Disowned(more) => self.disowned.add(more),
                Record::Abandoned(before) => self.abandoned_before = self.abandoned_before.max(*before),
                Record::Unpinned => self.pins.clear(),
                Record::Interrupted => {
                    self.trusted_since = self.sealed().epoch.next();
                    let workers = self.replicas().flat_map(|replica| &replica.members.workers);
                    self.distrusted_workers = workers.map(|worker| worker.incarnation).collect();
                }
                Record::Paged(page) => {
                    assert!(self.is_next_page(page), "pages neither overlap nor leave gaps");
                    self.epochs.retain(|work| work.epoch > page.last);
                    self.steps.retain(|epoch, _| *epoch > page.last);
                    let mut pages = std::mem::take(&mut self.pages);
                    pages.push(page.clone());
                    pages.retain(|page| page.rows.iter().any(|(table, _)| self.retains(*table, page.time)));
                    self.pages = pages;
                }
                Record::Merged(merged) => {
                    let replaced =
                        self.replaced_pages(merged).expect("a merge is logged only while its pages are there");
                    self.pages.splice(replaced, [merged.page.clone()]);
                }
            }
            saved.inspect(|saved| self.keep_unsaved_views(saved));
        }
    }

    fn seal(&mut self, seal: &Seal) {
        let Seal {
            work,
            sequences,
            hashes,
            newest,
            ahead,
            late,
            late_batches,
            written,
            tables,
            teams,
            builds,
            resuming,
            window,
            ahead_by: _,
        } = seal;
        self.update_pins(seal);
        self.window = *window;
        self.leaps.clone_from(&work.leaps);
        assert_eq!(work.epoch, self.sealed().epoch.next(), "epochs are sealed in order");
        let origin = work.time - Duration::from_micros(self.numbering.public(work.epoch).0);
        self.numbered_from = Some(self.numbered_from.map_or(origin, |earlier| earlier.min(origin)));
        if let Some(tables) = tables {
            let table = |&rules: &TableRules| {
                (
                    rules.id,
                    self.tables.remove(&rules.id).map_or(Table::new(rules), |table| table.with_rules(rules, work)),
                )
            };
            self.tables = tables.iter().map(table).collect();
            self.coverage.retain(|coverage| self.tables.contains_key(&coverage.table));
        }
        if let Some(teams) = teams {
            self.set_team_rules(teams, work);
            self.coverage.retain(|coverage| teams.iter().any(|team| team.versions.contains(&coverage.version)));
        }
        self.feed_held(resuming, work);
        for input in &work.inputs {
            let (rows, mut table) = (u64::from(input.slice.rows), self.tables.get_mut(&input.table));
            table.iter_mut().for_each(|table| table.rows += rows);
            match table {
                Some(table) if table.rules.holds_errors && input.operation == Operation::Insert => {
                    table.note_diverted(rows, work.time);
                }
                _ => self.ingested_rows += rows,
            }
        }
        LateBatch::remember(&mut self.late_batches, late_batches);
        for &(table, batches) in late {
            self.tables.entry(table).and_modify(|table| table.note_diverted(batches, work.time));
        }
        for (id, table) in &mut self.tables {
            table.advance_watermark(
                newest.iter().find(|(table, _)| table == id).map(|(_, time)| *time),
                ahead.contains(id),
                work,
            );
            table.age_history(work);
        }
        for &(table, last) in written {
            self.tables.entry(table).and_modify(|table| table.last_write = last);
        }
        self.producers.extend(sequences.iter().map(|seq| (seq.producer.clone(), (seq.last, work.epoch))));
        hashes.iter().for_each(|batch| self.hashes.push(batch));
        let builds_before = std::mem::take(&mut self.builds);
        for (team, (step, build)) in builds {
            if build.is_reduced && builds_before.get(team).is_some_and(|before| !before.is_reduced) {
                self.note_given_up(team, work.epoch, build.version);
            }
            self.steps.entry(work.epoch).or_default().insert(team.clone(), step.clone());
            if step.last {
                self.note_coverage(build);
            } else {
                self.builds.insert(team.clone(), build.clone());
            }
        }
        self.recent.push_back(self.sealed_of(work));
        let long_ago = work.time.ago(RECENT_TIME, &work.leaps);
        while self.recent.len() > RECENT_EPOCHS && self.recent[0].time < long_ago {
            self.recent.pop_front();
        }
        self.epochs.push_back(Arc::clone(work));
    }

    /// As [`Work::original_epoch`], also for an epoch that is in a page by now.
    pub fn original_epoch(&self, epoch: Epoch) -> Epoch {
        let restores = self.renumbered.iter().rev();
        restores.fold(epoch, |epoch, (raised, by)| if raised.contains(&epoch) { Epoch(epoch.0 - by) } else { epoch })
    }

    /// Records how far back a finished build has gone. All teams that build a version go back equally far.
    fn note_coverage(&mut self, build: &Build) {
        for &table in &build.replay {
            let forgets = self.tables.get(&table).is_some_and(|table| table.rules.retention.is_some());
            if forgets && !self.coverage.iter().any(|it| (it.version, it.table) == (build.version, table)) {
                let fed = build.covers.iter().find(|(fed, _)| *fed == table);
                let since = fed.map_or(self.original_epoch(build.since), |(_, epoch)| *epoch);
                self.coverage.push(Coverage { version: build.version, table, since });
            }
        }
    }

    /// What a gateway must know to show any team: the recent epochs, and all since the oldest checkpoint. Oldest first.
    /// A gateway shows no epoch that it does not know, so those before [`Ledger::shown_from`] are left out.
    pub fn known_epochs(&self) -> Vec<Sealed> {
        let first_recent = self.recent.front().map(|sealed| sealed.epoch);
        let older = self.epochs.iter().take_while(|work| Some(work.epoch) < first_recent);
        let older = older.filter(|work| work.epoch >= self.shown_from);
        older.map(|work| self.sealed_of(work)).chain(self.recent.iter().cloned()).collect()
    }

    fn sealed_of(&self, work: &Work) -> Sealed {
        let steps = self.steps.get(&work.epoch).into_iter().flatten();
        let building = steps.filter(|(_, step)| !step.last).map(|(team, step)| (team.clone(), step.version)).collect();
        Sealed {
            epoch: work.epoch,
            time: work.time,
            catalog: work.catalog,
            building,
            skipped_by: work.skipped_by.clone(),
            may_rest: work.may_rest,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_gateway_misses_lagging_team() {
        let (mut ledger, last) = (Ledger::default(), 2 * RECENT_EPOCHS as u64);
        ledger.epochs = (5..=last).map(|epoch| Work { epoch: Epoch(epoch), ..Work::default() }.into()).collect();
        ledger.recent =
            ledger.epochs.iter().rev().take(RECENT_EPOCHS).rev().map(|work| ledger.sealed_of(work)).collect();
        assert!(ledger.known_epochs().iter().map(|sealed| sealed.epoch.0).eq(5..=last));
    }
}
