//! The recent net changes of each view, from which any gateway can resume a subscription.
//!
//! They belong to their vnodes, and are saved, moved and undone with them. But they are only ever appended and read by
//! epoch, so they are a log of their own and not a journaled table.
//!
//! A *floor* is an epoch after which nothing is missing. There is one for all views, raised by age, and one for each
//! view that has overrun its budget. A whole section carries them, so the next owner is as honest as the last.

mod sections;

use std::collections::{BTreeMap, VecDeque};
use std::mem::replace;
use std::time::Duration;

use bytes::BytesMut;
use freshet_protocol::{Epoch, Timestamp, ViewId, ViewSet, Vnode, results};
use freshet_rows::varint;

use crate::bag::Change;

/// The interface promises 60 s. The rest is for a subscriber who reconnects just in time.
const AGE_MAX: Duration = Duration::from_secs(65);
/// However short memory is, changes stay this long, so that a gateway that is a little behind needs no snapshot.
const AGE_MIN: Duration = Duration::from_secs(1);
/// For one view, over all workers. Past it the oldest epochs go early, though none that is not yet in a checkpoint.
const VIEW_BYTES_MAX: usize = 64 << 20;
/// The least share of that for one worker, since a view's changes may all be in a few vnodes.
const VIEW_SHARE_MIN: usize = 1 << 20;

#[derive(Default)]
pub struct History {
    views: BTreeMap<ViewId, Log>,
    floor: Epoch,
    /// Of the epochs that began here and are above the floor.
    times: VecDeque<(Epoch, Timestamp)>,
    /// Sections that were loaded and not yet merged into the logs. Those of guests stay here.
    loaded: BTreeMap<Vnode, Vec<Vec<u8>>>,
    unmerged: bool,
    owned: Vec<bool>,
    /// How many bytes of the logs are of each vnode.
    sizes: Vec<usize>,
    view_budget: usize,
    /// For all views together. Past it the views with the most lose their oldest epochs, down to [`AGE_MIN`].
    pub bytes_max: Option<usize>,
}

#[derive(Default)]
struct Log {
    /// Ascending. Each is a run of changes, each after its vnode.
    epochs: VecDeque<(Epoch, Box<[u8]>)>,
    /// None of them is later. Most questions are about the last epoch, and this answers them without a cache miss.
    newest: Epoch,
    bytes: usize,
    floor: Epoch,
}

fn put_entry(run: &mut Vec<u8>, vnode: Vnode, change: &[u8]) {
    run.extend_from_slice(&vnode.0.to_le_bytes());
    run.extend_from_slice(change);
}

/// Each change of a run, as [`freshet_rows::Changes`] has it.
fn entries(mut run: &[u8]) -> impl Iterator<Item = (Vnode, &[u8])> {
    std::iter::from_fn(move || {
        let (vnode, change) = run.split_first_chunk()?;
        run = change;
        varint::take_bytes(&mut run)?;
        varint::take(&mut run)?;
        Some((Vnode(u16::from_le_bytes(*vnode)), &change[..change.len() - run.len()]))
    })
}

impl Log {
    fn between(&self, after: Epoch, upto: Epoch) -> impl Iterator<Item = &(Epoch, Box<[u8]>)> {
        let newer = self.epochs.iter().rev().take_while(|(epoch, _)| *epoch > after).count();
        self.epochs.range(self.epochs.len() - newer..).take_while(move |(epoch, _)| *epoch <= upto)
    }
}

impl History {
    pub fn note_time(&mut self, epoch: Epoch, time: Timestamp) {
        self.merge();
        self.times.push_back((epoch, time));
    }

    pub fn record(&mut self, view: ViewId, epoch: Epoch, changes: &[Change]) {
        // Exact but for long rows and large counts.
        let mut run = Vec::with_capacity(changes.iter().map(|(_, row, _)| size_of::<Vnode>() + row.len() + 2).sum());
        for (vnode, row, count) in changes {
            let start = run.len();
            put_entry(&mut run, *vnode, &[]);
            varint::put_bytes(&mut run, row);
            varint::put_signed(&mut run, *count);
            self.sizes[vnode.index()] += run.len() - start;
        }
        if !run.is_empty() {
            let log = self.views.entry(view).or_default();
            (log.newest, log.bytes) = (epoch, log.bytes + run.len());
            log.epochs.push_back((epoch, run.into()));
        }
    }

    /// The views' changes in `after + 1 ..= upto`, or `None` if some may be missing.
    pub fn changes(&mut self, views: &ViewSet, after: Epoch, upto: Epoch) -> Option<Vec<results::Change>> {
        self.merge();
        let (mut rows, mut ends) = (BytesMut::with_capacity(4096), Vec::with_capacity(64));
        let news = self.views.iter().filter(|(_, log)| log.newest.max(log.floor) > after);
        for (view, log) in news.filter(|(view, _)| views.contains(**view)) {
            if after < log.floor {
                return None;
            }
            for (epoch, run) in log.between(after, upto) {
                entries(run).for_each(|(_, change)| rows.extend_from_slice(change));
                ends.push((*epoch, *view, rows.len()));
            }
        }
        let (rows, mut start) = (rows.freeze(), 0);
        let change =
            |(epoch, view, end)| results::Change { epoch, view, rows: rows.slice(replace(&mut start, end)..end) };
        (after >= self.floor).then(|| ends.into_iter().map(change).collect())
    }

    /// Forgets everything. It is for a lane that nobody saves or resumes from.
    pub fn clear(&mut self) {
        self.views.clear();
        self.times.clear();
    }

    /// Later epochs may yet be saved, so they stay whatever their age or size.
    pub fn forget(&mut self, before: Epoch) {
        self.merge();
        let now = self.times.back().map_or(Timestamp(0), |(_, time)| *time);
        while let Some((epoch, _)) =
            self.times.pop_front_if(|(epoch, time)| *epoch <= before && now.since(*time) > AGE_MAX)
        {
            self.floor = self.floor.max(epoch);
        }
        let fair_share = self.fair_share();
        let aged = self.times.iter().take_while(|(_, time)| now.since(*time) > AGE_MIN).last().map(|(epoch, _)| *epoch);
        self.views.retain(|_, log| {
            let is_over = |epoch, bytes| bytes > self.view_budget || (bytes > fair_share && Some(epoch) <= aged);
            let spare = |epoch, bytes| epoch <= self.floor || (epoch <= before && is_over(epoch, bytes));
            while let Some((epoch, run)) = log.epochs.pop_front_if(|(epoch, _)| spare(*epoch, log.bytes)) {
                entries(&run)
                    .for_each(|(vnode, change)| self.sizes[vnode.index()] -= size_of::<Vnode>() + change.len());
                (log.bytes, log.floor) = (log.bytes - run.len(), log.floor.max(epoch));
            }
            !log.epochs.is_empty() || log.floor > self.floor
        });
    }

    /// The most that each view may keep for all to fit [`History::bytes_max`].
    fn fair_share(&self) -> usize {
        let sizes = self.views.values().map(|log| log.bytes);
        let Some(mut left) = self.bytes_max.filter(|most| sizes.clone().sum::<usize>() > *most) else {
            return usize::MAX;
        };
        let mut sizes: Vec<usize> = sizes.collect();
        sizes.sort_unstable_by_key(|size| std::cmp::Reverse(*size));
        while let Some(&smallest) = sizes.last().filter(|smallest| **smallest * sizes.len() <= left) {
            left -= smallest;
            sizes.pop();
        }
        left / sizes.len().max(1)
    }

    pub fn size(&self, vnode: Vnode) -> u64 {
        self.sizes.get(vnode.index()).map_or(0, |size| *size as u64)
    }

    /// The bytes of each view's recent changes.
    pub fn footprints(&self) -> impl Iterator<Item = (ViewId, u64)> {
        self.views.iter().map(|(view, log)| (*view, log.bytes as u64))
    }

    pub fn footprint(&self) -> u64 {
        let logs = self.views.values().map(|log| log.bytes + log.epochs.capacity() * size_of::<(Epoch, Box<[u8]>)>());
        logs.chain(self.loaded.values().flatten().map(Vec::len)).sum::<usize>() as u64
    }
}
