//! One view's part of a delta as JSON: `{"put":[..],"delete":[..]}`.
//!
//! It is written row by row. Most deltas have only a few, and making columns of them would cost several times as much.

use std::iter::repeat_n;
use std::ops::Range;

use bytes::Bytes;
use freshet_formats::write_value;
use freshet_rows::{Changes, Field};

use crate::Shape;

/// A bag may gain a row a billion times over, in a few bytes. So only this many copies of a row are written out.
const COPIES_MAX: usize = 16;

/// Its size is in proportion to that of the changes.
#[derive(Debug)]
pub(crate) struct Encoded {
    text: Bytes,
    repeats: Vec<Repeat>,
}

/// A stretch of the text that is to come this many times more.
#[derive(Clone, Debug)]
struct Repeat(Range<usize>, usize);

struct Writer {
    text: Vec<u8>,
    repeats: Vec<Repeat>,
}

impl Encoded {
    /// `changes` has each row once.
    pub fn new(shape: &Shape, changes: &Changes) -> Encoded {
        let (fields, bytes) = (shape.codec.fields(), 32 + 2 * changes.as_bytes().len());
        let mut writer = Writer { text: Vec::with_capacity(bytes), repeats: Vec::new() };
        writer.text.push(b'{');
        writer.list("put", 1, changes, fields.iter());
        match &shape.key {
            None => writer.list("delete", -1, changes, fields.iter()),
            Some(key) => {
                writer.list("delete", -1, &keys(changes, fields, key), key.iter().map(|column| &fields[*column]))
            }
        }
        writer.text.push(b'}');
        Encoded { text: writer.text.into(), repeats: writer.repeats }
    }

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
    fn list<'a>(&mut self, name: &str, sign: i64, changes: &Changes, fields: impl Iterator<Item = &'a Field> + Clone) {
        let mut rows = changes.iter().filter(|(_, count)| count.signum() == sign).peekable();
        if rows.peek().is_none() {
            return;
        }
        let Writer { text, repeats } = self;
        text.extend((text.last() != Some(&b'{')).then_some(b','));
        [b"\"", name.as_bytes(), b"\":"].iter().for_each(|part| text.extend_from_slice(part));
        write_array(text, rows, |text, (mut row, count)| {
            let (start, copies) = (text.len(), count.unsigned_abs() as usize);
            write_array(text, fields.clone(), |text, field| write_value(&field.take_value(&mut row), field.ty, text));
            let first = start..text.len();
            for _ in 1..copies.min(COPIES_MAX) {
                text.push(b',');
                text.extend_from_within(first.clone());
            }
            if copies > COPIES_MAX {
                repeats.push(Repeat(text.len() - first.len() - 1..text.len(), copies - COPIES_MAX));
            }
        });
    }
}

fn write_array<T>(text: &mut Vec<u8>, items: impl Iterator<Item = T>, mut write: impl FnMut(&mut Vec<u8>, T)) {
    text.push(b'[');
    for (position, item) in items.enumerate() {
        text.extend((position > 0).then_some(b','));
        write(text, item);
    }
    text.push(b']');
}

/// The net change of the keys, in which one whose row was replaced cancels out. They are compared as they are shown,
/// since a client can't know that `-0` is the key `0`.
fn keys(changes: &Changes, fields: &[Field], key: &[usize]) -> Changes {
    let mut keys = Changes::with_capacity(changes.as_bytes().len());
    let (mut values, mut bytes) = (Vec::new(), Vec::with_capacity(64));
    let in_reach = &fields[..key.iter().max().map_or(0, |last| last + 1)];
    for (mut row, count) in changes.iter() {
        values.clear();
        values.extend(in_reach.iter().map(|field| row.split_off(..field.len(row)).expect("a whole field")));
        bytes.clear();
        key.iter().for_each(|column| bytes.extend_from_slice(values[*column]));
        keys.push(&bytes, count);
    }
    keys.consolidate()
}

#[cfg(test)]
mod tests {
    use freshet_plan::{Type, Value};
    use freshet_rows::Codec;

    use super::*;

    fn bag(counts: &[i64]) -> Encoded {
        let (types, mut changes) = (vec![Type::Int8], Changes::default());
        let shape = Shape { name: "v".into(), columns: Vec::new(), key: None, codec: Codec::rows(&types), types };
        (0..).zip(counts).for_each(|(n, count)| changes.push(&shape.codec.encode_values(&[Value::Int(n)]), *count));
        Encoded::new(&shape, &changes)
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
