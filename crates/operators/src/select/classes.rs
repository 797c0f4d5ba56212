//! The predicate index of one term.
//!
//! The `k` constants that the term is compared with cut its values into `2k + 2` classes: below the first constant,
//! equal to it, between it and the next, and so on, and lastly NULL. Any combination of `=`, `<`, `IN`, `IS NULL`, AND,
//! OR and NOT on the term is then a set of classes. Up to 64 classes are tested by a mask. With more, a chunk gets a
//! range-encoded bitmap index, in which a range of them is the difference of two bitmaps.
//! With very many, its rows are sorted by class, and a range is a slice.

use std::ops::Range;

use freshet_plan::{Comparison, Type, Value};
use freshet_rows::{Codec, Field, array_of};
use hashbrown::HashMap;

use super::gather::bitmap_of_classes;
use super::{Chunk, Coding, Dictionary, Evaluated, Term, ordinals};

/// Constants that lie closer together than this are looked up in a table, not searched for.
const TABLE_LEN_MAX: u64 = 1 << 16;

/// With more classes than this, their bitmaps would take longer to make than sorting the rows does.
const BITMAPS_MAX: usize = 256;

/// Ascending ranges, none of which is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ClassSet(Vec<Range<u32>>);

impl ClassSet {
    fn new(ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            last.end = if touches { last.end.max(next.end) } else { last.end };
            touches
        });
        Self(ranges)
    }

    pub fn union(sets: impl IntoIterator<Item = ClassSet>) -> Self {
        Self::new(sets.into_iter().flat_map(|set| set.0))
    }

    pub fn intersection(sets: impl IntoIterator<Item = ClassSet>) -> Self {
        Self::union(sets.into_iter().map(|set| set.complement(u32::MAX))).complement(u32::MAX)
    }

    /// The other classes below `end`.
    fn complement(&self, end: u32) -> Self {
        let starts = [0].into_iter().chain(self.0.iter().map(|range| range.end));
        let ends = self.0.iter().map(|range| range.start.min(end)).chain([end]);
        Self::new(starts.zip(ends).map(|(start, end)| start..end))
    }

    #[inline]
    pub fn contains(&self, class: u32) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= class)).is_some_and(|range| range.start <= class)
    }
}

pub struct Classifier {
    pub term: Term,
    field: Field,
    /// The class of each constant.
    classes: HashMap<Value, u32>,
    /// The constants, in order.
    encoded: Vec<Vec<u8>>,
    /// Around each constant, the first ordinal that is equal to it and the first that is greater.
    edges: Option<Vec<i64>>,
    /// The class of each ordinal from just below the first edge to the last.
    table: Option<Vec<u32>>,
}

impl Classifier {
    /// None of the constants is NULL.
    pub fn new(term: Term, ty: Type, constants: &[&Value]) -> Self {
        let field = Field::key(ty);
        let array = array_of(ty, constants.iter().copied());
        let rows = Codec::new([field]).encode(std::slice::from_ref(&array), constants.len());
        let mut order: Vec<usize> = (0..constants.len()).collect();
        order.sort_unstable_by_key(|index| rows.get(*index));
        order.dedup_by_key(|index| rows.get(*index));
        let encoded: Vec<Vec<u8>> = order.iter().map(|index| rows.get(*index).to_vec()).collect();
        let classes =
            constants.iter().zip(rows.iter()).map(|(value, bytes)| ((*value).clone(), class_of(&encoded, bytes)));

        let around = |ordinal: i64| match ordinal {
            -1 | 0 if matches!(ty, Type::Float4 | Type::Float8) => Some([-1, 1]),
            _ => Some([ordinal, ordinal.checked_add(1)?]).filter(|_| ordinal > i64::MIN),
        };
        let edges =
            ordinals(&array).and_then(|all| order.iter().map(|index| around(all[*index])).collect::<Option<Vec<_>>>());
        let edges = edges.map(Vec::into_flattened);
        let table = edges.as_ref().and_then(|edges| {
            let (first, last) = (*edges.first()?, *edges.last()?);
            let class = |ordinal| edges.partition_point(|edge| *edge <= ordinal) as u32;
            (first.abs_diff(last) < TABLE_LEN_MAX).then(|| (first - 1..=last).map(class).collect())
        });
        Self { term, field, classes: classes.collect(), encoded, edges, table }
    }

    fn null_class(&self) -> u32 {
        2 * self.encoded.len() as u32 + 1
    }

    /// Where `term IS NULL` is `wanted`.
    pub fn is_null(&self, wanted: bool) -> ClassSet {
        let null = self.null_class();
        ClassSet::new([if wanted { null..null + 1 } else { 0..null }])
    }

    /// Where comparing the term with any of these constants is `wanted`, and so not NULL.
    pub fn compare(&self, comparison: Comparison, constants: &[&Value], wanted: bool) -> ClassSet {
        let null = self.null_class();
        let holds = ClassSet::new(constants.iter().flat_map(|constant| {
            let at = self.classes[*constant];
            match comparison {
                Comparison::Eq => [at..at + 1, 0..0],
                Comparison::NotEq => [0..at, at + 1..null],
                Comparison::Lt => [0..at, 0..0],
                Comparison::LtEq => [0..at + 1, 0..0],
                Comparison::Gt => [at + 1..null, 0..0],
                Comparison::GtEq => [at..null, 0..0],
            }
        }));
        if wanted { holds } else { holds.complement(null) }
    }

    /// Whether a chunk's rows are going to be [`Sorted`].
    pub fn sorts(&self) -> bool {
        self.len() > BITMAPS_MAX
    }

    /// How many classes there are.
    pub fn len(&self) -> usize {
        self.null_class() as usize + 1
    }

    /// The index of a chunk's rows, for a term with more than 64 classes.
    pub fn classify(&self, chunk: &Chunk) -> Classes {
        Classes::new(self.of_rows(chunk), self.len())
    }

    /// A bitmap of the rows in some classes, if there are so few in all that they need no index.
    pub fn by_mask(&self, chunk: &Chunk, set: &ClassSet) -> Option<Vec<u64>> {
        (self.len() <= u64::BITS as usize).then(|| {
            let wanted = set.0.iter().flat_map(Range::clone).fold(0, |wanted, class| wanted | 1 << class);
            let column = chunk.column(self.term);
            column.bitmap(bitmap_of_classes(self.of_values(&column.values), wanted))
        })
    }

    pub fn of_rows(&self, chunk: &Chunk) -> Vec<u32> {
        let column = chunk.column(self.term);
        column.of_rows(self.of_values(&column.values))
    }

    fn of_values<'a>(&self, values: &'a Evaluated) -> &'a [u32] {
        values.classes.get_or_init(|| self.search(values))
    }

    fn search(&self, values: &Evaluated) -> Vec<u32> {
        let mut of_row: Vec<u32> = match (values.ordinals(), &self.edges, &self.table) {
            (Some(ordinals), Some(edges), Some(table)) => {
                let (below, last) = (edges[0] - 1, edges[edges.len() - 1]);
                ordinals.iter().map(|ordinal| table[((*ordinal).clamp(below, last) - below) as usize]).collect()
            }
            (Some(ordinals), Some(edges), None) => {
                ordinals.iter().map(|ordinal| edges.partition_point(|edge| edge <= ordinal) as u32).collect()
            }
            _ => {
                let mut dictionary = Dictionary::new(Coding::Values(self.field));
                let codes = dictionary.encode(values);
                let class = |code| class_of(&self.encoded, dictionary.value(code));
                let of_code: Vec<u32> = (0..dictionary.len() as u32).map(class).collect();
                codes.iter().map(|code| of_code[*code as usize]).collect()
            }
        };
        if let Some(nulls) = values.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| of_row[row] = self.null_class());
        }
        of_row
    }
}

fn class_of(constants: &[Vec<u8>], bytes: &[u8]) -> u32 {
    constants.binary_search_by(|constant| constant[..].cmp(bytes)).map_or_else(|above| 2 * above, |at| 2 * at + 1)
        as u32
}

/// A chunk's rows by class.
pub enum Classes {
    /// For each class, and for one more, a bitmap of the rows that are in a lower class. They are end to end.
    Bitmaps {
        below: Vec<u64>,
        rows: usize,
    },
    Sorted(Sorted),
}

pub struct Sorted {
    pub of_row: Vec<u32>,
    sorted: Vec<u32>,
    /// Where each class starts in `sorted`, and where the last one ends.
    starts: Vec<u32>,
}

impl Classes {
    fn new(of_row: Vec<u32>, classes: usize) -> Self {
        if classes > BITMAPS_MAX {
            let (sorted, starts) = sort_by_bucket(&of_row, classes);
            return Self::Sorted(Sorted { of_row, sorted, starts });
        }
        let words = of_row.len().div_ceil(64);
        let mut below = vec![0u64; (classes + 1) * words];
        for (row, class) in of_row.iter().enumerate() {
            below[(*class as usize + 1) * words + row / 64] |= 1 << (row % 64);
        }
        for class in 1..classes {
            let (lower, higher) = below[class * words..].split_at_mut(words);
            higher.iter_mut().zip(lower).for_each(|(higher, lower)| *higher |= *lower);
        }
        Self::Bitmaps { below, rows: of_row.len() }
    }

    pub fn bitmap(&self, set: &ClassSet) -> Vec<u64> {
        let (below, rows) = match self {
            Self::Bitmaps { below, rows } => (below, *rows),
            Self::Sorted(sorted) => return sorted.bitmap(set),
        };
        let mut bitmap = vec![0; rows.div_ceil(64)];
        for range in &set.0 {
            let [start, end] = [range.start, range.end].map(|class| &below[class as usize * bitmap.len()..]);
            bitmap.iter_mut().zip(start.iter().zip(end)).for_each(|(word, (start, end))| *word |= start ^ end);
        }
        bitmap
    }
}

impl Sorted {
    pub fn rows(&self, set: &ClassSet) -> impl Iterator<Item = &[u32]> {
        let start = |class: u32| self.starts[class as usize] as usize;
        set.0.iter().map(move |range| &self.sorted[start(range.start)..start(range.end)])
    }

    pub fn count(&self, set: &ClassSet) -> usize {
        self.rows(set).map(<[u32]>::len).sum()
    }

    /// Costs as much as the rows that are in the set, or those that are not if they are fewer.
    fn bitmap(&self, set: &ClassSet) -> Vec<u64> {
        let len = self.of_row.len();
        let is_most = self.count(set) > len / 2;
        let fewer = if is_most { &set.complement(self.starts.len() as u32 - 1) } else { set };
        let mut words = vec![if is_most { u64::MAX } else { 0 }; len.div_ceil(64)];
        self.rows(fewer).flatten().for_each(|row| words[*row as usize / 64] ^= 1 << (row % 64));
        words
    }
}

/// The positions of the items in the order of their buckets, and where each bucket starts among them. It is stable.
pub fn sort_by_bucket(bucket_of: &[u32], buckets: usize) -> (Vec<u32>, Vec<u32>) {
    let mut starts = vec![0; buckets + 2];
    bucket_of.iter().for_each(|bucket| starts[*bucket as usize + 2] += 1);
    (2..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
    let mut sorted = vec![0; bucket_of.len()];
    for (bucket, position) in bucket_of.iter().zip(0..) {
        let next: &mut u32 = &mut starts[*bucket as usize + 1];
        sorted[*next as usize] = position;
        *next += 1;
    }
    starts.pop();
    (sorted, starts)
}
