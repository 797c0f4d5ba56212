//! PostgreSQL, as the source of expected results.

use postgres::{Client, NoTls, SimpleQueryMessage};
use sqllogictest::DB;

use crate::slt::{Letter, Output, Refusal};

pub struct Postgres(Client);

impl Postgres {
    pub fn connect(address: &str) -> Self {
        let mut client = Client::connect(address, NoTls).expect("a running PostgreSQL");
        client.batch_execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET timezone = 'UTC'").unwrap();
        Self(client)
    }

    fn execute(&mut self, sql: &str) -> Result<Output, postgres::Error> {
        // In PostgreSQL only a plain view stays up to date, so it stands in for a materialized one.
        let sql = &sql.replace("MATERIALIZED VIEW", "VIEW");
        let types: Vec<Letter> =
            self.0.prepare(sql)?.columns().iter().map(|it| Letter::named(it.type_().name())).collect();
        let rows = self.0.simple_query(sql)?.into_iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some(types.iter().enumerate().map(|(at, ty)| ty.cell(row.get(at))).collect())
            }
            _ => None,
        });
        let rows = rows.collect();
        Ok(if types.is_empty() { Output::StatementComplete(0) } else { Output::Rows { types, rows } })
    }
}

impl DB for Postgres {
    type Error = Refusal;
    type ColumnType = Letter;

    fn run(&mut self, sql: &str) -> Result<Output, Refusal> {
        self.execute(sql).map_err(|error| Refusal(error.code().expect("an error of the server").code().to_owned()))
    }

    fn engine_name(&self) -> &str {
        "postgres"
    }
}
