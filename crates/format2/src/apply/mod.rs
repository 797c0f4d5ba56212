//! [`Ledger::apply`] as it was released, with all that it calls.

mod held;
mod kept;
mod pool;
mod values;

use std::sync::Arc;
use std::time::Duration;

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

const RECENT_EPOCHS_MAX: usize = 2000;
const DRAINED_WORKERS_MAX: usize = 2000;

impl Table {
    pub(crate) fn retains(&self, sealed: Timestamp, now: Timestamp) -> bool {
        Some(sealed) > self.expired && self.rules.retention.is_none_or(|retention| now.since(sealed) < retention)
    }

    pub(crate) fn expired_at(&self, now: Timestamp) -> Option<Timestamp> {
        self.expired.max(self.rules.retention.map(|retention| now - retention))
    }

    pub(crate) fn with_rules(self, rules: TableRules, now: Timestamp) -> Table {
        let replaced = self.rules.retention.filter(|_| rules.retention != self.rules.retention);
        Table { rules, expired: self.expired.max(replaced.map(|retention| now - retention)), ..self }
    }
}

impl Ledger {
    pub fn sealed(&self) -> Sealed {
        self.recent.back().cloned().unwrap_or_default()
    }

    pub(crate) fn epochs_after(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<Work>> {
        self.epochs.range(self.epochs.partition_point(|work| work.epoch <= epoch)..)
    }

    pub(crate) fn retains(&self, table: TableId, sealed: Timestamp) -> bool {
        let now = self.builds.values().map(|build| build.time).min().unwrap_or_else(|| self.sealed().time);
        let mut kept = self.keep.iter().map(|kept| &kept.input).chain(self.builds.values().map(|it| &it.resumed_input));
        self.tables.get(&table).is_some_and(|it| it.retains(sealed, now) || kept.any(|it| it.includes(table, sealed)))
    }

    pub fn apply(&mut self, entry: &Entry) {
        assert!(entry.term >= self.term, "entry {} goes back to term {}", self.next_entry, entry.term.0);
        self.next_entry += 1;
        self.last_nonce = Some(entry.nonce);
        self.yielded.take_if(|_| entry.term == self.term);
        (self.is_yielding, self.slow_store) = (false, None);
        self.term = entry.term;
        self.leader.clone_from(&entry.leader);
        for record in &entry.records {
            let changes_pools = matches!(record, Record::Pool(..) | Record::Seal(Seal { pools: Some(_), .. }));
            let saved = changes_pools.then(|| self.saved_views());
            match record {
                Record::Seal(seal) => self.seal(seal),
                Record::Pool(name, record) => self.apply_to_pool(name, record),
                Record::Yielding(reach) => (self.yielded, self.is_yielding) = (Some(*reach), true),
                Record::SlowStore(latency) => self.slow_store = Some(*latency),
                Record::Skipped(numbers) => self.numbering.skip(self.sealed().epoch, *numbers),
                Record::Drain(incarnation) => {
                    self.drained_workers.retain(|earlier| earlier != incarnation);
                    self.drained_workers.push_front(*incarnation);
                    self.drained_workers.truncate(DRAINED_WORKERS_MAX);
                }
                Record::Interrupted => {
                    self.trusted_since = self.sealed().epoch.next();
                    let workers = self.pools().flat_map(|pool| &pool.members.workers);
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
            }
            saved.inspect(|saved| self.keep_unsaved_views(saved));
        }
    }

    pub(crate) fn seal(
        &mut self,
        Seal { work, sequences, newest, written, tables, pools, builds, resuming, window }: &Seal,
    ) {
        self.window = *window;
        assert_eq!(work.epoch, self.sealed().epoch.next(), "epochs are sealed in order");
        let origin = work.time - Duration::from_micros(self.numbering.public(work.epoch));
        self.numbered_from = Some(self.numbered_from.map_or(origin, |earlier| earlier.min(origin)));
        if let Some(tables) = tables {
            let table = |&rules: &TableRules| {
                let fresh = Table { rules, newest: None, expired: None, rows: 0, last_write: LastWrite::default() };
                (rules.id, self.tables.remove(&rules.id).map_or(fresh, |table| table.with_rules(rules, work.time)))
            };
            self.tables = tables.iter().map(table).collect();
            self.coverage.retain(|coverage| self.tables.contains_key(&coverage.table));
        }
        if let Some(pools) = pools {
            self.set_pool_rules(pools, work);
            self.coverage.retain(|coverage| pools.iter().any(|pool| pool.versions.contains(&coverage.version)));
        }
        self.feed_held(resuming, work);
        for input in &work.inputs {
            self.ingested_rows += u64::from(input.slice.rows);
            self.tables.entry(input.table).and_modify(|table| table.rows += u64::from(input.slice.rows));
        }
        for &(table, time) in newest {
            self.tables.entry(table).and_modify(|table| table.newest = table.newest.max(Some(time)));
        }
        for &(table, last) in written {
            self.tables.entry(table).and_modify(|table| table.last_write = last);
        }
        self.producers.extend(sequences.iter().map(|seq| (seq.producer.clone(), (seq.last, work.epoch))));
        let builds_before = std::mem::take(&mut self.builds);
        for (pool, (step, build)) in builds {
            if build.is_reduced && builds_before.get(pool).is_some_and(|before| !before.is_reduced) {
                self.note_given_up(pool, work.epoch, build.version);
            }
            self.steps.entry(work.epoch).or_default().insert(pool.clone(), step.clone());
            if step.last {
                self.note_coverage(build);
            } else {
                self.builds.insert(pool.clone(), build.clone());
            }
        }
        self.recent.push_back(self.sealed_of(work));
        if self.recent.len() > RECENT_EPOCHS_MAX {
            self.recent.pop_front();
        }
        self.epochs.push_back(Arc::clone(work));
    }

    pub(crate) fn note_coverage(&mut self, build: &Build) {
        for &table in &build.replay {
            let forgets = self.tables.get(&table).is_some_and(|table| table.rules.retention.is_some());
            if forgets && !self.coverage.iter().any(|it| (it.version, it.table) == (build.version, table)) {
                let fed = build.covers.iter().find(|(fed, _)| *fed == table);
                let since = fed.map_or(build.since, |(_, epoch)| *epoch);
                self.coverage.push(Coverage { version: build.version, table, since });
            }
        }
    }

    pub(crate) fn sealed_of(&self, work: &Work) -> Sealed {
        let steps = self.steps.get(&work.epoch).into_iter().flatten();
        let building = steps.filter(|(_, step)| !step.last).map(|(pool, step)| (pool.clone(), step.version)).collect();
        Sealed { epoch: work.epoch, time: work.time, catalog: work.catalog, building }
    }

    pub(crate) fn is_next_page(&self, page: &PageRef) -> bool {
        self.epochs.front().is_some_and(|oldest| oldest.epoch == page.first)
    }
}
