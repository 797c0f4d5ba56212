//! Runs `tests/slt/*.slt`. The expected results are PostgreSQL's, but for records marked `onlyif freshet`.
//! The files in `own/` are about what PostgreSQL lacks, and theirs are written by hand.
//!
//! To run or write only some files, give a part of their name: `FRESHET_SLT_FILE=expressions cargo test -p freshet-sql slt`
//!
//! To write the results anew, give the address of a scratch database with the collation "C", whose schema `public` is wiped:
//! `FRESHET_SLT_POSTGRES='host=localhost user=postgres' cargo test -p freshet-sql slt`

use std::path::{Path, PathBuf};

use freshet_plan::Type;
use sqllogictest::{
    ColumnType, DB, DBOutput, Record, Runner, default_normalizer, default_validator, strict_column_validator,
};

use crate::cluster::Cluster;
use crate::postgres::Postgres;

/// A column's type, as the one letter that the test files use for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Letter(char);

/// The letter for each type, with PostgreSQL's internal name for the type. Any array is an `A`.
const LETTERS: &[(char, &str)] = &[
    ('B', "bool"),
    ('S', "int2"),
    ('I', "int4"),
    ('L', "int8"),
    ('R', "float4"),
    ('F', "float8"),
    ('N', "numeric"),
    ('T', "text"),
    ('T', "varchar"),
    ('T', "bpchar"),
    ('X', "bytea"),
    ('U', "uuid"),
    ('D', "date"),
    ('C', "time"),
    ('M', "timestamp"),
    ('Z', "timestamptz"),
    ('V', "interval"),
    ('K', "json"),
    ('J', "jsonb"),
];

impl Letter {
    pub fn of(ty: Type) -> Self {
        Self::named(if let Type::Array(_) = ty { "_" } else { freshet_scalar::oid::known_type(ty).name })
    }

    pub fn named(name: &str) -> Self {
        let other = if name.starts_with('_') { 'A' } else { '?' };
        Self(LETTERS.iter().find(|(_, known)| *known == name).map_or(other, |(letter, _)| *letter))
    }

    /// Fractions are compared to six places, since quotients differ in their last ones.
    pub fn cell(&self, text: Option<&str>) -> String {
        match (text, self.0) {
            (None, _) => "NULL".to_owned(),
            (Some(""), _) => "(empty)".to_owned(),
            (Some(text), 'R' | 'F' | 'N') if text.contains(['.', 'e']) => {
                ((text.parse::<f64>().expect("a number") * 1e6).round() / 1e6 + 0.0).to_string()
            }
            (Some(text), _) => text.replace('\n', "\\n"),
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
    let wanted = std::env::var("FRESHET_SLT_FILE").unwrap_or_default();
    let is_wanted = |file: &Path| file.file_name().unwrap().to_string_lossy().contains(&wanted);
    if let Ok(address) = std::env::var("FRESHET_SLT_POSTGRES") {
        for file in files("tests/slt").iter().filter(|file| is_wanted(file)) {
            rewrite(file, &address);
        }
    }
    let files = [files("tests/slt"), files("tests/slt/own")].concat();
    assert!(files.iter().any(|file| is_wanted(file)), "no file has {wanted:?} in its name");
    let first_seed = std::env::var("FRESHET_SLT_SEED").map_or(0, |seed| seed.parse().expect("a number"));
    let failures: Vec<String> = std::thread::scope(|scope| {
        // A file has the same seed whether it runs alone or with the others.
        let seeded = files.iter().zip(first_seed..).filter(|(file, _)| is_wanted(file));
        let runs: Vec<_> = seeded.map(|(file, seed)| (file, scope.spawn(move || check(file, seed)))).collect();
        runs.into_iter()
            .flat_map(|(file, run)| run.join().unwrap_or_else(|_| vec![format!("{file:?} panicked")]))
            .collect()
    });
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
}
