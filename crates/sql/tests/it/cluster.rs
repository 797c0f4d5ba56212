//! Freshet as a database for sqllogictest: several workers in one process, shaken by moves and crashes after each write.
//!
//! A query is answered three times, and the answers must agree: by a view that has stood since before the data, by one
//! built just now, and ad hoc. A view's key is checked after every write. `WAIT seconds` moves the clock.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::{Expr, Op, Plan, Relation, SortKey, Type, Value};
use freshet_protocol::ViewId;
use freshet_protocol::results::Source;
use freshet_sql::{Command, Select, Statement, bind, define, describe, parse};
use sqllogictest::DB;

use crate::slt::{Letter, Output, Refusal};

type Row = Vec<Value>;

pub struct Cluster {
    local: Local,
    /// Queries that are yet to be made standing, because what they read does not exist.
    waiting: Vec<String>,
    standing: BTreeMap<String, ViewId>,
}

impl From<freshet_sql::Error> for Refusal {
    fn from(error: freshet_sql::Error) -> Self {
        Self(format!("{} {error}", error.condition.sqlstate))
    }
}

impl From<freshet_scalar::Error> for Refusal {
    fn from(error: freshet_scalar::Error) -> Self {
        freshet_sql::Error::from(error).into()
    }
}

impl Cluster {
    pub fn new(seed: u64, queries: Vec<String>) -> Self {
        Self { local: Local::maybe_spilling(3, seed), waiting: queries, standing: BTreeMap::new() }
    }

    fn define(&mut self, statements: &[Statement]) -> Result<(), Refusal> {
        self.local.alter(|catalog| define(catalog, statements))?;
        self.local.settle();
        Ok(())
    }

    /// The statement that makes a view of the query, with names for its columns that can't clash.
    fn create(&self, name: &str, query: &str) -> Result<Vec<Statement>, Refusal> {
        let mut catalog = self.local.catalog().clone();
        catalog.tables.values_mut().for_each(|table| _ = table.key.get_or_insert_default());
        let width = describe(&catalog, &parse(query)?[0], &[])?.columns.len();
        let columns: Vec<String> = (0..width).map(|at| format!("c{at}")).collect();
        Ok(parse(&format!("CREATE MATERIALIZED VIEW {name} ({}) AS {query}", columns.join(", ")))?)
    }

    fn view(&self, name: &str) -> ViewId {
        let Some(Relation::View(view)) = self.local.catalog().find(name) else { panic!("no view {name}") };
        view
    }

    fn make_standing(&mut self) {
        let (mut names, mut statements) = (Vec::new(), Vec::new());
        for (query, number) in std::mem::take(&mut self.waiting).into_iter().zip(0..) {
            let name = format!("standing_{}_{number}", self.local.catalog().version);
            match self.create(&name, &query) {
                Ok(create) => {
                    statements.extend(create);
                    names.push((query, name));
                }
                Err(_) => self.waiting.push(query),
            }
        }
        if !statements.is_empty() {
            self.define(&statements).expect("each can be described");
        }
        names.into_iter().for_each(|(query, name)| _ = self.standing.insert(query, self.view(&name)));
    }

    fn view_rows(&mut self, view: ViewId) -> Result<Vec<Row>, Refusal> {
        let failed = |failure: freshet_protocol::results::Failure| {
            freshet_scalar::Code::named(&failure.code).unwrap().error(failure.message)
        };
        let mut rows = expand(self.local.rows(Source::View(view)).map_err(failed)?);
        let view = &self.local.catalog().views[&view];
        rows.iter_mut().for_each(|row| row.truncate(freshet_plan::visible(&view.columns).len()));
        if let Some(key) = &view.materialized.as_ref().unwrap().key {
            let keys: BTreeSet<Vec<&Value>> = rows.iter().map(|row| key.iter().map(|at| &row[*at]).collect()).collect();
            assert_eq!(keys.len(), rows.len(), "{key:?} is no key of {}", view.sql);
        }
        Ok(rows)
    }

    fn reads_append_only_table(&self, plan: &Plan) -> bool {
        matches!(plan.op, Op::Table(id) if self.local.catalog().tables[&id].key.is_none())
            || plan.inputs.iter().any(|input| self.reads_append_only_table(input))
    }

    fn query(&mut self, statement: &Statement) -> Result<Output, Refusal> {
        self.waiting.retain(|query| query != statement.sql());
        self.define(&self.create("fresh", statement.sql())?)?;
        let fresh = self.view("fresh");
        let types: Vec<Type> =
            freshet_plan::visible(&self.local.catalog().views[&fresh].columns).iter().map(|column| column.ty).collect();
        let built = self.view_rows(fresh);
        self.define(&parse("DROP MATERIALIZED VIEW fresh")?)?;
        let mut rows = built?;
        let agree = |rows: &[Row], others: &[Row], whose: &str| match sorted(rows) == sorted(others) {
            true => Ok(()),
            false => Err(Refusal(format!("a new view has {rows:?}, but {whose} has {others:?}"))),
        };
        if let Some(view) =
            self.standing.get(statement.sql()).copied().filter(|view| self.local.catalog().views.contains_key(view))
        {
            agree(&rows, &self.view_rows(view)?, "the standing view")?;
        }
        let Command::Select(Select { plan, order, .. }) = bind(self.local.catalog(), statement, &[])? else {
            panic!("it is a SELECT")
        };
        // Only a gateway reads from the store.
        if !self.reads_append_only_table(&plan) {
            let mut ordered = self.local.run_once(&plan)?;
            ordered.sort_by(|left, right| {
                order.iter().map(|key| compare(key, left, right)).fold(Ordering::Equal, Ordering::then)
            });
            ordered.iter_mut().for_each(|row| row.truncate(types.len()));
            agree(&rows, &ordered, "the ad-hoc query")?;
            rows = ordered;
        }
        let cell = |(value, ty): (&Value, &Type)| {
            Letter::of(*ty).cell((*value != Value::Null).then(|| freshet_scalar::print(value, *ty)).as_deref())
        };
        let rows = rows.iter().map(|row| row.iter().zip(&types).map(cell).collect()).collect();
        Ok(Output::Rows { types: types.into_iter().map(Letter::of).collect(), rows })
    }
}

impl DB for Cluster {
    type Error = Refusal;
    type ColumnType = Letter;

    fn run(&mut self, sql: &str) -> Result<Output, Refusal> {
        if let Some(seconds) = sql.strip_prefix("WAIT ") {
            self.local.pass_time(Duration::from_secs(seconds.parse().expect("a number")));
            self.local.seal();
            self.local.shake();
            return Ok(Output::StatementComplete(0));
        }
        let statements = parse(sql)?;
        if statements[0].tag() == "SELECT" {
            return self.query(&statements[0]);
        }
        if let Command::Write(write) = bind(self.local.catalog(), &statements[0], &[])? {
            self.make_standing();
            let rows = self.local.run_once(&write.plan)?;
            self.local.write(write.table, write.operation, &rows);
            self.local.seal();
            self.local.shake();
            self.standing.retain(|_, view| self.local.catalog().views.contains_key(view));
            self.standing.clone().into_values().for_each(|view| _ = self.view_rows(view));
        } else {
            self.define(&statements)?;
        }
        Ok(Output::StatementComplete(0))
    }

    fn engine_name(&self) -> &str {
        "freshet"
    }
}

fn expand(rows: Vec<(Row, i64)>) -> Vec<Row> {
    rows.into_iter().flat_map(|(row, count)| std::iter::repeat_n(row, count as usize)).collect()
}

fn sorted(rows: &[Row]) -> Vec<&Row> {
    let mut rows: Vec<&Row> = rows.iter().collect();
    rows.sort();
    rows
}

fn compare(key: &SortKey, left: &Row, right: &Row) -> Ordering {
    let [left, right] = [left, right].map(|row| &row[key.expr.as_column().expect("a key is a column")]);
    let holds = |op| {
        let [left, right] = [left, right].map(|value| Expr::literal(value.clone(), key.expr.ty));
        freshet_scalar::constant(&freshet_scalar::binary(op, left, right).unwrap()).unwrap() == Value::Bool(true)
    };
    let (nulls, values) = ((*left == Value::Null).cmp(&(*right == Value::Null)), holds(">").cmp(&holds("<")));
    (if key.nulls_first { nulls.reverse() } else { nulls }).then(if key.descending { values.reverse() } else { values })
}
