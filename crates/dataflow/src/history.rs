//! The recent net changes of each view, from which any gateway can resume a subscription.
//!
//! They belong to their vnodes, and are saved, moved and undone with them. But they are only ever appended and read by
//! epoch, so they are a log of their own and not a journaled table.
//!
//! A *floor* is an epoch after which nothing is missing. There is one for all views, raised by age, and one for each
//! view that has overrun its budget. A whole section carries them, so the next owner is as honest as the last.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::{Epoch, Timestamp, VNODES, ViewId, Vnode};
use freshet_rows::{Changes, Malformed, varint};

use crate::bag::Change;

/// The interface promises 60 s. The rest is for a subscriber who reconnects just in time.
const AGE_MAX: Duration = Duration::from_secs(65);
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
}

#[derive(Default)]
struct Log {
    /// Ascending. Each is a run of changes, each after its vnode.
    epochs: VecDeque<(Epoch, Box<[u8]>)>,
    bytes: usize,
    floor: Epoch,
}

/// A section is a run of these, each as three numbers or byte strings.
enum Item<'a> {
    Floor(Option<ViewId>, Epoch),
    Change(ViewId, Epoch, &'a [u8]),
}

impl<'a> Item<'a> {
    fn write(&self, out: &mut Vec<u8>) {
        let (view, epoch, change) = match *self {
            Item::Floor(view, epoch) => (view, epoch, &[][..]),
            Item::Change(view, epoch, change) => (Some(view), epoch, change),
        };
        varint::put(out, view.map_or(0, |view| u64::from(view.0) + 1));
        varint::put(out, epoch.0);
        varint::put_bytes(out, change);
    }

    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let view = varint::take(bytes)?.checked_sub(1).map(|view| ViewId(view as u32));
        let epoch = Epoch(varint::take(bytes)?);
        match varint::take_bytes(bytes)? {
            [] => Some(Item::Floor(view, epoch)),
            change => Some(Item::Change(view?, epoch, change)),
        }
    }
}

fn put_entry(run: &mut Vec<u8>, vnode: Vnode, change: &[u8]) {
    run.extend_from_slice(&vnode.0.to_le_bytes());
    run.extend_from_slice(change);
}

/// Each change of a run, as [`Changes`] has it.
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
        // Most questions are about the newest epoch, and most views did not change in it.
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
        let mut run = Vec::new();
        for (vnode, row, count) in changes {
            let start = run.len();
            put_entry(&mut run, *vnode, &[]);
            varint::put_bytes(&mut run, row);
            varint::put_signed(&mut run, *count);
            self.sizes[vnode.index()] += run.len() - start;
        }
        if !run.is_empty() {
            let log = self.views.entry(view).or_default();
            log.bytes += run.len();
            log.epochs.push_back((epoch, run.into()));
        }
    }

    /// The changes of each epoch in `after + 1 ..= upto` that has any, or `None` if some may be missing.
    pub fn changes(
        &mut self,
        view: ViewId,
        after: Epoch,
        upto: Epoch,
    ) -> Option<impl Iterator<Item = (Epoch, Vec<u8>)>> {
        self.merge();
        let log = self.views.get(&view);
        let strip = |run: &[u8]| {
            let mut changes = Vec::with_capacity(run.len());
            entries(run).for_each(|(_, change)| changes.extend_from_slice(change));
            changes
        };
        let changes = log.into_iter().flat_map(move |log| log.between(after, upto));
        let complete = after >= self.floor && log.is_none_or(|log| after >= log.floor);
        complete.then_some(changes.map(move |(epoch, run)| (*epoch, strip(run))))
    }

    pub fn restart(&mut self, checkpoint: Epoch, keep: &[Vnode], owned: &[bool], members: usize) {
        let kept = flags(keep);
        self.loaded.retain(|vnode, _| kept[vnode.index()]);
        self.times.retain(|(epoch, _)| *epoch <= checkpoint);
        self.merge();
        let leaving = |vnode: &Vnode| self.owned.get(vnode.index()) == Some(&true) && !owned[vnode.index()];
        let guests: Vec<_> = keep.iter().copied().filter(leaving).collect();
        for (vnode, section) in self.save(checkpoint, checkpoint, &guests) {
            self.loaded.insert(vnode, vec![section]);
        }
        self.sizes.resize(VNODES + 1, 0);
        self.retain(checkpoint, |vnode| kept[vnode.index()] && owned[vnode.index()]);
        (self.owned, self.unmerged) = (owned.to_vec(), true);
        self.view_budget = (VIEW_BYTES_MAX / members.max(1)).max(VIEW_SHARE_MIN);
    }

    fn retain(&mut self, upto: Epoch, keep: impl Fn(Vnode) -> bool) {
        let losing = Vnode::all().any(|vnode| self.sizes[vnode.index()] > 0 && !keep(vnode));
        for log in self.views.values_mut() {
            let first = if losing { 0 } else { log.epochs.partition_point(|(epoch, _)| *epoch <= upto) };
            for (epoch, run) in log.epochs.split_off(first) {
                let mut rest = Vec::new();
                for (vnode, change) in entries(&run) {
                    if epoch <= upto && keep(vnode) {
                        put_entry(&mut rest, vnode, change);
                    } else {
                        self.sizes[vnode.index()] -= size_of::<Vnode>() + change.len();
                    }
                }
                log.bytes -= run.len() - rest.len();
                log.epochs.extend((!rest.is_empty()).then(|| (epoch, rest.into())));
            }
        }
    }

    pub fn save(
        &mut self,
        after: Epoch,
        upto: Epoch,
        whole: &[Vnode],
    ) -> impl Iterator<Item = (Vnode, Vec<u8>)> + use<> {
        self.merge();
        let is_here = |vnode: &Vnode| *vnode != Vnode::SHARED && self.owned[vnode.index()];
        let whole: Vec<_> = whole.iter().copied().filter(is_here).collect();
        let (is_whole, mut sections) = (flags(&whole), vec![Vec::new(); VNODES + 1]);
        let mut floors = Vec::new();
        Item::Floor(None, self.floor).write(&mut floors);
        for (view, log) in &self.views {
            if log.floor > self.floor {
                Item::Floor(Some(*view), log.floor).write(&mut floors);
            }
            for (epoch, run) in log.between(if whole.is_empty() { after } else { Epoch(0) }, upto) {
                for (vnode, change) in entries(run).filter(|(vnode, _)| *epoch > after || is_whole[vnode.index()]) {
                    Item::Change(*view, *epoch, change).write(&mut sections[vnode.index()]);
                }
            }
        }
        whole.iter().for_each(|vnode| sections[vnode.index()].extend_from_slice(&floors));
        (0..).map(Vnode).zip(sections).filter(|(_, section)| !section.is_empty())
    }

    pub fn load(&mut self, vnode: Vnode, fresh: bool, sections: &[Bytes]) -> Result<(), Malformed> {
        if fresh {
            self.loaded.remove(&vnode);
            if self.size(vnode) > 0 {
                self.retain(Epoch(u64::MAX), |other| other != vnode);
            }
        }
        for section in sections.iter().filter(|section| !section.is_empty()) {
            let mut rest = &section[..];
            while !rest.is_empty() {
                let item = Item::take(&mut rest).ok_or_else(|| Malformed("recent changes are cut short".into()))?;
                if let Item::Change(_, _, change) = item {
                    Changes::check(change)?;
                }
            }
            // A copy, so as not to hold on to the state's part of the section.
            self.loaded.entry(vnode).or_default().push(section.to_vec());
        }
        self.unmerged = true;
        Ok(())
    }

    /// Merges what was loaded of owned vnodes into the logs. It waits until they are used, to do so once for all.
    fn merge(&mut self) {
        if !std::mem::take(&mut self.unmerged) {
            return;
        }
        let mut runs = BTreeMap::<ViewId, BTreeMap<Epoch, Vec<u8>>>::new();
        for (vnode, sections) in self.loaded.extract_if(.., |vnode, _| self.owned.get(vnode.index()) == Some(&true)) {
            for mut section in sections.iter().map(Vec::as_slice) {
                while let Some(item) = Item::take(&mut section) {
                    match item {
                        Item::Floor(None, epoch) => self.floor = self.floor.max(epoch),
                        Item::Floor(Some(view), epoch) => {
                            let log = self.views.entry(view).or_default();
                            log.floor = log.floor.max(epoch);
                        }
                        Item::Change(view, epoch, change) => {
                            self.sizes[vnode.index()] += size_of::<Vnode>() + change.len();
                            put_entry(runs.entry(view).or_default().entry(epoch).or_default(), vnode, change);
                        }
                    }
                }
            }
        }
        for (view, mut runs) in runs {
            let log = self.views.entry(view).or_default();
            log.bytes += runs.values().map(Vec::len).sum::<usize>();
            log.epochs.drain(..).for_each(|(epoch, run)| runs.entry(epoch).or_default().extend_from_slice(&run));
            log.epochs.extend(runs.into_iter().map(|(epoch, run)| (epoch, run.into())));
        }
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
        self.views.retain(|_, log| {
            let spare = |epoch, bytes| epoch <= self.floor || (epoch <= before && bytes > self.view_budget);
            while let Some((epoch, run)) = log.epochs.pop_front_if(|(epoch, _)| spare(*epoch, log.bytes)) {
                entries(&run)
                    .for_each(|(vnode, change)| self.sizes[vnode.index()] -= size_of::<Vnode>() + change.len());
                (log.bytes, log.floor) = (log.bytes - run.len(), log.floor.max(epoch));
            }
            !log.epochs.is_empty() || log.floor > self.floor
        });
    }

    pub fn size(&self, vnode: Vnode) -> u64 {
        self.sizes.get(vnode.index()).map_or(0, |size| *size as u64)
    }

    pub fn footprint(&self) -> u64 {
        let logs = self.views.values().map(|log| log.bytes + log.epochs.capacity() * size_of::<(Epoch, Box<[u8]>)>());
        logs.chain(self.loaded.values().flatten().map(Vec::len)).sum::<usize>() as u64
    }
}

/// For each vnode, whether it is one of these.
fn flags(vnodes: &[Vnode]) -> Vec<bool> {
    let mut flags = vec![false; VNODES + 1];
    vnodes.iter().for_each(|vnode| flags[vnode.index()] = true);
    flags
}
