//! One view's part of a delta as JSON: `{"put":[..],"delete":[..]}`.
//!
//! It is written row by row. Most deltas have only a few, and making columns of them would cost several times as much.
//!
//! All subscribers share the text. But it may be a hundred times as large as the changes, with escapes and copies of rows.
//! If the gateway has no room for that, each subscriber encodes the delta for itself, a chunk at a time.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_formats::{stream_row, write_value};
use freshet_limits::{Budget, Claim};
use freshet_rows::{Changes, Field, key_hash, varint};

use crate::snapshot::CHUNK_BYTES_MAX;
use crate::{Delta, Shape, WideRow, WideRows, chunks};

/// JSON takes at most about this many bytes for each byte of a row, as in `\u0001`.
const JSON_FACTOR_MAX: usize = 6;

/// A bag may gain a row a billion times over, in a few bytes. So only this many copies of a row are written out.
const COPIES_MAX: usize = 16;

/// The keys of about so many rows, or bytes of rows, are sorted at a time.
const SORTED_ROWS_MAX: usize = 1 << 19;
const SORTED_BYTES_MAX: usize = 16 << 20;

/// The memory for JSON that a delta's own claim does not cover is claimed in steps of at least this size.
const CLAIM_BYTES_MIN: usize = 16 << 10;
/// One delta may claim one in so many of the budget's bytes for that.
const BUDGET_SHARE: usize = 4;

/// What the subscribers of a delta have in common of its JSON.
#[derive(Debug)]
pub(crate) enum DeltaJson {
    Shared(Encoded),
    /// Each needs a [`Piecewise`].
    TooLarge(Arc<Unencoded>),
}

/// The text of a delta.
#[derive(Debug)]
pub(crate) struct Encoded {
    text: Bytes,
    repeats: Vec<Repeat>,
    /// For the part of the text that the delta's own claim does not cover.
    _memory: Option<Claim>,
}

/// What it takes beside the delta to encode it.
#[derive(Debug)]
pub(crate) struct Unencoded {
    /// The keys that it deletes, if the view has a key.
    keys: Option<Bytes>,
    budget: Budget,
}

/// A stretch of the text that is to come this many times more.
#[derive(Clone, Debug)]
struct Repeat(Range<usize>, usize);

struct Writer {
    text: Vec<u8>,
    repeats: Vec<Repeat>,
    covered_bytes: usize,
    /// For the text beyond those. Without one, the text may have any size.
    memory: Option<Claim>,
}

impl DeltaJson {
    /// `changes` has each row once, and `covered_bytes` of its JSON have been claimed for. A small delta has no `budget`,
    /// and is always shared.
    pub fn new(shape: &Shape, changes: &[u8], covered_bytes: usize, budget: Option<Budget>) -> DeltaJson {
        let (fields, covered_bytes) = (shape.fields(), 32 + covered_bytes);
        let (text, memory) = (Vec::with_capacity(covered_bytes), budget.as_ref().map(Budget::claim));
        let mut writer = Writer { text, repeats: Vec::new(), covered_bytes, memory };
        let keys = shape.key.as_ref().map(|key| deleted_keys(changes, fields, key));
        writer.text.push(b'{');
        let written =
            writer.list("put", 1, changes, fields.iter()).and_then(|()| match keys.as_ref().zip(shape.key.as_ref()) {
                None => writer.list("delete", -1, changes, fields.iter()),
                Some((keys, key)) => {
                    writer.list("delete", -1, keys.as_bytes(), key.iter().map(|column| &fields[*column]))
                }
            });
        if written.is_none() {
            let budget = budget.expect("only a budget can refuse");
            return DeltaJson::TooLarge(Unencoded { keys: keys.map(Changes::into_bytes), budget }.into());
        }
        writer.text.push(b'}');
        if let Some(memory) = &mut writer.memory {
            memory.force(writer.text.len().saturating_sub(covered_bytes));
        }
        DeltaJson::Shared(Encoded { text: writer.text.into(), repeats: writer.repeats, _memory: writer.memory })
    }
}

impl Encoded {
    /// All of it, unless something repeats.
    pub fn whole(&self) -> Option<&[u8]> {
        self.repeats.is_empty().then_some(&self.text)
    }

    pub fn pieces(&self) -> impl Iterator<Item = Bytes> + use<> {
        let (mut pieces, mut start) = (Vec::new(), 0);
        for Repeat(stretch, times) in self.repeats.iter().cloned() {
            pieces.push((self.text.slice(start..stretch.end), 1));
            start = stretch.end;
            pieces.push((self.text.slice(stretch), times));
        }
        pieces.push((self.text.slice(start..), 1));
        pieces.into_iter().flat_map(|(piece, times)| repeat_n(piece, times))
    }
}

impl Writer {
    /// Adds a member to the object, with each copy of the rows whose counts have this sign. An empty one is left out.
    /// Returns `None` if there is no room for it.
    fn list<'a>(
        &mut self,
        name: &str,
        sign: i64,
        changes: &[u8],
        fields: impl Iterator<Item = &'a Field> + Clone,
    ) -> Option<()> {
        let mut is_open = false;
        for (row, count) in Changes::read(changes).filter(|(_, count)| count.signum() == sign) {
            let copies = count.unsigned_abs() as usize;
            self.make_room(row.len() * JSON_FACTOR_MAX * copies.min(COPIES_MAX))?;
            let text = &mut self.text;
            if std::mem::replace(&mut is_open, true) {
                text.push(b',');
            } else {
                open_list(name, text.last() == Some(&b'{'), text);
            }
            let start = text.len();
            write_row(row, fields.clone(), text);
            let first = start..text.len();
            for _ in 1..copies.min(COPIES_MAX) {
                text.push(b',');
                text.extend_from_within(first.clone());
            }
            if copies > COPIES_MAX {
                self.repeats.push(Repeat(text.len() - first.len() - 1..text.len(), copies - COPIES_MAX));
            }
        }
        self.text.extend(is_open.then_some(b']'));
        Some(())
    }

    /// Claims the memory for so many more bytes of text.
    fn make_room(&mut self, bytes: usize) -> Option<()> {
        let uncovered = (self.text.len() + bytes).saturating_sub(self.covered_bytes);
        match &mut self.memory {
            Some(memory) if uncovered > memory.budget().capacity() / BUDGET_SHARE => None,
            Some(memory) if uncovered > memory.bytes() => memory.resize(uncovered + CLAIM_BYTES_MIN).ok(),
            _ => Some(()),
        }
    }
}

/// One subscriber's way through the JSON of a delta that is too large to share.
pub(crate) struct Piecewise {
    delta: Arc<Delta>,
    shared: Arc<Unencoded>,
    /// Of the counts of the rows that are being listed: 1 for `put`, then -1 for `delete`, and 0 at the end.
    sign: i64,
    /// Where the next row is, and how many copies of it have been given already.
    offset: usize,
    given: u64,
    has_begun: bool,
    /// Whether the present list has been opened, and whether any has.
    is_list_open: bool,
    has_lists: bool,
    /// The row that is being given.
    wide_row: Option<WideRow>,
}

impl Piecewise {
    pub fn new(delta: &Arc<Delta>, shared: &Arc<Unencoded>) -> Piecewise {
        let (delta, shared) = (delta.clone(), shared.clone());
        Piecewise {
            delta,
            shared,
            sign: 1,
            offset: 0,
            given: 0,
            has_begun: false,
            is_list_open: false,
            has_lists: false,
            wide_row: None,
        }
    }

    /// The next part of the text, or `None` after the last.
    pub async fn next_chunk(&mut self) -> Option<Bytes> {
        if let Some(row) = &mut self.wide_row
            && let Some(piece) = row.next().await
        {
            return Some(piece);
        }
        chunks::wait_for_room(&self.shared.budget).await;
        let (shape, mut text) = (&self.delta.shape, Vec::new());
        text.extend((!std::mem::replace(&mut self.has_begun, true)).then_some(b'{'));
        while self.sign != 0 && text.len() < CHUNK_BYTES_MAX {
            let keys = self.shared.keys.as_ref().zip(shape.key.as_ref()).filter(|_| self.sign < 0);
            let all = keys.map_or(&self.delta.changes, |(keys, _)| keys);
            let mut rest = &all[self.offset..];
            let Some((row, count)) = varint::take_bytes(&mut rest).zip(varint::take_signed(&mut rest)) else {
                text.extend(std::mem::take(&mut self.is_list_open).then_some(b']'));
                text.extend((self.sign < 0).then_some(b'}'));
                (self.sign, self.offset) = (if self.sign > 0 { -1 } else { 0 }, 0);
                continue;
            };
            if count.signum() != self.sign || self.given == count.unsigned_abs() {
                (self.offset, self.given) = (all.len() - rest.len(), 0);
                continue;
            }
            if std::mem::replace(&mut self.is_list_open, true) {
                text.push(b',');
            } else {
                let is_first = !std::mem::replace(&mut self.has_lists, true);
                open_list(if self.sign > 0 { "put" } else { "delete" }, is_first, &mut text);
            }
            let fields = shape.fields();
            self.given += 1;
            if row.len() > WideRows::NARROW_BYTES_MAX {
                let before = chunks::hold(text);
                let fields = keys.map_or(fields.to_vec(), |(_, key)| key.iter().map(|at| fields[*at]).collect());
                self.wide_row = Some(begin_wide_row(all.slice_ref(row), fields, &self.shared.budget));
                return Some(before);
            }
            match keys {
                Some((_, key)) => write_row(row, key.iter().map(|column| &fields[*column]), &mut text),
                None => write_row(row, fields.iter(), &mut text),
            }
        }
        (!text.is_empty()).then(|| chunks::hold(text))
    }
}

/// Starts writing a subscriber's wide row.
pub(crate) fn begin_wide_row(row: Bytes, fields: Vec<Field>, budget: &Budget) -> WideRow {
    static ROOM: WideRows = WideRows::new();
    let bytes = row.len();
    let write = move |out: &mut _| {
        let mut row = &row[..];
        stream_row(fields.iter().map(|field| (field.take_value(&mut row), field.ty)), out)
    };
    ROOM.begin(bytes, budget, write)
}

fn open_list(name: &str, is_first: bool, text: &mut Vec<u8>) {
    text.extend((!is_first).then_some(b','));
    [b"\"", name.as_bytes(), b"\":["].iter().for_each(|part| text.extend_from_slice(part));
}

fn write_row<'a>(mut row: &[u8], fields: impl Iterator<Item = &'a Field>, text: &mut Vec<u8>) {
    text.push(b'[');
    for (position, field) in fields.enumerate() {
        text.extend((position > 0).then_some(b','));
        write_value(&field.take_value(&mut row), field.ty, text);
    }
    text.push(b']');
}

/// The keys whose rows are removed and not replaced, with negative counts. They are compared as they are shown, since a
/// client can't know that `-0` is the key `0`.
fn deleted_keys(changes: &[u8], fields: &[Field], key: &[usize]) -> Changes {
    let size = changes.len();
    let rows = if size > SORTED_ROWS_MAX { Changes::read(changes).count() } else { 0 };
    let parts = rows.div_ceil(SORTED_ROWS_MAX).max(size.div_ceil(SORTED_BYTES_MAX));
    let (mut deleted, mut values, mut bytes) = (Changes::default(), Vec::new(), Vec::with_capacity(64));
    let in_reach = &fields[..key.iter().max().map_or(0, |last| last + 1)];
    for part in 0..parts {
        let mut keys = Changes::with_capacity(size / parts);
        for (mut row, count) in Changes::read(changes) {
            values.clear();
            values.extend(in_reach.iter().map(|field| row.split_off(..field.len(row)).expect("a whole field")));
            bytes.clear();
            key.iter().for_each(|column| bytes.extend_from_slice(values[*column]));
            if parts == 1 || key_hash(&bytes) as usize % parts == part {
                keys.push(&bytes, count);
            }
        }
        deleted.extend(keys.consolidate().iter().filter(|(_, count)| *count < 0));
    }
    deleted
}

#[cfg(test)]
mod tests {
    use freshet_plan::{Type, Value};
    use freshet_rows::Codec;

    use super::*;
    use crate::delta::{Deltas, Filter, Funds};

    fn bag(counts: &[i64]) -> Encoded {
        let (types, mut changes) = (vec![Type::Int8], Changes::default());
        let shape = Shape { name: "v".into(), columns: Vec::new(), key: None, codec: Codec::rows(&types), types };
        (0..).zip(counts).for_each(|(n, count)| changes.push(&shape.codec.encode_values(&[Value::Int(n)]), *count));
        let DeltaJson::Shared(json) = DeltaJson::new(&shape, changes.as_bytes(), 0, None) else {
            panic!("it has no budget")
        };
        json
    }

    /// The JSON of a delta of these ids, texts and counts, and whether it was shared.
    async fn json(key: Option<Vec<usize>>, rows: &[(i64, usize, i64)], budget_bytes: usize) -> (Vec<u8>, bool) {
        let (types, mut changes) = (vec![Type::Int8, Type::Text], Changes::default());
        let shape = Arc::new(Shape { name: "v".into(), columns: Vec::new(), key, codec: Codec::rows(&types), types });
        for &(id, len, count) in rows {
            changes.push(&shape.codec.encode_values(&[Value::Int(id), Value::Text("\u{2}".repeat(len))]), count);
        }
        let funds = Some(Funds { claim: Arc::new(Budget::new(budget_bytes).claim().into()), is_lean: false });
        let delta = Deltas::new(&shape, [changes.into_bytes()].iter(), &[], funds).get(&Filter::default()).unwrap();
        match delta.json().await {
            DeltaJson::Shared(json) => (json.pieces().flatten().collect(), true),
            DeltaJson::TooLarge(shared) => {
                let (mut piecewise, mut text) = (Piecewise::new(&delta, shared), Vec::new());
                while let Some(chunk) = piecewise.next_chunk().await {
                    text.extend_from_slice(&chunk);
                }
                (text, false)
            }
        }
    }

    #[tokio::test]
    async fn a_delta_reads_the_same_if_there_is_no_room_to_share_it() {
        let bags = [vec![(1, 9000, 20), (2, 3, -2), (3, 200_000, 2)], vec![(1, 9000, -3)], vec![(1, 9000, 1)]];
        let keyed = vec![(1, 9000, 1), (1, 5, -1), (2, 7, -1), (3, 7, -1)];
        for (key, rows) in bags.map(|rows| (None, rows)).into_iter().chain([(Some(vec![0]), keyed)]) {
            let (shared, piecewise) = (json(key.clone(), &rows, 1 << 30).await, json(key, &rows, 0).await);
            assert!(shared.1 && !piecewise.1 && shared.0 == piecewise.0, "{rows:?}");
            serde_json::from_slice::<serde_json::Value>(&shared.0).unwrap();
        }
    }

    #[test]
    fn the_keys_of_a_large_delta_are_sorted_in_parts() {
        let (codec, mut changes) = (Codec::rows(&[Type::Int8; 2]), Changes::default());
        for (value, count, step) in [(0, -1, 1), (1, 1, 2)] {
            for id in (0..SORTED_ROWS_MAX as i64).step_by(step) {
                changes.push(&codec.encode_values(&[Value::Int(id), Value::Int(value)]), count);
            }
        }
        let (key, mut wanted) = (Codec::rows(&[Type::Int8]), Changes::default());
        (1..SORTED_ROWS_MAX as i64).step_by(2).for_each(|id| wanted.push(&key.encode_values(&[Value::Int(id)]), -1));
        assert!(deleted_keys(changes.as_bytes(), codec.fields(), &[0]).consolidate() == wanted.consolidate());
    }

    #[test]
    fn every_copy_of_a_row_is_given_but_few_are_held() {
        let copies = |row, count| vec![row; count].join(",");
        let wanted =
            format!(r#"{{"put":[{},{}],"delete":[{}]}}"#, copies("[0]", 17), copies("[2]", 2), copies("[1]", 99));
        assert_eq!(bag(&[17, -99, 2]).pieces().flatten().collect::<Vec<_>>(), wanted.as_bytes());
        assert!(bag(&[1 << 40]).text.len() < 100);
    }
}
