//! Puts a star's facts together with the dimension rows that were requested for them.
//!
//! It has no state. Facts wait for their responses on the thread that has them, and count against its memory like any
//! records of an open epoch. Up to a limit they wait as they are. Beyond it they are packed, and sent to that same thread.
//! Those that [`Joiners`] gives to another worker are packed too.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, DictionaryArray, Int64Array, UInt32Array, new_null_array};
use arrow::datatypes::{Int64Type, UInt32Type};
use bytes::Bytes;
use foldhash::fast::FixedState;
use freshet_plan::star::{Readers, StarLookup};
use freshet_plan::{Type, Value};
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Codec, data_type, decode_slice, encode_slice};
use hashbrown::HashMap;

use super::Header;
use super::dimension::{Response, Versions, addressed};
use super::joiners::Joiners;
use super::keys::DistinctKeys;
use crate::{Context, Emit, Input, Operator, Outbox, OverBudget, Record, counts};

/// Facts are joined and emitted together up to about this many. Each reader pays a fixed cost for each batch.
const JOINED_FACTS_MAX: usize = 32 * 1024;
/// Fewer replayed facts with one cause than this are not worth that fixed cost, and are joined with the new facts.
const SEPARATE_FACTS_MIN: usize = 512;
/// A batch is cut so that its columns would take no more than this if a reader copied out all its dimension values.
const JOINED_BYTES_MAX: usize = 8 * BATCH_BYTES_MAX;
/// Of the facts that wait unpacked, over all open epochs.
const HELD_BYTES_MAX: usize = 2 * BATCH_BYTES_MAX;

/// A record starts with one of these, or with the number of the lookup that it is a response for.
const PACKED_FACTS: u32 = u32::MAX;
const HELD_FACTS: u32 = u32::MAX - 1;

/// The position, among a lookup's values, of the row of NULLs that stands for no match.
const NO_MATCH: u32 = 0;

pub struct StarJoin {
    /// Of packed facts: the star's rows, and then their counts.
    packed_types: Vec<Type>,
    lookups: Vec<Lookup>,
    /// By the ticket that was sent in their place.
    held: HashMap<u64, Batch, FixedState>,
    held_bytes: usize,
    next_ticket: u64,
    joiners: Joiners,
}

struct Lookup {
    plan: StarLookup,
    key: Codec,
    values: Codec,
    nulls: Vec<u8>,
}

/// One lookup's responses in an epoch, by key.
type Responses<'a> = HashMap<&'a [u8], Versions<'a>, FixedState>;

/// Facts that are joined together. The replayed ones come first.
struct Facts {
    rows: Batch,
    /// Runs of rows with one cause: that cause, and the run's length.
    causes: Vec<(usize, usize)>,
    replayed: usize,
    /// The readers that any row concerns.
    readers: Readers,
}

/// The dimension rows that some facts are joined to.
struct Matches<'a> {
    /// For each output row, its position among the `rows`.
    positions: Vec<u32>,
    rows: Vec<&'a [u8]>,
}

impl StarJoin {
    pub fn new(lookups: &[StarLookup], rows: &Input) -> Self {
        let lookup = |plan: &StarLookup| {
            let key: Vec<Type> = plan.key.iter().map(|position| rows.types[*position]).collect();
            let values = Codec::rows(&plan.values.iter().map(|(ty, _)| *ty).collect::<Vec<_>>());
            let nulls = values.encode_values(&vec![Value::Null; plan.values.len()]);
            Lookup { plan: plan.clone(), key: Codec::keys(&key), values, nulls }
        };
        Self {
            packed_types: [&rows.types[..], &[Type::Int8]].concat(),
            lookups: lookups.iter().map(lookup).collect(),
            held: HashMap::default(),
            held_bytes: 0,
            next_ticket: 0,
            joiners: Joiners::default(),
        }
    }

    fn park(&mut self, facts: &Batch, outbox: &mut Outbox) {
        let (bytes, joiner) = (facts.bytes(), self.joiners.choose(facts, outbox));
        if outbox.owns_local_vnode() && joiner == outbox.local_vnode() && self.held_bytes + bytes <= HELD_BYTES_MAX {
            outbox.send(joiner, &[&HELD_FACTS.to_le_bytes(), &self.next_ticket.to_le_bytes()]);
            outbox.hold(bytes);
            self.held.insert(self.next_ticket, facts.clone());
            self.held_bytes += bytes;
            self.next_ticket += 1;
        } else {
            let counts: ArrayRef = Arc::new(Int64Array::new(facts.counts.clone(), None));
            let packed = encode_slice(&[&facts.columns[..], &[counts]].concat());
            outbox.send(joiner, &[&PACKED_FACTS.to_le_bytes(), &packed]);
        }
    }

    fn unpark(&mut self, tag: u32, bytes: &[u8]) -> Batch {
        if tag == HELD_FACTS {
            let ticket = u64::from_le_bytes(bytes.try_into().expect("a ticket was sent"));
            let facts = self.held.remove(&ticket).expect("a ticket comes back to the thread that holds its facts");
            self.held_bytes -= facts.bytes();
            return facts;
        }
        let mut columns = decode_slice(Bytes::copy_from_slice(bytes), &self.packed_types).expect("facts were packed");
        let counts = columns.pop().expect("packed facts end with their counts");
        Batch::new(columns, counts.as_primitive::<Int64Type>().values().clone())
    }

    /// Emits each fact as an addition, and then each replayed one again as a retraction.
    fn join(&self, blocks: &mut [Batch], responses: &[Responses], out: &mut dyn Emit) -> Result<(), OverBudget> {
        blocks.sort_by_key(|block| Header::of(block).cause);
        let causes: Vec<_> = blocks.iter().map(|block| (Header::of(block).cause, block.len())).collect();
        let replayed_blocks = &blocks[..causes.partition_point(|(cause, _)| *cause < self.lookups.len())];
        let negated = |block: &Batch| {
            Batch::new(
                block.columns.clone(),
                block.counts.iter().map(|count| counts::multiply(*count, -1)).collect::<Vec<_>>(),
            )
        };
        let all: Vec<Batch> = blocks.iter().cloned().chain(replayed_blocks.iter().map(negated)).collect();
        let mut joined = Batch::concat(all.iter());
        let replayed = replayed_blocks.iter().map(Batch::len).sum();
        let rows = joined.slice(0..joined.len() - replayed);
        let facts = Facts { readers: Header::of(&rows).all_readers(), rows, causes, replayed };

        let lookups = self.lookups.iter().zip(responses).enumerate();
        let matches: Vec<_> =
            lookups.map(|(number, (lookup, responses))| lookup.find(number, &facts, responses)).collect();
        let ends = cuts(&matches, joined.len());
        for (lookup, matches) in self.lookups.iter().zip(matches) {
            lookup.add_columns(matches, facts.readers, &mut joined.columns);
        }
        if ends.len() == 1 {
            return out.emit(0, joined);
        }
        let starts = std::iter::once(0).chain(ends.iter().copied());
        starts.zip(&ends).try_for_each(|(start, end)| out.emit(0, joined.slice(start..*end)))
    }
}

/// Where the batches end that `len` rows with these matches are cut into.
fn cuts(matches: &[Matches], len: usize) -> Vec<usize> {
    let widest: usize = matches.iter().filter_map(|matches| matches.rows.iter().map(|row| row.len()).max()).sum();
    let (mut ends, mut bytes) = (Vec::new(), 0);
    if widest * len > JOINED_BYTES_MAX {
        for row in 0..len - 1 {
            bytes += matches.iter().map(|matches| matches.rows[matches.positions[row] as usize].len()).sum::<usize>();
            if bytes >= JOINED_BYTES_MAX {
                ends.push(row + 1);
                bytes = 0;
            }
        }
    }
    ends.push(len);
    ends
}

impl Lookup {
    /// `number` is this lookup's place in the order of causes.
    fn find<'a>(&'a self, number: usize, facts: &Facts, responses: &Responses<'a>) -> Matches<'a> {
        let (len, mut rows) = (facts.rows.len(), vec![&self.nulls[..]]);
        if responses.is_empty() || !facts.readers.overlaps(self.plan.readers) {
            return Matches { positions: vec![NO_MATCH; len + facts.replayed], rows };
        }
        let columns: Vec<_> = self.plan.key.iter().map(|position| facts.rows.columns[*position].clone()).collect();
        let keys = DistinctKeys::new(&self.key, &columns, len);
        let mut position = |version: Option<&'a [u8]>| {
            let Some(row) = version else { return NO_MATCH };
            if !std::ptr::eq(row, rows[rows.len() - 1]) {
                rows.push(row);
            }
            (rows.len() - 1) as u32
        };
        let versions = keys.iter().map(|key| key.and_then(|key| responses.get(key).copied()).unwrap_or_default());
        let of_key: Vec<[u32; 2]> = versions.map(|versions| [position(versions.old), position(versions.new)]).collect();

        // An addition has the new version of its cause, and a retraction the old.
        let mut positions = Vec::with_capacity(len + facts.replayed);
        for (end, first_old) in [(len, 1), (facts.replayed, 0)] {
            let mut start = 0;
            for (cause, run) in &facts.causes {
                let (numbers, is_new) =
                    (&keys.of_row[start.min(end)..(start + run).min(end)], number < cause + first_old);
                positions.extend(numbers.iter().map(|key| of_key[*key as usize][usize::from(is_new)]));
                start += run;
            }
        }
        Matches { positions, rows }
    }

    /// Adds the dimension's values as dictionaries. Those that none of these readers needs are NULL.
    fn add_columns(&self, Matches { positions, mut rows }: Matches, readers: Readers, columns: &mut Vec<ArrayRef>) {
        let is_needed = |(_, needed_by): &(Type, Readers)| needed_by.overlaps(readers);
        let decoded = self.plan.values.iter().rposition(is_needed).map_or(0, |last| last + 1);
        let len = rows.len();
        let encoded = DictionaryArray::<UInt32Type>::new(
            UInt32Array::from(positions),
            Arc::new(arrow::array::NullArray::new(len)),
        );
        for (at, (value, field)) in self.plan.values.iter().zip(self.values.fields()).enumerate() {
            let values = if is_needed(value) {
                Codec::new([*field]).take_columns(&mut rows).remove(0)
            } else {
                if at < decoded {
                    field.skip(&mut rows);
                }
                new_null_array(&data_type(field.ty), len)
            };
            columns.push(Arc::new(encoded.with_values(values)));
        }
    }
}

impl Operator for StarJoin {
    fn push(&mut self, input: usize, batch: &Batch, outbox: &mut Outbox) {
        let Some(lookup) = input.checked_sub(1) else { return self.park(batch, outbox) };
        for (vnode, response) in batch.columns[0].as_binary::<i32>().iter().flatten().map(addressed) {
            outbox.send(vnode, &[&(lookup as u32).to_le_bytes(), response]);
        }
    }

    fn receive(&mut self, _context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut parked, mut responses) = (Vec::new(), Vec::from_iter(self.lookups.iter().map(|_| Vec::new())));
        for record in &*records {
            let (tag, bytes) = record.bytes.split_first_chunk().expect("a record starts with its tag");
            match u32::from_le_bytes(*tag) {
                tag @ (PACKED_FACTS | HELD_FACTS) => parked.push((tag, bytes)),
                lookup => responses[lookup as usize].push(Response::read(bytes)),
            }
        }
        let by_key =
            |responses: Vec<_>| responses.into_iter().map(|Response { key, versions }| (key, versions)).collect();
        let responses: Vec<Responses> = responses.into_iter().map(by_key).collect();

        // Facts with one cause mostly concern the same few readers. They are joined by themselves, so that only those
        // readers' columns are looked up and computed for them. New facts, which concern all readers, have the last pile.
        let mut piles = Vec::from_iter((0..=self.lookups.len()).map(|_| Pile::default()));
        for (tag, bytes) in parked {
            let block = self.unpark(tag, bytes);
            let (cause, readers) = (Header::of(&block).cause, Header::of(&block).all_readers());
            let pile = &mut piles[cause];
            if !pile.readers.covers(readers) && pile.rows >= BATCH_ROWS_MAX {
                self.join(&mut pile.take(), &responses, out)?;
            }
            pile.add(block, readers);
            if pile.rows >= JOINED_FACTS_MAX {
                self.join(&mut pile.take(), &responses, out)?;
            }
            if piles.iter().map(|pile| pile.bytes).sum::<usize>() >= JOINED_BYTES_MAX / 2 {
                let largest = piles.iter_mut().max_by_key(|pile| pile.bytes).expect("new facts have a pile");
                self.join(&mut largest.take(), &responses, out)?;
            }
        }
        let mut rest = piles.pop().expect("new facts have a pile").take();
        for mut pile in piles {
            if pile.rows >= SEPARATE_FACTS_MIN {
                self.join(&mut pile.take(), &responses, out)?;
            }
            rest.append(&mut pile.blocks);
        }
        if rest.is_empty() { Ok(()) } else { self.join(&mut rest, &responses, out) }
    }
}

/// Blocks of facts that are going to be joined together.
#[derive(Default)]
struct Pile {
    blocks: Vec<Batch>,
    rows: usize,
    bytes: usize,
    /// The readers that any of its facts concerns.
    readers: Readers,
}

impl Pile {
    fn add(&mut self, block: Batch, readers: Readers) {
        self.rows += block.len();
        self.bytes += block.bytes();
        self.readers |= readers;
        self.blocks.push(block);
    }

    fn take(&mut self) -> Vec<Batch> {
        std::mem::take(self).blocks
    }
}
