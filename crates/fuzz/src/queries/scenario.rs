//! One case, as plain data. It stays meaningful when any of its steps is left out.

use std::fmt;

use freshet_protocol::work::Operation;

use super::marks;
use crate::cells::Row;

#[derive(Clone)]
pub(super) struct Scenario {
    /// For the cluster's own choices.
    pub seed: u64,
    pub members: usize,
    pub tables: Vec<Table>,
    pub steps: Vec<Step>,
}

/// Its columns are `c0`, `c1` and so on.
#[derive(Clone)]
pub(super) struct Table {
    pub name: String,
    pub types: Vec<&'static str>,
    pub kind: Kind,
    /// A table with a watermark must have one so long that nothing expires. For a keyed table, it is how long after their
    /// [`EVENT_TIME`] its rows expire, and the table then keeps its history too.
    pub retention_minutes: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    AppendOnly,
    /// By so many leading columns.
    Keyed(usize),
    /// On the column [`EVENT_TIME`], with so many minutes of delay.
    Watermarked(i64),
}

pub(super) const EVENT_TIME: usize = 2;

#[derive(Clone)]
pub(super) enum Step {
    Write {
        table: usize,
        operation: Operation,
        rows: Vec<Row>,
    },
    /// Several views, in one change of the catalog.
    Create(Vec<View>),
    /// With all that read it.
    Drop(String),
    /// Empties a table, which replaces the views that read it.
    Truncate(usize),
    /// Drops a table with all that read it, and creates it again.
    DropTable(usize),
    /// Stops those of these views that run.
    Stop {
        views: Vec<String>,
        after_checkpoint: bool,
    },
    /// Resumes all stopped views, in one request or one by one.
    Resume {
        together: bool,
    },
    /// Ends an epoch, so many minutes after the last.
    Seal(u64),
    /// A checkpoint, a move or a crash, in the middle of the sealed epochs.
    Shake,
    /// Has the views planned again, by a strategy that is drawn with this seed.
    Replan(u64),
    /// Goes back to the strategy before the last [`Step::Replan`], if its backfill is still running.
    CancelReplan,
    /// Runs the sealed epochs to their end, and compares them.
    Compare,
}

#[derive(Clone)]
pub(super) struct View {
    pub name: String,
    /// With [`marks`].
    pub query: String,
    pub is_materialized: bool,
    pub zone: &'static str,
}

impl Table {
    /// Its columns and key, which PostgreSQL declares the same way.
    pub fn columns(&self) -> String {
        let columns = self.types.iter().enumerate().map(|(column, ty)| format!("c{column} {ty}"));
        let key = self.key().map(|key| format!("PRIMARY KEY ({key})"));
        columns.chain(key).collect::<Vec<_>>().join(", ")
    }

    pub fn key(&self) -> Option<String> {
        let Kind::Keyed(columns) = self.kind else { return None };
        Some((0..columns).map(|column| format!("c{column}")).collect::<Vec<_>>().join(", "))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CREATE TABLE {} ({}", self.name, self.columns())?;
        if let Kind::Watermarked(delay) = self.kind {
            write!(f, ", WATERMARK FOR c{EVENT_TIME} AS c{EVENT_TIME} - INTERVAL '{delay} minutes'")?;
        }
        write!(f, ")")?;
        match (self.retention_minutes, self.kind) {
            (None, _) => Ok(()),
            (Some(minutes), Kind::Keyed(_)) => write!(
                f,
                " WITH (history = '1 year', ttl_expiration_expression = $$c{EVENT_TIME} + '{minutes} minutes'$$)"
            ),
            (Some(minutes), _) => write!(f, " WITH (retention = '{minutes} minutes')"),
        }
    }
}

impl fmt::Display for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_materialized { "MATERIALIZED VIEW" } else { "VIEW" };
        let options = if self.zone == "UTC" { String::new() } else { format!(" WITH (timezone = '{}')", self.zone) };
        write!(f, "CREATE {kind} {}{options} AS {}", self.name, marks::for_freshet(&self.query))
    }
}

/// As a row of `VALUES`.
pub(crate) fn literals(row: &[Option<String>]) -> String {
    let literal = |cell: &Option<String>| cell.as_ref().map_or("NULL".to_owned(), |text| format!("'{text}'"));
    format!("({})", row.iter().map(literal).collect::<Vec<_>>().join(", "))
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "-- members: {}", self.members)?;
        let steps: String = self.steps.iter().map(|step| self.describe(step) + "\n").collect();
        self.tables.iter().filter(|table| steps.contains(&table.name)).try_for_each(|table| writeln!(f, "{table};"))?;
        f.write_str(&steps)
    }
}

impl Scenario {
    fn describe(&self, step: &Step) -> String {
        match step {
            Step::Write { table, operation, rows } => {
                let verb = if *operation == Operation::Insert { "INSERT INTO" } else { "-- delete the keys from" };
                let rows: Vec<_> = rows.iter().map(|row| literals(row)).collect();
                format!("{verb} {} VALUES {};", self.tables[*table].name, rows.join(", "))
            }
            Step::Create(views) => views.iter().map(|view| format!("{view};")).collect::<Vec<_>>().join(" -- and\n"),
            Step::Drop(view) => format!("-- drop {view}"),
            Step::Truncate(table) => format!("TRUNCATE {};", self.tables[*table].name),
            Step::DropTable(table) => {
                format!("DROP TABLE {} CASCADE; {};", self.tables[*table].name, self.tables[*table])
            }
            Step::Stop { views, after_checkpoint } => format!("-- stop {views:?}, checkpoint: {after_checkpoint}"),
            Step::Resume { together } => format!("-- resume, together: {together}"),
            Step::Seal(minutes) => format!("-- seal, {minutes} minutes later"),
            Step::Replan(seed) => format!("-- replan {seed}"),
            Step::CancelReplan => "-- cancel the replan".to_owned(),
            Step::Shake => "-- shake".to_owned(),
            Step::Compare => "-- compare".to_owned(),
        }
    }
}
