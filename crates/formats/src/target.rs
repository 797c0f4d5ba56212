//! Collects a batch's rows for a table, whatever format they come in. It enforces the table's constraints and the limit
//! on a batch's size.

use std::fmt::Display;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::compute::concat;
use freshet_plan::{Column, Declared, Table, Type, Value};
use freshet_protocol::Timestamp;
use freshet_protocol::work::Operation;
use freshet_rows::data_type;

use crate::builder::Builder;
use crate::constraints::{complete_batch, default_values, with_defaults};
use crate::doubts::Doubts;
use crate::finite::{self, check_finite, must_be_finite, names_infinity};
use crate::names::{FieldNames, Likeness};
use crate::{DECODED_BYTES_MAX, Format, PIECE_ROWS_MAX, RowError};

/// A piece ends once its values have about this many bytes of text, however few rows it has.
const PIECE_TEXT_BYTES_MAX: usize = 8 << 20;

/// A piece also ends once its fixed-width values take this many bytes, which matters for tables with many columns.
const PIECE_FIXED_BYTES_MAX: usize = 8 << 20;

const NULL_REFUSED: &str = "a value is required, but it is NULL or missing";

/// The destination of a batch that is being decoded. Text formats add one value at a time, with [`Target::set`] and
/// [`Target::end_row`]. Columnar formats add runs of whole columns, with [`Target::extend`].
pub(crate) struct Target<'a> {
    table: &'a Table,
    pub names: FieldNames<'a>,
    /// Some columns, each with its text for the rows that have no field for it.
    defaults: Vec<(usize, Option<&'a str>)>,
    operation: Operation,
    /// What the table's own defaults read as `now()`. Without it they do not apply.
    now: Option<Timestamp>,
    /// The first row that the table's constraints have refused. No piece is handed over after it.
    violation: Option<RowError>,
    doubts: Doubts,
    required: Vec<bool>,
    /// The bytes that one row takes, apart from the contents of its strings.
    row_bytes: usize,
    /// The most rows of this width that a piece may have.
    piece_rows: usize,
    bytes: usize,
    /// The number of complete rows in the whole batch so far.
    rows: usize,
    take: &'a mut dyn FnMut(Vec<ArrayRef>),
    /// The total length of the text from which the values in `slots` were parsed.
    open_text_bytes: usize,
    /// The number of rows that are not in a piece yet. They are either all in `slots`, or all in `runs`.
    open_rows: usize,
    slots: Vec<Slot>,
    runs: Vec<Vec<ArrayRef>>,
}

struct Slot {
    builder: Builder,
    /// The number, counted from 1, of the last row for which this column was set.
    filled: usize,
    /// The number of the last row for which [`Target::note_field`] was called, and what it was given.
    noted: (usize, Likeness),
    is_in_header: bool,
    /// If the table has a default for the column, the open rows that had no field for it.
    missing: Option<Vec<usize>>,
    must_be_finite: bool,
}

impl<'a> Target<'a> {
    pub fn new(
        table: &'a Table,
        operation: Operation,
        take: &'a mut dyn FnMut(Vec<ArrayRef>),
    ) -> Result<Self, RowError> {
        let required = match (operation, &table.key) {
            (Operation::Insert, _) => &table.required,
            (Operation::Update { kept }, Some(_)) => {
                let is_given = |column: &usize| *column >= 64 || kept >> column & 1 == 0;
                let freshet_plan::Constraints { generated, checks, .. } = &table.constraints;
                let read = generated.values().chain(checks.values()).flat_map(|formula| formula.expr.columns());
                if !read.chain(generated.keys().copied()).all(|column| is_given(&column)) {
                    return Err(RowError::batch("the update lacks a value that a check or a generated column needs"));
                }
                &table.required.iter().copied().filter(is_given).collect()
            }
            (Operation::Delete, Some(key)) => key,
            (Operation::Clear, Some(_)) => &Vec::new(),
            (_, None) => return Err(RowError::batch("only a table with a primary key takes deletes")),
        };
        let row_bytes: usize =
            table.columns.iter().map(|column| data_type(column.ty).primitive_width().unwrap_or(16)).sum();
        let slot = |column: &Column| Slot {
            builder: Builder::new(column.ty, table.timestamp_unit),
            filled: 0,
            noted: (0, Likeness::Exact),
            is_in_header: false,
            missing: None,
            must_be_finite: must_be_finite(table, column.ty),
        };
        Ok(Self {
            table,
            defaults: Vec::new(),
            operation,
            now: None,
            violation: None,
            doubts: Doubts::default(),
            names: if operation == Operation::Delete { FieldNames::of_key(table) } else { FieldNames::new(table) },
            required: (0..table.columns.len())
                .map(|column| required.contains(&column) && !table.is_generated(column))
                .collect(),
            row_bytes,
            piece_rows: (PIECE_FIXED_BYTES_MAX / row_bytes.max(1)).clamp(1, PIECE_ROWS_MAX),
            bytes: 0,
            rows: 0,
            take,
            open_text_bytes: 0,
            open_rows: 0,
            slots: table.columns.iter().map(slot).collect(),
            runs: Vec::new(),
        })
    }

    /// Maps each field of a header or a schema to its column, or to `None` if it is for no column.
    pub fn columns<'n>(&mut self, fields: impl Iterator<Item = &'n str>) -> Result<Vec<Option<usize>>, RowError> {
        let fields = Vec::from_iter(fields);
        let columns = self.names.columns_beside(fields.iter().copied(), |column| self.default(column).is_some())?;
        if columns.iter().all(Option::is_none) {
            let nearest = self.names.nearest(fields.first().unwrap_or(&""));
            return Err(RowError::batch(format!("the header names none of the columns; {nearest}")));
        }
        for (field, column) in fields.into_iter().zip(&columns) {
            match column {
                Some(column) => self.slots[*column].is_in_header = true,
                None => self.note_ignored(field),
            }
        }
        Ok(columns)
    }

    /// Sets the batch's own defaults, and makes those of the table apply where these do not.
    pub fn set_defaults(&mut self, defaults: &'a [(String, Option<String>)], now: Timestamp) -> Result<(), RowError> {
        if self.has_whole_rows() {
            self.now = Some(now);
            self.table.constraints.defaults.keys().for_each(|column| self.slots[*column].missing = Some(Vec::new()));
        }
        let columns = self.names.columns(defaults.iter().map(|(field, _)| &**field))?;
        self.defaults =
            columns.into_iter().zip(defaults).filter_map(|(at, (_, text))| Some((at?, text.as_deref()))).collect();
        Ok(())
    }

    /// The text that a column gets in a row that has no field for it. `Some(None)` is NULL.
    pub fn default(&self, column: usize) -> Option<Option<&'a str>> {
        self.defaults.iter().find(|(other, _)| *other == column).map(|(_, text)| *text)
    }

    fn has_whole_rows(&self) -> bool {
        matches!(self.operation, Operation::Insert | Operation::Update { .. })
    }

    pub fn has_table_default(&self, column: usize) -> bool {
        self.slots[column].missing.is_some()
    }

    /// The values of a column that [has a default](Self::has_table_default), for so many rows.
    pub fn table_default(&mut self, column: usize, rows: usize) -> Result<ArrayRef, RowError> {
        let (table, now) = (self.table, self.now.expect("defaults apply"));
        let compute = |rows| default_values(table, column, rows, now).map_err(|it| RowError { row: None, ..it.error });
        self.reserve(rows.saturating_mul(compute(1)?.to_data().get_slice_memory_size().unwrap_or_default()))?;
        compute(rows)
    }

    /// Notes a field that is for no column.
    pub fn note_ignored(&mut self, field: &str) {
        self.doubts.ignored(field);
    }

    /// Notes something that the sender may not have meant.
    #[cold]
    pub fn notice(&mut self, notice: &'static str) {
        self.doubts.notices.insert(notice);
    }

    /// What the sender should be told about a batch that has been read whole.
    pub fn warning(&self, format: Format) -> Option<String> {
        let is_missing = |(column, _): &(usize, _)| {
            let Slot { filled, noted, is_in_header, .. } = self.slots[*column];
            let had_field = filled > 0 || noted.0 > 0 || is_in_header || self.default(*column).is_some();
            let is_computed =
                self.table.is_generated(*column) || self.has_table_default(*column) && !self.doubts.has_ignored();
            !had_field && !is_computed && self.names.is_read(*column)
        };
        let missing = Vec::from_iter(self.table.live_columns().filter(is_missing).map(|(_, it)| &*it.name));
        let stored = if self.table.constraints.defaults.is_empty() { "NULL" } else { "the default" };
        self.doubts.warning((&missing, stored), self.table.key.is_some(), format).filter(|_| self.rows > 0)
    }

    pub fn builder(&self, ty: Type) -> Builder {
        Builder::new(ty, self.table.timestamp_unit)
    }

    /// Notes that the current row has a field for the column. [`Self::set`] implies one with the exact name.
    #[inline]
    pub fn note_field(&mut self, column: usize, likeness: Likeness) {
        self.slots[column].noted = (self.rows + 1, likeness);
    }

    /// The likeness of the field that the current row has for the column, if it has one.
    #[inline]
    pub fn field_of(&self, column: usize) -> Option<Likeness> {
        let Slot { filled, noted: (row, likeness), .. } = self.slots[column];
        if row > self.rows { Some(likeness) } else { (filled > self.rows).then_some(Likeness::Exact) }
    }

    /// Whether the current row has a field or a default for the column.
    pub fn is_supplied(&self, column: usize) -> bool {
        self.field_of(column).is_some() || self.default(column).is_some()
    }

    /// Whether the current row has neither for some column that is read.
    pub fn lacks_a_field(&self) -> bool {
        self.table.live_columns().any(|(column, _)| !self.is_supplied(column) && self.names.is_read(column))
    }

    /// Forgets what has been set in the current row. A builder can't take a value back, so this ends the piece.
    #[cold]
    pub fn restart_row(&mut self) {
        if self.open_rows > 0 {
            self.close_piece();
        }
        for slot in &mut self.slots {
            slot.builder.finish();
            slot.filled = slot.filled.min(self.rows);
            slot.noted.0 = slot.noted.0.min(self.rows);
        }
    }

    /// Gives an error the number of the current row.
    #[cold]
    pub fn in_row(&self, error: RowError) -> RowError {
        RowError { row: Some(self.rows + 1), ..error }
    }

    pub fn types(&self) -> impl Iterator<Item = Type> + use<'a> {
        self.table.columns.iter().map(|column| column.ty)
    }

    /// Makes an error for the current row if `ahead` is 0, or for the row that comes that many rows after it.
    #[cold]
    pub fn error(&self, ahead: usize, column: Option<usize>, reason: impl Display) -> RowError {
        let column = column.map(|column| self.table.columns[column].name.clone());
        RowError { row: Some(self.rows + ahead + 1), column, reason: reason.to_string() }
    }

    /// Charges memory against [`DECODED_BYTES_MAX`]. Call it before the memory is allocated.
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
    #[inline(always)]
    pub fn set(&mut self, column: usize, text: &str) -> Result<(), RowError> {
        self.fill(
            column,
            text,
            #[inline(always)]
            |builder| builder.push(text),
        )
    }

    /// Sets a column of the current row to NULL, so that a second field for it is noticed.
    #[inline]
    pub fn set_null(&mut self, column: usize) -> Result<(), RowError> {
        self.fill(column, "", |builder| {
            builder.push_null();
            Ok(())
        })?;
        if self.required[column] { Err(self.error(0, Some(column), NULL_REFUSED)) } else { Ok(()) }
    }

    /// Whether the column must be set by [`Self::set_json`] from a JSON value that begins with this byte.
    #[inline]
    pub fn reads_as_json(&self, column: usize, first: u8) -> bool {
        self.slots[column].builder.reads_as_json(first)
    }

    /// Sets a column of the current row from a JSON value that is not `null`.
    pub fn set_json(&mut self, column: usize, json: &str) -> Result<(), RowError> {
        // JSON expands when it is encoded. For example, a one-digit number takes nine bytes in an array of floats or in
        // `jsonb`.
        self.reserve(4 * json.len())?;
        self.fill(column, json, |builder| builder.push_json(json))
    }

    #[inline(always)]
    fn fill(
        &mut self,
        column: usize,
        text: &str,
        push: impl FnOnce(&mut Builder) -> freshet_scalar::Result<()>,
    ) -> Result<(), RowError> {
        self.open_text_bytes += text.len();
        let slot = &mut self.slots[column];
        if slot.must_be_finite && names_infinity(text) {
            return Err(self.error(0, Some(column), finite::reason(self.table)));
        }
        if std::mem::replace(&mut slot.filled, self.rows + 1) > self.rows {
            return Err(self.error(0, Some(column), "it is given twice"));
        }
        push(&mut slot.builder).map_err(|error| self.error(0, Some(column), error))
    }

    /// A fast path for [`Self::set`]. If the column is not an integer or is already set, it does nothing and returns
    /// `false`.
    #[inline]
    pub fn set_integer(&mut self, column: usize, value: i32) -> bool {
        let slot = &mut self.slots[column];
        let is_set = slot.filled <= self.rows && slot.builder.push_integer(value);
        if is_set {
            slot.filled = self.rows + 1;
        }
        is_set
    }

    #[inline(never)]
    fn fill_defaults(&mut self) -> Result<(), RowError> {
        for at in 0..self.defaults.len() {
            let (column, text) = self.defaults[at];
            if self.field_of(column).is_none() && !self.slots[column].is_in_header {
                match text {
                    Some(text) => self.reserve(text.len()).and_then(|()| self.set(column, text))?,
                    None => self.set_null(column)?,
                }
            }
        }
        Ok(())
    }

    #[inline]
    pub fn end_row(&mut self) -> Result<(), RowError> {
        if !self.defaults.is_empty() {
            self.fill_defaults()?;
        }
        for (column, slot) in self.slots.iter_mut().enumerate().filter(|(_, slot)| slot.filled <= self.rows) {
            match &mut slot.missing {
                Some(missing) if !slot.is_in_header => missing.push(self.open_rows),
                _ if self.required[column] => return Err(self.error(0, Some(column), NULL_REFUSED)),
                _ => {}
            }
            slot.builder.push_null();
        }
        self.advance(1);
        self.reserve_rows(1)
    }

    /// How many more rows fit in the current piece, which is the most that [`Self::extend`] may be given.
    pub fn room(&self) -> usize {
        self.piece_rows - self.open_rows
    }

    /// Adds a run of rows, which must already have been charged with [`Self::reserve_rows`].
    pub fn extend(&mut self, columns: Vec<ArrayRef>, rows: usize) -> Result<(), RowError> {
        let first_null = |column: usize| Some((columns[column].nulls()?.iter().position(|valid| !valid)?, column));
        let refused = (0..columns.len()).filter(|&column| self.required[column] && columns[column].null_count() > 0);
        if let Some((row, column)) = refused.filter_map(first_null).min() {
            return Err(self.error(row, Some(column), NULL_REFUSED));
        }
        check_finite(self.table, &columns)
            .map_err(|error| RowError { row: error.row.map(|row| self.rows + row), ..error })?;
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
        let finish = |(column, slot): (usize, &mut Slot)| {
            let parts: Vec<_> = runs.iter().map(|run| run[column].as_ref()).collect();
            match parts.is_empty() {
                true => slot.builder.finish().slice(0, self.open_rows),
                false => concat(&parts).expect("a batch fits an array"),
            }
        };
        let given = self.slots.iter_mut().enumerate().map(finish).collect();
        if self.violation.is_none() {
            match self.as_stored(given) {
                Ok(piece) => (self.take)(piece),
                Err(error) => {
                    self.violation =
                        Some(RowError { row: error.row.map(|row| self.rows - self.open_rows + row), ..error })
                }
            }
        }
        self.open_text_bytes = 0;
        freshet_limits::interruption_point();
        self.open_rows = 0;
    }

    /// Applies the table's defaults, its columns' declarations and its other constraints to the columns of a piece.
    fn as_stored(&mut self, mut given: Vec<ArrayRef>) -> Result<Vec<ArrayRef>, RowError> {
        for &column in self.table.constraints.defaults.keys() {
            let missing = self.slots[column].missing.as_mut().map(std::mem::take).unwrap_or_default();
            if !missing.is_empty() {
                given[column] = with_defaults(&given[column], &missing, &self.table_default(column, missing.len())?);
            }
        }
        let piece = given.iter().cloned().enumerate().map(|(column, values)| {
            let ty = self.table.columns[column].ty;
            match self.table.declared.get(&column) {
                Some(Declared::Char(_)) if ty == Type::Text => shorten(&values, |text| text.trim_end_matches(' ')),
                Some(Declared::Char(_)) => map(&values, ty, |array| freshet_scalar::unpadded(array, ty)),
                Some(&Declared::Varchar(Some(length))) if ty == Type::Text => {
                    shorten(&values, |text| freshet_scalar::fitted_text(text, length))
                }
                Some(&Declared::Varchar(Some(length))) => {
                    map(&values, ty, |array| freshet_scalar::fitted(array, ty, length))
                }
                Some(Declared::Places(places)) => {
                    map(&values, ty, |time| freshet_scalar::with_places(time, ty, *places))
                }
                Some(Declared::Name) => map(&values, ty, |name| freshet_scalar::as_name(name, ty)),
                // Only `decode_values` can give a column without a name.
                Some(Declared::SpellingOf(of)) if values.null_count() == values.len() => given[*of].clone(),
                _ => values,
            }
        });
        let mut piece = Vec::from_iter(piece);
        if self.has_whole_rows() && self.table.constraints != Default::default() {
            complete_batch(self.table, &mut piece)?;
        }
        Ok(piece)
    }

    pub fn finish(mut self) -> Result<(), RowError> {
        if self.open_rows > 0 {
            self.close_piece();
        }
        self.violation.map_or(Ok(()), Err)
    }
}

fn map(values: &ArrayRef, ty: Type, change: impl Fn(Value) -> Value) -> ArrayRef {
    freshet_rows::array_of(
        ty,
        &Vec::from_iter((0..values.len()).map(|row| change(freshet_rows::value_at(values, row)))),
    )
}

fn shorten(values: &ArrayRef, part: impl Fn(&str) -> &str) -> ArrayRef {
    let texts = values.as_string::<i32>();
    if texts.iter().flatten().all(|text| part(text).len() == text.len()) {
        return values.clone();
    }
    Arc::new(texts.iter().map(|text| text.map(&part)).collect::<StringArray>())
}
