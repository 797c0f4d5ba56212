//! A PostgreSQL server of our own, in a temporary directory and reachable only through a socket there.

use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use postgres::{Client, Config, NoTls, SimpleQueryMessage};
use tempfile::TempDir;

use crate::cells::Row;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;
const START_TIME_MAX: Duration = Duration::from_secs(60);
/// A query that takes longer is left out of the comparison. One of the tests' queries would take minutes.
const TEST_STATEMENT_TIMEOUT: Duration = Duration::from_secs(20);
const SETTINGS: &[&str] = &["listen_addresses=", "fsync=off", "synchronous_commit=off", "jit=off", "timezone=UTC"];

pub struct Server {
    process: Child,
    directory: TempDir,
}

impl Server {
    /// Uses the programs in `$POSTGRES_BIN`, or else those of the oldest version that Debian's packages installed.
    pub fn start() -> anyhow::Result<Self> {
        Self::start_with_timeout(TEST_STATEMENT_TIMEOUT)
    }

    /// For a campaign on new seeds, which should not wait long for the queries that PostgreSQL is slow at.
    pub fn start_with_timeout(statement_timeout: Duration) -> anyhow::Result<Self> {
        let installed =
            || std::fs::read_dir("/usr/lib/postgresql").ok()?.flatten().map(|entry| entry.path().join("bin")).min();
        let programs = std::env::var_os("POSTGRES_BIN").map(PathBuf::from).or_else(installed);
        let programs = programs.context("install PostgreSQL 15, or set POSTGRES_BIN to the directory of its initdb")?;
        Self::start_from(programs, statement_timeout)
    }

    /// Uses the programs in `$POSTGIS_BIN`, and creates the extension.
    pub fn with_postgis() -> anyhow::Result<Self> {
        let programs = std::env::var_os("POSTGIS_BIN");
        let programs =
            programs.context("set POSTGIS_BIN to the directory of the initdb of a PostgreSQL with PostGIS 3.6")?;
        let server = Self::start_from(programs.into(), TEST_STATEMENT_TIMEOUT)?;
        server.connect()?.query("CREATE EXTENSION postgis")?;
        Ok(server)
    }

    fn start_from(programs: PathBuf, statement_timeout: Duration) -> anyhow::Result<Self> {
        let directory = tempfile::Builder::new().prefix("freshet-fuzz").tempdir()?;
        let is_root = directory.path().metadata()?.uid() == 0;
        if is_root {
            chown(&directory, Some(NOBODY), Some(NOBODY))?;
        }
        let command = |program| {
            let mut command = Command::new(programs.join(program));
            command.current_dir(&directory).args(["-D", "data"]);
            if is_root {
                command.uid(NOBODY).gid(NOBODY);
            }
            command
        };
        // Text orders by its bytes, but letters beyond ASCII have cases.
        let locale = ["--encoding=UTF8", "--locale=C", "--lc-ctype=C.UTF-8"];
        let initdb = command("initdb").args(locale).args(["--username=fuzz", "--no-sync"]).output()?;
        ensure!(initdb.status.success(), "initdb failed: {}", String::from_utf8_lossy(&initdb.stderr));
        let timeout = format!("statement_timeout={}", statement_timeout.as_millis());
        let settings = SETTINGS.iter().copied().chain([&*timeout]).flat_map(|setting| ["-c", setting]);
        let process =
            command("postgres").arg("-k").arg(directory.path()).args(settings).stderr(Stdio::null()).spawn()?;
        Ok(Self { process, directory })
    }

    /// Waits until the server has started.
    pub fn connect(&self) -> anyhow::Result<Session> {
        let deadline = Instant::now() + START_TIME_MAX;
        loop {
            match Config::new().host_path(self.directory.path()).user("fuzz").dbname("postgres").connect(NoTls) {
                Ok(client) => return Ok(Session(client)),
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(50)),
                Err(error) => return Err(error).context("PostgreSQL did not start"),
            }
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // SAFETY: the call touches no memory, and the process is our child, which has not been waited for.
        unsafe { libc::kill(self.process.id() as i32, libc::SIGQUIT) };
        let _ = self.process.wait();
    }
}

/// One connection.
pub struct Session(Client);

/// An error that the server gave.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message} ({sqlstate})")]
pub struct Refusal {
    pub sqlstate: String,
    pub message: String,
}

impl From<postgres::Error> for Refusal {
    fn from(error: postgres::Error) -> Self {
        match error.as_db_error() {
            Some(error) => Self { sqlstate: error.code().code().to_owned(), message: error.message().to_owned() },
            None => Self { sqlstate: "08006".to_owned(), message: error.to_string() },
        }
    }
}

impl Session {
    /// With any server that speaks the protocol.
    pub fn open(address: &str) -> Result<Self, Refusal> {
        Ok(Self(Client::connect(address, NoTls)?))
    }

    /// The rows of all of the statements, as text.
    pub fn query(&mut self, sql: &str) -> Result<Vec<Row>, Refusal> {
        let row = |message| match message {
            SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).map(str::to_owned)).collect()),
            _ => None,
        };
        Ok(self.0.simple_query(sql)?.into_iter().filter_map(row).collect())
    }

    /// The short names of a query's types, such as `int4`.
    pub fn types(&mut self, sql: &str) -> Result<Vec<String>, Refusal> {
        Ok(self.0.prepare(sql)?.columns().iter().map(|column| column.type_().name().to_owned()).collect())
    }
}
