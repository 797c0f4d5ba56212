//! Deletes the objects that nobody will read again.
//!
//! It judges by any durable ledger, however old, and needs no leadership: what a ledger does not refer to, and is too
//! old to be named later, no later ledger refers to either. A backup of an earlier ledger may, so what its
//! [lease](super::lease) claims is spared. So is what the ledger before a [leap](super::leaps) needs, and all input since.
//!
//! State is judged by its [author](freshet_protocol::author) and not by its age, so a replica that stands still keeps only
//! its own objects. A ledger knows nothing of later generations, so the log is read to its end before state is deleted.
//!
//! A table may retain more segments than a coordinator can hold the names of. So a listing is only counted, by the
//! *window* of epochs in which each segment was born, and a bounded number of names is compared with the history's
//! pages. A window whose segments were all needed is *settled*: its names are passed over until their count changes,
//! or what its pages retain. Only a few settled windows are counted again in each round, and the others are not even listed.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use freshet_protocol::author::{self, Author};
use freshet_protocol::index::Index;
use freshet_protocol::{Epoch, Extent, Generation, Kind, ObjectKey, Rank};
use freshet_store::StoreError;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::lease::Leases;
use super::{Ledger, Log, Page, PageRef, Position};

/// Indexes or pages read at once.
const READS_MAX: usize = 16;
/// The most objects of one kind that a round judges, which takes about 10 MB. Half are the newest, and half
/// are those before [`Collector::cursor`]. So recent garbage goes soon, and the rest in the end.
const CANDIDATES_MAX: usize = 200_000;
/// Objects deleted after one check that the store is still the cluster's.
const DELETIONS_MAX: usize = 5000;
/// A round counts about so many settled segments again, which takes twenty requests. That finds uploads which landed late.
const RECOUNTED_MAX: u64 = 20_000;
const WINDOW_EPOCHS: u64 = 64;

pub struct Collector {
    log: Log,
    orphan_epochs: u64,
    pub(super) candidates_max: usize,
    settled: BTreeMap<u64, Settled>,
    /// The window with which the next round begins to count settled ones again.
    next_recounted: u64,
    /// The oldest segment that the last round judged, if it left older ones for later.
    cursor: Option<ObjectKey>,
    /// Found in the last round, by a ledger that ended at `judged_at`, with that generation.
    garbage: Vec<ObjectKey>,
    judged_at: Option<(Position, Generation)>,
    leases: Leases,
    /// By the entries of the ledger's pins.
    pinned: BTreeMap<u64, Pinned>,
    /// The garbage that a lease kept from the last deletion, each with where the first ledger ended that did not need it.
    spared: BTreeMap<ObjectKey, u64>,
    /// Whether the last round came to its end.
    has_finished: bool,
    has_seen_young: bool,
}

/// The ledger before a leap, and its [`Live::objects`].
struct Pinned {
    ledger: Ledger,
    objects: BTreeSet<ObjectKey>,
}

struct Settled {
    segments: u64,
    /// See [`retention_digests`].
    digest: u64,
}

/// What a ledger keeps alive, apart from the segments in its pages.
struct Live {
    /// Those that it refers to.
    objects: BTreeSet<ObjectKey>,
    /// The nonces of the state objects that its members may yet put into a checkpoint: the first of each range, by its last.
    pending: BTreeMap<u64, u64>,
}

impl Live {
    fn is_pending(&self, nonce: u64) -> bool {
        self.pending.range(nonce..).next().is_some_and(|(_, first)| *first <= nonce)
    }
}

fn window_of(born: Epoch) -> u64 {
    born.0 / WINDOW_EPOCHS
}

/// For each of these windows, a number that changes whenever the pages let go of a segment that was born in it. It is
/// `None` while the window's segments are passing their retention one by one.
fn retention_digests(ledger: &Ledger, windows: impl Iterator<Item = u64>) -> BTreeMap<u64, Option<u64>> {
    let mut digests: BTreeMap<_, _> = windows.map(|window| (window, Some(0u64))).collect();
    for page in ledger.pages.iter().filter(|page| !page.born.is_empty()) {
        let (mut hasher, mut is_expiring) = (DefaultHasher::new(), false);
        for (table, _) in &page.rows {
            let is_retained = ledger.retains(*table, page.time);
            (page.extent, table, is_retained).hash(&mut hasher);
            is_expiring |= is_retained != ledger.retains(*table, page.first_time);
        }
        for (_, digest) in digests.range_mut(window_of(page.born.start)..=window_of(page.born.end)) {
            *digest = digest.filter(|_| !is_expiring).map(|digest| digest.wrapping_add(hasher.finish()));
        }
    }
    digests
}

/// The births that this round need not list: those of all settled windows but about [`RECOUNTED_MAX`] segments from `next` on,
/// which it advances.
fn skipped_births(settled: &BTreeMap<u64, Settled>, next: &mut u64) -> Vec<Range<Epoch>> {
    let (mut recounted, mut skipped) = (0, BTreeSet::new());
    for (&window, it) in settled.range(*next..).chain(settled.range(..*next)) {
        if recounted < RECOUNTED_MAX {
            (recounted, *next) = (recounted + it.segments, window + 1);
        } else {
            skipped.insert(window);
        }
    }
    let births =
        |windows: &[u64]| Epoch(windows[0] * WINDOW_EPOCHS)..Epoch((windows[windows.len() - 1] + 1) * WINDOW_EPOCHS);
    Vec::from_iter(skipped).chunk_by(|a, b| a + 1 == *b).map(births).collect()
}

impl Collector {
    pub fn new(log: Log, orphan_epochs: u64) -> Collector {
        let (settled, cursor, garbage, judged_at, leases, spared, has_finished, has_seen_young) = Default::default();
        let candidates_max = CANDIDATES_MAX;
        Collector {
            log,
            orphan_epochs,
            candidates_max,
            settled,
            next_recounted: 0,
            cursor,
            garbage,
            judged_at,
            leases,
            pinned: BTreeMap::new(),
            spared,
            has_finished,
            has_seen_young,
        }
    }

    /// Whether the last round passed over a segment that a [`Record::Abandoned`](super::Record::Abandoned) would let it judge.
    pub fn has_seen_young(&self) -> bool {
        self.has_seen_young
    }

    /// Whether another round with this ledger would do nothing.
    pub fn is_done_with(&self, ledger: &Ledger) -> bool {
        let has_judged = self.judged_at.is_some_and(|(position, _)| position.next_entry == ledger.next_entry);
        has_judged && self.has_finished && self.garbage.is_empty() && self.cursor.is_none()
    }

    /// Deletes what the last round found, and looks for more. It writes nothing, so it also works in a full store.
    pub async fn collect(&mut self, ledger: &Ledger) -> Result<(), StoreError> {
        (self.has_finished, self.has_seen_young) = (false, false);
        self.delete_garbage(ledger).await?;
        self.judged_at = Some((ledger.position(), ledger.generation));
        self.follow_pins(ledger).await?;
        let mut live = self.survey(ledger).await?;
        live.objects.extend(self.pinned.values().flat_map(|pinned| &pinned.objects));
        let digests = retention_digests(ledger, self.settled.keys().copied());
        self.settled.retain(|window, settled| digests[window] == Some(settled.digest));
        for kind in Kind::ALL {
            self.find_garbage(kind, ledger, &live).await?;
        }
        self.has_finished = true;
        Ok(())
    }

    async fn follow_pins(&mut self, ledger: &Ledger) -> Result<(), StoreError> {
        if self.pinned.extract_if(.., |entry, _| ledger.pins.iter().all(|pin| pin.entry != *entry)).count() > 0 {
            // A window may have been settled by what only the pin retained.
            self.settled.clear();
        }
        for pin in &ledger.pins {
            if !self.pinned.contains_key(&pin.entry) {
                let ledger = self.log.load_pinned(pin).await?;
                let objects = self.survey(&ledger).await?.objects;
                self.pinned.insert(pin.entry, Pinned { ledger, objects });
            }
        }
        Ok(())
    }

    async fn find_garbage(&mut self, kind: Kind, ledger: &Ledger, live: &Live) -> Result<(), StoreError> {
        let orphaned_before = ledger.orphaned_before(self.orphan_epochs);
        let newest = ledger.sealed().epoch;
        let can_still_be_named = |key: ObjectKey| match kind {
            // An import writes its indexes as of the next epoch.
            Kind::State => key.born > newest || live.is_pending(key.nonce),
            _ => key.born >= orphaned_before && key.begun() >= ledger.abandoned_before,
        };
        // The entries since a pin name only what its ledger could still expect.
        let pinned_since = self.pinned.values().next().map(|oldest| oldest.ledger.orphaned_before(self.orphan_epochs));
        let is_pinned = |key: ObjectKey| kind != Kind::State && pinned_since.is_some_and(|since| key.born >= since);
        let (mut halves, mut counts) = ([BTreeSet::new(), BTreeSet::new()], BTreeMap::<u64, u64>::new());
        let (cursor, mut cuts) = (self.cursor.filter(|cursor| cursor.kind == kind), [None; 2]);
        // The windows with an object that this round does not compare with the pages, or that is garbage.
        let mut unsettled = BTreeSet::new();
        let skipped =
            if kind == Kind::Segment { skipped_births(&self.settled, &mut self.next_recounted) } else { Vec::new() };
        let is_skipped = |born: Epoch| {
            skipped.get(skipped.partition_point(|it| it.end <= born)).is_some_and(|it| it.contains(&born))
        };
        let sort = |key: ObjectKey| {
            if is_skipped(key.born) {
                return;
            }
            let window = window_of(key.born);
            *counts.entry(window).or_default() += 1;
            if live.objects.contains(&key) || is_pinned(key) {
                unsettled.insert(window);
            } else if can_still_be_named(key) {
                self.has_seen_young |= kind == Kind::Segment && key.begun() < newest;
                unsettled.insert(window);
            } else if kind != Kind::Segment || !self.settled.contains_key(&window) {
                let half = usize::from(Some(key) < cursor);
                halves[half].insert(key);
                if halves[half].len() > self.candidates_max / 2 {
                    unsettled.extend(halves[half].pop_first().map(|oldest| window_of(oldest.born)));
                    cuts[half] = halves[half].first().copied();
                }
            }
        };
        self.log.store.scan_objects(kind, &skipped, sort).await;
        let mut candidates: BTreeSet<_> = halves.into_iter().flatten().collect();
        if kind == Kind::Segment {
            self.cursor = cuts[1].or(cuts[0]);
            let first_key = |born| ObjectKey { kind, born, nonce: 0 };
            for ledger in std::iter::once(ledger).chain(self.pinned.values().map(|pinned| &pinned.ledger)) {
                let may_have_candidate = |page: &&PageRef| {
                    candidates.range(first_key(page.born.start)..first_key(page.born.end)).next().is_some()
                };
                let pages = ledger.pages.iter().filter(may_have_candidate).map(|page| page.extent).collect();
                self.visit_retained(ledger, pages, |key| _ = candidates.remove(&key)).await?;
            }
            unsettled.extend(candidates.iter().map(|key| window_of(key.born)));

            // A count changes if an upload lands late. The next round then looks at that window's names.
            let changed = self.settled.extract_if(.., |window, it| {
                !is_skipped(Epoch(window * WINDOW_EPOCHS)) && counts.get(window) != Some(&it.segments)
            });
            unsettled.extend(changed.map(|(window, _)| window));
            let digests = retention_digests(ledger, counts.keys().copied().filter(|it| !unsettled.contains(it)));
            let settle = |(window, digest): (u64, Option<u64>)| {
                Some((window, Settled { segments: counts[&window], digest: digest? }))
            };
            self.settled.extend(digests.into_iter().filter_map(settle));
        }
        self.garbage.extend(candidates);
        Ok(())
    }

    /// Leaves those state objects out of the next deletion for which `is_spared` holds.
    pub fn spare_state(&mut self, is_spared: impl Fn(&ObjectKey) -> bool) {
        self.garbage.retain(|key| key.kind != Kind::State || !is_spared(key));
    }

    /// Deletes what the last call of [`Collector::collect`] found and no lease claims, unless the store has been replaced.
    /// `ledger` is the one that it judged by, or a later one.
    pub async fn delete_garbage(&mut self, ledger: &Ledger) -> Result<(), StoreError> {
        let Some((position, known)) = self.judged_at else { return Ok(()) };
        if self.garbage.iter().any(|key| key.kind == Kind::State) {
            // A generation is in the log before its members write anything, so this ledger knows the authors of all that was listed.
            let mut newest = ledger.clone();
            self.log.follow(&mut newest).await?;
            self.spare_state(|key| author::may_be_later(key.nonce, known, newest.generation));
        }
        // A backup whose lease is not there yet will load a ledger that is at least as new as the one that was judged by.
        let claims = self.leases.review(&self.log.store).await;
        let (mut garbage, spared_before) = (std::mem::take(&mut self.garbage), std::mem::take(&mut self.spared));
        garbage.retain(|&key| {
            let judged_at = spared_before.get(&key).copied().unwrap_or(position.next_entry);
            let is_claimed = claims.iter().any(|claim| claim.covers(key, judged_at));
            self.spared.extend(is_claimed.then_some((key, judged_at)));
            !is_claimed
        });
        for keys in garbage.chunks(DELETIONS_MAX) {
            self.log.check(position).await?;
            self.log.store.delete(keys.iter().map(ObjectKey::to_string).collect()).await;
        }
        Ok(())
    }

    /// Every object that the ledger refers to, directly or not. A backup copies exactly these.
    pub async fn live(&self, ledger: &Ledger) -> Result<BTreeSet<ObjectKey>, StoreError> {
        let mut objects = self.survey(ledger).await?.objects;
        let pages = ledger.pages.iter().map(|page| page.extent).collect();
        self.visit_retained(ledger, pages, |key| _ = objects.insert(key)).await?;
        Ok(objects)
    }

    /// Calls `visit` for each segment that a table retains in these pages.
    async fn visit_retained(
        &self,
        ledger: &Ledger,
        pages: Vec<Extent>,
        mut visit: impl FnMut(ObjectKey),
    ) -> Result<(), StoreError> {
        let mut pages = stream::iter(pages).map(|page| self.log.store.read_value::<Page>(page)).buffered(READS_MAX);
        while let Some(page) = pages.try_next().await? {
            for past in page {
                let retained = past.inputs.iter().filter(|input| ledger.retains(input.table, past.time));
                retained.for_each(|input| visit(input.slice.extent.object));
            }
        }
        Ok(())
    }

    async fn survey(&self, ledger: &Ledger) -> Result<Live, StoreError> {
        let store = &self.log.store;
        let kept = ledger.keep.checkpoints().map(|(_, checkpoint)| checkpoint);
        let running = ledger.replicas().flat_map(|replica| [replica.checkpoint, replica.newest_checkpoint()]);
        let checkpoints: Vec<_> = running.chain(kept).collect();
        let steps = || ledger.steps.values().flat_map(|steps| steps.values());
        let restores = steps().flat_map(|step| step.restores.iter().flatten());
        let restored = restores.flat_map(|restore| &restore.sources.indexes).map(|(index, _)| *index);
        let parts: BTreeSet<Extent> =
            checkpoints.iter().flat_map(|it| &it.parts).map(|(_, index)| *index).chain(restored).collect();
        let mut live: BTreeSet<ObjectKey> = parts.iter().map(|index| index.object).collect();
        let read = |extent| store.read_value::<Index>(extent).map_ok(move |index| (extent, index));
        let mut indexes = stream::iter(parts).map(read).buffered(READS_MAX);
        let mut promises = BTreeMap::new();
        while let Some((extent, index)) = indexes.try_next().await? {
            promises.insert(extent, index.pending);
            live.extend(index.objects());
        }
        let mut pending = BTreeMap::new();
        for replica in ledger.replicas() {
            for rank in 0..replica.members.workers.len() {
                let author = Author { generation: replica.members.generation, rank: Rank(rank as u16) };
                let promise = replica.newest_checkpoint().parts.get(rank).and_then(|(_, index)| promises[index]);
                let (least, last) = author.nonces().into_inner();
                let first = promise.filter(|it| it.author == author).map_or(least, |it| it.first_nonce);
                pending.entry(last).and_modify(|other| *other = first.min(*other)).or_insert(first);
            }
        }

        let catalogs = ledger.recent.iter().map(|sealed| sealed.catalog).chain(checkpoints.iter().map(|it| it.catalog));
        let catalogs = catalogs.chain(ledger.epochs.iter().map(|work| work.catalog));
        live.extend(catalogs.filter_map(|catalog| catalog.extent).map(|extent| extent.object));

        for work in &ledger.epochs {
            live.extend(work.all_inputs().map(|input| input.slice.extent.object));
        }
        live.extend(steps().flat_map(|step| &step.inputs).map(|input| input.slice.extent.object));
        live.extend(
            ledger.replicas().flat_map(|replica| replica.state.held.inputs()).map(|input| input.slice.extent.object),
        );
        live.extend(ledger.pages.iter().map(|page| page.extent.object));
        Ok(Live { objects: live, pending })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_settled_window_is_counted_again_in_its_turn() {
        let window = |number| (number, Settled { segments: RECOUNTED_MAX / 2, digest: 0 });
        let (settled, mut next) = ([0, 1, 2, 3, 7].map(window).into(), 0);
        let mut skipped = || {
            let births = skipped_births(&settled, &mut next);
            Vec::from_iter(births.iter().map(|births| (window_of(births.start), window_of(births.end))))
        };
        assert_eq!([skipped(), skipped(), skipped()], [vec![(2, 4), (7, 8)], vec![(0, 2), (7, 8)], vec![(1, 4)]]);
    }
}
