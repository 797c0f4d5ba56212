//! Holds a history to the promises: each batch counts exactly once, and each reading equals a batch computation.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::gateway::Verdict;
use freshet_protocol::results::Source;
use freshet_protocol::status::Status;
use freshet_protocol::work::{Input, Operation, Work};
use freshet_protocol::{Epoch, TableId, Timestamp, VNODES, ViewId};

use crate::history::{History, Part, Reading};
use crate::model::{EVENTS, FRAGILE_SLICE_ROWS, KEYED, Map, RETENTION, View, WATERMARK_DELAY, add, regroup};
use crate::scenario::Scenario;
use crate::world::{TIME_OF_DAY, WRONG_CLOCK_AHEAD};

/// Panics at the first broken promise. `status` is from when all input had been computed.
pub fn judge(scenario: &Scenario, history: &History, status: &Status) {
    let judge = Judge::new(history, status.computed_epoch);
    judge.check_verdicts();
    judge.check_times(scenario);
    judge.check_readings();
    judge.check_failures(scenario);
    let late: u64 = judge.sealed.keys().map(|&(batch, part)| history.batches[batch].slices[part].late()).sum();
    let rows: u64 = judge.sealed.values().map(|(_, input)| u64::from(input.slice.rows)).sum();
    assert_eq!(
        (status.ingested_rows, status.late_rows),
        (rows + history.fragile_rows, late),
        "the status miscounts rows or late rows"
    );
}

struct Judge<'a> {
    history: &'a History,
    end: Epoch,
    /// Where each slice went.
    sealed: BTreeMap<Part, (Epoch, Input)>,
}

impl<'a> Judge<'a> {
    fn new(history: &'a History, end: Epoch) -> Self {
        let mut sealed = BTreeMap::new();
        let mut skipped_rows = 0;
        assert!(history.epochs.keys().map(|epoch| epoch.0).take(end.0 as usize).eq(1..=end.0), "an epoch was skipped");
        for (&epoch, seen) in history.epochs.range(..=end) {
            assert!(
                seen.inputs.is_empty() || seen.by_team.values().all(|work| !work.quiet),
                "epoch {epoch} has input but is called quiet"
            );
            let mut position = 0;
            for &(input, part) in seen.inputs.values() {
                // Only whole slices of the fragile table may leave a gap, and each of them only one.
                let gap = input.position.checked_sub(position).expect("the inputs of an epoch do not overlap");
                skipped_rows += gap;
                let is_fragile = gap.is_multiple_of(FRAGILE_SLICE_ROWS.into()) && skipped_rows <= history.fragile_rows;
                assert!(is_fragile, "no worker read a part of epoch {epoch}");
                position = input.position + u64::from(input.slice.rows);
                let earlier = sealed.insert(part, (epoch, input));
                assert_eq!(earlier, None, "batch {} is applied again in epoch {epoch}", part.0);
            }
        }
        Judge { history, end, sealed }
    }

    fn check_verdicts(&self) {
        let mut newest_of_producer = BTreeMap::new();
        for (number, batch) in self.history.batches.iter().enumerate() {
            let places: Vec<_> = self.sealed.range((number, 0)..(number + 1, 0)).map(|(_, place)| *place).collect();
            let Some(&(epoch, first)) = places.first() else {
                let is_ack = |verdict: &_| matches!(verdict, Some(Verdict::Applied(_) | Verdict::Duplicate(_)));
                assert!(!batch.verdicts.iter().any(is_ack), "an acknowledged batch was lost: {batch:?}");
                continue;
            };
            let is_whole = places.len() == batch.slices.len() && places.iter().all(|place| place.0 == epoch);
            assert!(is_whole && places.is_sorted_by_key(|place| place.1.position), "a batch was torn: {batch:?}");
            assert_eq!((first.table, first.operation), (batch.table, batch.operation));

            let applied = batch.verdicts.iter().filter(|verdict| matches!(verdict, Some(Verdict::Applied(_)))).count();
            assert!(applied == 1 || (applied == 0 && batch.verdicts.contains(&None)), "no attempt applied {batch:?}");
            for verdict in batch.verdicts.iter().flatten() {
                let is_true = match *verdict {
                    Verdict::Applied(told) => told == epoch,
                    Verdict::Duplicate(told) => told >= epoch,
                    _ => true,
                };
                assert!(is_true, "{verdict:?} was said of a batch of epoch {epoch}");
            }
            if let Some(sequence) = &batch.sequence {
                let earlier = newest_of_producer.insert(&sequence.producer, (epoch, first.position));
                assert!(earlier < Some((epoch, first.position)), "a batch overtook its predecessor: {batch:?}");
            }
        }
    }

    /// Sealed time never decreases or follows one wrong clock, and a watermark follows from the earlier epochs alone.
    fn check_times(&self, scenario: &Scenario) {
        let (mut time, mut newest) = (Timestamp(0), None);
        for (epoch, seen) in self.history.epochs.range(..=self.end) {
            assert!(std::mem::replace(&mut time, seen.work.time) <= time, "time runs backwards at epoch {epoch}");
            let is_misled = scenario.wrong_clock().is_some() && time >= TIME_OF_DAY + WRONG_CLOCK_AHEAD;
            assert!(!is_misled, "epoch {epoch} has the time of the one wrong clock");
            let watermark = newest.map(|newest| newest - WATERMARK_DELAY);
            assert_eq!(seen.work.watermarks, Vec::from_iter(watermark.map(|at| (EVENTS, at))), "at epoch {epoch}");
            for (input, (batch, _)) in seen.inputs.values() {
                let is_late = |at: &Timestamp| self.history.batches[*batch].newest.is_some_and(|time| time < *at);
                assert_eq!(
                    input.watermark,
                    watermark.filter(|at| input.table == EVENTS && is_late(at)),
                    "at epoch {epoch}"
                );
                newest = newest.max(self.history.batches[*batch].newest);
            }
        }
    }

    /// Checks the view's builds, and returns the first epoch of its table that it covers.
    fn covered_from(&self, view: View) -> Epoch {
        let works = self.history.epochs.values().flat_map(|seen| &seen.by_team);
        let is_last = |work: &Work| work.build.as_ref().is_some_and(|step| step.version == view.created && step.last);
        let firsts: Vec<_> =
            works.filter(|(_, work)| is_last(work)).filter_map(|(pool, _)| self.covered_in(*pool, view)).collect();
        assert!(firsts.iter().all(|first| *first == firsts[0]), "the pools of {view:?} cover different input");
        *firsts.first().unwrap_or_else(|| panic!("{view:?} was read, but never built"))
    }

    /// `None` if the pool has skipped some of the build, as it does when it begins again with its views stopped.
    fn covered_in(&self, pool: usize, view: View) -> Option<Epoch> {
        let epochs = self.history.epochs.values();
        let steps = epochs.filter_map(|seen| Some((seen, seen.by_team.get(&pool)?.build.as_ref()?)));
        let steps: Vec<_> = steps.filter(|(_, step)| step.version == view.created).collect();
        let (start, end) = (&steps[0].0.work, &steps[steps.len() - 1].0.work);
        let is_whole = start.catalog.version == view.created
            && start.catalog.since == start.epoch
            && end.epoch.0 - start.epoch.0 + 1 == steps.len() as u64;
        if !is_whole {
            assert!(pool != 0, "the default pool has skipped a step of the build of {view:?}");
            return None;
        }
        if view.table == KEYED {
            let vnodes = steps.iter().flat_map(|(_, step)| step.vnodes.clone());
            assert!(vnodes.eq(0..VNODES as u16), "the build of {view:?} does not scan each vnode once");
            return Some(Epoch(0));
        }
        let replayed = steps
            .iter()
            .flat_map(|(seen, _)| &seen.replayed)
            .filter(|((of, _), input)| *of == pool && input.table == view.table);
        let epochs = replayed.map(|((_, part), input)| {
            let sealed = self.sealed[part].1;
            let Input { slice, position, .. } = if input.slice.bundled.is_some() { sealed } else { *input };
            assert_eq!(
                Input { replayed: None, slice, position, ..*input },
                sealed,
                "an input was replayed otherwise than it was sealed"
            );
            self.sealed[part].0
        });
        let first = epochs.min().unwrap_or(start.epoch);
        let is_retained = |epoch| view.table == EVENTS || self.history.epochs[epoch].work.time + RETENTION > start.time;
        let missed =
            self.sealed.values().find(|(at, input)| input.table == view.table && *at < first && is_retained(at));
        assert_eq!(missed, None, "the build of {view:?} leaves out retained input");
        Some(first)
    }

    /// The table after each epoch up to the last that was seen, counting only input from `first` on.
    fn table(&self, table: TableId, first: Epoch) -> impl Iterator<Item = (Epoch, Map)> {
        self.history.epochs.iter().scan(Map::new(), move |map, (&epoch, seen)| {
            for (input, (batch, part)) in seen.inputs.values().filter(|(i, _)| i.table == table && epoch >= first) {
                for &(key, value) in &self.history.batches[*batch].slices[*part].rows {
                    if table == KEYED {
                        map.remove(&key);
                    }
                    add(map, key, if input.operation == Operation::Delete { 0 } else { value });
                }
            }
            Some((epoch, map.clone()))
        })
    }

    fn view(&self, id: ViewId) -> View {
        let mut views = self.history.catalogs.values().flat_map(|catalog| &catalog.views);
        *views.find(|view| view.id == id).expect("readers learn of views from a catalog")
    }

    /// Its contents at every epoch, each computed from nothing but its table.
    fn recompute(&self, source: Source) -> BTreeMap<Epoch, Map> {
        let Source::View(id) = source else { return self.table(KEYED, Epoch(0)).collect() };
        let view = self.view(id);
        let regrouped = |map: Map, _| {
            let mut next = Map::new();
            map.into_iter().map(|(key, value)| regroup(key, value)).for_each(|(key, value)| add(&mut next, key, value));
            next
        };
        // The first stage of an append-only table's view only sums it up.
        let stages = u8::from(view.table != KEYED)..view.stages;
        let tables = self.table(view.table, self.covered_from(view));
        tables.map(|(epoch, table)| (epoch, stages.clone().fold(table, regrouped))).collect()
    }

    fn check_readings(&self) {
        let mut truths = BTreeMap::new();
        for reading in &self.history.readings {
            let (source, epoch, rows, since) = match *reading {
                Reading::Contents { source, epoch, ref rows } => (source, epoch, rows, None),
                Reading::Change { view, epoch, ref rows } => (Source::View(view), epoch, rows, Some(epoch.0 - 1)),
            };
            let truth = truths.entry(source).or_insert_with(|| self.recompute(source));
            let mut shown = since.map(|since| truth[&Epoch(since)].clone()).unwrap_or_default();
            rows.iter().for_each(|(&key, &amount)| add(&mut shown, key, amount));
            let what = if since.is_some() { "change" } else { "contents" };
            assert!(shown == truth[&epoch], "wrong {what} of {source:?} at epoch {epoch}");
        }
    }

    /// No view fails without a cause.
    fn check_failures(&self, scenario: &Scenario) {
        let newest = self.history.catalogs.values().next_back().into_iter().flat_map(|catalog| &catalog.views);
        let alive: BTreeSet<ViewId> = newest.map(|view| view.id).collect();
        for (id, code) in &self.history.failures {
            let is_true = match code.as_str() {
                "out_of_memory" => self.view(*id).greedy,
                "cpu_limit_exceeded" | "worker_died" => self.view(*id).runaway.is_some(),
                "pool_too_far_behind" => scenario.pools.iter().enumerate().any(|(pool, (_, settings))| {
                    self.view(*id).is_in(pool) && !settings.backpressure && settings.max_lag < scenario.storm * 10
                }),
                _ => !alive.contains(id),
            };
            assert!(is_true, "a reader was told {code} of view {id}");
        }
    }
}
