//! Decides which column a field is for. This is the one rule for every format and every source.
//!
//! A field with a column's exact name has that column. Any other finds a column whose name differs only in letter case,
//! or else only in how its words are joined, unless another field has that column's exact name. Where this would be a
//! guess, the record is refused, so that a value which is plainly meant for a column is never dropped in silence.

use std::sync::Mutex;

use foldhash::HashMap;
use freshet_plan::{Table, cut_name};

use crate::RowError;

/// How far down in a field that is no column we look for one that is meant for a column.
pub(crate) const NESTED_LEVELS: usize = 2;

/// How many names that are not exact are remembered with their matches, and how long each may be.
const REMEMBERED_MAX: usize = 4096;
const REMEMBERED_BYTES_MAX: usize = 128;

/// How closely a field's name resembles a column's, the closest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Likeness {
    Exact,
    /// `deviceId` for `deviceid`.
    Case,
    /// `Device ID`, `device-id` or `deviceId` for `device_id`.
    Words,
    /// `_id` for `id`, `Share %` for `share`, or `q1_1` for `q11`. Such a field may well mean something else.
    Letters,
}

/// The column whose name is most like a field's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Match {
    pub column: usize,
    pub likeness: Likeness,
    /// A second column whose name is just as like.
    rival: Option<usize>,
}

impl Match {
    /// Whether the field gets its column in any record that has no other field for it.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.likeness < Likeness::Letters && self.rival.is_none()
    }

    /// Whether the field may well mean something else than its column.
    pub fn is_faint(&self) -> bool {
        self.likeness == Likeness::Letters
    }
}

/// Finds a table's columns by the names of fields.
pub struct FieldNames<'a> {
    table: &'a Table,
    by_name: HashMap<&'a str, usize>,
    /// By [`letters`]. It is built when the first name is not exact.
    by_letters: std::sync::OnceLock<HashMap<String, Vec<usize>>>,
    /// Rows that leave out some fields have the others in ever new places, where they are looked up again.
    remembered: Mutex<HashMap<String, Option<Match>>>,
    /// A delete reads only the key, so it does not matter which fields the other columns would get.
    is_key_only: bool,
}

impl<'a> FieldNames<'a> {
    /// For records that are whole rows.
    pub fn new(table: &'a Table) -> Self {
        let by_name = table.live_columns().map(|(at, column)| (&*column.name, at)).collect();
        Self { table, by_name, by_letters: Default::default(), remembered: Default::default(), is_key_only: false }
    }

    /// For records of which only the table's key is read.
    pub fn of_key(table: &'a Table) -> Self {
        Self { is_key_only: true, ..Self::new(table) }
    }

    /// The column of each of a record's fields, or `None` for a field that is for no column.
    pub fn columns<'n>(&self, fields: impl IntoIterator<Item = &'n str>) -> Result<Vec<Option<usize>>, RowError> {
        self.columns_beside(fields, |_| false)
    }

    /// As [`Self::columns`], where some columns have a value even without a field.
    pub(crate) fn columns_beside<'n>(
        &self,
        fields: impl IntoIterator<Item = &'n str>,
        has_default: impl Fn(usize) -> bool,
    ) -> Result<Vec<Option<usize>>, RowError> {
        let (mut columns, mut matches) = (Vec::new(), Vec::new());
        for field in fields {
            let found = self.find(field).filter(|found| !(found.is_faint() && has_default(found.column)));
            matches.extend(found.map(|found| (columns.len(), field, found)));
            columns.push(None);
        }
        matches.sort_by_key(|(_, _, found)| found.likeness);
        let mut taken = vec![None; self.table.columns.len()];
        for (position, field, found) in matches {
            if self.decide(|| field, found, |column| taken[column])? {
                (columns[position], taken[found.column]) = (Some(found.column), Some(found.likeness));
            }
        }
        Ok(columns)
    }

    /// Refuses a record in which `outer`, which is no column, holds the field `inner`, which is for a column that the
    /// record has no field for. That is `city` or `address_city` for `{"address": {"city": "Oslo"}}`.
    pub fn check_nested(&self, outer: &str, inner: &str, has_field: impl Fn(usize) -> bool) -> Result<(), RowError> {
        let (outer, inner) = (cut_name(outer), cut_name(inner));
        let found = [inner, &[outer, "_", inner].concat()].map(|name| self.find(name));
        let is_lost = |found: &Match| !found.is_faint() && !has_field(found.column);
        let Some(found) = found.into_iter().flatten().find(is_lost) else { return Ok(()) };
        let reason = format!(
            "it has no field, but \"{outer}\" holds \"{inner}\", and nested fields are not read; \
             give the column a field of its own, which may be null, or add a JSONB column for \"{outer}\""
        );
        Err(self.error(found.column, reason))
    }

    /// Says that none of a record's fields is a column. `first` is the name of its first field.
    #[cold]
    pub fn none_is_a_column(&self, first: &str) -> String {
        format!("none of its fields is a column; {}", self.nearest(first))
    }

    /// Says which column's name is spelled most like a field's.
    pub(crate) fn nearest(&self, field: &str) -> String {
        let field = cut_name(field);
        let names = self.by_name.iter().filter(|(_, column)| self.is_read(**column)).map(|(name, _)| *name);
        let nearest = names.min_by_key(|name| (strsim::damerau_levenshtein(name, field), *name)).unwrap_or_default();
        format!("the nearest to \"{field}\" is \"{nearest}\"")
    }

    pub(crate) fn is_read(&self, column: usize) -> bool {
        !self.is_key_only || self.table.key.iter().flatten().any(|key| *key == column)
    }

    /// The column that a field would get if it were alone in its record.
    pub(crate) fn find(&self, field: &str) -> Option<Match> {
        let is_exact = |column: &&usize| self.table.takes_field(**column, field);
        let found = match self.by_name.get(cut_name(field)).filter(is_exact) {
            Some(&column) => Match { column, likeness: Likeness::Exact, rival: None },
            None => self.recall_alike(field)?,
        };
        (self.is_read(found.column) || found.rival.is_some_and(|rival| self.is_read(rival))).then_some(found)
    }

    fn recall_alike(&self, field: &str) -> Option<Match> {
        let mut remembered = self.remembered.lock().expect("no lookup panics");
        if let Some(found) = remembered.get(field) {
            return *found;
        }
        let found = self.find_alike(field);
        if remembered.len() < REMEMBERED_MAX && field.len() <= REMEMBERED_BYTES_MAX {
            remembered.insert(field.to_owned(), found);
        }
        found
    }

    fn find_alike(&self, field: &str) -> Option<Match> {
        let written = |column: usize| self.table.whole_names.get(&column).unwrap_or(&self.table.columns[column].name);
        let by_letters = self.by_letters.get_or_init(|| {
            let mut by_letters = HashMap::<_, Vec<_>>::default();
            self.table.live_columns().for_each(|(at, _)| by_letters.entry(letters(written(at))).or_default().push(at));
            by_letters.remove("");
            by_letters
        });
        let likeness = |name: &str| match name {
            _ if name.to_lowercase() == field.trim().to_lowercase() => Likeness::Case,
            _ if words(name) == words(field) => Likeness::Words,
            _ => Likeness::Letters,
        };
        let mut alike = Vec::from_iter(by_letters.get(&letters(field))?.iter().map(|&at| (likeness(written(at)), at)));
        alike.sort_unstable();
        let (likeness, column) = alike[0];
        Some(Match { column, likeness, rival: alike.get(1).filter(|other| other.0 == likeness).map(|other| other.1) })
    }

    /// Whether a field gets the column that was found for it. A record's fields must be decided in the order of their
    /// likeness, and `taken` gives the likeness of the field that a column has got so far.
    #[inline]
    pub(crate) fn decide<'n>(
        &self,
        field: impl Fn() -> &'n str,
        Match { column, likeness, rival }: Match,
        taken: impl Fn(usize) -> Option<Likeness>,
    ) -> Result<bool, RowError> {
        let gives_way = |column| match taken(column) {
            Some(Likeness::Exact) => likeness != Likeness::Exact,
            other => other.is_some() && likeness == Likeness::Letters,
        };
        let reason = match (rival, taken(column)) {
            _ if gives_way(column) && rival.is_none_or(gives_way) => return Ok(false),
            (None, None) if likeness != Likeness::Letters => return Ok(true),
            (Some(rival), _) => format!(
                "the field \"{}\" could be for it or for \"{}\"; use the exact name",
                cut_name(field()),
                self.table.columns[rival].name
            ),
            (None, None) => format!(
                "it has no field, but \"{}\" may be meant for it; give it a field with its exact name, which may be null",
                cut_name(field())
            ),
            (None, Some(_)) if likeness == Likeness::Exact => "it is given twice".to_owned(),
            (None, Some(_)) => format!("it is given twice, once as \"{}\"", cut_name(field())),
        };
        Err(self.error(column, reason))
    }

    #[cold]
    fn error(&self, column: usize, reason: String) -> RowError {
        RowError { row: None, column: Some(self.table.columns[column].name.clone()), reason }
    }
}

/// A name's letters and digits, in lower case.
fn letters(name: &str) -> String {
    // By way of upper case, so that `ß` is `ss`, and both forms of sigma are one.
    name.chars().filter(|it| it.is_alphanumeric()).flat_map(char::to_uppercase).flat_map(char::to_lowercase).collect()
}

/// As [`letters`], with the symbols that may carry a meaning: all but those that pad a name or join its words.
fn words(name: &str) -> String {
    let is_blank = |it: char| it.is_whitespace() || matches!(it, '\u{feff}' | '\u{200b}');
    let (mut words, mut follows_joint) = (String::new(), false);
    for symbol in name.trim_matches(is_blank).chars() {
        if !words.is_empty() && (is_blank(symbol) || "_-./:()[]".contains(symbol)) {
            follows_joint = true;
            continue;
        }
        if std::mem::take(&mut follows_joint) && symbol.is_numeric() && words.ends_with(char::is_numeric) {
            words.push('_');
        }
        words.extend(symbol.to_uppercase().flat_map(char::to_lowercase));
    }
    words
}
