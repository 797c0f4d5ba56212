//! Computes the keys of rows, so that each is requested, indexed or looked up once for all its rows.

use std::collections::BTreeSet;
use std::hash::Hash;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::take;
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use freshet_plan::{Expr, ExprKind, Function, Type};
use freshet_protocol::Vnode;
use freshet_rows::{Codec, Distinct, Rows, varint};
use freshet_rowstore::{RowId, unread};
use freshet_scalar::Program;
use freshet_state::Key;

pub struct KeyProgram {
    programs: Vec<Program>,
    codec: Codec,
    /// The columns that it reads.
    pub columns: BTreeSet<usize>,
    /// The column whose field in a row has the very bytes of the key, if there is one.
    pub as_field: Option<usize>,
    /// Whether the key is one integer.
    pub is_integer: bool,
}

/// Encoded keys.
pub struct Keys {
    encoded: Rows,
    valid: Option<NullBuffer>,
}

/// The distinct pairs of a shard and a key that some rows have.
pub struct DistinctKeys {
    /// For each row, the number of its pair.
    pub of_row: Vec<u32>,
    /// For each pair, its shard and its key.
    pub shards: Vec<Vnode>,
    pub keys: Keys,
}

impl KeyProgram {
    pub fn new(key: &[Expr]) -> Self {
        // Integers of all widths are encoded alike.
        let is_integer = |expr: &Expr| matches!(expr.ty, Type::Int2 | Type::Int4 | Type::Int8);
        let as_field = match key {
            [only @ Expr { kind: ExprKind::Call(Function::Cast, from), .. }] if is_integer(only) => {
                from[0].as_column().filter(|_| is_integer(&from[0]))
            }
            [only] => only.as_column().filter(|_| only.ty.has_one_form()),
            _ => None,
        };
        Self {
            as_field,
            is_integer: matches!(key, [only] if is_integer(only)),
            programs: key.iter().map(Program::compile).collect(),
            codec: Codec::keys(&Vec::from_iter(key.iter().map(|expr| expr.ty))),
            columns: key.iter().flat_map(Expr::columns).collect(),
        }
    }

    fn evaluate(&self, columns: &[ArrayRef], len: usize) -> Vec<ArrayRef> {
        self.programs.iter().map(|program| program.evaluate(columns, len).0).collect()
    }

    fn encode(&self, key: &[ArrayRef], len: usize) -> Keys {
        let valid = key.iter().fold(None, |all, column| NullBuffer::union(all.as_ref(), column.nulls()));
        Keys { encoded: self.codec.encode(key, len), valid }
    }

    /// The key of each row.
    pub fn each(&self, columns: &[ArrayRef], len: usize) -> Keys {
        self.encode(&self.evaluate(columns, len), len)
    }

    /// `shards` has that of each row.
    pub fn distinct(&self, columns: &[ArrayRef], shards: &[Vnode]) -> DistinctKeys {
        fn by<K: Copy + Eq + Hash>(column: &dyn Array, key: impl Fn(usize) -> K) -> Distinct {
            Distinct::by(column, usize::MAX, key).expect("there is no limit")
        }
        let key = self.evaluate(columns, shards.len());
        let Distinct { codes, examples } = match &key[..] {
            [] => by(&unread(shards.len()), |row| shards[row]),
            [only] if *only.data_type() == DataType::Int32 => {
                let values = only.as_primitive::<Int32Type>().values();
                by(only, |row| i64::from(values[row]) << 16 | i64::from(shards[row].0))
            }
            [only] if *only.data_type() == DataType::Int64 => {
                let values = only.as_primitive::<Int64Type>().values();
                by(only, |row| (values[row], shards[row]))
            }
            [first, ..] => {
                let encoded = self.codec.encode(&key, shards.len());
                by(first, |row| (encoded.get(row), shards[row]))
            }
        };
        let shards = examples.iter().map(|row| shards[*row as usize]).collect();
        let examples = UInt32Array::from(examples);
        let key: Vec<_> = key.iter().map(|column| take(column, &examples, None).expect("fewer rows")).collect();
        DistinctKeys { of_row: codes, shards, keys: self.encode(&key, examples.len()) }
    }
}

impl Keys {
    /// `None` for a key with a NULL, which matches nothing.
    #[inline]
    pub fn get(&self, at: usize) -> Option<&[u8]> {
        self.valid.as_ref().is_none_or(|valid| valid.is_valid(at)).then(|| self.encoded.get(at))
    }

    /// A number that does not fall as the key rises. It tells all times apart, and most other numbers.
    #[inline]
    pub fn ordinal(&self, at: usize) -> Option<u64> {
        let (key, mut first) = (self.get(at)?, [0; 8]);
        let len = key.len().min(first.len());
        first[..len].copy_from_slice(&key[..len]);
        Some(u64::from_be_bytes(first))
    }
}

impl DistinctKeys {
    /// The pairs whose key has no NULL, each with its number.
    pub fn valid(&self) -> impl Iterator<Item = (usize, Vnode, &[u8])> {
        self.shards.iter().enumerate().filter_map(|(at, shard)| Some((at, *shard, self.keys.get(at)?)))
    }

    /// How many rows each pair has.
    pub fn sizes(&self) -> Vec<usize> {
        let mut sizes = vec![0; self.shards.len()];
        self.of_row.iter().for_each(|key| sizes[*key as usize] += 1);
        sizes
    }

    /// The rows in the order of their keys' [ordinals](Keys::ordinal). Those of one pair are together, and keep their order.
    pub fn order(&self) -> Vec<u32> {
        let mut pairs = Vec::from_iter((0..self.shards.len()).map(|at| (self.keys.ordinal(at), at)));
        pairs.sort_unstable();
        let (mut places, mut end, mut order) = (self.sizes(), 0, vec![0; self.of_row.len()]);
        pairs.into_iter().for_each(|(_, at)| end += std::mem::replace(&mut places[at], end));
        for (key, row) in self.of_row.iter().zip(0..) {
            order[places[*key as usize]] = row;
            places[*key as usize] += 1;
        }
        order
    }

    /// The keys under which a path with this number stores something for the [valid](Self::valid) pairs.
    pub fn stored(&self, number: u64) -> StoredKeys {
        StoredKeys::new(number, self.valid().map(|(_, shard, key)| (shard, key)))
    }
}

/// The ids of some facts of one shard, by key.
pub struct Lists {
    pub keys: DistinctKeys,
    ids: Vec<RowId>,
    /// Where the ids of each key end.
    ends: Vec<usize>,
}

impl Lists {
    /// It is a counting sort, so each key's ids keep their order.
    pub fn of(key: &KeyProgram, shard: Vnode, ids: &[RowId], columns: &[ArrayRef]) -> Self {
        let keys = key.distinct(columns, &vec![shard; ids.len()]);
        let (mut ends, mut sorted) = (vec![0; keys.shards.len() + 1], vec![RowId(0); ids.len()]);
        keys.of_row.iter().for_each(|key| ends[*key as usize + 1] += 1);
        (1..ends.len()).for_each(|key| ends[key] += ends[key - 1]);
        for (key, id) in keys.of_row.iter().zip(ids) {
            sorted[ends[*key as usize]] = *id;
            ends[*key as usize] += 1;
        }
        Self { keys, ids: sorted, ends }
    }

    /// Each [valid](DistinctKeys::valid) key, with its ids.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[RowId])> {
        let start = |at: usize| at.checked_sub(1).map_or(0, |before| self.ends[before]);
        self.keys.valid().map(move |(at, _, key)| (key, &self.ids[start(at)..self.ends[at]]))
    }
}

/// Keys of a shard's tables. Each is the number of a path, and then a key of that path's dimension.
#[derive(Default)]
pub struct StoredKeys {
    bytes: Vec<u8>,
    ends: Vec<(Vnode, usize)>,
}

impl StoredKeys {
    pub fn new<'a>(number: u64, keys: impl IntoIterator<Item = (Vnode, &'a [u8])>) -> Self {
        let mut this = Self::default();
        keys.into_iter().for_each(|(shard, key)| this.push(number, shard, |bytes| bytes.extend_from_slice(key)));
        this
    }

    #[inline]
    pub fn push(&mut self, number: u64, shard: Vnode, write_key: impl FnOnce(&mut Vec<u8>)) {
        varint::put(&mut self.bytes, number);
        write_key(&mut self.bytes);
        self.ends.push((shard, self.bytes.len()));
    }

    /// Each shard and key, without the path's number.
    pub fn iter(&self) -> impl Iterator<Item = (Vnode, &[u8])> {
        let mut start = 0;
        self.ends.iter().map(move |&(shard, end)| {
            let mut key = &self.bytes[std::mem::replace(&mut start, end)..end];
            varint::take(&mut key);
            (shard, key)
        })
    }

    pub fn hashed(&self) -> Vec<Key<'_>> {
        let mut start = 0;
        let key =
            |&(shard, end): &(Vnode, usize)| Key::new(shard, &self.bytes[std::mem::replace(&mut start, end)..end]);
        self.ends.iter().map(key).collect()
    }
}
