//! Gathers the changes of some transactions into the writes of one batch, keeping only the outcome for each key.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::HashMap;
use freshet_formats::{RowError, decode_values};
use freshet_protocol::TableId;
use freshet_protocol::work::Operation;
use freshet_uplink::UnstoredWrite;
use pg_walstream::{ColumnInfo, TupleData};

use super::inspect::Upstream;
use super::staged::Staged;
use super::{Followed, Stop};
use crate::Context;

/// Once the buffered changes exceed this many bytes, they are written to the store before their batch is
/// complete. So a transaction of any size takes little of the gateway's memory.
pub(super) const HELD_BYTES_MAX: usize = 8 * 1024 * 1024;

/// The text of each column of a Freshet table, or `None` for NULL.
type Row = Vec<Option<String>>;

/// How to read the stream's rows of one table.
pub(super) struct Layout {
    pub followed: Arc<Followed>,
    pub upstream: Arc<Upstream>,
    /// How many columns the stream's rows have.
    width: usize,
    /// Each column's position in the stream's rows, or why those rows can't be used. A dropped column has no position.
    positions: Result<Vec<Option<usize>>, String>,
}

/// One row of the stream, before and after its change. An insert has no `old`, and a delete no `new`. An update has
/// `old` only if its key changed, or if the table's replica identity is `FULL`.
#[derive(Clone, Copy)]
pub(super) struct RowChange<'a> {
    pub old: Option<&'a TupleData>,
    pub new: Option<&'a TupleData>,
}

impl Layout {
    pub fn new(followed: Arc<Followed>, upstream: Arc<Upstream>, columns: &[ColumnInfo]) -> Layout {
        let position = |name: &str| columns.iter().position(|column| *column.name == *name);
        let origin = |index| (index, &followed.table.columns[followed.table.spelled_by(index).unwrap_or(index)]);
        let positions =
            (0..followed.table.columns.len()).map(origin).map(|(index, column)| match position(&column.name) {
                None if column.name.is_empty() => Ok(None),
                None => Err(format!("a change has no column \"{}\"", column.name)),
                Some(at) if followed.key().contains(&index) && !columns[at].is_key() => {
                    Err(format!("column \"{}\" has left the replica identity", column.name))
                }
                Some(at) => Ok(Some(at)),
            });
        Layout { positions: positions.collect(), width: columns.len(), upstream, followed }
    }

    /// A column's text, with the inner `None` for NULL. The outer `None` is a large value that has not changed, which
    /// PostgreSQL leaves out ("unchanged TOAST").
    fn value(&self, tuple: &TupleData, column: usize) -> Result<Option<Option<String>>, String> {
        let Some(position) = self.positions.as_ref()?[column] else { return Ok(Some(None)) };
        let value = tuple.get_column(position).filter(|value| tuple.column_count() == self.width && !value.is_binary());
        let value = value.ok_or("a change does not have the table's columns as text")?;
        if value.is_unchanged() || value.is_null() {
            return Ok(value.is_null().then_some(None));
        }
        let name = &self.followed.table.columns[column].name;
        let text = str::from_utf8(value.as_bytes()).map_err(|_| format!("column \"{name}\": a value is not UTF-8"))?;
        Ok(Some(Some(self.upstream.admit(&self.followed, column, text)?.into_owned())))
    }

    /// A row with only the key's columns.
    fn old_row(&self, old: &TupleData) -> Result<Row, String> {
        let mut row = vec![None; self.followed.table.columns.len()];
        for &column in self.followed.key() {
            row[column] = self.value(old, column)?.flatten();
        }
        Ok(row)
    }

    /// The row after an insert or update, and a bit mask of the columns that were left out and keep their values.
    fn new_row(&self, new: &TupleData, old: Option<&TupleData>) -> Result<(Row, u64), String> {
        let (mut row, mut kept) = (Vec::with_capacity(self.followed.table.columns.len()), 0);
        for column in 0..self.followed.table.columns.len() {
            if let Some(value) = self.value(new, column)? {
                row.push(value);
                continue;
            }
            // A large value is never NULL, so a NULL in the old row means that the old row leaves the column out too.
            let earlier = old.map(|old| self.value(old, column)).transpose()?.flatten().flatten();
            if earlier.is_none() {
                if self.followed.table.expiry.is_some() {
                    // The row that has the value may be gone.
                    return Err(
                        "an update leaves out a large value, and rows expire; give the table REPLICA IDENTITY FULL"
                            .to_owned(),
                    );
                }
                if column >= 64 || self.followed.key().contains(&column) {
                    return Err("an update leaves out a large value that can't be kept".to_owned());
                }
                kept |= 1 << column;
            }
            row.push(earlier);
        }
        Ok((row, kept))
    }

    fn key(&self, row: &Row) -> String {
        // PostgreSQL's text never contains a NUL, so that is a safe separator.
        self.followed.key().iter().flat_map(|column| [row[*column].as_deref().unwrap_or_default(), "\0"]).collect()
    }
}

/// The writes of a batch that is being assembled.
#[derive(Default)]
pub(super) struct Changes {
    /// The earlier writes, which are already in the store.
    pub staged: Vec<Staged>,
    tables: BTreeMap<TableId, TableChanges>,
    /// The size of the messages that `tables` was built from, and of their rows.
    bytes: usize,
}

struct TableChanges {
    followed: Arc<Followed>,
    /// Whether the table was truncated before the changes in `rows`.
    is_cleared: bool,
    rows: HashMap<String, (Operation, Row)>,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.staged.is_empty() && self.tables.is_empty()
    }

    /// Whether so much is buffered that it is time to call [`Changes::stage`].
    pub fn is_full(&self) -> bool {
        self.bytes >= HELD_BYTES_MAX
    }

    fn of(&mut self, followed: &Arc<Followed>) -> &mut TableChanges {
        let empty = || TableChanges { followed: followed.clone(), is_cleared: false, rows: HashMap::default() };
        self.tables.entry(followed.id).or_insert_with(empty)
    }

    pub fn clear(&mut self, followed: &Arc<Followed>) {
        let table = self.of(followed);
        table.is_cleared = true;
        table.rows.clear();
    }

    /// Records one change. `bytes` is the size of its message. Fails if the stream does not have enough to reconstruct
    /// the row.
    pub fn add(&mut self, layout: &Layout, change: RowChange, bytes: usize) -> Result<(), String> {
        // A NULL takes one byte of a message, and far more of a row.
        self.bytes += bytes + layout.followed.table.columns.len() * size_of::<Option<String>>();
        let rows = &mut self.of(&layout.followed).rows;
        let new = change.new.map(|new| layout.new_row(new, change.old)).transpose()?;
        let new = new.map(|(row, kept)| (layout.key(&row), row, kept));
        if let Some(old) = change.old {
            let old = layout.old_row(old)?;
            match (&new, layout.key(&old)) {
                (Some((new_key, ..)), key) if *new_key == key => {}
                (Some((.., 1..)), _) => return Err("an update changes a key and leaves out a large value".to_owned()),
                (_, key) => _ = rows.insert(key, (Operation::Delete, old)),
            }
        }
        let Some((key, mut row, mut kept)) = new else { return Ok(()) };
        let entry = rows.entry(key);
        if let Entry::Occupied(earlier) = &entry {
            let (operation, values) = earlier.get();
            for column in (0..row.len().min(64)).filter(|column| kept >> column & 1 == 1) {
                row[column].clone_from(&values[column]);
            }
            kept &= if let Operation::Update { kept } = operation { *kept } else { 0 };
        }
        entry.insert_entry((if kept == 0 { Operation::Insert } else { Operation::Update { kept } }, row));
        Ok(())
    }

    /// Moves what is held in memory to the store.
    pub async fn stage(&mut self, context: &Context) -> Result<(), Stop> {
        let writes = self.pack(context).await?;
        self.staged.push(Staged::new(context, writes).await?);
        Ok(())
    }

    /// Takes the writes that are held in memory. They follow those in `staged`.
    pub async fn pack(&mut self, context: &Context) -> Result<Vec<UnstoredWrite>, Stop> {
        self.bytes = 0;
        let (tables, shared) = (std::mem::take(&mut self.tables), context.clone());
        let pack = move || {
            let mut writes = Vec::new();
            for (id, table) in tables {
                writes.extend(table.pack(&shared).map_err(|error| Stop::Unusable(id, describe(error)))?);
            }
            Ok(writes)
        };
        context.gateway.cores.run(move || Ok(pack())).await?
    }
}

impl TableChanges {
    fn pack(&self, context: &Context) -> Result<Vec<UnstoredWrite>, RowError> {
        // Deletes go first, because two texts may be one key, as `1.0` and `1.00` are.
        let mut groups = vec![(Operation::Delete, Vec::new())];
        let nulls = vec![None; self.followed.table.columns.len()];
        if self.is_cleared {
            groups.insert(0, (Operation::Clear, vec![&nulls]));
        }
        for (operation, row) in self.rows.values() {
            match groups.iter_mut().find(|(other, _)| other == operation) {
                Some((_, rows)) => rows.push(row),
                None => groups.push((*operation, vec![row])),
            }
        }
        let Followed { id, table, .. } = &*self.followed;
        let write = |(operation, rows): (Operation, Vec<&Row>)| {
            let rows = rows.into_iter().map(|row| row.iter().map(Option::as_deref));
            Ok(context.pack(*id, table, operation, decode_values(rows, table, operation)?))
        };
        groups.into_iter().filter(|(_, rows)| !rows.is_empty()).map(write).collect()
    }
}

/// Describes an error without the row's number, which is only a position in an internal batch.
pub(super) fn describe(error: RowError) -> String {
    RowError { row: None, ..error }.to_string()
}
