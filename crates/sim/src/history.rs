//! All that clients sent and saw, and the epochs as the engines were given them. The log itself is never read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use freshet_protocol::gateway::{Sequence, Verdict};
use freshet_protocol::results::Source;
use freshet_protocol::work::{BuildStep, Input, Operation, Work};
use freshet_protocol::{CatalogVersion, Epoch, TableId, TeamId, Timestamp, ViewId};

use crate::model::{Catalog, FRAGILE, Map, Rows};
use crate::world::Host;

#[derive(Clone, Default)]
pub struct Recorder(Arc<Mutex<History>>);

impl Recorder {
    pub fn history(&self) -> MutexGuard<'_, History> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}

#[derive(Default)]
pub struct History {
    pub batches: Vec<Batch>,
    pub epochs: BTreeMap<Epoch, Seen>,
    /// As the engines ran them, or a client was told that they were applied.
    pub catalogs: BTreeMap<CatalogVersion, Catalog>,
    pub readings: Vec<Reading>,
    /// The newest epoch that each gateway has followed the views of each pool to.
    pub published: BTreeMap<(Host, usize), Epoch>,
    /// The views that a reader was told had failed, and why.
    pub failures: BTreeMap<ViewId, String>,
    /// The real engine of this team that next runs a job hangs, and blames this view.
    pub doomed: Option<(TeamId, ViewId)>,
    /// The same engine halts in its next stage, to have this view forked off.
    pub costly: Option<(TeamId, ViewId)>,
    /// When that was last done to each view.
    pub found_costly: BTreeMap<ViewId, tokio::time::Instant>,
    /// Each job of a fork's engine takes up to this much longer.
    pub fork_job_cost: std::time::Duration,
    /// How many backups were finished and checked.
    pub backups: usize,
    /// Whether a backfill has read a bundle, and whether a gateway has heard of a rest.
    pub has_read_bundle: bool,
    pub has_rested: bool,
    /// The fragile table's rows that were acknowledged. Its batches are not among the others: their producer judges them.
    pub fragile_rows: u64,
    /// How often that producer found the table stopped.
    pub table_stops: usize,
    /// Its batches that have stopped it again while it was catching up.
    pub relapses: BTreeSet<usize>,
}

/// A batch as its producer made it.
#[derive(Clone, Debug)]
pub struct Batch {
    pub table: TableId,
    pub operation: Operation,
    pub sequence: Option<Sequence>,
    pub slices: Vec<Rows>,
    pub newest: Option<Timestamp>,
    /// One for each attempt, `None` while its outcome is unknown.
    pub verdicts: Vec<Option<Verdict>>,
}

/// An epoch, put together from the shares of all workers in all generations.
pub struct Seen {
    /// What all pools have in common, without any inputs.
    pub work: Work,
    /// The same as each pool ran it, with its build step.
    pub by_team: BTreeMap<usize, Work>,
    /// By position.
    pub inputs: BTreeMap<u64, (Input, Part)>,
    /// The old inputs that each pool's build step fed.
    pub replayed: BTreeMap<(usize, Part), Input>,
}

/// A batch's number, and a slice's within it.
pub type Part = (usize, usize);

/// Something that a gateway could have shown.
#[derive(Debug)]
pub enum Reading {
    Contents { source: Source, epoch: Epoch, rows: Map },
    Change { view: ViewId, epoch: Epoch, rows: Map },
}

impl History {
    /// Notes one worker's share of an epoch. Whoever runs it, and however often, it must be the same epoch.
    pub fn saw(&mut self, pool: usize, work: &Work, catalog: &Catalog, slices: &[Rows]) {
        self.saw_catalog(work.catalog.version, catalog);
        let build = work.build.clone().map(|step| BuildStep { inputs: Vec::new(), ..step });
        // A stop takes a table's input out of the epochs that are replayed, and a resume puts it into later ones.
        let quiet = work.quiet && catalog.fragile.is_none();
        let bare = Work { inputs: Vec::new(), table_rows: Vec::new(), build, quiet, ..work.clone() };
        let common = Work { build: None, built: work.catalog.version, quiet: false, ..bare.clone() };
        let fresh = || Seen {
            work: common.clone(),
            by_team: BTreeMap::new(),
            inputs: BTreeMap::new(),
            replayed: BTreeMap::new(),
        };
        let seen = self.epochs.entry(work.epoch).or_insert_with(fresh);
        assert_eq!(*seen.by_team.entry(pool).or_insert_with(|| bare.clone()), bare, "an epoch was decided twice");
        assert_eq!(seen.work, common, "two pools were given different epochs");
        let mut alike = seen.by_team.values().filter(|other| other.build.is_none() && bare.build.is_none());
        assert!(alike.all(|other| *other == bare), "two pools were given different epochs");
        for (index, (&input, slice)) in work.all_inputs().zip(slices).enumerate() {
            let part = (slice.batch, slice.part);
            if input.table == FRAGILE {
                continue;
            }
            if index < work.inputs.len() {
                let before = *seen.inputs.entry(input.position).or_insert((input, part));
                assert_eq!(before, (input, part), "epoch {} was decided twice", work.epoch);
            } else {
                seen.replayed.insert((pool, part), input);
            }
        }
    }

    /// What a pool had built when it ran this epoch, if it did.
    pub fn ready(&self, epoch: Epoch, pool: usize) -> Option<CatalogVersion> {
        if epoch == Epoch(0) {
            return Some(CatalogVersion(0));
        }
        self.epochs.get(&epoch)?.by_team.get(&pool).map(Work::ready)
    }

    pub fn saw_catalog(&mut self, version: CatalogVersion, catalog: &Catalog) {
        let known = self.catalogs.entry(version).or_insert_with(|| catalog.clone());
        assert_eq!(known, catalog, "there are two catalogs of version {version}");
    }
}
