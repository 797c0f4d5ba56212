//! The copies that a thread has used lately, in a form in which a join only has to index arrays.
//!
//! Each key of a path has a [slot](Slots). By slot, the cache has the slots that the row refers to, and its [values](Values).
//! One cache serves all shards of a thread, since their copies of a row are equal. It is filled on demand, is never saved,
//! and may be dropped between any two chunks.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use arrow::array::ArrayRef;
use arrow::buffer::ScalarBuffer;
use freshet_operators::sizes::Size;
use freshet_plan::Type;
use freshet_rowstore::{Scanned, numbers, split, unread};

use crate::interner::Interner;
use crate::kernel::Plan;
use crate::narrow::{Narrow, grow};
use crate::readers::Readers;
use crate::slots::{Slots, name};
use crate::values::{Dictionary, Values, decode, gather};

/// The size that a cache may reach before it has shown that replays need more.
const FIRST_BYTES_MAX: Size = Size::new(4 << 20);
/// Beyond so many keys, it is cheaper to forget all others too.
const UNSETTLED_KEYS_MAX: Size = Size::new(16 * 1024);
/// A window's row changes with each epoch, and readers compute its bounds from all the values that its dictionaries have had.
const WINDOW_VERSIONS_MAX: usize = 4;

pub struct Cache {
    pub paths: Vec<Copies>,
    /// For those of the facts' columns that are coded. That is not worth it for numbers.
    pub facts: Vec<Option<Dictionary>>,
    /// The paths and the keys that only some shards may have edited so far. It is `None` if those are not known.
    unsettled: Option<BTreeSet<(usize, Vec<u8>)>>,
    /// How often its limit has been doubled.
    doublings: u32,
}

/// The cache of one path.
pub struct Copies {
    pub slots: Slots,
    states: Vec<State>,
    /// The slots that hold the versions of edited rows during a replay.
    spares: Vec<u32>,
    /// How many slots are [`State::Dropped`], how many copies have been read for replays, and how many have been edited.
    dropped: usize,
    replayed: usize,
    edited: usize,
    /// The size of the longest row.
    pub widest: usize,
    pub columns: Vec<Values>,
    /// For each of the path's children, the slot that each slot refers to.
    pub links: Vec<Narrow>,
    /// Scratch space with a zero for each slot.
    positions: Vec<u32>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Filled,
    Empty,
    /// It is empty, and will probably stay so until all slots are forgotten.
    Dropped,
}

impl Copies {
    fn new(plan: &Plan, path: usize, columns: Vec<Values>) -> Self {
        let mut this = Self {
            slots: Slots::new(plan.keys[path].is_integer),
            states: vec![State::Filled],
            spares: Vec::new(),
            dropped: 0,
            replayed: 0,
            edited: 0,
            widest: 0,
            columns,
            links: plan.shape.paths[path].children.iter().map(|_| Narrow::default()).collect(),
            positions: Vec::new(),
        };
        this.grow();
        this
    }

    fn empty(plan: &Plan, path: usize) -> Self {
        Self::new(plan, path, plan.shape.paths[path].types.iter().map(|_| Values::new()).collect())
    }

    /// Makes room for the slots that have been added.
    fn grow(&mut self) {
        let len = self.slots.len();
        grow(&mut self.states, len, State::Empty);
        self.columns.iter_mut().for_each(|values| values.grow(len));
        self.links.iter_mut().for_each(|links| links.grow(len));
    }

    /// So many slots that no key leads to.
    pub fn spare_slots(&mut self, len: usize) -> Vec<u32> {
        while self.spares.len() < len {
            self.spares.push(self.slots.spare());
        }
        self.grow();
        self.spares[..len].iter().for_each(|slot| self.states[*slot as usize] = State::Filled);
        self.spares[..len].to_vec()
    }

    /// The key's copy has changed, or has been dropped.
    pub fn invalidate(&mut self, key: &[u8], is_dropped: bool) {
        let Some(state) = self.slots.find(name(key)).map(|slot| &mut self.states[slot as usize]) else { return };
        if is_dropped {
            self.dropped += usize::from(std::mem::replace(state, State::Dropped) != State::Dropped);
        } else if *state == State::Filled {
            (*state, self.edited) = (State::Empty, self.edited + 1);
        }
    }

    /// The position of the first of each of these slots that is empty. They count as filled from now on.
    pub fn claim_empty(&mut self, slots: &[u32], is_replay: bool) -> Vec<usize> {
        let mut empty = Vec::new();
        // A small dimension is mostly whole, and that is quicker to see than each slot's state.
        if self.states.len() < 4 * slots.len() && self.states.iter().fold(true, |all, it| all & (*it == State::Filled)) {
            return empty;
        }
        for (at, slot) in slots.iter().enumerate() {
            let state = &mut self.states[*slot as usize];
            if *state != State::Filled {
                self.dropped -= usize::from(std::mem::replace(state, State::Filled) == State::Dropped);
                empty.push(at);
            }
        }
        self.replayed += usize::from(is_replay) * empty.len();
        empty
    }

    /// Visits the wanted columns of the rows in these slots, as dictionaries.
    pub fn columns(
        &mut self,
        types: &[Type],
        slots: &[u32],
        is_wanted: impl Fn(usize) -> bool,
        mut visit: impl FnMut(usize, ArrayRef),
    ) {
        let (known, Self { columns, positions, states, .. }) = (OnceCell::new(), self);
        for (at, values) in columns.iter_mut().enumerate().filter(|(at, _)| is_wanted(*at)) {
            let of_all = || {
                grow(positions, states.len(), 0);
                distinct(slots, positions)
            };
            visit(at, values.column(types[at], slots, || known.get_or_init(of_all)));
        }
    }

    fn footprint(&self) -> usize {
        let values = self.columns.iter().map(Values::footprint).chain(self.links.iter().map(Narrow::footprint));
        let words = self.positions.capacity() + self.spares.capacity();
        self.slots.footprint() + self.states.capacity() + 4 * words + values.sum::<usize>()
    }
}

/// The distinct ones of some slots, and the position of each of those among them. `scratch` has a zero for each slot.
fn distinct(slots: &[u32], scratch: &mut [u32]) -> (Vec<u32>, ScalarBuffer<u32>) {
    let (mut distinct, mut positions, mut len) = (vec![0; slots.len() + 1], vec![0; slots.len()], 0);
    for (slot, position) in slots.iter().zip(&mut positions) {
        let known = &mut scratch[*slot as usize];
        distinct[len as usize] = *slot;
        len += u32::from(*known == 0);
        *known = std::hint::select_unpredictable(*known == 0, len, *known);
        *position = *known - 1;
    }
    distinct.truncate(len as usize);
    distinct.iter().for_each(|slot| scratch[*slot as usize] = 0);
    (distinct, positions.into())
}

impl Cache {
    pub fn new(plan: &Plan) -> Self {
        Self {
            paths: (0..plan.shape.paths.len()).map(|path| Copies::empty(plan, path)).collect(),
            facts: plan.shape.fact_types.iter().map(|ty| (!numbers::are_of(*ty)).then(Dictionary::default)).collect(),
            unsettled: None,
            doublings: 0,
        }
    }

    pub fn footprint(&self) -> usize {
        self.paths.iter().map(Copies::footprint).sum()
    }

    fn reset(&mut self, plan: &Plan) {
        let Self { paths, facts, .. } = Self::new(plan);
        (self.paths, self.facts) = (paths, facts);
    }

    /// Ends a step after which all shards have the same copies.
    pub fn settle(&mut self) {
        self.unsettled = Some(BTreeSet::new());
    }

    /// Ends a step that leaves some shards ahead of others. The next may be for either, so it forgets the copies in which they may
    /// differ: those of the step's `edits`, and of all others since it was settled.
    pub fn unsettle<'k>(&mut self, plan: &Plan, edits: impl Iterator<Item = (usize, &'k [u8])>) {
        if let Some(keys) = &mut self.unsettled {
            keys.extend(edits.map(|(path, key)| (path, key.to_vec())));
        }
        self.unsettled.take_if(|keys| keys.len() > UNSETTLED_KEYS_MAX.get());
        match &self.unsettled {
            Some(keys) => keys.iter().for_each(|(path, key)| self.paths[*path].invalidate(key, false)),
            None => self.reset(plan),
        }
    }

    /// Forgets the keys of a path, and of the paths that lead there.
    fn clear(&mut self, plan: &Plan, path: usize) {
        for path in std::iter::successors(Some(path), |path| plan.shape.paths[*path].parent) {
            let mut columns = std::mem::take(&mut self.paths[path].columns);
            columns.iter_mut().for_each(Values::clear);
            self.paths[path] = Copies::new(plan, path, columns);
        }
    }

    /// Forgets the paths whose slots are mostly of dropped copies. If it has outgrown its limit, it forgets its largest path, unless
    /// replays have had to read much of that again, and there is room for more.
    pub fn trim(&mut self, plan: &Plan, room: usize) {
        for path in 0..self.paths.len() {
            let leading = std::iter::successors(Some(path), |path| plan.shape.paths[*path].parent);
            if 2 * self.paths[path].dropped > leading.map(|it| self.paths[it].slots.len()).sum::<usize>().max(1024) {
                self.clear(plan, path);
            } else if plan.terms[path].is_some() && self.paths[path].edited > WINDOW_VERSIONS_MAX {
                self.paths[path] = Copies::empty(plan, path);
            }
        }
        let bytes_max = FIRST_BYTES_MAX.get().saturating_mul(1 << self.doublings).min(room);
        if self.footprint() > bytes_max {
            let largest =
                (0..self.paths.len()).max_by_key(|path| self.paths[*path].footprint()).expect("it has a size");
            let Copies { replayed, edited, slots, .. } = &self.paths[largest];
            if bytes_max < room && 4 * replayed.saturating_sub(*edited) > slots.len() {
                self.doublings += 1;
                return self.trim(plan, room);
            }
            self.clear(plan, largest);
            if self.footprint() > bytes_max {
                self.reset(plan);
            }
        }
    }

    /// The slots that `len` facts or copies refer to on a path. `columns` must have those of its key.
    pub fn referred_slots(&mut self, plan: &Plan, path: usize, columns: &[Option<Scanned>], len: usize) -> Vec<u32> {
        let (key, slots) = (&plan.keys[path], &mut self.paths[path].slots);
        let types = plan.shape.paths[path].parent.map_or(&plan.shape.fact_types, |it| &plan.shape.paths[it].types);
        let column = |at: usize| columns[at].as_ref().expect("the key's columns were read");
        let referred = match key.as_field.map(column) {
            _ if plan.terms[path].is_some() => slots.of_encoded(&[name(&[])]).repeat(len),
            Some(Scanned::Fields(fields, positions)) => gather(&slots.of_encoded(fields), positions),
            Some(Scanned::Array(keys)) if let Some(referred) = slots.of_integers(keys) => referred,
            _ => {
                let mut arrays = vec![unread(len); types.len()];
                key.columns.iter().for_each(|at| arrays[*at] = column(*at).to_array(types[*at]));
                let keys = key.each(&arrays, len);
                slots.of_encoded(&Vec::from_iter((0..len).map(|at| keys.get(at).map_or(Interner::NULL, name))))
            }
        };
        self.paths[path].grow();
        referred
    }

    /// Puts copies into slots. Those then have only the values and the links that these readers need.
    pub fn fill(&mut self, plan: &Plan, path: usize, slots: &[u32], rows: &[&[u8]], readers: &Readers) {
        let (own, interest) = (&mut self.paths[path], &plan.interests.paths[path]);
        let (types, children) = (&plan.shape.paths[path].types, &plan.shape.paths[path].children);
        let is_read = |column: usize| interest.columns[column].overlaps(readers);
        let children = children.iter().enumerate().filter(|(_, it)| plan.interests.paths[**it].followers.overlaps(readers));
        let children = Vec::from_iter(children);
        let is_key = |column: usize| children.iter().any(|(_, child)| plan.keys[**child].columns.contains(&column));
        let fields = split(types, rows.to_vec(), |column| is_read(column) || is_key(column));
        for (at, (values, fields)) in own.columns.iter_mut().zip(&fields).enumerate().filter(|(at, _)| is_read(*at)) {
            if interest.is_valued[at] { values.set(types[at], slots, fields) } else { values.set_presence(slots, fields) }
        }
        own.widest = rows.iter().fold(own.widest, |widest, row| widest.max(row.len()));

        let key = |(at, fields): (usize, Vec<_>)| {
            is_key(at).then(|| {
                match numbers::are_of(types[at]) {
                    true => Scanned::Array(decode(types[at], fields)),
                    false => Scanned::Fields(fields, (0..rows.len() as u32).collect()),
                }
            })
        };
        let keys = Vec::from_iter(fields.into_iter().enumerate().map(key));
        for (at, child) in children {
            let referred = self.referred_slots(plan, *child, &keys, rows.len());
            self.paths[path].links[at].set(slots, referred.iter().map(|slot| u64::from(*slot)));
        }
    }
}
