//! How an entry changes the ledger.

mod forks;
mod held;
mod kept;
mod replica;
mod values;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

const DRAINED_WORKERS_MAX: usize = 2000;
const RECENT_TIME: Duration = Duration::from_secs(70);
const TRAIL: Duration = Duration::from_secs(24 * 3600);
const RECENT_EPOCHS: usize = 2000;

impl Ledger {
    pub fn apply(&mut self, entry: &Entry) {
        assert!(entry.term >= self.term, "entry {} goes back to {:?}", self.next_entry, entry.term);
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

    pub(crate) fn seal(&mut self, seal: &Seal) {
        let Seal {
            work,
            sequences,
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
        } = seal;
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

    pub fn sealed(&self) -> Sealed {
        self.recent.back().cloned().unwrap_or_default()
    }

    pub(crate) fn is_next_page(&self, page: &PageRef) -> bool {
        self.epochs.front().is_some_and(|oldest| oldest.epoch == page.first)
    }

    pub(crate) fn retains(&self, table: TableId, sealed: Timestamp) -> bool {
        let now = self.builds.values().map(|build| build.time).min().unwrap_or_else(|| self.sealed().time);
        let mut kept = self.keep.iter().map(|kept| &kept.input).chain(self.builds.values().map(|it| &it.resumed_input));
        self.tables.get(&table).is_some_and(|it| {
            it.retains(sealed, now, &self.leaps)
                || it.rules.history.is_none() && kept.any(|it| it.includes(table, sealed))
        })
    }

    pub(crate) fn replaced_pages(&self, merged: &Merged) -> Option<Range<usize>> {
        let is_replaced = |pages: &[PageRef]| pages.iter().map(|page| &page.extent).eq(&merged.replaced);
        let first = self.pages.windows(merged.replaced.len()).rposition(is_replaced)?;
        Some(first..first + merged.replaced.len())
    }

    pub(crate) fn epochs_after(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<Work>> {
        self.epochs.range(self.epochs.partition_point(|work| work.epoch <= epoch)..)
    }

    pub(crate) fn note_coverage(&mut self, build: &Build) {
        for &table in &build.replay {
            let forgets = self.tables.get(&table).is_some_and(|table| table.rules.retention.is_some());
            if forgets && !self.coverage.iter().any(|it| (it.version, it.table) == (build.version, table)) {
                let fed = build.covers.iter().find(|(fed, _)| *fed == table);
                let since = fed.map_or(self.original_epoch(build.since), |(_, epoch)| *epoch);
                self.coverage.push(Coverage { version: build.version, table, since });
            }
        }
    }

    pub(crate) fn sealed_of(&self, work: &Work) -> Sealed {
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

    pub(crate) fn original_epoch(&self, epoch: Epoch) -> Epoch {
        let restores = self.renumbered.iter().rev();
        restores.fold(epoch, |epoch, (raised, by)| if raised.contains(&epoch) { Epoch(epoch.0 - by) } else { epoch })
    }
}

impl Table {
    pub(crate) fn expired_at(&self, now: Timestamp, leaps: &[Leap]) -> Option<Timestamp> {
        self.expired.max(self.rules.retention.map(|retention| now.ago(retention, leaps)))
    }

    pub(crate) fn new(rules: TableRules) -> Table {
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

    pub(crate) fn with_rules(self, rules: TableRules, work: &Work) -> Table {
        let is_replaced = rules.retention != self.rules.retention;
        let expired = if is_replaced { self.expired_at(work.time, &work.leaps) } else { self.expired };
        Table { rules, expired, ..self }
    }

    pub(crate) fn note_diverted(&mut self, count: u64, last: Timestamp) {
        let count = count + self.diversion.map_or(0, |earlier| earlier.count);
        self.diversion = Some(Diversion { table: self.rules.id, count, last });
    }

    pub(crate) fn advance_watermark(&mut self, newest: Option<Timestamp>, is_ahead: bool, work: &Work) {
        let Some(delay) = self.rules.watermark_delay else { return };
        self.ahead_since = self.ahead_since.or(is_ahead.then_some(work.time)).filter(|_| newest.is_none());
        let is_trailing = is_ahead && self.ahead_since.is_some_and(|since| since <= work.time.ago(TRAIL, &work.leaps));
        let newest = newest.or(is_trailing.then(|| work.time - TRAIL));
        self.watermark = self.watermark.max(newest.map(|newest| newest - delay));
        let idle = self.rules.watermark_idle;
        self.silent_since =
            idle.map(|_| self.silent_since.filter(|_| newest.is_none() && !is_ahead).unwrap_or(work.time));
        if let Some((idle, since)) = idle.zip(self.silent_since)
            && since < work.time.ago(idle, &work.leaps)
        {
            let grace = idle.min(delay);
            self.watermark = self.watermark.max(Some(work.time.ago(grace, &work.leaps) - (delay - grace)));
        }
    }

    pub(crate) fn age_history(&mut self, work: &Work) {
        let since = |is_whole| if is_whole { self.history_since.unwrap_or(work.time) } else { Timestamp(i64::MIN) };
        self.history_since = self.has_all_versions(work.time, &work.leaps).map(since);
    }

    pub(crate) fn retains(&self, sealed: Timestamp, now: Timestamp, leaps: &[Leap]) -> bool {
        Some(sealed) > self.expired_at(now, leaps)
    }

    pub(crate) fn has_all_versions(&self, now: Timestamp, leaps: &[Leap]) -> Option<bool> {
        Some(self.history_since.unwrap_or(now) >= now.ago(self.rules.history?, leaps))
    }
}
