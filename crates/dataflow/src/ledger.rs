//! When each view was complete, and when it was in error.
//!
//! A view that is being built sees only a part of the data, so its [`crate::errors`] count from its birth on.
//!
//! The ledger also lists the nodes that have *lapsed*: they were left out of an epoch, because only stopped views read them.
//! A view that was planned before that was known may count on their state, and must not be given it.
//!
//! All of this is journaled state: births, stays and lapses in [`Vnode::SHARED`], the errors in [`HOME`].

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_operators::Record;
use freshet_plan::NodeId;
use freshet_protocol::results::ViewError;
use freshet_protocol::{Epoch, Timestamp, ViewId, Vnode};
use freshet_state::{Key, Map, State};
use serde::{Deserialize, Serialize};

use crate::circuit::Circuit;
use crate::errors::{Sums, Timelines};
use crate::lane::Stop;
use crate::run::Flight;

pub const NODE: NodeId = NodeId(u32::MAX);
/// The vnode that keeps the errors of all views. A worker that owns it has it in its first lane.
pub const HOME: Vnode = ViewError::VNODE;

/// What a subscriber needs in order to resume is remembered twice as long as a view's changes are kept.
const REMEMBERED_TIME_MIN: Duration = Duration::from_secs(130);
/// It is also remembered for this many epochs, since their times jump when a leader takes over whose clock is ahead.
const REMEMBERED_EPOCHS_MIN: u64 = 2000;

/// Whether nobody can resume any more from before an epoch. Each epoch is given with its time.
pub fn is_long_ago((epoch, time): (Epoch, Timestamp), (present, now): (Epoch, Timestamp)) -> bool {
    now.since(time) > REMEMBERED_TIME_MIN && present.0.saturating_sub(epoch.0) > REMEMBERED_EPOCHS_MIN
}

/// A span of epochs in which a view was exact in this team.
#[derive(Serialize, Deserialize)]
struct Stay {
    birth: Epoch,
    /// The first epoch without the view, and that epoch's time.
    end: Epoch,
    ended: Timestamp,
}

pub struct Ledger<'a> {
    epoch: Epoch,
    births: Map<'a>,
    /// Empty but where [`HOME`] is owned.
    pub timelines: Timelines<'a>,
    pub sums: Sums<'a>,
    lapsed: Map<'a>,
    /// For each view that has moved to another team, its latest [`Stay`]s here.
    stays: Map<'a>,
}

impl<'a> Ledger<'a> {
    pub fn open(state: &'a mut State, epoch: Epoch) -> Self {
        let tables = state.tables(NODE, epoch);
        let (timelines, sums) = (Timelines::open(tables, 1), Sums(tables.map(2)));
        Self { epoch, births: tables.map(0), timelines, sums, lapsed: tables.map(3), stays: tables.map(4) }
    }

    /// The first epoch at which the view was exact.
    pub fn birth(&self, view: ViewId) -> Option<Epoch> {
        let key = &mut [0; 5];
        self.births.get(Key::new(Vnode::SHARED, postcard::to_slice(&view, key).expect("it fits"))).map(decode)
    }

    /// Whether the view was exact here in all of `after ..= upto`, although it may have moved to another team since.
    /// `upto` has finished.
    pub fn was_exact(&self, view: ViewId, after: Epoch, upto: Epoch) -> bool {
        self.birth(view).is_some_and(|birth| birth <= after)
            || self.stays_of(view).iter().any(|stay| stay.birth <= after && upto < stay.end)
    }

    fn stays_of(&self, view: ViewId) -> Vec<Stay> {
        self.stays.get(Key::new(Vnode::SHARED, &encode(&view))).map(decode).unwrap_or_default()
    }

    pub fn lapsed(&self) -> BTreeSet<NodeId> {
        self.lapsed.scan(Vnode::SHARED).map(|(node, _)| decode(node)).collect()
    }

    /// Ends a step, given the records of its errors. What readers see of the ledger changes only in an epoch's last.
    pub fn close_step(&mut self, circuit: &Circuit, flight: &mut Flight, records: &[Record]) -> Result<(), Stop> {
        if flight.first && flight.is_opening {
            self.sums.retain_running(circuit);
        }
        flight.have_errors_changed |= self.sums.add(circuit, records, flight.remaining())?;
        if !flight.is_ending() {
            return Ok(());
        }
        if flight.first {
            self.retain_running(circuit, flight);
            self.note_lapses(circuit);
        }
        for view in &flight.births {
            self.births.put(Key::new(Vnode::SHARED, &encode(view)), &encode(&self.epoch));
        }
        if flight.have_errors_changed || flight.first || !flight.births.is_empty() {
            let causes = self.sums.causes_by_view(circuit);
            let views: BTreeSet<_> = self.timelines.views().into_iter().chain(causes.keys().copied()).collect();
            for view in views {
                if self.birth(view).is_some() {
                    self.timelines.set(view, self.epoch, flight.time, causes.get(&view));
                }
            }
        }
        Ok(())
    }

    fn note_lapses(&mut self, circuit: &Circuit) {
        // A lapsed node stays left out for as long as it is in the graph.
        for node in self.lapsed().difference(&circuit.left_out) {
            self.lapsed.remove(Key::new(Vnode::SHARED, &encode(node)));
        }
        circuit.left_out.iter().for_each(|node| self.lapsed.put(Key::new(Vnode::SHARED, &encode(node)), &[]));
    }

    /// Forgets the views and nodes that were dropped or stopped. Of a view that has moved to another team it keeps what
    /// is needed to resume a subscription from before the move.
    fn retain_running(&mut self, circuit: &Circuit, flight: &Flight) {
        let elsewhere = &circuit.catalog.elsewhere;
        let moved = self.stays.scan(Vnode::SHARED).map(|(view, _)| decode(view));
        let is_dropped = |view: &ViewId| !elsewhere.contains(view) && !circuit.catalog.views.contains_key(view);
        for view in moved.filter(is_dropped).collect::<BTreeSet<_>>() {
            self.stays.remove(Key::new(Vnode::SHARED, &encode(&view)));
            self.timelines.remove(view);
        }
        let born = self.births.scan(Vnode::SHARED).map(|(view, _)| decode(view));
        let gone: BTreeSet<ViewId> = born.filter(|view| !circuit.sinks.contains_key(view)).collect();
        for view in gone {
            let key = encode(&view);
            if elsewhere.contains(&view) {
                let mut stays = self.stays_of(view);
                stays.retain(|stay| !is_long_ago((stay.end, stay.ended), (self.epoch, flight.time)));
                let birth = self.birth(view).expect("it was found among the births");
                stays.push(Stay { birth, end: self.epoch, ended: flight.time });
                self.stays.put(Key::new(Vnode::SHARED, &key), &encode(&stays));
                self.timelines.set(view, self.epoch, flight.time, None);
            } else {
                self.stays.remove(Key::new(Vnode::SHARED, &key));
                self.timelines.remove(view);
            }
            self.births.remove(Key::new(Vnode::SHARED, &key));
        }
    }
}

/// The form of the ledger's keys, values and records.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

/// Reads the front of the bytes.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("the ledger wrote it")
}
