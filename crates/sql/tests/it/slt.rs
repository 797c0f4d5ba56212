//! Runs `tests/slt/*.slt`. The expected results are PostgreSQL's, but for records marked `onlyif freshet`.
//! The files in `own/` are about what PostgreSQL lacks, and theirs are written by hand.
//!
//! To write them anew, give the address of a scratch database with the collation "C", whose schema `public` is wiped:
//! `FRESHET_SLT_POSTGRES='host=localhost user=postgres' cargo test -p freshet-sql slt`

use std::path::{Path, PathBuf};

use freshet_plan::Type;
use sqllogictest::{
    ColumnType, DB, DBOutput, Record, Runner, default_normalizer, default_validator, strict_column_validator,
};

use crate::cluster::Cluster;
use crate::postgres::Postgres;

/// A column's type, in a letter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Letter(char);

/// With PostgreSQL's internal names.
const LETTERS: &[(char, Type, &str)] = &[
    ('B', Type::Bool, "bool"),
    ('S', Type::Int2, "int2"),
    ('I', Type::Int4, "int4"),
    ('L', Type::Int8, "int8"),
    ('R', Type::Float4, "float4"),
    ('F', Type::Float8, "float8"),
    ('N', freshet_scalar::QUOTIENT, "numeric"),
    ('T', Type::Text, "text"),
    ('T', Type::Text, "varchar"),
    ('T', Type::Text, "bpchar"),
    ('X', Type::Bytea, "bytea"),
    ('U', Type::Uuid, "uuid"),
    ('D', Type::Date, "date"),
    ('C', Type::Time, "time"),
    ('M', Type::Timestamp, "timestamp"),
    ('Z', Type::TimestampTz, "timestamptz"),
    ('V', Type::Interval, "interval"),
];

impl Letter {
    pub fn of(ty: Type) -> Self {
        let is_alike = |other: &Type| std::mem::discriminant(other) == std::mem::discriminant(&ty);
        Self(LETTERS.iter().find(|(_, other, _)| is_alike(other)).expect("every type has a letter").0)
    }

    pub fn named(name: &str) -> Self {
        Self(LETTERS.iter().find(|(.., other)| *other == name).map_or('?', |(letter, ..)| *letter))
    }

    /// Fractions are compared to six places, since quotients differ in their last ones.
    pub fn cell(&self, text: Option<&str>) -> String {
        match (text, self.0) {
            (None, _) => "NULL".to_owned(),
            (Some(""), _) => "(empty)".to_owned(),
            (Some(text), 'R' | 'F' | 'N') if text.contains(['.', 'e']) => {
                ((text.parse::<f64>().expect("a number") * 1e6).round() / 1e6 + 0.0).to_string()
            }
            (Some(text), _) => text.to_owned(),
        }
    }
}

impl ColumnType for Letter {
    fn from_char(letter: char) -> Option<Self> {
        Some(Self(letter))
    }

    fn to_char(&self) -> char {
        self.0
    }
}

pub type Output = DBOutput<Letter>;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

fn runner<D: DB<ColumnType = Letter> + Send>(db: D) -> Runner<D, impl sqllogictest::MakeConnection<Conn = D>> {
    let mut db = Some(db);
    let mut runner = Runner::new(move || std::future::ready(Ok(db.take().expect("one connection"))));
    runner.with_column_validator(strict_column_validator);
    runner
}

/// The failures of one file.
fn check(file: &Path, seed: u64) -> Vec<String> {
    let records = sqllogictest::parse_file::<Letter>(file).expect("a valid file");
    let queries = records.iter().filter_map(|record| match record {
        Record::Query { sql, .. } => Some(sql.clone()),
        _ => None,
    });
    let mut runner = runner(Cluster::new(seed, queries.collect()));
    records
        .into_iter()
        .filter_map(|record| runner.run(record).err())
        .map(|error| error.display(false).to_string())
        .collect()
}

fn rewrite(file: &Path, address: &str) {
    let mut runner = runner(Postgres::connect(address));
    let rewritten = runner.update_test_file(file, " ", default_validator, default_normalizer, strict_column_validator);
    futures::executor::block_on(rewritten).expect("a writable file");
}

fn files(directory: &str) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(directory)).unwrap();
    let mut files: Vec<PathBuf> = entries.map(|entry| entry.unwrap().path()).collect();
    files.retain(|file| file.extension().is_some_and(|extension| extension == "slt"));
    files.sort();
    files
}

#[test]
fn answers() {
    if let Ok(address) = std::env::var("FRESHET_SLT_POSTGRES") {
        files("tests/slt").iter().for_each(|file| rewrite(file, &address));
    }
    let files = [files("tests/slt"), files("tests/slt/own")].concat();
    let first_seed = std::env::var("FRESHET_SLT_SEED").map_or(0, |seed| seed.parse().expect("a number"));
    let failures: Vec<String> = std::thread::scope(|scope| {
        let runs: Vec<_> =
            files.iter().zip(first_seed..).map(|(file, seed)| (file, scope.spawn(move || check(file, seed)))).collect();
        runs.into_iter()
            .flat_map(|(file, run)| run.join().unwrap_or_else(|_| vec![format!("{file:?} panicked")]))
            .collect()
    });
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
}
