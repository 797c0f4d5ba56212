//! Groups as columns. A column is finished only when it is asked for, and only for the rows that are selected.

use std::borrow::Cow;
use std::cell::OnceCell;

use arrow::array::ArrayRef;
use freshet_protocol::Vnode;
use freshet_rows::{Batch, Codec};
use freshet_scalar::Error;
use freshet_state::{Key, append_all};

use super::bags::result_field;
use super::exact::Exact;
use super::finish;
use super::group::{Schema, take_bytes};

/// In a field whose NULLs come last.
const NULL: &[u8] = &[0xff];

/// It follows the last row, so that [`super::vector::Place::read`] is quick for that too.
const PADDING: [u8; 8] = [0; 8];

/// Rows, each as its key and what is shown of its state.
#[derive(Default)]
pub struct Unfinished {
    bytes: Vec<u8>,
    rows: Vec<Row>,
    /// Whoever pushes a row with a sum that is not [modest](Exact::is_modest), and then wants its errors, must set this.
    pub may_have_large_sums: bool,
}

#[derive(Clone, Copy)]
struct Row {
    /// Where its key starts among the bytes, and where its state does.
    key: usize,
    state: usize,
    count: i64,
    vnode: Vnode,
}

impl Unfinished {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Makes room for so many rows of a usual size.
    pub fn reserve(&mut self, rows: usize) {
        self.rows.reserve(rows + 1);
        self.bytes.reserve(48 * rows);
    }

    #[inline]
    pub fn push(&mut self, vnode: Vnode, key: &[u8], shown: &[u8], count: i64) {
        self.rows.push(Row { key: self.bytes.len(), state: self.bytes.len() + key.len(), count, vnode });
        append_all(&mut self.bytes, [key, shown]);
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.rows.clear();
        self.may_have_large_sums = false;
    }
}

pub struct Results<'a> {
    schema: &'a Schema,
    bytes: &'a [u8],
    rows: Cow<'a, [Row]>,
    keys: OnceCell<Vec<ArrayRef>>,
    calls: Vec<OnceCell<ArrayRef>>,
    /// For each slot, the rows in which it is an exception. It is empty if no row has any.
    exceptions: OnceCell<Vec<Vec<(usize, Exact)>>>,
}

impl<'a> Results<'a> {
    pub fn new(schema: &'a Schema, unfinished: &'a mut Unfinished) -> Self {
        unfinished.bytes.extend_from_slice(&PADDING);
        Self::of_rows(schema, &unfinished.bytes, Cow::Borrowed(&unfinished.rows))
    }

    fn of_rows(schema: &'a Schema, bytes: &'a [u8], rows: Cow<'a, [Row]>) -> Self {
        let calls = vec![OnceCell::new(); schema.calls.len()];
        Self { schema, bytes, rows, keys: OnceCell::new(), calls, exceptions: OnceCell::new() }
    }

    /// Some of the rows, of which nothing is finished yet.
    pub fn select(&self, rows: &[u32]) -> Self {
        Self::of_rows(self.schema, self.bytes, rows.iter().map(|row| self.rows[*row as usize]).collect())
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn count(&self, row: usize) -> i64 {
        self.rows[row].count
    }

    pub fn key(&self, row: usize) -> Key<'a> {
        let Row { key, state, vnode, .. } = self.rows[row];
        Key::new(vnode, &self.bytes[key..state])
    }

    /// Finishes every call that might fail in some row. For each failure, `failed` gets the call, the error and a count.
    pub fn check(&self, may_have_large_sums: bool, mut failed: impl FnMut(usize, &Error, i64)) {
        for (index, (call, _)) in self.schema.calls.iter().enumerate() {
            let mut exceptions = self.schema.slots.of_call[index].iter().flat_map(|slot| self.exceptions(*slot));
            if finish::can_fail(call, may_have_large_sums && exceptions.any(|(_, sum)| !sum.is_modest())) {
                self.calls[index]
                    .get_or_init(|| self.finish(index, |row, error| failed(index, &error, self.count(row))));
            }
        }
    }

    /// A column of an output that has the group, and then these calls. A result that fails is NULL.
    pub fn column(&self, calls: &[usize], position: usize) -> &ArrayRef {
        match position.checked_sub(self.schema.key.fields().len()) {
            Some(call) => self.calls[calls[call]].get_or_init(|| self.finish(calls[call], |_, _| {})),
            None => {
                let keys = self.rows.iter().map(|row| &self.bytes[row.key..row.state]);
                &self.keys.get_or_init(|| self.schema.key.decode(keys))[position]
            }
        }
    }

    /// The group and then these calls, with the given counts.
    pub fn batch(&self, calls: &[usize], counts: Vec<i64>) -> Batch {
        let positions = 0..self.schema.key.fields().len() + calls.len();
        Batch::new(positions.map(|position| self.column(calls, position).clone()).collect(), counts)
    }

    /// The results of a count or an exact sum as integers, with `null` for NULL, if all of them are packed.
    pub fn integers(&self, call: usize, null: i64) -> Option<impl Iterator<Item = i64>> {
        let (slots, tallies) = (&self.schema.slots, &self.schema.slots.of_call[call]);
        let is_packed = |slot: &usize| self.exceptions(*slot).is_empty();
        if !finish::is_a_tally(&self.schema.calls[call].0) || !tallies.iter().all(is_packed) {
            return None;
        }
        let (values, total) = (slots.place(tallies[0]), tallies.get(1).map(|slot| slots.place(*slot)));
        Some(self.rows.iter().map(move |row| {
            let state = &self.bytes[row.state..];
            let values = values.read(state);
            total.map_or(values, |total| std::hint::select_unpredictable(values > 0, total.read(state), null))
        }))
    }

    /// Whether a call that is a count is not zero.
    #[inline]
    pub fn counts_any(&self, call: usize, row: usize) -> bool {
        let slot = self.schema.slots.of_call[call][0];
        self.schema.slots.place(slot).read(&self.bytes[self.rows[row].state..]) != 0
            || self.exceptions(slot).binary_search_by_key(&row, |(row, _)| *row).is_ok()
    }

    #[inline]
    fn exceptions(&self, slot: usize) -> &[(usize, Exact)] {
        let by_slot = self.exceptions.get_or_init(|| {
            let (slots, mut by_slot) = (&self.schema.slots, Vec::new());
            for (position, row) in self.rows.iter().enumerate() {
                for (slot, value) in slots.pass(&mut &self.bytes[row.state..]) {
                    by_slot.resize_with(slots.len(), Vec::new);
                    by_slot[slot].push((position, value));
                }
            }
            by_slot
        });
        by_slot.get(slot).map_or(&[], Vec::as_slice)
    }

    fn finish(&self, index: usize, failed: impl FnMut(usize, Error)) -> ArrayRef {
        let Schema { calls, slots, unsummed, .. } = self.schema;
        let states = self.rows.iter().map(|row| &self.bytes[row.state..]);
        if let Ok(position) = unsummed.binary_search(&index) {
            let results = states.map(|mut state| {
                slots.pass(&mut state);
                (0..position).for_each(|_| _ = take_bytes(&mut state));
                Some(take_bytes(&mut state)).filter(|result| !result.is_empty()).unwrap_or(NULL)
            });
            return Codec::new([result_field(&calls[index].0)]).decode(results).remove(0);
        }
        let tally = |slot: &usize| finish::Tallied {
            integers: states.clone().map(|state| slots.place(*slot).read(state)).collect(),
            exceptions: self.exceptions(*slot),
        };
        finish::column(&calls[index].0, slots.of_call[index].iter().map(tally).collect(), failed)
    }
}
