//! Puts a star's facts together with the dimension rows that were requested for them.
//!
//! It has no state. Facts wait for their responses as blocks of columns that a worker sends to itself, so that they count
//! against its memory like any other records of an open epoch.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, DictionaryArray, Int64Array, UInt32Array};
use arrow::datatypes::{Int64Type, UInt32Type};
use bytes::Bytes;
use foldhash::fast::FixedState;
use freshet_plan::star::{Readers, StarLookup};
use freshet_plan::{Type, Value};
use freshet_rows::{BATCH_BYTES_MAX, Batch, Codec, decode_slice, encode_slice};
use hashbrown::HashMap;

use super::Header;
use super::dimension::{Response, addressed};
use super::keys::DistinctKeys;
use crate::{Context, Emit, Input, Operator, Outbox, OverBudget, Record, counts};

/// Blocks are joined and emitted together up to about this many rows. Each reader pays a fixed cost for each batch.
const JOINED_ROWS_MAX: usize = 32 * 1024;
/// A batch is cut so that its columns would take no more than this if a reader copied out all its dimension values.
const JOINED_BYTES_MAX: usize = 8 * BATCH_BYTES_MAX;

/// The position, among a lookup's values, of the row of NULLs that stands for no match.
const NO_MATCH: u32 = 0;

pub struct StarJoin {
    /// Of a block: the star's rows, and then their counts.
    block_types: Vec<Type>,
    lookups: Vec<Lookup>,
}

struct Lookup {
    plan: StarLookup,
    key: Codec,
    values: Codec,
    nulls: Vec<u8>,
}

/// One lookup's responses in an epoch.
struct Matches<'a> {
    /// For each key, the positions of its old and its new row among the `values`.
    positions: HashMap<&'a [u8], [u32; 2], FixedState>,
    values: Vec<ArrayRef>,
    /// The encoded size of each row.
    sizes: Vec<usize>,
}

/// Facts with one cause. If they are replayed, this is either their retraction or their addition.
struct Block {
    facts: Batch,
    /// The lookups before this one are joined in their new version, and the others in their old.
    first_old: usize,
}

impl StarJoin {
    pub fn new(lookups: &[StarLookup], rows: &Input) -> Self {
        let lookup = |plan: &StarLookup| {
            let key: Vec<Type> = plan.key.iter().map(|position| rows.types[*position]).collect();
            let values = Codec::rows(&plan.values);
            let nulls = values.encode_values(&vec![Value::Null; plan.values.len()]);
            Lookup { plan: plan.clone(), key: Codec::keys(&key), values, nulls }
        };
        Self { block_types: [&rows.types[..], &[Type::Int8]].concat(), lookups: lookups.iter().map(lookup).collect() }
    }

    fn read_block(&self, bytes: &[u8]) -> Batch {
        let mut columns = decode_slice(Bytes::copy_from_slice(bytes), &self.block_types).expect("push wrote a block");
        let counts = columns.pop().expect("a block ends with its counts");
        Batch::new(columns, counts.as_primitive::<Int64Type>().values().clone())
    }

    fn emit(&self, blocks: &[Block], matches: &[Matches], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let facts = Batch::concat(blocks.iter().map(|block| &block.facts));
        let readers = Header::of(&facts).all_readers();
        let lookups = self.lookups.iter().zip(matches).enumerate();
        let positions: Vec<UInt32Array> =
            lookups.map(|(number, (lookup, matches))| lookup.find(number, &facts, blocks, readers, matches)).collect();

        let mut columns = facts.columns.clone();
        for (positions, matches) in positions.iter().zip(matches) {
            let Some(first) = matches.values.first() else { continue };
            let checked = DictionaryArray::<UInt32Type>::new(positions.clone(), first.clone());
            columns
                .extend(matches.values.iter().map(|values| Arc::new(checked.with_values(values.clone())) as ArrayRef));
        }
        let joined = Batch::new(columns, facts.counts.clone());

        let widest: usize = matches.iter().filter_map(|matches| matches.sizes.iter().max()).sum();
        if widest * joined.len() <= JOINED_BYTES_MAX {
            return out.emit(0, joined);
        }
        let (mut start, mut bytes) = (0, 0);
        for row in 0..joined.len() {
            let sizes =
                positions.iter().zip(matches).map(|(positions, matches)| matches.sizes[positions.value(row) as usize]);
            bytes += sizes.sum::<usize>();
            if bytes >= JOINED_BYTES_MAX || row + 1 == joined.len() {
                out.emit(0, joined.slice(start..row + 1))?;
                (start, bytes) = (row + 1, 0);
            }
        }
        Ok(())
    }
}

impl Lookup {
    fn matches<'a>(&self, responses: &[&'a [u8]]) -> Matches<'a> {
        let mut positions = HashMap::with_capacity_and_hasher(responses.len(), FixedState::default());
        let mut rows = vec![&self.nulls[..]];
        for Response { key, versions } in responses.iter().map(|bytes| Response::read(bytes)) {
            positions.entry(key).or_insert_with(|| {
                let mut position = |version: Option<&'a [u8]>| {
                    let Some(row) = version else { return NO_MATCH };
                    if !std::ptr::eq(row, rows[rows.len() - 1]) {
                        rows.push(row);
                    }
                    (rows.len() - 1) as u32
                };
                [position(versions.old), position(versions.new)]
            });
        }
        let sizes = rows.iter().map(|row| row.len()).collect();
        Matches { positions, values: self.values.take_columns(&mut rows), sizes }
    }

    /// The position of each fact's match. `facts` are the `blocks` end to end, and concern these `readers`.
    fn find(&self, number: usize, facts: &Batch, blocks: &[Block], readers: Readers, matches: &Matches) -> UInt32Array {
        if matches.positions.is_empty() || !readers.overlaps(self.plan.readers) {
            return vec![NO_MATCH; facts.len()].into();
        }
        let columns: Vec<_> = self.plan.key.iter().map(|position| facts.columns[*position].clone()).collect();
        let keys = DistinctKeys::new(&self.key, &columns, facts.len());
        let of_key: Vec<[u32; 2]> = keys
            .iter()
            .map(|key| key.and_then(|key| matches.positions.get(key).copied()).unwrap_or([NO_MATCH; 2]))
            .collect();
        let (mut positions, mut start) = (keys.of_row, 0);
        for block in blocks {
            let version = usize::from(number < block.first_old);
            for position in &mut positions[start..][..block.facts.len()] {
                *position = of_key[*position as usize][version];
            }
            start += block.facts.len();
        }
        positions.into()
    }
}

impl Operator for StarJoin {
    fn push(&mut self, input: usize, batch: &Batch, outbox: &mut Outbox) {
        if input == 0 {
            let counts: ArrayRef = Arc::new(Int64Array::new(batch.counts.clone(), None));
            let block = encode_slice(&[&batch.columns[..], &[counts]].concat());
            return outbox.send(outbox.local_vnode(), &[&0u32.to_le_bytes(), &block]);
        }
        for (vnode, response) in batch.columns[0].as_binary::<i32>().iter().flatten().map(addressed) {
            outbox.send(vnode, &[&(input as u32).to_le_bytes(), response]);
        }
    }

    fn receive(&mut self, _context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut by_input = vec![Vec::new(); 1 + self.lookups.len()];
        for record in &*records {
            let (input, bytes) =
                record.bytes.split_first_chunk().expect("a record starts with the number of its input");
            by_input[u32::from_le_bytes(*input) as usize].push(bytes);
        }
        if by_input[0].is_empty() {
            return Ok(());
        }
        let lookups = self.lookups.iter().zip(&by_input[1..]);
        let matches: Vec<_> = lookups.map(|(lookup, responses)| lookup.matches(responses)).collect();

        let (mut blocks, mut rows, mut bytes) = (Vec::new(), 0, 0);
        for block in &by_input[0] {
            let facts = self.read_block(block);
            let (cause, copies) = (Header::of(&facts).cause, blocks.len());
            if cause < self.lookups.len() {
                let negated: Vec<i64> = facts.counts.iter().map(|count| counts::multiply(*count, -1)).collect();
                blocks.push(Block { facts: Batch::new(facts.columns.clone(), negated), first_old: cause });
            }
            blocks.push(Block { facts, first_old: cause + 1 });
            for Block { facts, .. } in &blocks[copies..] {
                rows += facts.len();
                bytes += facts.bytes();
            }
            if rows >= JOINED_ROWS_MAX || bytes >= JOINED_BYTES_MAX {
                self.emit(&blocks, &matches, out)?;
                blocks.clear();
                (rows, bytes) = (0, 0);
            }
        }
        if blocks.is_empty() { Ok(()) } else { self.emit(&blocks, &matches, out) }
    }
}
