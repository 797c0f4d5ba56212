//! What each member is told. It is a pure function of the log, so any leader tells it the same.

use std::collections::BTreeMap;

use freshet_exchange::Route;
use freshet_protocol::control::{Assignment, Contact, Sources};
use freshet_protocol::work::{BuildStep, Input, Work};
use freshet_protocol::{Rank, Vnode};

use crate::log::{Checkpoint, Members};

/// A small epoch is read by few workers, since rows that are read together shrink together before the shuffle.
const READER_ROWS_MIN: u64 = 4096;

impl Checkpoint {
    pub fn sources(&self, vnodes: impl Iterator<Item = Vnode>) -> Sources {
        let mut by_part: BTreeMap<Rank, Vec<Vnode>> = BTreeMap::new();
        for vnode in vnodes.filter(|_| !self.parts.is_empty()) {
            by_part.entry(*self.owners.get(vnode.index()).unwrap_or(&self.owners[0])).or_default().push(vnode);
        }
        let indexes = by_part.into_iter().map(|(part, vnodes)| (self.parts[part.index()].1, vnodes)).collect();
        Sources { epoch: self.epoch, indexes }
    }
}

pub fn assignment(members: &Members, checkpoint: &Checkpoint, me: Rank) -> Assignment {
    let contact = |rank: Rank| {
        let worker = &members.workers[rank.index()];
        (rank, Contact { address: worker.address.clone(), incarnation: worker.incarnation })
    };
    let owned = Vnode::all().filter(|vnode| members.owners[vnode.index()] == me).chain([Vnode::SHARED]);
    let name = &members.workers[me.index()].name;
    Assignment {
        generation: members.generation,
        me,
        topology: members.topology.clone(),
        peers: Route::new(&members.topology).peers(me).into_iter().map(contact).collect(),
        owners: members.owners.clone(),
        stopped: members.stopped.clone(),
        checkpoint: checkpoint.sources(owned),
        part: checkpoint.parts.iter().find(|(writer, _)| writer == name).map(|(_, part)| *part),
        catalog: checkpoint.catalog,
        built: checkpoint.built,
    }
}

/// Divides epochs' inputs among the members, by their threads.
pub struct Shares {
    /// One for each thread.
    readers: Vec<Rank>,
    members: usize,
}

impl Shares {
    pub fn new(members: &Members) -> Shares {
        let threads = members.workers.iter().zip(0..).map(|(worker, rank)| (Rank(rank), worker.threads.max(1)));
        let readers = threads.flat_map(|(rank, threads)| std::iter::repeat_n(rank, threads.into())).collect();
        Shares { readers, members: members.workers.len() }
    }

    /// Each reader gets a run of neighbouring inputs, which are neighbours in their segments too. Who gets the first
    /// run changes with each epoch, so that no worker always reads the rest of a small one.
    fn deal(&self, inputs: &[Input], epoch: u64) -> Vec<Vec<Input>> {
        let readers = self.readers.len() as u64;
        let total: u64 = inputs.iter().map(|input| u64::from(input.slice.rows)).sum();
        let span = total.max(readers * READER_ROWS_MIN);
        let first = epoch.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        let (mut hands, mut before) = (vec![Vec::new(); self.members], 0);
        for input in inputs {
            let middle = before + u64::from(input.slice.rows) / 2;
            hands[self.readers[((first + middle * readers / span) % readers) as usize].index()].push(*input);
            before += u64::from(input.slice.rows);
        }
        hands
    }

    /// By rank.
    pub fn split(&self, work: &Work) -> Vec<Work> {
        let old = self.deal(work.build.as_ref().map_or(&[], |step| &step.inputs), !work.epoch.0);
        let share = |(inputs, old)| Work {
            watermarks: work.watermarks.clone(),
            inputs,
            build: work.build.as_ref().map(|step| BuildStep { inputs: old, vnodes: step.vnodes.clone(), ..*step }),
            ..*work
        };
        self.deal(&work.inputs, work.epoch.0).into_iter().zip(old).map(share).collect()
    }
}
