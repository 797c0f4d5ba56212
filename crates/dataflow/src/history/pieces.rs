//! Records an epoch of several steps, whose changes may be more than fit in memory.

use std::collections::BTreeMap;

use freshet_protocol::{Epoch, ViewId, Vnode};
use freshet_rows::Changes;

use super::archive::Archive;
use super::{History, VIEW_BYTES_MAX, entries};

/// Takes an epoch's net changes vnode by vnode.
pub struct Recorder<'a> {
    history: &'a mut History,
    epoch: Epoch,
    /// The size of each view's changes so far, or `None` once they have been given up.
    bytes: BTreeMap<ViewId, Option<usize>>,
    /// How much of all that has stayed in memory.
    held_bytes: usize,
}

impl History {
    /// Forgets what the first step of an epoch has recorded, before it was known that there would be more.
    pub fn take_back(&mut self, epoch: Epoch) {
        for log in self.views.values_mut().filter(|log| log.newest >= epoch) {
            let [from, to] = [epoch, epoch.next()].map(|end| log.epochs.partition_point(|(of, _)| *of < end));
            for (_, run) in log.epochs.drain(from..to) {
                log.bytes -= run.len();
                uncount(&mut self.sizes, &run);
            }
        }
    }

    /// Later epochs may have recorded changes already.
    pub fn record_in_pieces(&mut self, epoch: Epoch) -> Recorder<'_> {
        self.merge();
        Recorder { history: self, epoch, bytes: BTreeMap::new(), held_bytes: 0 }
    }
}

fn uncount(sizes: &mut [usize], run: &[u8]) {
    for (vnode, change) in entries(run) {
        sizes[vnode.index()] -= size_of::<Vnode>() + change.len();
    }
}

impl Recorder<'_> {
    pub fn wants(&self, view: ViewId) -> bool {
        self.bytes.get(&view) != Some(&None)
    }

    pub fn add(&mut self, view: ViewId, vnode: Vnode, changes: &Changes) {
        if changes.is_empty() {
            return;
        }
        self.history.record(view, self.epoch, &Vec::from_iter(changes.iter().map(|(row, count)| (vnode, row, count))));
        let bytes = self.bytes.entry(view).or_default().get_or_insert(0);
        *bytes += changes.as_bytes().len();
        self.held_bytes += changes.as_bytes().len();
        let (bytes, room) = (*bytes, self.history.bytes_max.unwrap_or(usize::MAX).min(VIEW_BYTES_MAX));
        if self.held_bytes > room && bytes > room / self.bytes.len() {
            self.move_to_disk(view);
        }
    }

    /// Moves a view's log up to this epoch into its archive. The changes are then in no checkpoint. If the disk does not take
    /// them they are given up, and subscribers get a snapshot.
    fn move_to_disk(&mut self, view: ViewId) {
        let History { views, sizes, disk, .. } = &mut *self.history;
        let log = views.get_mut(&view).expect("it has just recorded changes");
        let disk = disk.as_deref().filter(|disk| !disk.is_disk_full());
        let archive = log.archive.take().filter(|archive| archive.reaches(log.floor));
        // A floor at this epoch without an archive is from an earlier attempt at the epoch.
        let mut archive = archive.or((log.floor < self.epoch).then(|| Archive::after(log.floor)));
        while let Some((epoch, run)) = log.epochs.pop_front_if(|(epoch, _)| *epoch <= self.epoch) {
            log.bytes -= run.len();
            uncount(sizes, &run);
            if epoch > log.floor || epoch == self.epoch {
                archive = archive.zip(disk).and_then(|(archive, disk)| archive.with(disk, epoch, &run));
            }
        }
        if archive.is_none() {
            self.bytes.insert(view, None);
        }
        (log.archive, log.floor, log.skipped) = (archive, log.floor.max(self.epoch), log.skipped.max(self.epoch));
    }

    /// Joins each view's pieces, as far as they are in memory.
    pub fn finish(self) {
        for view in self.bytes.keys() {
            let epochs = &mut self.history.views.get_mut(view).expect("it has recorded changes").epochs;
            let [from, to] = [self.epoch, self.epoch.next()].map(|end| epochs.partition_point(|(of, _)| *of < end));
            if to - from > 1 {
                let run = Vec::from_iter(epochs.drain(from..to).map(|(_, run)| run)).concat();
                epochs.insert(from, (self.epoch, run.into()));
            }
        }
    }
}
