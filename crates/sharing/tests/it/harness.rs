//! A cluster in one thread that takes SQL.

use freshet_dataflow::local::Local;
use freshet_plan::{NodeId, Relation, Task, TeamCatalog, Value};
use freshet_protocol::engine::Engine;
use freshet_protocol::results::{Question, Reply, Source};
use freshet_protocol::work::Operation;
use freshet_protocol::{TableId, ViewId};

pub struct Cluster(pub Local);

impl Cluster {
    pub fn new(seed: u64, sql: &str) -> Self {
        Self::on(Local::maybe_spilling(3, seed), sql)
    }

    pub fn on(local: Local, sql: &str) -> Self {
        let mut cluster = Self(local);
        cluster.define(sql);
        cluster.0.settle();
        cluster
    }

    pub fn catalog(&self) -> &TeamCatalog {
        self.0.catalog()
    }

    pub fn define(&mut self, sql: &str) {
        let defined = self.0.alter(|catalog| freshet_sql::define(catalog, &freshet_sql::parse(sql)?));
        defined.unwrap_or_else(|error| panic!("{error:?} in {sql}"));
    }

    pub fn table(&self, name: &str) -> TableId {
        let Some(Relation::Table(table)) = self.catalog().find(name) else { panic!("no table {name}") };
        table
    }

    pub fn view(&self, name: &str) -> ViewId {
        let Some(Relation::View(view)) = self.catalog().find(name) else { panic!("no view {name}") };
        view
    }

    /// Rows are separated by `;` and values by `,`. An empty value is NULL.
    pub fn write(&mut self, table: &str, operation: Operation, rows: &str) -> Vec<Vec<Value>> {
        let table = self.table(table);
        let row = |row: &str| {
            let texts = row.split(',').map(str::trim).chain(std::iter::repeat(""));
            let values = self.catalog().tables[&table].columns.iter().zip(texts).map(|(column, text)| {
                if text.is_empty() { Value::Null } else { freshet_scalar::parse(text, column.ty).unwrap() }
            });
            values.collect()
        };
        let rows: Vec<Vec<Value>> = rows.split(';').map(row).collect();
        self.0.write(table, operation, &rows);
        rows
    }

    /// The rows in the same notation, or the code of the view's failure.
    pub fn read(&mut self, view: &str) -> String {
        self.0.settle();
        let view = self.view(view);
        let rows = match self.0.rows(Source::View(view)) {
            Ok(rows) => rows,
            Err(failure) => return failure.code,
        };
        let print = |row: &[Value]| {
            let texts = row.iter().zip(&self.catalog().views[&view].columns).map(|(value, column)| {
                if *value == Value::Null { String::new() } else { freshet_scalar::print(value, column.ty) }
            });
            texts.collect::<Vec<_>>().join(",")
        };
        rows.iter().flat_map(|(row, count)| vec![print(row); *count as usize]).collect::<Vec<_>>().join("; ")
    }

    /// How many rows these operators have yielded since the dataflow last changed.
    pub fn rows_out(&mut self, is_counted: impl Fn(&Task) -> bool) -> u64 {
        let (question, nodes) = (Question::Profile { epoch: self.0.settle() }, self.catalog().graph.nodes.clone());
        let mut rows = 0;
        for engine in self.0.engines() {
            let Reply::Profile(profiles) = engine.answer(&question) else { panic!("no profile") };
            let counted =
                profiles.iter().filter(|it| nodes.get(&NodeId(it.node)).is_some_and(|node| is_counted(&node.task)));
            rows += counted.map(|profile| profile.rows_out).sum::<u64>();
        }
        rows
    }

    pub fn count(&self, is_counted: impl Fn(&Task) -> bool) -> usize {
        self.catalog().graph.nodes.values().filter(|node| is_counted(&node.task)).count()
    }
}
