mod blame;
mod changes;
mod clock_terms;
mod courier;
mod courier_kernels;
mod coverage;
mod distinct;
mod errors;
mod event_time;
mod failures;
mod forgetting;
mod full_disk;
mod histories;
mod hot_keys;
mod kernel;
mod lookups;
mod nearest;
mod rankings;
mod replays;
mod results;
mod resumption;
mod skipping;
mod steps;
mod tables;
mod zones;

use freshet_dataflow::local::Local;
use freshet_plan::{Relation, Value};
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::work::Operation;
use freshet_protocol::{TableId, ViewId};

/// The cluster by way of names, SQL and rows of integers.
trait Sql {
    fn define(&mut self, sql: &str);
    /// Ends the build of a request that replaces views, and swaps them in from the next epoch on.
    fn swap(&mut self);
    fn table(&self, name: &str) -> TableId;
    fn view(&self, name: &str) -> ViewId;
    fn send<const N: usize>(&mut self, table: &str, operation: Operation, rows: &[[i64; N]]);
    /// In order, and each as often as it occurs.
    fn select(&mut self, name: &str) -> Result<Vec<Vec<i64>>, Failure>;

    fn insert<const N: usize>(&mut self, table: &str, rows: &[[i64; N]]) {
        self.send(table, Operation::Insert, rows);
    }
}

impl Sql for Local {
    fn define(&mut self, sql: &str) {
        let statements = freshet_sql::parse(sql).unwrap();
        self.alter(|catalog| freshet_sql::define_or_stage(catalog, &statements))
            .unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    }

    fn swap(&mut self) {
        self.settle();
        self.alter(freshet_sql::swap).unwrap();
    }

    fn table(&self, name: &str) -> TableId {
        let Some(Relation::Table(table)) = self.catalog().find(name) else { panic!("no table {name}") };
        table
    }

    fn view(&self, name: &str) -> ViewId {
        let Some(Relation::View(view)) = self.catalog().find(name) else { panic!("no view {name}") };
        view
    }

    fn send<const N: usize>(&mut self, table: &str, operation: Operation, rows: &[[i64; N]]) {
        let rows: Vec<_> = rows.iter().map(|row| row.map(Value::Int).to_vec()).collect();
        self.write(self.table(table), operation, &rows);
    }

    fn select(&mut self, name: &str) -> Result<Vec<Vec<i64>>, Failure> {
        let source = match self.catalog().find(name) {
            Some(Relation::Table(table)) => Source::Table(table),
            Some(Relation::View(view)) => Source::View(view),
            None => Source::Late(self.table(name.strip_suffix("_late").unwrap())),
        };
        let integer = |value: &Value| if let Value::Int(int) = value { *int } else { panic!("{value:?}") };
        let rows = self.rows(source)?.into_iter();
        Ok(rows.flat_map(|(row, count)| vec![row.iter().map(integer).collect(); count as usize]).collect())
    }
}
