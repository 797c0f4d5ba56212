//! Collects a batch for a table, whatever its format, and holds it to the table's rules and the size limit.

use std::fmt::Display;

use arrow::array::{Array, ArrayRef};
use arrow::compute::concat;
use foldhash::HashMap;
use freshet_plan::{Table, Type};
use freshet_protocol::work::Operation;
use freshet_rows::data_type;

use crate::builder::Builder;
use crate::{DECODED_BYTES_MAX, PIECE_ROWS_MAX, RowError};

/// A piece of wide rows ends at about this size, however few they are.
const PIECE_TEXT_BYTES_MAX: usize = 8 << 20;

/// A piece of rows with many columns ends at this size too, not counting the contents of their strings.
const PIECE_FIXED_BYTES_MAX: usize = 8 << 20;

const NULL_REFUSED: &str = "a value is required, but it is NULL or missing";

/// A batch comes either value by value, or in runs of whole columns.
pub(crate) struct Target<'a> {
    table: &'a Table,
    /// The columns that are read at all.
    by_name: HashMap<&'a str, usize>,
    required: Vec<bool>,
    /// What a row takes, apart from the contents of its strings.
    row_bytes: usize,
    /// The most rows of this width that a piece may have.
    piece_rows: usize,
    bytes: usize,
    /// Complete ones, in all.
    rows: usize,
    take: &'a mut dyn FnMut(Vec<ArrayRef>),
    /// Of the values in `slots`, as text.
    open_text_bytes: usize,
    /// The rows that are not in a piece yet. They are in `slots` or else in `runs`.
    open_rows: usize,
    slots: Vec<Slot>,
    runs: Vec<Vec<ArrayRef>>,
}

struct Slot {
    builder: Builder,
    /// The last row that has its value, from 1.
    filled: usize,
}

impl<'a> Target<'a> {
    pub fn new(
        table: &'a Table,
        operation: Operation,
        take: &'a mut dyn FnMut(Vec<ArrayRef>),
    ) -> Result<Self, RowError> {
        let all: Vec<_> = table.live_columns().map(|(column, _)| column).collect();
        let (read, required) = match (operation, &table.key) {
            (Operation::Insert, _) => (&all, &table.required),
            (Operation::Update { kept }, Some(_)) => {
                let is_given = |column: &usize| *column >= 64 || kept >> column & 1 == 0;
                (&all, &table.required.iter().copied().filter(is_given).collect())
            }
            (Operation::Delete, Some(key)) => (key, key),
            (Operation::Clear, Some(_)) => (&all, &Vec::new()),
            (_, None) => return Err(RowError::batch("only a table with a primary key takes deletes")),
        };
        let row_bytes: usize =
            table.columns.iter().map(|column| data_type(column.ty).primitive_width().unwrap_or(16)).sum();
        Ok(Self {
            table,
            by_name: read.iter().map(|&column| (&*table.columns[column].name, column)).collect(),
            required: (0..table.columns.len()).map(|column| required.contains(&column)).collect(),
            row_bytes,
            piece_rows: (PIECE_FIXED_BYTES_MAX / row_bytes.max(1)).clamp(1, PIECE_ROWS_MAX),
            bytes: 0,
            rows: 0,
            take,
            open_text_bytes: 0,
            open_rows: 0,
            slots: table.columns.iter().map(|column| Slot { builder: Builder::new(column.ty), filled: 0 }).collect(),
            runs: Vec::new(),
        })
    }

    pub fn column(&self, name: &str) -> Option<usize> {
        self.by_name.get(name).copied()
    }

    /// The column of each field of a header or schema.
    pub fn columns<'n>(&self, names: impl Iterator<Item = &'n str>) -> Result<Vec<Option<usize>>, RowError> {
        let columns: Vec<_> = names.map(|name| self.column(name)).collect();
        let mut named = vec![false; self.slots.len()];
        if let Some(&column) = columns.iter().flatten().find(|&&column| std::mem::replace(&mut named[column], true)) {
            return Err(RowError { row: None, ..self.error(0, Some(column), "the header names it twice") });
        }
        if named.contains(&true) { Ok(columns) } else { Err(RowError::batch("the header names none of the columns")) }
    }

    pub fn types(&self) -> impl Iterator<Item = Type> + use<'a> {
        self.table.columns.iter().map(|column| column.ty)
    }

    /// Blames the row that lies `ahead` of the complete ones.
    #[cold]
    pub fn error(&self, ahead: usize, column: Option<usize>, reason: impl Display) -> RowError {
        let column = column.map(|column| self.table.columns[column].name.clone());
        RowError { row: Some(self.rows + ahead + 1), column, reason: reason.to_string() }
    }

    /// For a row that has fields, of which this is the first, and none of them is a column.
    #[cold]
    pub fn unknown_fields(&self, first: &str) -> RowError {
        let first: String = first.chars().take(64).collect();
        let nearest = self.by_name.keys().min_by_key(|name| (strsim::damerau_levenshtein(name, &first), **name));
        let nearest = nearest.copied().unwrap_or_default();
        self.error(0, None, format!("none of its fields is a column; the nearest to \"{first}\" is \"{nearest}\""))
    }

    /// Accounts for memory before it is allocated.
    #[inline]
    pub fn reserve(&mut self, bytes: usize) -> Result<(), RowError> {
        self.bytes = self.bytes.saturating_add(bytes);
        if self.bytes > DECODED_BYTES_MAX {
            let limit = DECODED_BYTES_MAX >> 20;
            return Err(RowError::batch(format!("the batch takes over {limit} MiB once decoded; send smaller ones")));
        }
        if bytes > PIECE_TEXT_BYTES_MAX {
            freshet_limits::before_allocating(bytes);
        }
        Ok(())
    }

    #[inline]
    pub fn reserve_rows(&mut self, rows: usize) -> Result<(), RowError> {
        self.reserve(rows.saturating_mul(self.row_bytes))
    }

    /// Sets a column of the current row. One that is never set is NULL.
    #[inline]
    pub fn set(&mut self, column: usize, text: &str) -> Result<(), RowError> {
        self.open_text_bytes += text.len();
        self.fill(column, |builder| builder.push(text))
    }

    /// Whether the column must be set by [`Self::set_json`] from a JSON value that begins with this byte.
    #[inline]
    pub fn reads_as_json(&self, column: usize, first: u8) -> bool {
        self.slots[column].builder.reads_as_json(first)
    }

    /// Sets a column of the current row from a JSON value that is not `null`.
    pub fn set_json(&mut self, column: usize, json: &str) -> Result<(), RowError> {
        // A number of one digit in an array of floats takes nine bytes, and as many in `jsonb`.
        self.reserve(4 * json.len())?;
        self.open_text_bytes += json.len();
        self.fill(column, |builder| builder.push_json(json))
    }

    #[inline]
    fn fill(
        &mut self,
        column: usize,
        push: impl FnOnce(&mut Builder) -> freshet_scalar::Result<()>,
    ) -> Result<(), RowError> {
        let slot = &mut self.slots[column];
        if std::mem::replace(&mut slot.filled, self.rows + 1) > self.rows {
            return Err(self.error(0, Some(column), "it is given twice"));
        }
        push(&mut slot.builder).map_err(|error| self.error(0, Some(column), error))
    }

    /// A short cut for [`Self::set`]. It does nothing, and says so, unless all is well.
    #[inline]
    pub fn set_integer(&mut self, column: usize, value: i32) -> bool {
        let slot = &mut self.slots[column];
        let is_set = slot.filled <= self.rows && slot.builder.push_integer(value);
        if is_set {
            slot.filled = self.rows + 1;
        }
        is_set
    }

    #[inline]
    pub fn end_row(&mut self) -> Result<(), RowError> {
        for (column, slot) in self.slots.iter_mut().enumerate().filter(|(_, slot)| slot.filled <= self.rows) {
            if self.required[column] {
                return Err(self.error(0, Some(column), NULL_REFUSED));
            }
            slot.builder.push_null();
        }
        self.advance(1);
        self.reserve_rows(1)
    }

    /// How many rows the next run may have.
    pub fn room(&self) -> usize {
        self.piece_rows - self.open_rows
    }

    /// Adds a run of rows, which have been reserved.
    pub fn extend(&mut self, columns: Vec<ArrayRef>, rows: usize) -> Result<(), RowError> {
        let first_null = |column: usize| Some((columns[column].nulls()?.iter().position(|valid| !valid)?, column));
        let refused = (0..columns.len()).filter(|&column| self.required[column] && columns[column].null_count() > 0);
        if let Some((row, column)) = refused.filter_map(first_null).min() {
            return Err(self.error(row, Some(column), NULL_REFUSED));
        }
        self.runs.push(columns);
        self.advance(rows);
        Ok(())
    }

    #[inline]
    fn advance(&mut self, rows: usize) {
        self.rows += rows;
        self.open_rows += rows;
        if self.open_rows == self.piece_rows || self.open_text_bytes >= PIECE_TEXT_BYTES_MAX {
            self.close_piece();
        }
    }

    fn close_piece(&mut self) {
        let runs = std::mem::take(&mut self.runs);
        let piece = self.slots.iter_mut().enumerate().map(|(column, slot)| {
            let parts: Vec<_> = runs.iter().map(|run| run[column].as_ref()).collect();
            if parts.is_empty() { slot.builder.finish() } else { concat(&parts).expect("a batch fits an array") }
        });
        (self.take)(piece.collect());
        self.open_text_bytes = 0;
        freshet_limits::interruption_point();
        self.open_rows = 0;
    }

    pub fn finish(mut self) {
        if self.open_rows > 0 {
            self.close_piece();
        }
    }
}
