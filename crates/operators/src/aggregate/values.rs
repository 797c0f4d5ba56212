//! What a chunk changes in the bags of one call: each group's distinct values, with their net counts.

use std::rc::Rc;

use freshet_rows::varint;

use super::grouping::{Grouped, Grouper};
use crate::heap::SPARE_VALUES;
use crate::heap::page::write_listed;
use crate::select::{Dictionary, sort_by_bucket};

/// Fewer values are not worth a page of their own.
const PAGE_VALUES_MIN: usize = 48;
const PAGE_VALUES_MAX: usize = 512;

#[derive(Clone, Copy, Default)]
struct Entry {
    /// One that has the value.
    row: u32,
    code: u32,
    count: i64,
}

/// Reused from one call to the next.
#[derive(Default)]
pub struct Scratch {
    /// For each code, where it was last entered. That may have been for another group or call.
    positions: Vec<u32>,
    entries: Vec<Entry>,
    pub changes: Vec<u8>,
    pub page: Vec<u8>,
}

pub struct Values {
    dictionaries: Vec<Rc<Dictionary>>,
    /// In the order of the groups. A value may come several times.
    sorted: Vec<Entry>,
    starts: Vec<u32>,
    codes: usize,
}

impl Values {
    pub fn new(grouped: Grouped, dictionaries: Vec<Rc<Dictionary>>, counts: &[i64], grouper: &mut Grouper) -> Self {
        if let [only] = &dictionaries[..]
            && grouped.len * only.values.len() <= 2 * grouped.rows.len()
        {
            return Self::tabulated(grouped, dictionaries, counts);
        }
        let (order, starts) = sort_by_bucket(grouped.groups, grouped.len);
        let rows = order.iter().map(|position| grouped.rows[*position as usize]);
        let entry = |row: u32, code| Entry { row, code, count: counts[row as usize] };
        let (sorted, codes) = if let [only] = &dictionaries[..] {
            (rows.map(|row| entry(row, only.codes[row as usize])).collect(), only.values.len())
        } else {
            let values = grouper.group(grouped.rows, dictionaries.iter().map(|dictionary| dictionary.digits()));
            (rows.zip(&order).map(|(row, at)| entry(row, values.of_row[*at as usize])).collect(), values.examples.len())
        };
        Self { dictionaries, sorted, starts, codes }
    }

    /// With few groups and few values, counting each pair in a table is quicker than sorting the rows.
    fn tabulated(grouped: Grouped, dictionaries: Vec<Rc<Dictionary>>, counts: &[i64]) -> Self {
        let (codes, examples) = (&dictionaries[0].codes, dictionaries[0].examples());
        let mut table = vec![0; grouped.len * examples.len()];
        grouped.pairs().for_each(|(row, group)| table[group * examples.len() + codes[row] as usize] += counts[row]);
        let (mut sorted, mut starts) = (Vec::new(), vec![0]);
        for counts in table.chunks(examples.len()) {
            let entries = counts.iter().zip(examples).zip(0..).map(|((&count, &row), code)| Entry { row, code, count });
            sorted.extend(entries.filter(|entry| entry.count != 0));
            starts.push(sorted.len() as u32);
        }
        Self { codes: examples.len(), dictionaries, sorted, starts }
    }

    /// Writes nothing, or a group's changes and then pages of a heap with the rest of them.
    ///
    /// There are pages only if there is a `rank`, which orders rows as their values' bytes are. The receiver files
    /// them unread, so most values are touched only here.
    pub fn write(&self, group: usize, rank: Option<impl Fn(u32) -> i64>, scratch: &mut Scratch, out: &mut Vec<u8>) {
        if self.starts[group] == self.starts[group + 1] {
            return out.push(0);
        }
        self.net(group, scratch);
        let Scratch { entries, changes, page, .. } = scratch;
        if entries.is_empty() {
            return out.push(0);
        }
        let rank = rank.filter(|_| entries.len() >= PAGE_VALUES_MIN);
        let paged_from = rank.as_ref().map_or(entries.len(), |rank| {
            entries.select_nth_unstable_by_key(SPARE_VALUES, |entry| rank(entry.row));
            SPARE_VALUES
        });
        changes.clear();
        page.clear();
        self.write_entries(&entries[..paged_from], page);
        varint::put_bytes(changes, page);
        for entries in entries[paged_from..].chunks(PAGE_VALUES_MAX) {
            let least = entries.iter().min_by_key(|entry| rank.as_ref().map(|rank| rank(entry.row))).expect("a chunk");
            write_listed(self.dictionaries[0].value(least.row), page, |page| self.write_entries(entries, page));
            varint::put_bytes(changes, page);
        }
        varint::put_bytes(out, changes);
    }

    fn net(&self, group: usize, Scratch { positions, entries, .. }: &mut Scratch) {
        let rows = &self.sorted[self.starts[group] as usize..self.starts[group + 1] as usize];
        positions.resize(positions.len().max(self.codes), 0);
        entries.clear();
        for &Entry { row, code, count } in rows {
            let position = &mut positions[code as usize];
            match entries.get_mut(*position as usize).filter(|entry| entry.code == code) {
                Some(entry) => entry.count += count,
                None => {
                    *position = entries.len() as u32;
                    entries.push(Entry { row, code, count });
                }
            }
        }
        entries.retain(|entry| entry.count != 0);
    }

    /// As [`freshet_rows::Changes`].
    #[inline]
    fn write_entries(&self, entries: &[Entry], out: &mut Vec<u8>) {
        const UNSUPERVISED_BYTES_MAX: usize = 64 << 20;
        for entry in entries {
            match &self.dictionaries[..] {
                [only] => only.write(entry.code, out),
                several => {
                    // Columns can share their values, so the rows may be far larger than the input.
                    if out.len() > UNSUPERVISED_BYTES_MAX {
                        freshet_limits::interruption_point();
                    }
                    Dictionary::write_row(several, entry.row, out)
                }
            }
            varint::put_signed(out, entry.count);
        }
    }
}
