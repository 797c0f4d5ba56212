//! Groups as columns. A call that only a few rows will be asked for is finished for just those.

use arrow::array::{ArrayRef, UInt32Array, new_null_array};
use arrow::compute::take;
use freshet_protocol::Vnode;
use freshet_rows::{Batch, data_type};
use freshet_scalar::Error;

use super::finish;
use super::group::Schema;

/// Rows, each as its key and what is shown of its state.
#[derive(Default)]
pub struct Unfinished {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    counts: Vec<i64>,
    pub vnodes: Vec<Vnode>,
}

impl Unfinished {
    pub fn with_capacity(rows: usize) -> Self {
        let (ends, counts, vnodes) = (Vec::with_capacity(rows), Vec::with_capacity(rows), Vec::with_capacity(rows));
        Self { bytes: Vec::with_capacity(32 * rows), ends, counts, vnodes }
    }

    #[inline]
    pub fn push(&mut self, vnode: Vnode, key: &[u8], shown: &[u8], count: i64) {
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(shown);
        self.ends.push(self.bytes.len());
        self.counts.push(count);
        self.vnodes.push(vnode);
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
        self.counts.clear();
        self.vnodes.clear();
    }
}

pub struct Results<'a> {
    schema: &'a Schema,
    keys: Vec<ArrayRef>,
    /// One that is put off is all NULL.
    calls: Vec<ArrayRef>,
    /// For each call that is put off, where it starts in each row.
    put_off: Vec<Option<Vec<&'a [u8]>>>,
    pub counts: &'a [i64],
}

impl<'a> Results<'a> {
    /// `put_off` are calls that can't fail. Of any other that does, `failed` gets its position, the error and a count.
    pub fn new(
        schema: &'a Schema,
        rows: &'a Unfinished,
        put_off: &[usize],
        mut failed: impl FnMut(usize, &Error, i64),
    ) -> Self {
        let starts = [0].into_iter().chain(rows.ends.iter().copied());
        let mut states: Vec<&[u8]> = starts.zip(&rows.ends).map(|(start, end)| &rows.bytes[start..*end]).collect();
        let keys = schema.key.take_columns(&mut states);
        let column = |(index, (call, accumulation))| {
            if !put_off.contains(&index) {
                let failed = |row: usize, error| failed(index, &error, rows.counts[row]);
                return (finish::column(call, accumulation, &mut states, failed), None);
            }
            let starts = states.clone();
            finish::skip(accumulation, &mut states);
            (new_null_array(&data_type(call.ty), starts.len()), Some(starts))
        };
        let (calls, put_off) = schema.calls.iter().map(|(call, kept)| (call, kept)).enumerate().map(column).unzip();
        Self { schema, keys, calls, put_off, counts: &rows.counts }
    }

    pub fn len(&self) -> usize {
        self.counts.len()
    }

    pub fn call(&self, call: usize) -> &ArrayRef {
        &self.calls[call]
    }

    /// The group, and then these calls.
    pub fn columns(&self, calls: &[usize]) -> Vec<ArrayRef> {
        self.keys.iter().chain(calls.iter().map(|call| &self.calls[*call])).cloned().collect()
    }

    /// The same of some rows, with nothing put off.
    pub fn take(&self, calls: &[usize], rows: &[u32]) -> Batch {
        let indices = UInt32Array::from(rows.to_vec());
        let taken = |column: &ArrayRef| take(column, &indices, None).expect("no more rows than it had");
        let finished = |&index: &usize| {
            let Some(starts) = &self.put_off[index] else { return taken(&self.calls[index]) };
            let (call, accumulation) = &self.schema.calls[index];
            let mut states: Vec<_> = rows.iter().map(|row| starts[*row as usize]).collect();
            finish::column(call, accumulation, &mut states, |_, _| {})
        };
        let counts: Vec<_> = rows.iter().map(|row| self.counts[*row as usize]).collect();
        Batch::new(self.keys.iter().map(taken).chain(calls.iter().map(finished)).collect(), counts)
    }

    /// Nothing must have been put off.
    pub fn into_batch(self) -> Batch {
        Batch::new([self.keys, self.calls].concat(), self.counts.to_vec())
    }
}
