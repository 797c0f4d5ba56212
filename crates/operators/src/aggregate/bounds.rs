//! How far down its order each lane of an aggregate shows its groups, for each [`super::cutoff::Cutoff`].

use freshet_plan::Cutoff;
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::varint;
use freshet_state::{Key, Map, compare};

const LANES: usize = Cutoff::SALTS_MAX as usize;
/// There can be only so many keys of up to three bytes. In many lanes, nearly all of them would be shown.
const SHORT_KEY_BYTES: usize = 3;
const SHORT_KEY_LANES: usize = 32;

/// The lane of a group that would otherwise be in `home`. An aggregate's lanes are the vnodes from `origin` on.
#[inline]
pub fn lane(key: &[u8], home: Vnode, origin: Vnode, lanes: usize) -> Vnode {
    let lanes = if key.len() <= SHORT_KEY_BYTES { lanes.min(SHORT_KEY_LANES) } else { lanes };
    Vnode(((origin.index() + home.index() % lanes) % VNODES) as u16)
}

/// Of one lane and one cutoff.
#[derive(Clone)]
pub struct Bound {
    /// The greatest sort key that is shown. All are if there is none.
    pub key: Option<Vec<u8>>,
    /// No group of a greater rank is shown.
    pub rank: i64,
    pub shown: i64,
    /// How many it showed when it was set.
    pub shown_at_first: i64,
}

impl Bound {
    pub const NONE: Self = Self { key: None, rank: i64::MAX, shown: 0, shown_at_first: 0 };

    #[inline]
    pub fn shows(&self, key: &[u8]) -> bool {
        self.key.as_deref().is_none_or(|bound| compare(key, bound).is_le())
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let mut number = || varint::take_signed(bytes);
        let (rank, shown, shown_at_first, has_key) = (number()?, number()?, number()?, number()? != 0);
        let key = if has_key { Some(varint::take_bytes(bytes)?.to_vec()) } else { None };
        Some(Self { key, rank, shown, shown_at_first })
    }

    fn write(&self, out: &mut Vec<u8>) {
        for number in [self.rank, self.shown, self.shown_at_first, self.key.is_some().into()] {
            varint::put_signed(out, number);
        }
        self.key.iter().for_each(|key| varint::put_bytes(out, key));
    }
}

/// Those of the lanes that an epoch changes.
pub struct Bounds<'a> {
    table: Map<'a>,
    cutoffs: usize,
    /// The open lanes, and in the same order each one's bounds.
    lanes: Vec<Vnode>,
    bounds: Vec<Bound>,
    /// For each lane, its position among the open ones.
    positions: [Option<u8>; LANES],
}

impl<'a> Bounds<'a> {
    pub fn new(table: Map<'a>, cutoffs: usize) -> Self {
        Self { table, cutoffs, lanes: Vec::new(), bounds: Vec::new(), positions: [None; LANES] }
    }

    /// Returns where in [`Bounds::all`] the lane's bounds start.
    #[inline]
    pub fn open(&mut self, lane: Vnode) -> usize {
        let position = self.positions[lane.index() % LANES].get_or_insert_with(|| {
            let mut stored = self.table.get(Key::new(lane, &[])).unwrap_or_default();
            self.bounds.extend((0..self.cutoffs).map(|_| Bound::take(&mut stored).unwrap_or(Bound::NONE)));
            self.lanes.push(lane);
            (self.lanes.len() - 1) as u8
        });
        usize::from(*position) * self.cutoffs
    }

    pub fn all(&mut self) -> &mut [Bound] {
        &mut self.bounds
    }

    /// Stores them, once each lane has had the chance to get new ones.
    pub fn close<E>(mut self, mut revise: impl FnMut(Vnode, &mut [Bound]) -> Result<(), E>) -> Result<(), E> {
        let mut bytes = Vec::new();
        for (lane, bounds) in self.lanes.iter().zip(self.bounds.chunks_mut(self.cutoffs)) {
            revise(*lane, bounds)?;
            bytes.clear();
            bounds.iter().for_each(|bound| bound.write(&mut bytes));
            self.table.put(Key::new(*lane, &[]), &bytes);
        }
        Ok(())
    }
}
