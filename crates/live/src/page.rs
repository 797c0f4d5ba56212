//! `ORDER BY .. LIMIT .. OFFSET` over a window: the rows that sort up to a bound, which are a few more than the page needs.
//!
//! A change beyond the bound is of no concern. If too many rows leave the window, the page can't be known from it, and
//! the query is loaded again. Ties break on the whole row, which [`crate::ties`] has narrowed.

use std::collections::BTreeMap;

use freshet_operators::Evaluator;
use freshet_plan::{Expr, TopN, Type};
use freshet_rows::lookup::column_of;
use freshet_rows::lookup::{RowLayout, SortColumn};
use freshet_rows::{Changes, Codec, Field};

use crate::stage::ErrorCounts;

/// A window has room for at least this many rows beyond its page, and for half as many as there are up to its end.
const SPARE_ROWS_MIN: u64 = 16;
/// What an entry costs beside its bytes: its place in the tree, and the rounding of its allocation.
const ENTRY_BYTES: usize = 56;

/// Which page of which order.
pub struct Paging {
    keys: SortKeys,
    key_codec: Codec,
    offset: u64,
    limit: u64,
    /// A row that the page has in place of none.
    pub row_if_empty: Option<Vec<u8>>,
}

enum SortKeys {
    Columns(RowLayout, Vec<SortColumn>),
    /// With the codec and the names of the input's columns.
    Computed(Evaluator, Codec, Vec<String>),
}

impl Paging {
    pub fn new(top: &TopN, input: &[Type], names: &[String]) -> Paging {
        let sort_column = |key: &freshet_plan::SortKey| {
            let column = column_of(&key.expr)?;
            Some(SortColumn {
                descending: key.descending,
                nulls_first: key.nulls_first,
                ..SortColumn::ascending(column)
            })
        };
        let exprs = top.order.iter().map(|key| -> &Expr { &key.expr });
        let keys = match top.order.iter().map(sort_column).collect() {
            Some(columns) => SortKeys::Columns(RowLayout::new(input), columns),
            None => SortKeys::Computed(Evaluator::new(exprs), Codec::rows(input), names.to_vec()),
        };
        let fields = top.order.iter().map(|key| Field::sort(key.expr.ty, key.descending, key.nulls_first));
        let (offset, limit) = (top.offset, top.limit.unwrap_or(u64::MAX));
        Paging { keys, key_codec: Codec::new(fields), offset, limit, row_if_empty: None }
    }

    /// How many rows a window starts with.
    pub fn window_rows(&self) -> u64 {
        let needed = self.offset.saturating_add(self.limit);
        needed.saturating_add((needed / 2).max(SPARE_ROWS_MIN))
    }
}

#[derive(Default)]
pub struct Window {
    /// Each is a sort key and then its row, with its count and the length of the key.
    entries: BTreeMap<Box<[u8]>, (i64, usize)>,
    entry_bytes: usize,
    /// It has all rows whose entries begin with no more than these bytes. Without a bound it has all rows.
    pub bound: Option<Vec<u8>>,
    /// The rows that are shown, in order.
    pub page: Changes,
}

impl Window {
    pub fn new(bound: Option<Vec<u8>>) -> Window {
        Window { bound, ..Window::default() }
    }

    pub fn bytes(&self) -> usize {
        self.entry_bytes + self.page.as_bytes().len()
    }

    /// Takes changes within the bound, and returns those of the page. `None` if it has too few rows left to know them.
    pub fn apply(&mut self, paging: &Paging, changes: &Changes, errors: &mut ErrorCounts) -> Option<Changes> {
        let mut entry = Vec::new();
        match &paging.keys {
            SortKeys::Columns(layout, order) => {
                for (row, count) in changes.iter() {
                    entry.clear();
                    layout.write_sort_key(row, order, &mut entry);
                    entry.extend_from_slice(row);
                    self.add(&entry, row.len(), count);
                }
            }
            SortKeys::Computed(keys, codec, names) => {
                for batch in changes.batches(codec) {
                    let extended = keys.extend(&batch, None, &mut errors.in_columns(names));
                    let (columns, keys) = extended.columns.split_at(batch.columns.len());
                    let (keys, rows) =
                        (paging.key_codec.encode(keys, extended.len()), codec.encode(columns, extended.len()));
                    for ((key, row), count) in keys.iter().zip(rows.iter()).zip(&extended.counts) {
                        self.add(&[key, row].concat(), row.len(), *count);
                    }
                }
            }
        }
        let page = self.read_page(paging)?;
        let old = std::mem::replace(&mut self.page, page);
        Some(difference(&old, &self.page))
    }

    fn add(&mut self, entry: &[u8], row_len: usize, count: i64) {
        let Some((total, _)) = self.entries.get_mut(entry) else {
            self.entries.insert(entry.into(), (count, entry.len() - row_len));
            self.entry_bytes += entry.len() + ENTRY_BYTES;
            freshet_limits::interruption_point();
            return;
        };
        *total = total.wrapping_add(count);
        if *total == 0 {
            self.entries.remove(entry);
            self.entry_bytes -= entry.len() + ENTRY_BYTES;
        }
    }

    fn read_page(&self, paging: &Paging) -> Option<Changes> {
        let mut page = Changes::with_capacity(self.page.as_bytes().len() + 16);
        let (mut to_skip, mut to_show) = (paging.offset, paging.limit);
        for (entry, (count, key_len)) in &self.entries {
            if to_show == 0 {
                break;
            }
            let count = u64::try_from(*count).expect("a row is removed only after it was added");
            let skipped = count.min(to_skip);
            let shown = (count - skipped).min(to_show);
            to_skip -= skipped;
            to_show -= shown;
            if shown > 0 {
                page.push(&entry[*key_len..], shown as i64);
            }
        }
        if let Some(row) = paging.row_if_empty.as_ref().filter(|_| page.is_empty()) {
            page.push(row, 1);
        }
        (to_show == 0 || self.bound.is_none()).then_some(page)
    }

    /// Lowers the bound if the window has grown to twice its size. `bound_codec` has the fields of a bound.
    pub fn shrink(&mut self, paging: &Paging, bound_codec: &Codec) {
        let rows = paging.window_rows();
        if self.entries.len() as u64 / 2 < rows {
            return;
        }
        let last = self.entries.keys().nth(rows as usize - 1).expect("it has twice as many");
        let bound = bound_codec.split(last).0.to_vec();
        while let Some(last) = self.entries.last_entry().filter(|last| *bound_codec.split(last.key()).0 > *bound) {
            self.entry_bytes -= last.remove_entry().0.len() + ENTRY_BYTES;
        }
        self.bound = Some(bound);
    }
}

/// The net change between two pages. They are mostly alike, so what they begin and end with is left out of the sorting.
fn difference(old: &Changes, new: &Changes) -> Changes {
    if old == new {
        return Changes::default();
    }
    let (old, new): (Vec<_>, Vec<_>) = (old.iter().collect(), new.iter().collect());
    let same = old.iter().zip(&new).take_while(|(old, new)| old == new).count();
    let (old, new) = (&old[same..], &new[same..]);
    let same = old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| old == new).count();
    let (old, new) = (&old[..old.len() - same], &new[..new.len() - same]);
    Changes::net(new.iter().copied().chain(old.iter().map(|(row, count)| (*row, -count))))
}
