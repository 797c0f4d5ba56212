//! How recent changes follow their vnodes: through checkpoints, to preloaded vnodes, and back to an earlier epoch.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_protocol::{Epoch, VNODES, ViewId, Vnode};
use freshet_rows::{Changes, Malformed, varint};

use super::{History, VIEW_BYTES_MAX, entries, put_entry};

/// Loaded sections are trimmed whenever they have grown by a quarter, and by at least this much.
const UNTRIMMED_BYTES_MAX: usize = 8 << 20;

/// Up to this size, the last changes of a dropped view are saved for subscribers who have not had them yet.
const DROPPED_BYTES_MAX: usize = 256 << 10;

/// A section is a run of these, each as a view, an epoch and some bytes.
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

    fn all(mut section: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Item::take(&mut section))
    }
}

impl History {
    pub fn restart(&mut self, checkpoint: Epoch, keep: &[Vnode], owned: &[bool]) {
        let kept = flags(keep);
        self.reserved.clear();
        let is_undone = self.views.values().flat_map(|log| &log.archive).any(|archive| archive.upto > checkpoint);
        if is_undone || self.owned != owned || Vnode::all().any(|vnode| owned[vnode.index()] && !kept[vnode.index()]) {
            self.forget_archives();
        }
        self.loaded.retain(|vnode, _| kept[vnode.index()]);
        self.times.retain(|(epoch, _)| *epoch <= checkpoint);
        self.merge();
        let leaving = |vnode: &Vnode| self.owned.get(vnode.index()) == Some(&true) && !owned[vnode.index()];
        let preloads: Vec<_> = keep.iter().copied().filter(leaving).collect();
        for (vnode, section) in self.save(checkpoint, checkpoint, &preloads) {
            self.loaded.insert(vnode, vec![section]);
        }
        self.sizes.resize(VNODES + 1, 0);
        self.retain(checkpoint, |vnode| kept[vnode.index()] && owned[vnode.index()]);
        (self.owned, self.unmerged) = (owned.to_vec(), true);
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
                log.epochs.extend((!rest.is_empty()).then(|| (epoch, rest.into_boxed_slice().into())));
            }
        }
    }

    pub fn save(
        &mut self,
        after: Epoch,
        upto: Epoch,
        whole: &[Vnode],
    ) -> impl Iterator<Item = (Vnode, Vec<u8>)> + use<> {
        self.save_without(after, upto, whole, &|_| false)
    }

    /// As [`History::save`], but a dropped view with many changes is saved as a floor. A full store may have no room for them.
    pub fn save_without(
        &mut self,
        after: Epoch,
        upto: Epoch,
        whole: &[Vnode],
        is_dropped: &dyn Fn(ViewId) -> bool,
    ) -> impl Iterator<Item = (Vnode, Vec<u8>)> + use<> {
        self.merge();
        let is_here = |vnode: &Vnode| *vnode != Vnode::SHARED && self.owned[vnode.index()];
        let whole: Vec<_> = whole.iter().copied().filter(is_here).collect();
        let (is_whole, mut sections) = (flags(&whole), vec![Vec::new(); VNODES + 1]);
        let mut floors = Vec::new();
        Item::Floor(None, self.floor).write(&mut floors);
        let mut has_skipped = self.views.values().any(|log| log.skipped > after);
        for (view, log) in &self.views {
            if log.bytes > DROPPED_BYTES_MAX && is_dropped(*view) {
                Item::Floor(Some(*view), log.floor.max(log.newest)).write(&mut floors);
                has_skipped |= log.newest > after;
                continue;
            }
            if log.floor > self.floor {
                Item::Floor(Some(*view), log.floor).write(&mut floors);
            }
            for (epoch, run) in log.between(if whole.is_empty() { after } else { Epoch(0) }, upto) {
                for (vnode, change) in entries(run).filter(|(vnode, _)| *epoch > after || is_whole[vnode.index()]) {
                    Item::Change(*view, *epoch, change).write(&mut sections[vnode.index()]);
                }
            }
        }
        let with_floors = if has_skipped && after < upto { Vnode::all().filter(is_here).collect() } else { whole };
        with_floors.iter().for_each(|vnode| sections[vnode.index()].extend_from_slice(&floors));
        (0..).map(Vnode).zip(sections).filter(|(_, section)| !section.is_empty())
    }

    pub fn load(&mut self, vnode: Vnode, fresh: bool, sections: &[Bytes]) -> Result<(), Malformed> {
        if self.owned.get(vnode.index()) == Some(&true) {
            self.forget_archives();
        }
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
            self.untrimmed_bytes += section.len();
            if self.untrimmed_bytes > UNTRIMMED_BYTES_MAX.max(self.trimmed_bytes / 4) {
                self.trim_loaded();
            }
        }
        self.unmerged = true;
        Ok(())
    }

    /// Each former owner may have kept a view's whole budget. This raises the view's floor until all that is here of it
    /// fits, and takes what is below that out of the loaded sections.
    fn trim_loaded(&mut self) {
        let mut sizes = BTreeMap::<ViewId, BTreeMap<Epoch, usize>>::new();
        for item in self.loaded.values().flatten().flat_map(|section| Item::all(section)) {
            if let Item::Change(view, epoch, change) = item {
                *sizes.entry(view).or_default().entry(epoch).or_default() += size_of::<Vnode>() + change.len();
            }
        }
        for (view, mut sizes) in sizes {
            // The log's later epochs may yet be undone.
            let newest = *sizes.keys().next_back().expect("it has a change");
            for (epoch, run) in self.views.get(&view).into_iter().flat_map(|log| log.between(Epoch(0), newest)) {
                *sizes.entry(*epoch).or_default() += run.len();
            }
            let mut total = 0;
            let excess = sizes.into_iter().rev().find(|(_, bytes)| {
                total += bytes;
                total > VIEW_BYTES_MAX
            });
            if let Some((epoch, _)) = excess {
                let log = self.views.entry(view).or_default();
                log.floor = log.floor.max(epoch);
            }
        }
        let is_spare = |item: &Item| matches!(item, Item::Change(view, epoch, _) if self.views.get(view).is_some_and(|log| *epoch <= log.floor));
        for section in self.loaded.values_mut().flatten().filter(|section| Item::all(section).any(|it| is_spare(&it))) {
            let mut rest = Vec::new();
            Item::all(section).filter(|item| !is_spare(item)).for_each(|item| item.write(&mut rest));
            rest.shrink_to_fit();
            *section = rest;
        }
        (self.trimmed_bytes, self.untrimmed_bytes) = (self.loaded.values().flatten().map(Vec::len).sum(), 0);
    }

    /// Merges what was loaded of owned vnodes into the logs. It waits until they are used, to do so once for all.
    pub(super) fn merge(&mut self) {
        if !std::mem::take(&mut self.unmerged) {
            return;
        }
        let mut runs = BTreeMap::<ViewId, BTreeMap<Epoch, Vec<u8>>>::new();
        self.trimmed_bytes = 0;
        for (vnode, sections) in self.loaded.extract_if(.., |vnode, _| self.owned.get(vnode.index()) == Some(&true)) {
            for section in &sections {
                for item in Item::all(section) {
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
            log.epochs.extend(runs.into_iter().map(|(epoch, run)| (epoch, run.into_boxed_slice().into())));
            log.newest = log.epochs.back().map_or(Epoch(0), |(epoch, _)| *epoch);
        }
    }
}

/// For each vnode, whether it is one of these.
fn flags(vnodes: &[Vnode]) -> Vec<bool> {
    let mut flags = vec![false; VNODES + 1];
    vnodes.iter().for_each(|vnode| flags[vnode.index()] = true);
    flags
}
