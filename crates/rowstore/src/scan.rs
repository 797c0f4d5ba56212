//! Reads some columns of some rows of [packed](crate::packed) pages.
//!
//! It goes page by page, and takes all the wanted columns from one while that is in the processor's cache. A column's layout is
//! looked up once for all the rows that are read from its page.

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use freshet_plan::Type;
use freshet_rows::{Codec, Field};

use crate::numbers;
use crate::packed::{Column, NULL_FIELD, PackedPage, field_of};

/// A scan asks for the memory of the rows so far ahead, and for their pages' headers twice as early.
const AHEAD_ROWS: usize = 32;

/// Rows of packed pages.
#[derive(Default)]
pub struct PackedRows<'a> {
    /// Each page, with the end of its rows among the `places`.
    runs: Vec<(PackedPage<'a>, usize)>,
    /// Each row's place in its page.
    places: Vec<u8>,
    /// Whether some page has a count that is not one.
    has_counts: bool,
    bytes: usize,
}

/// One column of some rows.
pub enum Scanned<'a> {
    Array(ArrayRef),
    /// Fields of the row codec, and the position of each row's among them. Equal values need not have the same position.
    Fields(Vec<&'a [u8]>, Vec<u32>),
}

impl Scanned<'_> {
    /// One value for each row.
    pub fn to_array(&self, ty: Type) -> ArrayRef {
        match self {
            Self::Array(array) => array.clone(),
            Self::Fields(fields, positions) => {
                Codec::rows(&[ty]).decode(positions.iter().map(|position| fields[*position as usize])).remove(0)
            }
        }
    }
}

/// What a scan has read of one column so far.
enum Sink<'a> {
    Numbers {
        values: Vec<i64>,
        is_null: Vec<bool>,
        is_float: bool,
    },
    /// The first field is NULL, and the others are still [strings](crate::packed::PageRows::string).
    Fields {
        fields: Vec<&'a [u8]>,
        positions: Vec<u32>,
    },
    /// Some page has numbers that are too long to be packed as such.
    Mixed,
}

/// Finds the distinct values among the rows that are read from one page, as far as that takes no search.
struct Seen {
    /// By a hash of a value's number, its position among the `numbers`. A stale one does no harm.
    positions: [u8; 256],
    numbers: [u32; 257],
}

impl<'a> PackedRows<'a> {
    pub(crate) fn push(&mut self, page: PackedPage<'a>, places: impl Iterator<Item = u8>) {
        let start = self.places.len();
        self.places.extend(places);
        let last = self.places[start..].iter().fold(0, |last, place| last.max(*place));
        assert!(usize::from(last) < page.len(), "an id names a stored row");
        self.has_counts |= page.column(0).constant() != Some(1);
        self.bytes += (self.places.len() - start) * page.row_bytes_max();
        self.runs.extend((start..self.places.len()).step_by(256).map(|at| (page, self.places.len().min(at + 256))));
    }

    pub(crate) fn len(&self) -> usize {
        self.places.len()
    }

    fn start(&self, run: usize) -> usize {
        run.checked_sub(1).map_or(0, |before| self.runs[before].1)
    }

    /// Each page, with the position of its first row and the places of all.
    fn runs(&self) -> impl Iterator<Item = (PackedPage<'a>, usize, &[u8])> + Clone {
        let mut start = 0;
        self.runs.iter().map(move |&(page, end)| {
            let start = std::mem::replace(&mut start, end);
            (page, start, &self.places[start..end])
        })
    }

    /// The most that they take in the row codec.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn split_off(&mut self, at: usize) -> Self {
        let cut = self.runs.partition_point(|(_, end)| *end <= at);
        let runs = Vec::from_iter(self.runs[cut..].iter().map(|(page, end)| (*page, end - at)));
        self.runs.truncate(cut + usize::from(self.start(cut) < at));
        self.runs.last_mut().into_iter().for_each(|(_, end)| *end = at);
        let mut rest = Self { runs, places: self.places.split_off(at), has_counts: self.has_counts, bytes: 0 };
        rest.bytes = rest.runs().map(|(page, _, places)| places.len() * page.row_bytes_max()).sum();
        self.bytes -= rest.bytes;
        rest
    }

    pub(crate) fn counts(&self) -> Vec<i64> {
        let mut counts = vec![1; self.len()];
        for (page, start, places) in self.runs().take_while(|_| self.has_counts) {
            let column = page.column(0);
            page.rows().read(column, places, counts[start..].iter_mut(), |count, number, _| *count = number);
        }
        counts
    }

    /// These columns, each with its type.
    pub(crate) fn scan(&self, columns: &[(usize, Type)]) -> Vec<Scanned<'a>> {
        let len = self.len();
        let sink = |&(_, ty): &(usize, Type)| match numbers::are_of(ty) {
            true => Sink::Numbers { values: vec![0; len], is_null: Vec::new(), is_float: ty == Type::Float8 },
            false => Sink::Fields { fields: vec![NULL_FIELD], positions: vec![0; len] },
        };
        let (mut sinks, seen) = (Vec::from_iter(columns.iter().map(sink)), &mut Seen::new());
        let (mut far, mut near) = (self.runs().peekable(), self.runs().peekable());
        for (page, start, places) in self.runs().take_while(|_| !columns.is_empty()) {
            let end = start + places.len();
            while let Some((page, ..)) = far.next_if(|(_, first, _)| *first < end + 2 * AHEAD_ROWS) {
                page.prefetch_header();
            }
            while let Some((page, _, places)) = near.next_if(|(_, first, _)| *first < end + AHEAD_ROWS) {
                page.rows().prefetch(places);
            }
            for (sink, (column, _)) in sinks.iter_mut().zip(columns) {
                sink.read(page, page.column(column + 1), (start, places), seen);
            }
        }
        let finish = |(sink, &(column, ty)): (Sink<'a>, &(usize, Type))| match sink {
            Sink::Numbers { values, is_null, .. } => {
                let valid = BooleanBuffer::collect_bool(is_null.len(), |row| !is_null[row]);
                Scanned::Array(numbers::column(ty, values, (!is_null.is_empty()).then(|| NullBuffer::new(valid))))
            }
            Sink::Fields { mut fields, positions } => {
                fields[1..].iter_mut().for_each(|string| *string = field_of(string));
                Scanned::Fields(fields, positions)
            }
            Sink::Mixed => {
                Scanned::Array(Codec::rows(&[ty]).decode(self.fields(column, ty, &mut Vec::new())).remove(0))
            }
        };
        sinks.into_iter().zip(columns).map(finish).collect()
    }

    /// One column as a field of the row codec for each row. Those of numbers are written to the `buffer`.
    pub(crate) fn fields<'b>(&self, column: usize, ty: Type, buffer: &'b mut Vec<[u8; 9]>) -> Vec<&'b [u8]>
    where
        'a: 'b,
    {
        *buffer = vec![[0; 9]; self.len()];
        let (mut fields, mut spaces) = (Vec::with_capacity(self.len()), buffer.iter_mut());
        let (codec, is_float) = (Field::row(ty), ty == Type::Float8);
        for (page, _, places) in self.runs() {
            let (rows, column) = (page.rows(), page.column(column + 1));
            rows.read(column, places, &mut spaces, |space, number, is_null| {
                fields.push(match column.restore(number, is_float) {
                    _ if is_null => NULL_FIELD,
                    _ if column.has_strings() => field_of(rows.string(number as usize)),
                    number => {
                        let len;
                        (*space, len) = match is_float {
                            true => codec.encode_float(f64::from_bits(number as u64)),
                            false => codec.encode_integer(number),
                        };
                        &space[..len]
                    }
                });
            });
        }
        fields
    }
}

impl Seen {
    fn new() -> Self {
        Self { positions: [0; _], numbers: [0; _] }
    }
}

impl<'a> Sink<'a> {
    #[inline(always)]
    fn read(&mut self, page: PackedPage<'a>, column: Column, (start, places): (usize, &[u8]), seen: &mut Seen) {
        let rows = page.rows();
        match self {
            Self::Numbers { .. } if column.has_strings() => *self = Self::Mixed,
            Self::Numbers { values, is_null, is_float } => {
                if column.has_nulls() {
                    is_null.resize(values.len(), false);
                    let both = values[start..].iter_mut().zip(&mut is_null[start..]);
                    rows.read(column, places, both, |(value, own), number, is_null| {
                        (*value, *own) = (number & (i64::from(is_null) - 1), is_null);
                    });
                } else {
                    rows.read(column, places, values[start..].iter_mut(), |value, number, _| *value = number);
                }
                column.restore_all(&mut values[start..start + places.len()], *is_float);
            }
            Self::Fields { fields, positions } => {
                let (first, mut len) = (fields.len() as u32, 0);
                // Whether a value is new could not be predicted, so nothing branches on that.
                rows.read(column, places, positions[start..].iter_mut(), |position, number, is_null| {
                    let hash = (number as u32).wrapping_mul(0x9e37_79b9) >> 24;
                    let known = &mut seen.positions[hash as usize];
                    seen.numbers[len] = number as u32;
                    let at = len.min(usize::from(*known));
                    let at = std::hint::select_unpredictable(seen.numbers[at] == number as u32, at, len);
                    *known = at as u8;
                    *position = std::hint::select_unpredictable(is_null, 0, first + at as u32);
                    len += usize::from((at == len) & !is_null);
                });
                fields.extend(seen.numbers[..len].iter().map(|number| rows.string(*number as usize)));
            }
            Self::Mixed => {}
        }
    }
}
