//! Holds back the groups that are far from the top, when only a top-N reads an aggregate.
//!
//! A top-N has to keep every row that it is given, and most changes of a large aggregate are of groups that will never
//! be among the first. So the groups are dealt over a few lanes, and each lane shows only those that are ordered before
//! its *bound*. The rest cost nothing, since the aggregate has them anyway: when too few or too many are shown, the
//! lane is read again for a new bound. It is set at a fixed share of the groups, which keeps that rare.

use freshet_protocol::{VNODES, Vnode};
use freshet_rows::{Batch, Codec, Field, Rows, varint};
use freshet_scalar::Program;
use freshet_state::{Key, Map, compare};

use crate::Errors;

/// More would spread a large aggregate over more workers, and show more groups.
const LANES: usize = 64;

/// A new bound shows one in so many of a lane's groups, and is kept until it shows so many times more.
const SHOWN_ONE_IN: usize = 64;
const GROWTH_MAX: i64 = 4;

pub struct Cutoff {
    /// The sort keys, and then what is evaluated only for its errors.
    programs: Vec<Program>,
    order: Codec,
    wanted: i64,
}

/// One lane's part of the state.
#[derive(Default)]
pub struct Lane {
    /// All groups are shown if there is none.
    bound: Option<Vec<u8>>,
    shown: i64,
    /// How many the bound showed when it was set.
    shown_at_first: i64,
}

impl Cutoff {
    pub fn new(cutoff: &freshet_plan::Cutoff) -> Self {
        let exprs = cutoff.order.iter().map(|key| &key.expr).chain(&cutoff.checks);
        Self {
            programs: exprs.map(Program::compile).collect(),
            order: Codec::new(cutoff.order.iter().map(|key| Field::sort(key.expr.ty, key.descending, key.nulls_first))),
            wanted: cutoff.rows.clamp(1, u32::MAX.into()) as i64,
        }
    }

    /// One of the lanes, which are others for each `origin`.
    pub fn lane(vnode: Vnode, origin: Vnode) -> Vnode {
        let stride = (VNODES / LANES) as u16;
        Vnode(vnode.0 - vnode.0 % stride + origin.0 % stride)
    }

    pub fn sort_keys(&self, batch: &Batch, errors: &mut dyn Errors) -> Rows {
        let mut columns = Vec::new();
        for program in &self.programs {
            let (column, failures) = program.evaluate(&batch.columns, batch.len());
            failures.iter().for_each(|failure| errors.error(None, &failure.error, batch.counts[failure.row]));
            columns.push(column);
        }
        self.order.encode(&columns[..self.order.fields().len()], batch.len())
    }

    pub fn needs_new_bound(&self, lane: &Lane) -> bool {
        lane.shown > GROWTH_MAX * lane.shown_at_first.max(self.wanted)
            || (lane.bound.is_some() && lane.shown < self.wanted)
    }

    /// Given the sort keys of all groups in a lane.
    pub fn bounded(&self, keys: &Rows) -> Lane {
        let mut keys: Vec<&[u8]> = keys.iter().collect();
        let wanted = (keys.len() / SHOWN_ONE_IN).max(2 * self.wanted as usize);
        let bound = (wanted < keys.len()).then(|| keys.select_nth_unstable_by(wanted, |a, b| compare(a, b)).1.to_vec());
        let lane = Lane { bound, ..Lane::default() };
        let shown = keys.iter().filter(|key| lane.shows(key)).count() as i64;
        Lane { shown, shown_at_first: shown, ..lane }
    }
}

impl Lane {
    #[inline]
    pub fn shows(&self, key: &[u8]) -> bool {
        self.bound.as_deref().is_none_or(|bound| compare(key, bound).is_le())
    }

    /// Whether a change is to be passed on.
    #[inline]
    pub fn admit(&mut self, key: &[u8], count: i64) -> bool {
        let is_shown = self.shows(key);
        self.shown += count * i64::from(is_shown);
        is_shown
    }

    fn read(mut bytes: &[u8]) -> Self {
        let [shown, shown_at_first] = [(); 2].map(|()| varint::take_signed(&mut bytes).expect("a lane was stored"));
        Self { shown, shown_at_first, bound: varint::take_bytes(&mut bytes).map(<[u8]>::to_vec) }
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        varint::put_signed(&mut bytes, self.shown);
        varint::put_signed(&mut bytes, self.shown_at_first);
        self.bound.iter().for_each(|bound| varint::put_bytes(&mut bytes, bound));
        bytes
    }
}

/// The lanes that an epoch changes.
pub struct Lanes<'a> {
    table: Map<'a>,
    open: Vec<Option<(Vnode, Lane)>>,
}

impl<'a> Lanes<'a> {
    pub fn new(table: Map<'a>) -> Self {
        Self { table, open: (0..LANES).map(|_| None).collect() }
    }

    #[inline]
    pub fn get(&mut self, vnode: Vnode) -> &mut Lane {
        let read = || (vnode, self.table.get(Key::new(vnode, &[])).map(Lane::read).unwrap_or_default());
        &mut self.open[vnode.index() / (VNODES / LANES)].get_or_insert_with(read).1
    }

    /// Stores them, once each has had the chance to get a new bound.
    pub fn close<E>(mut self, mut revise: impl FnMut(Vnode, &mut Lane) -> Result<(), E>) -> Result<(), E> {
        for (vnode, lane) in self.open.iter_mut().flatten() {
            revise(*vnode, lane)?;
            self.table.put(Key::new(*vnode, &[]), &lane.to_bytes());
        }
        Ok(())
    }
}
