//! What each member is told. It is a pure function of the log and the configuration, so any leader tells it the same.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_exchange::Route;
use freshet_protocol::control::{Assignment, Contact, Sources};
use freshet_protocol::kept::Restore;
use freshet_protocol::work::{BuildStep, Input, Work};
use freshet_protocol::{Owners, Rank, Vnode};

use crate::log::{Checkpoint, Members, ReplicaLedger};

/// A small epoch is read by few workers, since rows that are read together shrink together before the shuffle.
/// Costly rows are spread further, by [`Work::reader_rows`], or the whole epoch would wait for one worker.
const READER_ROWS_MIN: u64 = 4096;

impl Checkpoint {
    pub fn sources(&self, vnodes: impl Iterator<Item = Vnode>) -> Sources {
        let mut by_part: BTreeMap<Rank, Vec<Vnode>> = BTreeMap::new();
        for vnode in vnodes.filter(|_| !self.parts.is_empty()) {
            by_part.entry(*self.owners.get(vnode.index()).unwrap_or(&self.owners[0])).or_default().push(vnode);
        }
        let indexes = by_part.into_iter().map(|(part, vnodes)| (self.parts[part.index()].1, vnodes)).collect();
        Sources { step: self.step(), indexes }
    }
}

pub fn assignment(ledger: &ReplicaLedger, me: Rank, failure_timeout: Duration) -> Assignment {
    let (members, checkpoint) = (ledger.members, ledger.newest_checkpoint());
    let contact = |rank: Rank| {
        let worker = &members.workers[rank.index()];
        (rank, Contact { address: worker.address.clone(), incarnation: worker.incarnation })
    };
    let owned = Vnode::all().filter(|vnode| members.owners[vnode.index()] == me).chain([Vnode::SHARED]);
    let name = &members.workers[me.index()].name;
    let resume = members.resume.filter(|resume| checkpoint.step() < resume.epoch.into());
    Assignment {
        generation: members.generation,
        me,
        topology: members.topology.clone(),
        peers: Route::new(&members.topology).peers(me).into_iter().map(contact).collect(),
        failure_timeout,
        owners: members.owners.clone(),
        stopped_since: members.stopped_since.clone(),
        stopped: members.stopped.clone(),
        stopped_tables: members.stopped_tables.clone(),
        is_frugal: members.is_frugal,
        forked_for: ledger.state.fork.as_ref().map(|(fork, _)| fork.views.clone()).unwrap_or_default(),
        checkpoint: checkpoint.sources(owned),
        resume: resume.map(|resume| (resume, members.workers.iter().map(|worker| worker.address.clone()).collect())),
        part: checkpoint.parts.iter().find(|(writer, _)| writer == name).map(|(_, part)| *part),
        catalog: checkpoint.catalog,
        built: checkpoint.built,
    }
}

/// Divides epochs' inputs among the members, by their weights.
pub struct Shares {
    /// The members lie on a circle, each on an arc as long as its weight. These are the arcs' ends, by rank.
    ends: Vec<u64>,
    owners: Owners,
}

impl Shares {
    pub fn new(members: &Members) -> Shares {
        let ends = members.weights.iter().scan(0, |end, &weight| {
            *end += u64::from(weight);
            Some(*end)
        });
        Shares { ends: ends.collect(), owners: members.owners.clone() }
    }

    /// Lays the inputs along the circle, so that each reader gets neighbours, which are neighbours in their segments
    /// too. A small epoch covers only part of the circle, and each epoch begins with another member.
    fn deal(&self, inputs: &[Input], epoch: u64, reader_rows: u64) -> Vec<Vec<Input>> {
        let circle = *self.ends.last().expect("there is a member");
        let total: u64 = inputs.iter().map(|input| u64::from(input.slice.rows)).sum();
        let rows_in_circle = total.max(circle * reader_rows / u64::from(Members::THREAD_WEIGHT)).max(1);
        let first_reader = self.owner_of((epoch.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 16) % circle);
        let start = first_reader.checked_sub(1).map_or(0, |before| self.ends[before]);
        let (mut hands, mut before) = (vec![Vec::new(); self.ends.len()], 0);
        for input in inputs {
            let middle = before + u64::from(input.slice.rows) / 2;
            let offset = (u128::from(middle) * u128::from(circle) / u128::from(rows_in_circle)) as u64;
            hands[self.owner_of((start + offset) % circle)].push(*input);
            before += u64::from(input.slice.rows);
        }
        hands
    }

    fn owner_of(&self, point: u64) -> usize {
        self.ends.partition_point(|&end| end <= point)
    }

    /// The part that has a member's own vnodes, and the shared one.
    fn own_part(&self, restore: &Restore, rank: Rank) -> Restore {
        let mut own = restore.clone();
        own.sources.indexes.retain_mut(|(_, vnodes)| {
            vnodes.retain(|vnode| self.owners.get(vnode.index()).is_none_or(|owner| *owner == rank));
            !vnodes.is_empty()
        });
        own
    }

    /// By rank.
    pub fn split(&self, work: &Work) -> Vec<Work> {
        let reader_rows = work.reader_rows.map_or(u64::MAX, u64::from).min(READER_ROWS_MIN);
        let old = self.deal(work.build.as_ref().map_or(&[], |step| &step.inputs), !work.epoch.0, reader_rows);
        let mut table_rows = work.rows_by_table();
        table_rows.retain(|(_, rows)| reader_rows == READER_ROWS_MIN || *rows == 1);
        let share = |((inputs, old), rank)| Work {
            table_rows: table_rows.clone(),
            leaps: work.leaps.clone(),
            skipped_by: work.skipped_by.clone(),
            watermarks: work.watermarks.clone(),
            inputs,
            build: work.build.as_ref().map(|step| BuildStep {
                inputs: old,
                vnodes: step.vnodes.clone(),
                restores: step
                    .restores
                    .as_ref()
                    .map(|all| all.iter().map(|it| self.own_part(it, Rank(rank))).collect()),
                ..*step
            }),
            kept_versions: work.kept_versions.clone(),
            held_since: work.held_since.clone(),
            ..*work
        };
        self.deal(&work.inputs, work.epoch.0, reader_rows).into_iter().zip(old).zip(0..).map(share).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use freshet_protocol::work::{Operation, Slice};
    use freshet_protocol::{Epoch, Extent, Kind, ObjectKey, TableId};
    use tokio::time::Instant;

    use super::*;
    use crate::seal::Admission;

    /// Three workers get 3,000 rows in each 100 ms, of which one view takes this share of their time.
    #[test]
    fn slow_worker_is_relieved_late_no_more_since_all_its_successors_share_each_costly_epoch() {
        let readers = |share| {
            let extent =
                Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
            let slice = Slice::new(extent, 1000, 0);
            let input = Input {
                table: TableId(1),
                operation: Operation::Insert,
                slice,
                position: 0,
                watermark: None,
                replayed: None,
            };
            let (mut now, mut work) = (Instant::now(), Work { inputs: vec![input; 3], ..Work::default() });
            let mut admission = Admission::new(now, Epoch(0), 0);
            for _ in 0..50 {
                (work.epoch, work.reader_rows) = (work.epoch.next(), admission.reader_rows);
                admission.sealed(now, &work);
                now += Duration::from_millis(100);
                admission.observe_costliest_view(now, work.epoch, share);
                admission.observe(now, work.epoch, 3, Some(share));
            }
            let shares = Shares::new(&Members { weights: vec![Members::THREAD_WEIGHT; 3], ..Members::default() });
            shares.split(&work).iter().filter(|share| !share.inputs.is_empty()).count()
        };
        assert_eq!([0.5, 0.02, 0.0].map(readers), [3, 1, 1]);
    }
}
