//! When each view was complete, and whether it has failed.
//!
//! Errors are rows with signed counts. Every worker sends its own to one vnode, where an epoch's last level adds them
//! up. A view fails, for good, at the first epoch in which one that it depends on does not cancel. While it is being
//! built it sees partial data, so its errors are only summed, and judged at the end.
//!
//! It also lists the nodes that have *lapsed*: they were left out of an epoch, because only stopped views read them.
//! A view that was planned before that was known may count on their state, and must not be given it.
//!
//! All of this is journaled state: births and lapses in [`Vnode::SHARED`], the rest in [`HOME`].

use std::collections::{BTreeMap, BTreeSet};

use freshet_operators::{Errors, Outbox, Record};
use freshet_plan::NodeId;
use freshet_protocol::results::Failure;
use freshet_protocol::{Epoch, ViewId, Vnode};
use freshet_scalar::Error;
use freshet_state::{Key, Map, State};
use serde::{Deserialize, Serialize};

use crate::circuit::Circuit;
use crate::lane::Stop;
use crate::run::Flight;

pub const NODE: NodeId = NodeId(u32::MAX);
const HOME: Vnode = Vnode(0);

/// A node, and one of its outputs or all.
type Origin = (NodeId, Option<u32>);
/// An error's code and message.
type Cause<'a> = (&'a str, &'a str);

/// The errors of one level on one worker.
#[derive(Default)]
pub struct Raised(BTreeMap<(Origin, Error), i64>);

impl Raised {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn by(&mut self, node: NodeId) -> impl Errors {
        RaisedBy(self, node)
    }

    /// Where [`Error::OF_BATCH`] was raised, whatever its count.
    pub fn of_batches(&self) -> impl Iterator<Item = Origin> {
        self.0.keys().filter(|(_, error)| *error == Error::OF_BATCH).map(|(origin, _)| *origin)
    }

    pub fn send(self, outbox: &mut Outbox) {
        for ((origin, error), count) in self.0.iter().filter(|(_, count)| **count != 0) {
            outbox.send(HOME, &[&encode(&(origin, (error.code.name(), &*error.message), count))]);
        }
    }
}

struct RaisedBy<'a>(&'a mut Raised, NodeId);

impl Errors for RaisedBy<'_> {
    fn error(&mut self, output: Option<u32>, error: &Error, count: i64) {
        *self.0.0.entry(((self.1, output), error.clone())).or_default() += count;
    }
}

/// Every key starts with a view, but for those of `lapsed`.
pub struct Ledger<'a> {
    epoch: Epoch,
    births: Map<'a>,
    failures: Map<'a>,
    /// The count of each view and cause, while the view is being built.
    sums: Map<'a>,
    lapsed: Map<'a>,
}

impl<'a> Ledger<'a> {
    pub fn open(state: &'a mut State, epoch: Epoch) -> Self {
        let tables = state.tables(NODE, epoch);
        Self { epoch, births: tables.map(0), failures: tables.map(1), sums: tables.map(2), lapsed: tables.map(3) }
    }

    /// The first epoch at which the view was exact.
    pub fn birth(&self, view: ViewId) -> Option<Epoch> {
        let key = &mut [0; 5];
        self.births.get(Key::new(Vnode::SHARED, postcard::to_slice(&view, key).expect("it fits"))).map(decode)
    }

    pub fn lapsed(&self) -> BTreeSet<NodeId> {
        self.lapsed.scan(Vnode::SHARED).map(|(node, _)| decode(node)).collect()
    }

    /// Empty but where [`HOME`] is owned.
    pub fn failures(&self) -> impl Iterator<Item = Failure> {
        self.failures.scan(HOME).map(|(_, failure)| decode(failure))
    }

    pub fn close_epoch(&mut self, circuit: &Circuit, flight: &Flight, records: &[Record]) -> Result<(), Stop> {
        if flight.first {
            self.retain(|view| circuit.sinks.contains_key(&view));
            self.note_lapses(circuit);
        }
        let mut errors = BTreeMap::<Origin, BTreeMap<Cause, i64>>::new();
        for record in records {
            let (origin, cause, count): (_, _, i64) = postcard::from_bytes(record.bytes)
                .map_err(|error| Stop::Malformed(format!("an error record: {error}")))?;
            *errors.entry(origin).or_default().entry(cause).or_default() += count;
        }
        for ((node, output), causes) in errors {
            let vertex = circuit.find(node).ok_or_else(|| Stop::Malformed(format!("an error of unknown {node:?}")))?;
            let net = causes.iter().find(|(_, count)| **count > 0).map(|(cause, _)| *cause);
            for view in circuit.views_after(vertex, output.map(|output| output as usize)) {
                if self.birth(view).is_none() {
                    causes.iter().for_each(|(cause, count)| self.add(view, *cause, *count));
                } else if let Some(cause) = net {
                    self.fail(view, cause);
                }
            }
        }
        if !flight.births.is_empty() {
            self.complete(circuit, &flight.births);
        }
        Ok(())
    }

    fn add(&mut self, view: ViewId, cause: Cause, count: i64) {
        let key = encode(&(view, cause));
        let key = Key::new(HOME, &key);
        match self.sums.get(key).map_or(0, decode::<i64>) + count {
            0 => self.sums.remove(key),
            sum => self.sums.put(key, &encode(&sum)),
        }
    }

    fn fail(&mut self, view: ViewId, (code, message): Cause) {
        let key = encode(&view);
        if self.failures.get(Key::new(HOME, &key)).is_none() {
            let failure = Failure { view, epoch: self.epoch, code: code.into(), message: message.into() };
            self.failures.put(Key::new(HOME, &key), &encode(&failure));
        }
    }

    fn complete(&mut self, circuit: &Circuit, born: &BTreeSet<ViewId>) {
        for view in born {
            self.births.put(Key::new(Vnode::SHARED, &encode(view)), &encode(&self.epoch));
        }
        // A view that failed earlier fails its new readers too, even if the cause has been retracted since.
        let failures: BTreeMap<_, _> = self.failures().map(|failure| (failure.view, failure)).collect();
        for (failed, failure) in failures {
            for view in circuit.catalog.with_readers(&[failed]).intersection(born) {
                self.fail(*view, (&failure.code, &failure.message));
            }
        }
        let sums: BTreeMap<_, i64> = self.sums.scan(HOME).map(|(key, sum)| (key.to_vec(), decode(sum))).collect();
        for (key, sum) in sums {
            let (view, cause) = decode(&key);
            if sum > 0 {
                self.fail(view, cause);
            }
            self.sums.remove(Key::new(HOME, &key));
        }
    }

    fn note_lapses(&mut self, circuit: &Circuit) {
        // A lapsed node stays left out for as long as it is in the graph.
        for node in self.lapsed().difference(&circuit.left_out) {
            self.lapsed.remove(Key::new(Vnode::SHARED, &encode(node)));
        }
        circuit.left_out.iter().for_each(|node| self.lapsed.put(Key::new(Vnode::SHARED, &encode(node)), &[]));
    }

    fn retain(&mut self, keep: impl Fn(ViewId) -> bool) {
        for (map, vnode) in [(&mut self.births, Vnode::SHARED), (&mut self.failures, HOME), (&mut self.sums, HOME)] {
            let gone = map.scan(vnode).map(|(key, _)| key).filter(|key| !keep(decode(key)));
            let gone: BTreeSet<_> = gone.map(<[u8]>::to_vec).collect();
            gone.iter().for_each(|key| map.remove(Key::new(vnode, key)));
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

/// Reads the front of the bytes.
fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("the ledger wrote it")
}
