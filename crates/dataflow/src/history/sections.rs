//! How recent changes follow their vnodes: through checkpoints, to preloaded vnodes, and back to an earlier epoch.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashMap;
use freshet_protocol::{Epoch, VNODES, ViewId, Vnode};
use freshet_rows::{Changes, Malformed, varint};

use super::{History, Log, VIEW_BYTES_MAX, entries, put_entry};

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
    fn epoch(&self) -> Epoch {
        let (Item::Floor(_, epoch) | Item::Change(_, epoch, _)) = *self;
        epoch
    }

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

/// Those of a vnode's sections that have not aged. They are well formed, and are copies, so as not to hold on to the state's.
pub struct CheckedSections {
    sections: Vec<Vec<u8>>,
    newest: Epoch,
    /// The highest that they state for all views.
    floor: Epoch,
}

impl CheckedSections {
    pub fn new(sections: &[Bytes]) -> Result<Self, Malformed> {
        let (mut newest, mut floor, mut unaged) = (Epoch(0), Epoch(0), Vec::new());
        for section in sections.iter().rev().filter(|section| !section.is_empty()) {
            let (mut rest, mut has_aged, later_floor) = (&section[..], true, floor);
            while !rest.is_empty() {
                let item = Item::take(&mut rest).ok_or_else(|| Malformed("recent changes are cut short".into()))?;
                match item {
                    Item::Change(_, _, change) => Changes::check(change)?,
                    Item::Floor(None, epoch) => floor = floor.max(epoch),
                    Item::Floor(Some(_), _) => {}
                }
                has_aged &= item.epoch() <= later_floor;
                newest = newest.max(item.epoch());
            }
            unaged.extend((!has_aged).then(|| section.to_vec()));
        }
        unaged.reverse();
        Ok(Self { sections: unaged, newest, floor })
    }
}

/// Some vnodes' sections, while they are copied out of the logs of one view after another.
pub struct Excerpt {
    after: Epoch,
    upto: Epoch,
    is_wanted: Vec<bool>,
    /// The views from this one on are still to be copied.
    next: Option<ViewId>,
    sections: Vec<Vec<u8>>,
    /// Each view's is the one that it had when it was copied.
    floors: Vec<u8>,
    needs_floors: bool,
}

impl Excerpt {
    pub fn finish(self) -> impl Iterator<Item = (Vnode, Vec<u8>)> {
        assert!(self.next.is_none(), "all views have been copied");
        (0..).map(Vnode).zip(self.sections).filter(|(_, section)| !section.is_empty())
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
        self.merge_after(checkpoint);
        let leaving = |vnode: &Vnode| self.owned.get(vnode.index()) == Some(&true) && !owned[vnode.index()];
        let preloads: Vec<_> = keep.iter().copied().filter(leaving).collect();
        for (vnode, section) in self.save(checkpoint, checkpoint, &preloads) {
            self.loaded.insert(vnode, vec![section]);
            self.loaded_upto = self.loaded_upto.max(checkpoint);
        }
        self.sizes.resize(VNODES + 1, 0);
        self.retain(checkpoint, |vnode| kept[vnode.index()] && owned[vnode.index()]);
        (self.owned, self.unmerged_upto) = (owned.to_vec(), Some(self.loaded_upto));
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

    pub(super) fn save(
        &mut self,
        after: Epoch,
        upto: Epoch,
        whole: &[Vnode],
    ) -> impl Iterator<Item = (Vnode, Vec<u8>)> + use<> {
        let (changes, mut whole) = self.begin_save(after, upto, whole, &|_| false);
        self.continue_save(&mut whole, &|_| false, u64::MAX);
        changes.finish().chain(whole.finish())
    }

    /// Gives the changes of all but the `whole` vnodes, and then what [`History::continue_save`] has to fill for those.
    ///
    /// A dropped view with many changes is saved as a floor. A full store may have no room for them.
    pub fn begin_save(
        &mut self,
        after: Epoch,
        upto: Epoch,
        whole: &[Vnode],
        is_dropped: &dyn Fn(ViewId) -> bool,
    ) -> (Excerpt, Excerpt) {
        self.merge_after(if whole.is_empty() { after } else { Epoch(0) });
        let is_whole = flags(whole);
        let excerpt = |after: Epoch, of_whole: bool| {
            let is_wanted =
                |vnode: &Vnode| is_whole[vnode.index()] == of_whole && self.owned.get(vnode.index()) == Some(&true);
            let wanted = Vec::from_iter(Vnode::all().filter(is_wanted));
            Excerpt {
                after,
                upto,
                is_wanted: flags(&wanted),
                next: (!wanted.is_empty() && (of_whole || after < upto)).then_some(ViewId(0)),
                sections: vec![Vec::new(); VNODES],
                floors: Vec::new(),
                needs_floors: of_whole,
            }
        };
        let mut changes = excerpt(after, false);
        self.continue_save(&mut changes, is_dropped, u64::MAX);
        (changes, excerpt(Epoch(0), true))
    }

    /// Copies further views, until it has read so many bytes. Returns whether all are done. Between two calls, changes may be
    /// recorded and forgotten.
    pub fn continue_save(&self, excerpt: &mut Excerpt, is_dropped: &dyn Fn(ViewId) -> bool, bytes: u64) -> bool {
        let Excerpt { after, upto, is_wanted, next, sections, floors, needs_floors } = excerpt;
        let (Some(first), mut read_bytes) = (next.take(), 0) else { return true };
        for (view, log) in self.views.range(first..) {
            if read_bytes > bytes {
                *next = Some(*view);
                return false;
            }
            *needs_floors |= log.skipped > *after;
            if log.bytes > DROPPED_BYTES_MAX && is_dropped(*view) {
                Item::Floor(Some(*view), log.floor.max(log.newest)).write(floors);
                *needs_floors |= log.newest > *after;
                continue;
            }
            if log.floor > self.floor {
                Item::Floor(Some(*view), log.floor).write(floors);
            }
            for (epoch, run) in log.between(*after, *upto) {
                read_bytes += run.len() as u64;
                for (vnode, change) in entries(run).filter(|(vnode, _)| is_wanted[vnode.index()]) {
                    Item::Change(*view, *epoch, change).write(&mut sections[vnode.index()]);
                }
            }
        }
        for (section, _) in sections.iter_mut().zip(is_wanted).filter(|(_, is_wanted)| **is_wanted) {
            if *needs_floors {
                section.extend_from_slice(floors);
            }
            // A chain may reach back for most of an hour. By this, whoever loads it passes over what has aged.
            if *needs_floors || !section.is_empty() && self.floor > Epoch(0) {
                Item::Floor(None, self.floor).write(section);
            }
        }
        true
    }

    pub fn load(&mut self, vnode: Vnode, fresh: bool, checked: CheckedSections) {
        if self.owned.get(vnode.index()) == Some(&true) {
            self.forget_archives();
        }
        if fresh {
            self.loaded.remove(&vnode);
            if self.size(vnode) > 0 {
                self.retain(Epoch(u64::MAX), |other| other != vnode);
            }
        }
        self.untrimmed_bytes += checked.sections.iter().map(Vec::len).sum::<usize>();
        if !checked.sections.is_empty() {
            let sections = self.loaded.entry(vnode).or_default();
            // A copy may follow its owner for ever, so it lets go of what has aged.
            let floor = self.floor.max(checked.floor);
            let has_aged = |section: &&Vec<u8>| Item::all(section).all(|item| item.epoch() <= floor);
            sections.drain(..sections.iter().take_while(has_aged).count());
            sections.extend(checked.sections);
        }
        if self.untrimmed_bytes > UNTRIMMED_BYTES_MAX.max(self.trimmed_bytes / 4) {
            self.trim_loaded();
            (self.trimmed_bytes, self.untrimmed_bytes) = (self.loaded_sections(false).map(Vec::len).sum(), 0);
        }
        self.loaded_upto = self.loaded_upto.max(checked.newest);
        self.unmerged_upto = Some(self.loaded_upto);
    }

    /// Whether some view's loaded sections and its log together are over its budget.
    fn has_loaded_too_much(&self) -> bool {
        let largest_log = self.views.values().map(|log| log.bytes).max().unwrap_or(0);
        if largest_log + self.loaded_sections(false).map(Vec::len).sum::<usize>() <= VIEW_BYTES_MAX {
            return false;
        }
        let mut sizes: HashMap<ViewId, usize> = self.views.iter().map(|(view, log)| (*view, log.bytes)).collect();
        for item in self.loaded_sections(false).flat_map(|section| Item::all(section)) {
            if let Item::Change(view, _, change) = item {
                *sizes.entry(view).or_default() += size_of::<Vnode>() + change.len();
            }
        }
        sizes.values().any(|size| *size > VIEW_BYTES_MAX)
    }

    /// Each former owner may have kept a view's whole budget. This raises the view's floor until all that is here of it
    /// fits, and takes what is below that out of the loaded sections.
    fn trim_loaded(&mut self) {
        if !self.has_loaded_too_much() {
            return;
        }
        let mut sizes = BTreeMap::<ViewId, BTreeMap<Epoch, usize>>::new();
        for item in self.loaded_sections(false).flat_map(|section| Item::all(section)) {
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
    }

    /// Makes the logs complete from after this epoch. Gateways that are up to date ask for nothing that was loaded, so a
    /// recovery need not wait for the merge.
    pub(super) fn merge_after(&mut self, after: Epoch) {
        if self.unmerged_upto > Some(after) {
            self.merge();
        }
    }

    /// Merges what was loaded of owned vnodes into the logs.
    pub(super) fn merge(&mut self) {
        if self.unmerged_upto.take().is_none() {
            return;
        }
        // First by view alone, and then each view's by epoch, so that both passes stay within the processor's cache.
        let mut by_view = HashMap::<ViewId, (Vec<Epoch>, Vec<u8>)>::default();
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
                        Item::Change(_, epoch, _) if epoch <= self.floor => {}
                        Item::Change(view, epoch, change) => {
                            self.sizes[vnode.index()] += size_of::<Vnode>() + change.len();
                            let (epochs, run) = by_view.entry(view).or_default();
                            epochs.push(epoch);
                            put_entry(run, vnode, change);
                        }
                    }
                }
            }
        }
        for (view, (epochs, run)) in by_view {
            self.views.entry(view).or_default().absorb(epochs, &run);
        }
    }
}

impl Log {
    /// Adds a run's changes, each to its own one of these epochs.
    fn absorb(&mut self, epochs: Vec<Epoch>, run: &[u8]) {
        let mut changes = Vec::from_iter(epochs.into_iter().zip(entries(run)));
        changes.sort_by_key(|(epoch, _)| *epoch);
        let (mut own, mut joined) = (std::mem::take(&mut self.epochs), Vec::new());
        for changes in changes.chunk_by(|a, b| a.0 == b.0) {
            let epoch = changes[0].0;
            self.epochs.extend(own.drain(..own.partition_point(|(of, _)| *of < epoch)));
            joined.clear();
            changes.iter().for_each(|(_, (vnode, change))| put_entry(&mut joined, *vnode, change));
            while let Some((_, run)) = own.pop_front_if(|(of, _)| *of == epoch) {
                joined.extend_from_slice(&run);
            }
            self.epochs.push_back((epoch, Bytes::copy_from_slice(&joined)));
        }
        self.epochs.append(&mut own);
        self.bytes += run.len();
        self.newest = self.epochs.back().map_or(Epoch(0), |(epoch, _)| *epoch);
    }
}

/// For each vnode, whether it is one of these.
fn flags(vnodes: &[Vnode]) -> Vec<bool> {
    let mut flags = vec![false; VNODES + 1];
    vnodes.iter().for_each(|vnode| flags[vnode.index()] = true);
    flags
}
