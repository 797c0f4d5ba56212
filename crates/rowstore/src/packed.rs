//! A page of appended rows, in which each value takes only as many bits as tell it from the page's others.
//!
//! All rows of a page are equally long, so any field is read without looking at another. A field's bits are its distance from
//! its column's least number. For values that are not [numbers], that number is where the value is among the page's bytes.
//!
//! | bytes | what |
//! | --- | --- |
//! | [`HEADER_BYTES`] | the number of rows and of columns, the bits of a row, the longest row's size unpacked, and a time |
//! | [`Column::BYTES`] each | a [`Column`] for the rows' counts, and then one for each of their columns |
//! | | the rows, end to end |
//! | | the distinct values that are not numbers, as fields of the row codec after their lengths |
//! | up to 16 | padding, so that any field can be read with one load |

use std::ops::Range;

use foldhash::HashMap;
use freshet_plan::Type;
use freshet_protocol::Timestamp;
use freshet_rows::{Codec, Field, varint};

use crate::{StoredRow, numbers};

const HEADER_BYTES: usize = 20;
pub const NULL_FIELD: &[u8] = &[0xff];
const POWERS_OF_TEN: [i64; 10] = [1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000, 1_000_000_000];

/// How the fields of one column are laid out.
#[derive(Clone, Copy)]
pub struct Column {
    least: i64,
    /// Where they are in a row, and their length. Both count bits.
    offset: u32,
    bits: u32,
    /// If so, a field of all ones is NULL.
    has_nulls: bool,
    /// [`Column::BYTE_STRINGS`], [`Column::FLOAT_BITS`], or else a power of ten. An integer is its number times that, and a
    /// float is its number divided by that.
    form: usize,
}

impl Column {
    const BYTES: usize = 12;
    const BYTE_STRINGS: usize = 15;
    const FLOAT_BITS: usize = 14;
    const NULLS: Self = Self { least: 0, offset: 0, bits: 0, has_nulls: true, form: 0 };

    fn write(self, out: &mut Vec<u8>) {
        assert!(self.offset < 1 << 20, "no relation has 16,384 columns");
        out.extend(self.least.to_le_bytes());
        out.extend(
            (self.offset << 12 | (self.form as u32) << 8 | u32::from(self.has_nulls) << 7 | self.bits).to_le_bytes(),
        );
    }

    /// The bits of a field are set in it.
    #[inline(always)]
    fn mask(self) -> u64 {
        ((1u128 << self.bits) - 1) as u64
    }

    /// The layout for some numbers, unless they leave no field over for NULL.
    fn of(numbers: &[Option<i64>], form: usize) -> Option<Self> {
        let (mut least, mut greatest, mut has_nulls) = (i64::MAX, i64::MIN, false);
        for number in numbers {
            (least, greatest) = (least.min(number.unwrap_or(least)), greatest.max(number.unwrap_or(greatest)));
            has_nulls |= number.is_none();
        }
        if least > greatest {
            return Some(Self::NULLS);
        }
        let bits = u64::BITS - greatest.abs_diff(least).checked_add(has_nulls.into())?.leading_zeros();
        Some(Self { least, offset: 0, bits, has_nulls, form })
    }

    #[inline(always)]
    pub fn has_nulls(self) -> bool {
        self.has_nulls
    }

    /// The number in all its fields, if they take no bits.
    #[inline(always)]
    pub fn constant(self) -> Option<i64> {
        (self.bits == 0 && !self.has_nulls).then_some(self.least)
    }

    /// Whether its numbers are the places of [strings](PageRows::string).
    #[inline(always)]
    pub fn has_strings(self) -> bool {
        self.form == Self::BYTE_STRINGS
    }

    #[inline(always)]
    pub fn restore_all(self, numbers: &mut [i64], is_float: bool) {
        if self.form < POWERS_OF_TEN.len() && (is_float || self.form > 0) {
            numbers.iter_mut().for_each(|number| *number = self.restore(*number, is_float));
        }
    }

    /// The inverse of [`shorten`].
    #[inline(always)]
    pub fn restore(self, number: i64, is_float: bool) -> i64 {
        match POWERS_OF_TEN.get(self.form) {
            Some(power) if is_float => (number as f64 / *power as f64).to_bits() as i64,
            Some(power) => number.wrapping_mul(*power),
            None => number,
        }
    }
}

/// Makes small integers of times in whole seconds or milliseconds, and of floats with few decimals. Returns their form.
fn shorten(numbers: &mut [Option<i64>], is_float: bool) -> usize {
    let shortened = |number: i64, form: usize| match form {
        _ if is_float => {
            let scaled = f64::from_bits(number as u64) * POWERS_OF_TEN[form] as f64;
            (scaled + 0.5f64.copysign(scaled)) as i64
        }
        6 => number / 1_000_000,
        _ => number / 1000,
    };
    let is_exact = |form: usize| {
        numbers
            .iter()
            .flatten()
            .all(|it| Column { form, ..Column::NULLS }.restore(shortened(*it, form), is_float) == *it)
    };
    let forms: &[usize] = if is_float { &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9] } else { &[6, 3] };
    let Some(&form) = forms.iter().find(|form| is_exact(**form)) else {
        return if is_float { Column::FLOAT_BITS } else { 0 };
    };
    numbers.iter_mut().flatten().for_each(|number| *number = shortened(*number, form));
    form
}

/// Rows of the row codec on their way into pages.
pub struct Packer<'a> {
    rows: &'a [StoredRow<'a>],
    columns: Vec<Unpacked<'a>>,
}

struct Unpacked<'a> {
    ty: Type,
    fields: Vec<&'a [u8]>,
    numbers: Option<Vec<i64>>,
}

impl<'a> Packer<'a> {
    pub fn new(types: &[Type], rows: &'a [StoredRow<'a>]) -> Self {
        let mut rests = Vec::from_iter(rows.iter().map(|row| row.bytes));
        let column = |&ty: &Type| {
            let fields = Field::row(ty).split_off(&mut rests);
            let decode = || Codec::rows(&[ty]).decode(fields.iter().copied());
            let numbers = numbers::are_of(ty).then(decode).and_then(|column| numbers::of(ty, &column[0]));
            Unpacked { ty, fields, numbers }
        };
        Self { rows, columns: types.iter().map(column).collect() }
    }

    /// Appends the page of some of the rows.
    pub fn write(&self, range: Range<usize>, time: Timestamp, out: &mut Vec<u8>) {
        let (rows, mut strings, mut places) = (&self.rows[range.clone()], Vec::new(), HashMap::default());
        let counts = Vec::from_iter(rows.iter().map(|row| Some(row.count)));
        let mut columns = vec![(Column::of(&counts, 0).expect("no count is NULL"), counts)];
        for Unpacked { ty, fields, numbers } in &self.columns {
            let fields = fields[range.clone()].iter().map(|it| Some(*it).filter(|it| !matches!(it, [] | [0xff])));
            let as_numbers = numbers.as_ref().and_then(|all| {
                let mut numbers =
                    Vec::from_iter(fields.clone().zip(&all[range.clone()]).map(|(it, n)| it.and(Some(*n))));
                let form = shorten(&mut numbers, *ty == Type::Float8);
                Some((Column::of(&numbers, form)?, numbers))
            });
            columns.push(as_numbers.unwrap_or_else(|| {
                let mut add = |field| (strings.len() as i64, varint::put_bytes(&mut strings, field)).0;
                places.clear();
                let places =
                    Vec::from_iter(fields.map(|it| Some(*places.entry(it?).or_insert_with_key(|it| add(*it)))));
                (Column::of(&places, Column::BYTE_STRINGS).expect("places are small"), places)
            }));
        }
        let mut row_bits = 0;
        columns.iter_mut().for_each(|(column, _)| (column.offset, row_bits) = (row_bits, row_bits + column.bits));

        out.extend([rows.len(), columns.len()].map(|it| (it as u16).to_le_bytes()).as_flattened());
        let longest = rows.iter().map(|row| row.bytes.len() as u32).max().unwrap_or(0);
        out.extend([row_bits, longest].map(u32::to_le_bytes).as_flattened());
        out.extend(time.0.to_le_bytes());
        let all_bits = rows.len() * row_bits as usize;
        let mut words = vec![0u64; all_bits / 64 + 2];
        for (column, numbers) in &columns {
            column.write(out);
            for (row, number) in numbers.iter().enumerate().take_while(|_| column.bits > 0) {
                let bit = row * row_bits as usize + column.offset as usize;
                let field = u128::from(number.map_or(column.mask(), |it| it.abs_diff(column.least))) << (bit % 64);
                words[bit / 64] |= field as u64;
                words[bit / 64 + 1] |= (field >> 64) as u64;
            }
        }
        let end = out.len() + all_bits.div_ceil(8);
        words.iter().for_each(|word| out.extend_from_slice(&word.to_le_bytes()));
        out.truncate(end);
        strings.resize(strings.len().max(size_of::<u128>()), 0);
        out.extend(strings);
    }
}

/// Where a page has its rows.
#[derive(Clone, Copy)]
pub struct PageRows<'a> {
    /// The rest of the page, from its first row on.
    bytes: &'a [u8],
    row_bits: usize,
    /// Where the strings begin among those bytes.
    strings: usize,
}

#[derive(Clone, Copy)]
pub struct PackedPage<'a>(pub &'a [u8]);

#[inline(always)]
fn bytes_at<const N: usize>(page: &[u8], at: usize) -> [u8; N] {
    page[at..at + N].try_into().expect("it has that length")
}

impl<'a> PackedPage<'a> {
    #[inline(always)]
    pub fn len(self) -> usize {
        u16::from_le_bytes(bytes_at(self.0, 0)).into()
    }

    #[inline(always)]
    fn columns(self) -> usize {
        u16::from_le_bytes(bytes_at(self.0, 2)).into()
    }

    /// It has NULLs for the columns that it was packed without.
    #[inline(always)]
    pub fn column(self, position: usize) -> Column {
        if position >= self.columns() {
            return Column::NULLS;
        }
        let at = HEADER_BYTES + position * Column::BYTES;
        let (least, rest) = (i64::from_le_bytes(bytes_at(self.0, at)), u32::from_le_bytes(bytes_at(self.0, at + 8)));
        Column {
            least,
            offset: rest >> 12,
            bits: rest % 128,
            has_nulls: rest >> 7 & 1 == 1,
            form: (rest >> 8) as usize % 16,
        }
    }

    pub fn time(self) -> Timestamp {
        Timestamp(i64::from_le_bytes(bytes_at(self.0, 12)))
    }

    /// The most that one of its rows takes in the row codec.
    #[inline]
    pub fn row_bytes_max(self) -> usize {
        u32::from_le_bytes(bytes_at(self.0, 8)) as usize
    }

    #[inline(always)]
    pub fn prefetch_header(self) {
        [0, 64, 128].into_iter().for_each(|at| freshet_state::prefetch(self.0.as_ptr().wrapping_add(at)));
    }

    #[inline(always)]
    pub fn rows(self) -> PageRows<'a> {
        let row_bits = u32::from_le_bytes(bytes_at(self.0, 4)) as usize;
        let bytes = &self.0[HEADER_BYTES + self.columns() * Column::BYTES..];
        PageRows { bytes, row_bits, strings: (self.len() * row_bits).div_ceil(8) }
    }
}

impl<'a> PageRows<'a> {
    #[inline(always)]
    pub fn prefetch(self, places: &[u8]) {
        for bit in places.iter().map(|place| usize::from(*place) * self.row_bits) {
            let ends = [bit, bit + self.row_bits].map(|bit| self.bytes.as_ptr().wrapping_add(bit / 8));
            ends.into_iter().for_each(freshet_state::prefetch);
        }
    }

    /// For the row in each of these places, visits the next target with the row's number in a column, and whether that is NULL.
    #[inline(always)]
    pub fn read<T>(
        self,
        column: Column,
        places: &[u8],
        targets: impl Iterator<Item = T>,
        mut visit: impl FnMut(T, i64, bool),
    ) {
        let mask = column.mask();
        let bits = places.iter().map(|place| usize::from(*place) * self.row_bits + column.offset as usize);
        let mut visit = |target, field: u64| {
            visit(target, column.least.wrapping_add_unsigned(field & mask), column.has_nulls & (field & mask == mask));
        };
        if column.bits == 0 {
            places.iter().zip(targets).for_each(|(_, target)| visit(target, 0));
        } else if column.bits <= u64::BITS - 7 {
            for (bit, target) in bits.zip(targets) {
                visit(target, u64::from_le_bytes(bytes_at(self.bytes, bit / 8)) >> (bit % 8));
            }
        } else {
            for (bit, target) in bits.zip(targets) {
                visit(target, (u128::from_le_bytes(bytes_at(self.bytes, bit / 8)) >> (bit % 8)) as u64);
            }
        }
    }

    /// The rest of the page from the string that a number stands for. It begins with the string's length, which is not read yet.
    #[inline(always)]
    pub fn string(self, number: usize) -> &'a [u8] {
        let rest = &self.bytes[self.strings + number..];
        freshet_state::prefetch(rest.as_ptr());
        rest
    }
}

/// The field of the row codec at the start of a [string](PageRows::string).
#[inline(always)]
pub fn field_of(mut string: &[u8]) -> &[u8] {
    varint::take_bytes(&mut string).expect("a whole field was stored")
}
