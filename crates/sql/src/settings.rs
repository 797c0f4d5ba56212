//! A session's settings. Each is obeyed, or changes nothing that Freshet does, or is refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshet_protocol::Epoch;
use freshet_scalar::Zone;

use crate::{Condition, Error, Result};

/// Which values a setting accepts.
#[derive(Clone, Copy)]
enum Rule {
    /// Only the default is accepted, or one of these other spellings of it, which are in lower case and without
    /// punctuation.
    Fixed(&'static [&'static str]),
    /// Any text.
    Any,
    Switch,
    Milliseconds,
    TimeZone,
    Isolation,
}

/// The settings that a client is told of when it connects, and whenever they change.
const REPORTED: &[(&str, &str, Rule)] = &[
    ("application_name", "", Rule::Any),
    ("client_encoding", "UTF8", Rule::Fixed(&["unicode", "sqlascii"])),
    ("DateStyle", "ISO, MDY", Rule::Fixed(&["iso", "isous"])),
    ("default_transaction_read_only", "off", Rule::Switch),
    ("in_hot_standby", "off", Rule::Fixed(&[])),
    ("integer_datetimes", "on", Rule::Fixed(&[])),
    ("IntervalStyle", "postgres", Rule::Fixed(&[])),
    ("is_superuser", "off", Rule::Fixed(&[])),
    ("server_encoding", "UTF8", Rule::Fixed(&[])),
    ("server_version", "15.0", Rule::Fixed(&[])),
    ("session_authorization", "freshet", Rule::Fixed(&[])),
    ("standard_conforming_strings", "on", Rule::Fixed(&["true"])),
    ("TimeZone", "UTC", Rule::TimeZone),
];

const UNREPORTED: &[(&str, &str, Rule)] = &[
    ("bytea_output", "hex", Rule::Fixed(&[])),
    ("default_table_access_method", "heap", Rule::Fixed(&[])),
    ("default_transaction_isolation", "read committed", Rule::Isolation),
    ("extra_float_digits", "1", Rule::Fixed(&["2", "3"])),
    ("lc_collate", "C", Rule::Fixed(&[])),
    ("lc_ctype", "C", Rule::Fixed(&[])),
    ("max_identifier_length", "63", Rule::Fixed(&[])),
    ("max_index_keys", "32", Rule::Fixed(&[])),
    ("role", "none", Rule::Fixed(&["freshet"])),
    ("row_security", "on", Rule::Switch),
    ("search_path", "\"$user\", public", Rule::Any),
    ("server_version_num", "150000", Rule::Fixed(&[])),
    ("statement_timeout", "0", Rule::Milliseconds),
    ("transaction_isolation", "read committed", Rule::Isolation),
    ("transaction_read_only", "off", Rule::Switch),
];

/// Settings that are accepted and ignored, as is any whose name begins with `enable_`. They tune a planner, locks, a
/// log or features that Freshet does not have.
const HARMLESS: &[(&str, &str, Rule)] = &[
    ("check_function_bodies", "on", Rule::Switch),
    ("client_min_messages", "notice", Rule::Any),
    ("default_tablespace", "", Rule::Any),
    ("idle_in_transaction_session_timeout", "0", Rule::Milliseconds),
    ("idle_session_timeout", "0", Rule::Milliseconds),
    ("jit", "off", Rule::Switch),
    ("lc_messages", "C", Rule::Any),
    ("lock_timeout", "0", Rule::Milliseconds),
    ("maintenance_work_mem", "64MB", Rule::Any),
    ("max_parallel_workers_per_gather", "0", Rule::Any),
    ("plan_cache_mode", "auto", Rule::Any),
    ("random_page_cost", "4", Rule::Any),
    ("synchronize_seqscans", "on", Rule::Switch),
    ("synchronous_commit", "on", Rule::Any),
    ("transaction_timeout", "0", Rule::Fixed(&[])),
    ("work_mem", "4MB", Rule::Any),
    ("xmloption", "content", Rule::Any),
];

/// The settings that last for one transaction, which begins with the values of those with `default_` before their names.
const TRANSACTION_MODES: [&str; 2] = ["transaction_isolation", "transaction_read_only"];

/// The most settings that a session may hold. The bound is needed because a client can invent settings, whose names
/// have a dot.
const SETTINGS_MAX: usize = 128;
/// The longest that a setting's name and value may be together.
const SETTING_BYTES_MAX: usize = 1024;
/// Beyond this many savepoints the oldest is forgotten, since some drivers set one for each statement and release none.
const SAVEPOINTS_MAX: usize = 64;

fn all_known() -> impl Iterator<Item = &'static (&'static str, &'static str, Rule)> {
    REPORTED.iter().chain(UNREPORTED).chain(HARMLESS)
}

fn known(name: &str) -> Option<&'static (&'static str, &'static str, Rule)> {
    all_known().find(|(known, ..)| known.eq_ignore_ascii_case(name))
}

/// The zone that `SET timezone` would choose for this name.
pub fn zone_name(name: &str) -> Result<freshet_plan::ZoneName> {
    let mut settings = Settings::default();
    settings.start_with("timezone", name)?;
    Ok(settings.zone_name())
}

/// One assignment of a `SET` statement.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub name: String,
    /// `None` resets the setting to the value that the session began with.
    pub value: Option<String>,
    /// Whether the value lasts only until the transaction ends, as with `SET LOCAL`.
    pub is_local: bool,
}

/// A statement that concerns only its session.
#[derive(Clone, Debug, PartialEq)]
pub enum Control {
    Set(Vec<Assignment>),
    ResetAll,
    /// `BEGIN`, with the transaction's modes as assignments.
    Begin(Vec<Assignment>),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    DiscardAll,
    /// A statement that has nothing to do, such as `REFRESH MATERIALIZED VIEW`.
    Nothing,
}

type Values = BTreeMap<String, String>;

#[derive(Clone, Debug)]
struct Savepoint {
    name: String,
    session: Values,
    local: Values,
    changes: usize,
    /// The [stretch](Settings::stretch) that it began.
    stretch: u64,
}

/// What is known of the present transaction. Outside `BEGIN`, that is the client's present request.
#[derive(Clone, Debug, Default)]
struct Transaction {
    /// Whether it has a `BEGIN`.
    is_explicit: bool,
    /// The session's values as they were at its start, once it has changed any.
    before: Option<Values>,
    /// Whether a statement has read or written rows.
    has_touched_rows: bool,
    /// Oldest first.
    savepoints: VecDeque<Savepoint>,
    /// Whether it has had more than are kept.
    has_lost_savepoints: bool,
    /// See [`Settings::changes`].
    changes: usize,
    /// Under `REPEATABLE READ`, the epoch that its first query or write read.
    snapshot: Option<Epoch>,
    /// The [stretch](Settings::stretch) that it began with.
    first_stretch: u64,
}

/// The values of one session's settings, by their names in lower case, and the transaction that they belong to.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    initial: Values,
    session: Values,
    local: Values,
    transaction: Transaction,
    stretch: u64,
    /// See [`Settings::take_undone`].
    undone: Option<u64>,
}

impl Settings {
    /// Takes a value that the client sent as it connected. `RESET` goes back to it.
    pub fn start_with(&mut self, name: &str, value: &str) -> Result<()> {
        self.assign(&Assignment { name: name.to_owned(), value: Some(value.to_owned()), is_local: false })?;
        self.initial.append(&mut self.session);
        self.transaction.before = None;
        Ok(())
    }

    /// Carries out a statement. Committing or undoing the transaction's changes is up to the caller.
    pub fn apply(&mut self, control: &Control) -> Result<()> {
        let find = |name: &String| self.transaction.savepoints.iter().rposition(|savepoint| savepoint.name == *name);
        let unknown = |name| Condition::UNDEFINED_SAVEPOINT.error(format!("savepoint \"{name}\" does not exist"));
        match control {
            Control::Set(assignments) | Control::Begin(assignments) => {
                for assignment in assignments.iter() {
                    self.assign(assignment)?;
                }
                self.transaction.is_explicit |= matches!(control, Control::Begin(_));
            }
            Control::DiscardAll if self.is_in_transaction() => {
                return Err(Condition::ACTIVE_TRANSACTION.error("DISCARD ALL cannot run inside a transaction block"));
            }
            Control::ResetAll | Control::DiscardAll => {
                self.session_to_change().clear();
                self.local.retain(|name, _| TRANSACTION_MODES.contains(&name.as_str()));
            }
            Control::Commit => _ = self.end_transaction(),
            Control::Rollback => self.roll_back(),
            Control::Savepoint(name) => {
                let Transaction { savepoints, changes, .. } = &mut self.transaction;
                let (session, local) = (self.session.clone(), self.local.clone());
                self.stretch += 1;
                savepoints.push_back(Savepoint {
                    name: name.clone(),
                    session,
                    local,
                    changes: *changes,
                    stretch: self.stretch,
                });
                if savepoints.len() > SAVEPOINTS_MAX {
                    savepoints.pop_front();
                    self.transaction.has_lost_savepoints = true;
                }
            }
            Control::Release(name) => match find(name) {
                Some(position) => self.transaction.savepoints.truncate(position),
                None if self.transaction.has_lost_savepoints => {}
                None => return Err(unknown(name)),
            },
            Control::RollbackTo(name) => {
                let position = find(name).ok_or_else(|| unknown(name))?;
                self.transaction.savepoints.truncate(position + 1);
                let Savepoint { session, local, changes, stretch, .. } = self.transaction.savepoints[position].clone();
                self.undo_from(stretch);
                (self.session, self.local, self.transaction.changes) = (session, local, changes);
            }
            Control::Nothing => {}
        }
        Ok(())
    }

    /// Every change goes through this, so that a rollback can undo it.
    fn session_to_change(&mut self) -> &mut Values {
        self.transaction.before.get_or_insert_with(|| self.session.clone());
        &mut self.session
    }

    /// Records that a statement reads or writes rows. From then on, the transaction keeps its isolation level.
    pub fn note_rows_touched(&mut self) {
        self.transaction.has_touched_rows = true;
    }

    /// Fails if it is too late to give this setting this value.
    fn check_mode(&self, name: &str, value: &str) -> Result<()> {
        let is_late = self.transaction.has_touched_rows || !self.transaction.savepoints.is_empty();
        let mode = match name {
            "transaction_isolation" if value != self.value("transaction_isolation") => "isolation level",
            "transaction_read_only" if value == "off" && self.value("transaction_read_only") == "on" => {
                "read-write mode"
            }
            _ => return Ok(()),
        };
        Condition::ACTIVE_TRANSACTION
            .unless(!is_late, format_args!("a transaction's {mode} must be set before any query or savepoint"))
    }

    /// Ends the transaction, and restores the values from before it.
    pub fn roll_back(&mut self) {
        self.undo_from(self.transaction.first_stretch);
        if let Some(before) = self.end_transaction().before {
            self.session = before;
        }
    }

    /// Takes over the values of a copy, in which a query has called `set_config`.
    pub fn take_values(&mut self, copy: Settings) {
        if self.session != copy.session {
            *self.session_to_change() = copy.session;
        }
        self.local = copy.local;
    }

    fn end_transaction(&mut self) -> Transaction {
        self.local.clear();
        self.stretch += 1;
        std::mem::replace(&mut self.transaction, Transaction { first_stretch: self.stretch, ..Transaction::default() })
    }

    /// A number that rises with each savepoint and each transaction. It dates what a rollback must undo, such as a cursor.
    pub fn stretch(&self) -> u64 {
        self.stretch
    }

    /// The earliest stretch that has been rolled back since the last call. All later ones have been too.
    pub fn take_undone(&mut self) -> Option<u64> {
        self.undone.take()
    }

    fn undo_from(&mut self, stretch: u64) {
        self.undone = Some(self.undone.map_or(stretch, |earlier| earlier.min(stretch)));
    }

    /// Whether `BEGIN` has started a transaction that has not ended.
    pub fn is_in_transaction(&self) -> bool {
        self.transaction.is_explicit
    }

    /// How many changes the transaction has made. `ROLLBACK TO` sets it back to what it was at the savepoint.
    pub fn changes(&self) -> usize {
        self.transaction.changes
    }

    /// Records that a statement has added a write or DDL to the transaction.
    pub fn note_change(&mut self) {
        self.transaction.changes += 1;
    }

    /// Records that a query has read this epoch. Under `REPEATABLE READ`, the first one fixes the snapshot.
    pub fn note_query(&mut self, epoch: Epoch) {
        if self.is_repeatable_read() {
            self.transaction.snapshot.get_or_insert(epoch);
        }
    }

    /// Lets the next query fix the snapshot anew.
    pub fn forget_snapshot(&mut self) {
        self.transaction.snapshot = None;
    }

    /// The epoch of the transaction's snapshot, if it has taken one.
    pub fn snapshot(&self) -> Option<Epoch> {
        self.transaction.snapshot
    }

    pub(crate) fn assign(&mut self, Assignment { name, value, is_local }: &Assignment) -> Result<()> {
        let name = name.to_ascii_lowercase();
        let (default, rule) = match known(&name) {
            Some((_, default, rule)) => (*default, *rule),
            None if name.starts_with("request.") => {
                return Err(Error::unsupported(format_args!("setting \"{name}\"")).hint("It comes from the token."));
            }
            None if name.contains('.') || name.starts_with("enable_") => ("", Rule::Any),
            None => return Err(unrecognized(&name)),
        };
        let value = match value {
            Some(value) => checked(&name, value, default, rule)?,
            None => self.initial.get(&name).map_or(default, String::as_str).to_owned(),
        };
        let is_small = name.len() + value.len() <= SETTING_BYTES_MAX
            && self.initial.len() + self.session.len() + self.local.len() < SETTINGS_MAX;
        Condition::INVALID_PARAMETER.unless(is_small, "the session's settings are too many or too long")?;
        self.check_mode(&name, &value)?;
        self.local.remove(&name);
        let is_local = *is_local || TRANSACTION_MODES.contains(&name.as_str());
        if is_local { &mut self.local } else { self.session_to_change() }.insert(name, value);
        Ok(())
    }

    /// Ends an implicit transaction: discards the values of `SET LOCAL`, unless an explicit transaction is open.
    pub fn end_exchange(&mut self) {
        if !self.is_in_transaction() {
            self.end_transaction();
        }
    }

    /// A setting's name as PostgreSQL spells it, and its value.
    pub(crate) fn get<'a>(&'a self, name: &'a str) -> Result<(&'a str, &'a str)> {
        let lower_case = name.to_ascii_lowercase();
        let value = [&self.local, &self.session, &self.initial].into_iter().find_map(|values| values.get(&lower_case));
        match (known(name), value) {
            (known, Some(value)) => Ok((known.map_or(name, |known| known.0), value)),
            (Some((name, ..)), None) if TRANSACTION_MODES.contains(name) => {
                let (of_default, default, _) = *known(&format!("default_{name}")).expect("it has a default");
                let at_start = [self.transaction.before.as_ref().unwrap_or(&self.session), &self.initial];
                Ok((
                    name,
                    at_start.into_iter().find_map(|values| values.get(of_default)).map_or(default, String::as_str),
                ))
            }
            (Some((name, default, _)), None) => Ok((name, default)),
            (None, None) => Err(unrecognized(name)),
        }
    }

    fn value(&self, name: &'static str) -> &str {
        self.get(name).expect("it is a known setting").1
    }

    /// The names and values of all but the client's own settings.
    pub(crate) fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        all_known().map(|(name, ..)| (*name, self.value(name)))
    }

    /// The names and values that PostgreSQL's protocol keeps a client informed of.
    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        self.all().take(REPORTED.len())
    }

    /// The zone in which the session's own queries read, print and take apart a `timestamptz`.
    pub fn time_zone(&self) -> Zone {
        // In this setting, unlike in `AT TIME ZONE`, PostgreSQL takes these for zones with summer time.
        let name = self.value("TimeZone");
        let name = match name.to_ascii_uppercase().as_str() {
            "WET" => "Europe/Lisbon",
            "CET" | "MET" => "Europe/Brussels",
            "EET" => "Europe/Athens",
            _ => name,
        };
        name.parse().expect("it was checked when it was set")
    }

    /// [`Settings::time_zone`], as a view stores it.
    pub fn zone_name(&self) -> freshet_plan::ZoneName {
        freshet_plan::ZoneName(self.time_zone().name().to_owned())
    }

    /// How long a statement may take to produce its first row.
    pub fn statement_timeout(&self) -> Option<Duration> {
        milliseconds(self.value("statement_timeout")).filter(|count| *count > 0).map(Duration::from_millis)
    }

    /// Fails if the transaction is read-only. `tag` names the statement in the error.
    pub fn check_writable(&self, tag: &str) -> Result<()> {
        let is_writable = self.value("transaction_read_only") == "off";
        Condition::READ_ONLY.unless(is_writable, format_args!("cannot execute {tag} in a read-only transaction"))
    }

    /// The schemas that `search_path` names. No schema's name has a comma.
    pub fn search_path(&self) -> freshet_plan::SearchPath {
        let name = |written: &str| match written.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None => written.to_ascii_lowercase(),
        };
        freshet_plan::SearchPath(self.value("search_path").split(',').map(str::trim).map(name).collect())
    }

    /// Whether a statement may run although a policy filters its rows.
    pub fn allows_policies(&self) -> bool {
        self.value("row_security") == "on"
    }

    /// Whether the transaction's isolation level is `REPEATABLE READ`.
    pub fn is_repeatable_read(&self) -> bool {
        self.value("transaction_isolation") == "repeatable read"
    }
}

fn unrecognized(name: &str) -> Error {
    Condition::UNDEFINED_OBJECT
        .error(format!("unrecognized configuration parameter \"{name}\""))
        .hint("SHOW ALL lists the settings.")
}

/// Validates a setting's value, and returns the form in which it is stored and shown.
fn checked(name: &str, value: &str, default: &str, rule: Rule) -> Result<String> {
    let invalid = || Condition::INVALID_PARAMETER.error(format!("invalid value for parameter \"{name}\": \"{value}\""));
    let bare = |text: &str| text.to_ascii_lowercase().replace([' ', ',', '_', '\''], "").replace("utf-8", "utf8");
    Ok(match rule {
        Rule::Fixed(others) if bare(value) == bare(default) || others.contains(&bare(value).as_str()) => default.into(),
        Rule::Fixed(_) => {
            return Err(Error::unsupported(format_args!("setting {name} to \"{value}\""))
                .hint(format!("It is always \"{default}\".")));
        }
        Rule::Any => value.to_owned(),
        Rule::Switch => if freshet_scalar::text::boolean(value).map_err(|_| invalid())? { "on" } else { "off" }.into(),
        Rule::Milliseconds => match milliseconds(value).ok_or_else(invalid)? {
            0 => "0".to_owned(),
            count => {
                let (unit, size) = UNITS.iter().rfind(|(_, size)| count.is_multiple_of(*size)).expect("one is 1");
                format!("{}{unit}", count / size)
            }
        },
        Rule::TimeZone => match value.parse::<f64>() {
            // A plain number counts hours east, though an offset in a zone's name counts west.
            Ok(hours) if hours.abs() < 24.0 => {
                let minutes = (hours.abs() * 60.0).round() as u32;
                let clock = format!("{:02}:{:02}", minutes / 60, minutes % 60);
                let (east, west) = if hours < 0.0 { ('-', '+') } else { ('+', '-') };
                let offset = clock.strip_suffix(":00").unwrap_or(&clock);
                format!("<{east}{}>{west}{offset}", offset.replace(':', ""))
            }
            Ok(_) => return Err(invalid()),
            Err(_) => value.parse::<Zone>().map_err(|_| invalid())?.checked()?.proper_name().to_owned(),
        },
        Rule::Isolation => match value.to_ascii_lowercase().as_str() {
            level @ ("read uncommitted" | "read committed" | "repeatable read") => level.to_owned(),
            "serializable" => {
                return Err(Error::unsupported("SERIALIZABLE").hint("REPEATABLE READ is the strongest level."));
            }
            _ => return Err(invalid()),
        },
    })
}

/// The units of a duration, with their lengths in milliseconds.
const UNITS: [(&str, u64); 5] = [("ms", 1), ("s", 1000), ("min", 60_000), ("h", 3_600_000), ("d", 86_400_000)];

fn milliseconds(text: &str) -> Option<u64> {
    let (digits, unit) = text.split_at(text.find(|char: char| !char.is_ascii_digit()).unwrap_or(text.len()));
    let size = if unit.is_empty() { 1 } else { UNITS.iter().find(|(name, _)| *name == unit.trim())?.1 };
    digits.parse::<u32>().ok().map(|count| u64::from(count) * size)
}
