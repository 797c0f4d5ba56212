//! The recent net changes of each view, from which any gateway can resume a subscription.
//!
//! They belong to their vnodes, and are saved, moved and undone with them. But they are only ever appended and read by
//! epoch, so they are a log of their own and not a journaled table.
//!
//! A *floor* is an epoch after which nothing is missing. There is one for all views, raised by age, and one for each
//! view that has overrun its budget. A whole section carries them, so the next owner is as honest as the last. Any other that
//! has changes carries the first.

mod archive;
mod pieces;
mod sections;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use freshet_protocol::runs::RunReader;
use freshet_protocol::{Epoch, Timestamp, ViewId, ViewSet, Vnode, results};
use freshet_rows::varint;

use self::archive::{Archive, Piece};
pub use self::sections::{CheckedSections, Excerpt};
use crate::bag::Change;

/// The interface promises 60 s. The rest is for a subscriber who reconnects just in time.
const AGE_MAX: Duration = Duration::from_secs(65);
/// However short memory is, changes stay this long, so that a gateway that is a little behind needs no snapshot.
const AGE_MIN: Duration = Duration::from_secs(1);
/// For one view. Its changes may all be in one vnode, so each lane may keep this much. Past it the oldest epochs go early,
/// though none that is not yet in a checkpoint.
const VIEW_BYTES_MAX: usize = 64 << 20;
/// The archives may take one in so many of the bytes of [`History::spill_beyond`], beyond them, to know where their pieces are.
const ARCHIVES_SHARE: usize = 4;
/// A gateway asks again every second for as long as it needs an epoch's changes.
const RESERVATION: Duration = Duration::from_secs(10);
const PREFETCH_BYTES: usize = 1024;

#[derive(Default)]
pub struct History {
    views: BTreeMap<ViewId, Log>,
    /// The runs that gateways have yet to read for messages which they have begun. They stay
    /// although their logs move on, but do not follow their vnodes.
    reserved: BTreeMap<(ViewId, Epoch), Reservation>,
    floor: Epoch,
    /// Of the epochs that began here and are above the floor. These times advance like the epochs' own, but never jump.
    times: VecDeque<(Epoch, Timestamp)>,
    /// The epoch that began last, and its own time.
    newest: Option<(Epoch, Timestamp)>,
    /// Sections that were loaded and not yet merged into the logs. Those of preloaded vnodes stay here.
    loaded: BTreeMap<Vnode, Vec<Vec<u8>>>,
    /// As [`freshet_protocol::engine::Engine::note_copies`]. Their sections count against no budget.
    pub copies: BTreeSet<Vnode>,
    /// The size of those sections when they were last trimmed, and the bytes that have been loaded since.
    trimmed_bytes: usize,
    untrimmed_bytes: usize,
    /// The newest epoch that those sections mention, if any may be of an owned vnode.
    unmerged_upto: Option<Epoch>,
    /// The same for all that were ever loaded, or were kept of a vnode that left.
    loaded_upto: Epoch,
    owned: Vec<bool>,
    /// How many bytes of the logs are of each vnode.
    sizes: Vec<usize>,
    /// For all views together. Past it the views with the most lose their oldest epochs, down to [`AGE_MIN`].
    pub bytes_max: Option<usize>,
    /// Where those epochs go.
    disk: Option<Arc<dyn RunReader>>,
    /// It does not shrink with the engine's share of the memory, since the less stays there, the more pieces there are.
    archives_bytes_max: usize,
}

struct Reservation {
    pieces: Vec<Piece>,
    runs: Vec<Bytes>,
    asked: Timestamp,
}

#[derive(Default)]
struct Log {
    /// Ascending. Each is a run of changes, each after its vnode.
    epochs: VecDeque<(Epoch, Bytes)>,
    /// None of them is later. Most questions are about the last epoch, and this answers them without a cache miss.
    newest: Epoch,
    bytes: usize,
    floor: Epoch,
    /// The newest epoch that was too large to record. A checkpoint that may hold it must have the floor in every vnode.
    skipped: Epoch,
    /// It is of use only while it reaches the floor.
    archive: Option<Archive>,
}

/// Some of one view's changes in one epoch, as a log holds them.
#[derive(Clone, Copy)]
pub struct Logged<'a> {
    pub epoch: Epoch,
    pub view: ViewId,
    run: Run<'a>,
}

#[derive(Clone, Copy)]
enum Run<'a> {
    Held(&'a [u8]),
    /// A piece's changes from this byte on.
    Archived(&'a Piece, usize),
}

impl<'a> Logged<'a> {
    fn held(view: ViewId, epoch: Epoch, run: &'a [u8]) -> Self {
        Logged { epoch, view, run: Run::Held(run) }
    }

    fn archived(view: ViewId, piece: &'a Piece) -> Self {
        Logged { epoch: piece.epoch, view, run: Run::Archived(piece, 0) }
    }

    /// Its size in the log, which is a little more than it takes in a reply.
    pub fn bytes(&self) -> usize {
        match self.run {
            Run::Held(run) => run.len(),
            Run::Archived(piece, from) => piece.len - from,
        }
    }

    /// The changes that begin in a range of its bytes, or a few more. The range must start where a change begins.
    pub fn part(self, from: usize, bytes: usize) -> Logged<'a> {
        let (rest, mut len) = match self.run {
            Run::Held(run) => (&run[from..], 0),
            Run::Archived(piece, start) => return Logged { run: Run::Archived(piece, start + from), ..self },
        };
        for (_, change) in entries(rest) {
            if len >= bytes {
                break;
            }
            len += size_of::<Vnode>() + change.len();
        }
        Logged { run: Run::Held(&rest[..len]), ..self }
    }

    /// Copies changes for a reply, all into one allocation. `None` if the disk has lost some.
    pub fn copy_all(logged: &[Logged]) -> Option<Vec<results::Change>> {
        let mut rows = BytesMut::with_capacity(logged.iter().map(Logged::bytes).sum());
        let copy = |&Logged { epoch, view, run }: &Logged| {
            let mut append = |run: &[u8]| entries(run).for_each(|(_, change)| rows.extend_from_slice(change));
            match run {
                Run::Held(run) => append(run),
                Run::Archived(piece, from) => append(&piece.read()?[from..]),
            }
            Some(results::Change { epoch, view, rows: rows.split().freeze() })
        };
        logged.iter().map(copy).collect()
    }
}

fn put_entry(run: &mut Vec<u8>, vnode: Vnode, change: &[u8]) {
    run.extend_from_slice(&vnode.0.to_le_bytes());
    run.extend_from_slice(change);
}

/// Each change of a run, as [`freshet_rows::Changes`] has it.
fn entries(mut run: &[u8]) -> impl Iterator<Item = (Vnode, &[u8])> {
    std::iter::from_fn(move || {
        let (vnode, change) = run.split_first_chunk()?;
        // Where a change begins is known only once the last has been read, so the processor does not read ahead.
        freshet_state::prefetch(run.as_ptr().wrapping_add(PREFETCH_BYTES));
        run = change;
        varint::take_bytes(&mut run)?;
        varint::take(&mut run)?;
        Some((Vnode(u16::from_le_bytes(*vnode)), &change[..change.len() - run.len()]))
    })
}

impl Log {
    /// The archive, if it has all changes from after this epoch up to the floor.
    fn archive_after(&self, after: Epoch) -> Option<&Archive> {
        self.archive.as_ref().filter(|archive| archive.floor <= after && archive.reaches(self.floor))
    }

    fn between(&self, after: Epoch, upto: Epoch) -> impl Iterator<Item = &(Epoch, Bytes)> {
        let newer = self.epochs.iter().rev().take_while(|(epoch, _)| *epoch > after).count();
        self.epochs.range(self.epochs.len() - newer..).take_while(move |(epoch, _)| *epoch <= upto)
    }
}

impl History {
    /// From now on, changes that would take it past so many bytes go to the disk.
    pub fn spill_beyond(&mut self, bytes: usize, disk: Arc<dyn RunReader>) {
        (self.bytes_max, self.archives_bytes_max, self.disk) = (Some(bytes), bytes / ARCHIVES_SHARE, Some(disk));
    }

    pub fn note_time(&mut self, epoch: Epoch, time: Timestamp) {
        let previous = self.newest.replace((epoch, time));
        let aging =
            previous.map_or(Duration::ZERO, |(last, then)| time.aging_since(then, epoch.0.saturating_sub(last.0)));
        self.times.push_back((epoch, self.now() + aging));
    }

    fn now(&self) -> Timestamp {
        self.times.back().map_or(Timestamp(0), |(_, time)| *time)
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
            let later = log.epochs.iter().rev().take_while(|(of, _)| *of > epoch).count();
            (log.newest, log.bytes) = (if later > 0 { log.newest } else { epoch }, log.bytes + run.len());
            log.epochs.insert(log.epochs.len() - later, (epoch, run.into_boxed_slice().into()));
        }
    }

    /// As [`History::record`], unless the changes are more than anybody could resume from. Readers then get a snapshot.
    pub fn record_unless_too_large(&mut self, view: ViewId, epoch: Epoch, changes: &[Change]) {
        if changes.iter().map(|(_, row, _)| row.len()).sum::<usize>() <= VIEW_BYTES_MAX {
            return self.record(view, epoch, changes);
        }
        let log = self.views.entry(view).or_default();
        (log.floor, log.skipped) = (log.floor.max(epoch), log.skipped.max(epoch));
    }

    /// The views' changes in `after + 1 ..= upto`, or `None` if some may be missing. Within a generation, the same
    /// finished epochs always give the same bytes in the same order.
    pub fn changes(&mut self, views: &ViewSet, after: Epoch, upto: Epoch) -> Option<Vec<Logged<'_>>> {
        self.merge_after(after);
        let is_asked =
            |&&(view, epoch): &&(ViewId, Epoch)| (after.next(), upto) == (epoch, epoch) && views.iter().eq([view]);
        if let Some((&(view, epoch), Reservation { pieces, runs, .. })) =
            self.reserved.iter().find(|(key, _)| is_asked(key))
        {
            let archived = pieces.iter().map(|piece| Logged::archived(view, piece));
            return Some(archived.chain(runs.iter().map(|run| Logged::held(view, epoch, run))).collect());
        }
        let mut logged = Vec::new();
        let news = self.views.iter().filter(|(_, log)| log.newest.max(log.floor) > after);
        for (&view, log) in news.filter(|(view, _)| views.contains(**view)) {
            if after < log.floor {
                logged
                    .extend(log.archive_after(after)?.between(after, upto).map(|piece| Logged::archived(view, piece)));
            }
            logged.extend(log.between(after.max(log.floor), upto).map(|(epoch, run)| Logged::held(view, *epoch, run)));
        }
        (after >= self.floor).then_some(logged)
    }

    /// Has a view's changes in a finished epoch stay for a while. False if they are gone, or too many others stay so.
    pub fn keep(&mut self, view: ViewId, epoch: Epoch) -> bool {
        let (after, now) = (Epoch(epoch.0.saturating_sub(1)), self.now());
        if let Some(reservation) = self.reserved.get_mut(&(view, epoch)) {
            reservation.asked = now;
            return !reservation.pieces.iter().any(Piece::is_spoiled);
        }
        if self.changes(&[view].into_iter().collect(), after, epoch).is_none() || self.overdue_bytes() > VIEW_BYTES_MAX
        {
            return false;
        }
        let mut reservation = Reservation { pieces: Vec::new(), runs: Vec::new(), asked: now };
        if let Some(log) = self.views.get(&view) {
            reservation
                .pieces
                .extend(log.archive_after(after).into_iter().flat_map(|it| it.between(after, epoch)).cloned());
            reservation.runs.extend(log.between(after.max(log.floor), epoch).map(|(_, run)| run.clone()));
        }
        self.reserved.insert((view, epoch), reservation);
        true
    }

    /// The size of the reserved runs that have left their logs.
    fn overdue_bytes(&self) -> usize {
        let runs = self.reserved.values().flat_map(|reservation| &reservation.runs);
        runs.filter(|run| run.is_unique()).map(Bytes::len).sum()
    }

    /// Forgets everything. It is for a lane that nobody saves or resumes from.
    pub fn clear(&mut self) {
        self.views.clear();
        self.times.clear();
    }

    /// Later epochs may yet be saved, so they stay whatever their age or size.
    pub fn forget(&mut self, before: Epoch) {
        self.merge();
        let now = self.now();
        self.reserved.retain(|_, reservation| now.since(reservation.asked) <= RESERVATION);
        while let Some((epoch, _)) =
            self.times.pop_front_if(|(epoch, time)| *epoch <= before && now.since(*time) > AGE_MAX)
        {
            self.floor = self.floor.max(epoch);
        }
        let fair_share = self.fair_share();
        let aged = self.times.iter().take_while(|(_, time)| now.since(*time) > AGE_MIN).last().map(|(epoch, _)| *epoch);
        let disk = self.disk.clone().filter(|disk| !disk.is_disk_full());
        let has_room = self.archives_footprint() < self.archives_bytes_max;
        self.views.retain(|_, log| {
            let mut archive = log.archive.take().filter(|archive| archive.reaches(log.floor) && disk.is_some());
            while let Some(&(epoch, _)) = log.epochs.front() {
                let is_over =
                    epoch <= log.floor || log.bytes > VIEW_BYTES_MAX || (log.bytes > fair_share && Some(epoch) <= aged);
                if epoch > self.floor && !(epoch <= before && is_over) {
                    break;
                }
                let is_promised = epoch > log.floor.max(self.floor) && log.bytes <= VIEW_BYTES_MAX;
                let disk = disk.as_deref().filter(|_| is_promised && has_room);
                archive = archive.or_else(|| Some(Archive::after(log.floor)));
                // An epoch may have several runs. They leave together.
                while let Some((_, run)) = log.epochs.pop_front_if(|(of, _)| *of == epoch) {
                    entries(&run)
                        .for_each(|(vnode, change)| self.sizes[vnode.index()] -= size_of::<Vnode>() + change.len());
                    log.bytes -= run.len();
                    archive = archive.zip(disk).and_then(|(archive, disk)| archive.with(disk, epoch, &run));
                }
                log.floor = log.floor.max(epoch);
            }
            log.archive =
                archive.and_then(|archive| archive.trimmed(self.floor, VIEW_BYTES_MAX.saturating_sub(log.bytes)));
            !log.epochs.is_empty() || log.floor > self.floor
        });
    }

    fn forget_archives(&mut self) {
        self.views.values_mut().for_each(|log| log.archive = None);
    }

    fn archives_footprint(&self) -> usize {
        self.views.values().flat_map(|log| &log.archive).map(Archive::footprint).sum()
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
        let unmerged = self.loaded.get(&vnode).filter(|_| self.owned.get(vnode.index()) == Some(&true));
        let loaded: usize = unmerged.into_iter().flatten().map(Vec::len).sum();
        (self.sizes.get(vnode.index()).unwrap_or(&0) + loaded) as u64
    }

    /// The bytes of each view's recent changes.
    pub fn footprints(&self) -> impl Iterator<Item = (ViewId, u64)> {
        self.views.iter().map(|(view, log)| (*view, log.bytes as u64))
    }

    /// Those of the copies, or else all the others.
    fn loaded_sections(&self, of_copies: bool) -> impl Iterator<Item = &Vec<u8>> {
        let is_copy = |vnode: &Vnode| self.copies.contains(vnode) && self.owned.get(vnode.index()) != Some(&true);
        self.loaded.iter().filter(move |(vnode, _)| is_copy(vnode) == of_copies).flat_map(|(_, sections)| sections)
    }

    pub fn copy_bytes(&self) -> u64 {
        self.loaded_sections(true).map(Vec::len).sum::<usize>() as u64
    }

    /// Without the copies.
    pub fn footprint(&self) -> u64 {
        let logs = self.views.values().map(|log| log.bytes + log.epochs.capacity() * size_of::<(Epoch, Bytes)>());
        logs.chain(self.loaded_sections(false).map(Vec::len))
            .chain([self.overdue_bytes(), self.archives_footprint()])
            .sum::<usize>() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use freshet_protocol::Extent;
    use freshet_protocol::runs::{RunError, Stashed};
    use freshet_rows::Changes;

    use super::*;

    /// Whether it has spoiled all that it holds.
    #[derive(Clone, Default)]
    struct Disk(Arc<AtomicBool>);

    struct OnDisk(Disk, Vec<u8>);

    impl RunReader for Disk {
        fn read(&self, _: &[Extent], _: &mut dyn FnMut(usize, &[u8]) -> bool) -> Result<(), RunError> {
            unreachable!("there are no sorted runs")
        }

        fn stash(&self, bytes: &[u8]) -> Option<Arc<dyn Stashed>> {
            Some(Arc::new(OnDisk(self.clone(), bytes.to_vec())))
        }
    }

    impl Stashed for OnDisk {
        fn read(&self) -> Option<Vec<u8>> {
            Some(if self.0.0.load(Relaxed) { vec![0; self.1.len()] } else { self.1.clone() })
        }
    }

    /// The owner of all vnodes, with 4 MiB of memory. In each of so many seconds it has recorded eight rows of 250 kB, in two runs.
    fn small_worker(disk: &Disk, seconds: u64) -> History {
        let mut history = History::default();
        history.spill_beyond(4 << 20, Arc::new(disk.clone()));
        history.restart(Epoch(0), &[], &[true; freshet_protocol::VNODES + 1]);
        for second in 1..=seconds {
            let row = vec![second as u8; 250_000];
            history.note_time(Epoch(second), Timestamp(0) + Duration::from_secs(second));
            for vnodes in [0..7, 7..8] {
                history.record(ViewId(1), Epoch(second), &Vec::from_iter(vnodes.map(|n| (Vnode(n), &row[..], 1))));
            }
            history.forget(Epoch(second));
            assert!(history.footprint() < 5 << 20);
        }
        history
    }

    /// The first byte of each row that has changed after an epoch.
    fn rows_after(history: &mut History, after: u64) -> Option<Vec<u8>> {
        let logged = history.changes(&ViewSet::from_iter([ViewId(1)]), Epoch(after), Epoch(100))?;
        Some(Logged::copy_all(&logged)?.iter().flat_map(|it| Changes::read(&it.rows)).map(|(row, _)| row[0]).collect())
    }

    #[test]
    fn small_worker_shortens_resuming() {
        let mut history = small_worker(&Disk::default(), 40);
        assert_eq!(rows_after(&mut history, 7), Some((8..=40).flat_map(|second| [second; 8]).collect()));
        assert_eq!(rows_after(&mut history, 6), None);
    }

    #[test]
    fn a_spoiled_archive_is_not_offered_again() {
        let disk = Disk::default();
        let mut history = small_worker(&disk, 10);
        assert!(history.keep(ViewId(1), Epoch(3)));
        disk.0.store(true, Relaxed);
        assert_eq!(rows_after(&mut history, 0), None);
        assert!(!history.keep(ViewId(1), Epoch(3)) && !history.keep(ViewId(1), Epoch(4)));
    }

    #[test]
    fn archived_changes_are_gone_once_the_vnodes_are_others() {
        let (disk, all) = (Disk::default(), Vec::from_iter(Vnode::all()));
        let (mut history, mut owned) = (small_worker(&disk, 10), [true; freshet_protocol::VNODES + 1]);
        history.restart(Epoch(9), &all, &owned);
        assert_eq!(rows_after(&mut history, 0).unwrap().len(), 9 * 8);
        owned[0] = false;
        history.restart(Epoch(9), &all, &owned);
        assert_eq!(rows_after(&mut history, 0), None);
        assert_eq!(rows_after(&mut history, 8), Some(vec![9; 7]));
    }

    #[test]
    fn a_vnode_that_leaves_and_returns_at_one_checkpoint_has_its_changes() {
        let (mut history, mut owned) = (History::default(), [true; freshet_protocol::VNODES + 1]);
        history.restart(Epoch(0), &[], &owned);
        history.record(ViewId(1), Epoch(2), &[(Vnode(7), &[5][..], 1)]);
        for is_owned in [false, true] {
            owned[7] = is_owned;
            history.restart(Epoch(3), &Vec::from_iter(Vnode::all()), &owned);
        }
        assert_eq!(rows_after(&mut history, 1), Some(vec![5]));
    }

    #[test]
    fn a_leader_whose_clock_is_ahead_does_not_shorten_the_time_for_resuming() {
        let (mut history, views) = (History::default(), ViewSet::from_iter([ViewId(1)]));
        history.restart(Epoch(0), &[], &[true; freshet_protocol::VNODES + 1]);
        for second in 1..=70 {
            let ahead = Duration::from_secs(if second > 10 { 3600 } else { 0 });
            history.note_time(Epoch(second), Timestamp(0) + Duration::from_secs(second) + ahead);
            history.record(ViewId(1), Epoch(second), &[(Vnode(7), &[1][..], 1)]);
            history.forget(Epoch(second));
            let can_resume = history.changes(&views, Epoch(0), Epoch(second)).is_some();
            assert_eq!(can_resume, second <= 65, "after {second} s");
        }
    }

    /// The owner of only one vnode, which has recorded a mebibyte in each of so many epochs.
    fn owner_of(vnode: Vnode, epochs: u64) -> History {
        let (mut owner, row) = (History::default(), vec![0; (1 << 20) - 8]);
        let owned: Vec<_> = (0..=freshet_protocol::VNODES).map(|index| index == vnode.index()).collect();
        owner.restart(Epoch(0), &[], &owned);
        for epoch in (1..=epochs).map(Epoch) {
            owner.record(ViewId(1), epoch, &[(vnode, &row[..], 1)]);
            owner.forget(epoch);
        }
        owner
    }

    #[test]
    fn resume_budget_is_divided() {
        let (mut owner, views) = (owner_of(Vnode(7), 70), ViewSet::from_iter([ViewId(1)]));
        assert_eq!(owner.changes(&views, Epoch(6), Epoch(70)).unwrap().len(), 64);
        assert!(owner.changes(&views, Epoch(5), Epoch(70)).is_none());
    }

    #[test]
    fn reserved_changes_outlast_their_log_for_a_while() {
        let (mut history, view, row) = (owner_of(Vnode(7), 1), ViewId(1), vec![0; 1 << 20]);
        let views = ViewSet::from_iter([view]);
        history.bytes_max = Some(0);
        for second in 2..=20 {
            assert!(second > 6 || history.keep(view, Epoch(1)));
            history.note_time(Epoch(second), Timestamp(0) + Duration::from_secs(second));
            history.record(view, Epoch(second), &[(Vnode(7), &row[..], 1)]);
            history.forget(Epoch(second));
            let runs = history.changes(&views, Epoch(0), Epoch(1)).map(|runs| runs.len());
            assert_eq!(runs, (second <= 15).then_some(1), "after {second} s");
            assert_eq!(history.changes(&views, Epoch(0), Epoch(2)).is_some(), second < 4, "after {second} s");
        }
        assert!(!history.keep(view, Epoch(1)));
    }

    #[test]
    fn a_successor_trims_what_it_loads_and_keeps_what_is_promised() {
        let (mut successor, views) = (History::default(), ViewSet::from_iter([ViewId(1)]));
        successor.restart(Epoch(40), &[], &[true; freshet_protocol::VNODES + 1]);
        for vnode in (1..=4).map(Vnode) {
            let (_, section) = owner_of(vnode, 40).save(Epoch(40), Epoch(40), &[vnode]).next().unwrap();
            successor.load(vnode, true, CheckedSections::new(&[section.into()]).unwrap());
            assert!(successor.footprint() <= 65 << 20);
        }
        let kept = successor.changes(&views, Epoch(24), Epoch(40)).unwrap();
        assert_eq!(Logged::copy_all(&kept).unwrap().iter().flat_map(|it| Changes::read(&it.rows)).count(), 64);
        assert!(successor.changes(&views, Epoch(23), Epoch(40)).is_none());
    }

    #[test]
    fn checkpoint_fills_store_with_changes_of_a_dropped_view() {
        let (view, vnode, row) = (ViewId(1), Vnode(7), vec![0; 1 << 20]);
        let [mut first, mut next] = [(); 2].map(|()| History::default());
        first.restart(Epoch(0), &[], &[true; freshet_protocol::VNODES + 1]);
        next.restart(Epoch(2), &[], &[true; freshet_protocol::VNODES + 1]);
        first.record(view, Epoch(1), &[(vnode, &row[..], 1)]);
        let (_, section) =
            first.begin_save(Epoch(0), Epoch(2), &[], &|_| true).0.finish().find(|it| it.0 == vnode).unwrap();
        assert!(section.len() < 100);
        next.load(vnode, true, CheckedSections::new(&[section.into()]).unwrap());
        assert!(next.changes(&ViewSet::from_iter([view]), Epoch(0), Epoch(2)).is_none());
    }

    #[test]
    fn a_joiner_keeps_only_the_changes_of_a_chain_that_have_not_aged() {
        let (view, vnode, row, all) = (ViewId(1), Vnode(7), [0; 1000], [true; freshet_protocol::VNODES + 1]);
        let [mut owner, mut at_once, mut following] = [(); 3].map(|()| History::default());
        owner.restart(Epoch(0), &[], &all);
        let mut chain = Vec::<Bytes>::new();
        for second in 1..=1000 {
            owner.note_time(Epoch(second), Timestamp(0) + Duration::from_secs(second));
            owner.record(view, Epoch(second), &[(vnode, &row[..], 1)]);
            chain.extend(owner.save(Epoch(second - 1), Epoch(second), &[]).map(|(_, section)| section.into()));
            owner.forget(Epoch(second));
            following.load(vnode, false, CheckedSections::new(&chain[chain.len() - 1..]).unwrap());
        }
        at_once.load(vnode, true, CheckedSections::new(&chain).unwrap());
        for mut joiner in [at_once, following] {
            assert!(joiner.footprint() < 70_000, "{} bytes", joiner.footprint());
            joiner.restart(Epoch(1000), &[vnode], &all);
            let views = ViewSet::from_iter([view]);
            assert_eq!(joiner.changes(&views, Epoch(935), Epoch(1000)).unwrap().len(), 65);
            assert!(joiner.changes(&views, Epoch(900), Epoch(1000)).is_none());
        }
    }

    #[test]
    fn a_whole_section_admits_what_was_forgotten_between_its_portions() {
        let (views, vnode) = ([ViewId(1), ViewId(2)], Vnode(7));
        let [mut first, mut next] = [(); 2].map(|()| History::default());
        first.restart(Epoch(0), &[], &[true; freshet_protocol::VNODES + 1]);
        next.restart(Epoch(60), &[], &[true; freshet_protocol::VNODES + 1]);
        let run = |history: &mut History, seconds: std::ops::RangeInclusive<u64>| {
            for second in seconds {
                history.note_time(Epoch(second), Timestamp(0) + Duration::from_secs(second));
                views.iter().for_each(|view| history.record(*view, Epoch(second), &[(vnode, &[1][..], 1)]));
                history.forget(Epoch(50));
            }
        };
        run(&mut first, 1..=60);
        let (_, mut whole) = first.begin_save(Epoch(50), Epoch(60), &[vnode], &|_| false);
        assert!(!first.continue_save(&mut whole, &|_| false, 1));
        run(&mut first, 61..=76);
        assert!(first.continue_save(&mut whole, &|_| false, 1));
        let sections = Vec::from_iter(whole.finish().map(|(_, section)| section.into()));
        next.load(vnode, true, CheckedSections::new(&sections).unwrap());
        assert!(next.changes(&ViewSet::from_iter(views), Epoch(9), Epoch(76)).is_none());
        assert_eq!(next.changes(&ViewSet::from_iter(views), Epoch(10), Epoch(76)).unwrap().len(), 2 * 50);
    }

    #[test]
    fn the_next_owner_of_a_vnode_knows_that_an_epoch_was_too_large_to_record() {
        let (table, vnode, row) = (ViewId(1), Vnode(7), vec![0; 1 << 20]);
        let [mut first, mut next] = [(); 2].map(|()| History::default());
        first.restart(Epoch(0), &[], &[true; freshet_protocol::VNODES + 1]);
        next.restart(Epoch(2), &[], &[true; freshet_protocol::VNODES + 1]);
        first.record_unless_too_large(table, Epoch(1), &vec![(vnode, &row[..], -1); 65]);
        first.record_unless_too_large(table, Epoch(2), &[(vnode, &row[..], 1)]);
        assert!(first.footprint() < 2 << 20);
        let (_, section) = first.save(Epoch(0), Epoch(2), &[]).find(|(saved, _)| *saved == vnode).unwrap();
        next.load(vnode, true, CheckedSections::new(&[section.into()]).unwrap());
        let tables = ViewSet::from_iter([table]);
        for mut history in [first, next] {
            assert!(history.changes(&tables, Epoch(0), Epoch(2)).is_none());
            assert_eq!(history.changes(&tables, Epoch(1), Epoch(2)).unwrap().len(), 1);
        }
    }
}
