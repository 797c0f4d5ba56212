//! Runs the examples in the README and under `docs/`, and compares what they print with what the page shows.
//!
//! Each page gets a new cluster, and its examples run in order. An HTML comment right above a code block marks it:
//!
//! - `<!-- tested -->` runs a block of `sql` with psql, or a block of `sh` with bash. If a block of `text` comes next, it
//!   is the expected output. In a block of `console`, each command begins with `$ ` and is followed by its output.
//! - `<!-- tested while: SQL -->` is for a `console` command that subscribes, and so never ends. The SQL is sent once the
//!   command has printed its first line. The command's output must then begin with the lines shown.
//! - `<!-- tested setup: SQL -->` needs no block. It makes tables and rows that the reader need not see.
//! - `<!-- tested with pool: NAME -->` needs no block either. It adds a worker of that pool to the cluster.
//!
//! In expected output, `...` stands for any text within a line. Epochs, lags, spacing and `progress` messages are ignored.
//! To run only some pages, set `FRESHET_DOCS_PAGE` to a part of their path.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, iter, thread};

use freshet_launch::{Process, free_address};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{BINARY, eventually, freshet, in_repository, spawn, start, status_once_available, succeeds};

/// How many pages are tested at the same time. Each has a cluster of four processes.
const PAGES_AT_ONCE: usize = 4;
/// How long one example may take. The limit only keeps a failure from hanging.
const EXAMPLE_TIME_MAX: Duration = Duration::from_secs(60);
/// A number that follows one of these differs from run to run.
const BEFORE_VARYING_NUMBERS: [&str; 4] = ["epoch\":", "epoch ", "\"after\":", "\"lag_ms\":"];

#[test]
fn the_examples_print_what_the_pages_show() {
    let wanted = env::var("FRESHET_DOCS_PAGE").unwrap_or_default();
    let pages: Vec<_> = iter::once(in_repository("README.md"))
        .chain(markdown_files(&in_repository("docs")))
        .filter(|path| path.to_string_lossy().contains(&wanted))
        .map(|path| (steps(&fs::read_to_string(&path).unwrap()), path))
        .filter(|(steps, _)| !steps.is_empty())
        .collect();
    assert!(!pages.is_empty(), "no page has a tested example");

    let mut failures = Vec::new();
    for pages in pages.chunks(PAGES_AT_ONCE) {
        thread::scope(|scope| {
            let runs: Vec<_> =
                pages.iter().map(|(steps, path)| (path, scope.spawn(|| Sandbox::new().run_all(steps)))).collect();
            for (path, run) in runs {
                if let Err(failure) = run.join().unwrap() {
                    failures.push(format!("{}: {failure}", path.display()));
                }
            }
        });
    }
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

fn markdown_files(directory: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            files.extend(markdown_files(&path));
        } else if path.extension().is_some_and(|extension| extension == "md") {
            files.push(path);
        }
    }
    files
}

enum Step {
    Run(Example),
    AddPool(String),
}

struct Example {
    /// A script for bash.
    script: String,
    /// What it must print. Without this, it only has to succeed.
    output: Option<String>,
    /// If the script subscribes, the SQL that causes the changes that it shows.
    meanwhile: Option<String>,
}

impl Example {
    fn sql(sql: &str, output: Option<String>) -> Example {
        let script = format!("psql -h 127.0.0.1 -p 5433 -Xq -v ON_ERROR_STOP=1 <<'END'\n{sql}\nEND");
        Example { script, output, meanwhile: None }
    }
}

/// What the marks of a page ask for, in order.
fn steps(page: &str) -> Vec<Step> {
    let mut steps = Vec::new();
    for marked in page.split("<!-- tested").skip(1) {
        let (mark, rest) = marked.split_once("-->").expect("the comment ends");
        if let Some(sql) = mark.strip_prefix(" setup:") {
            steps.push(Step::Run(Example::sql(sql, None)));
            continue;
        }
        if let Some(pool) = mark.strip_prefix(" with pool:") {
            steps.push(Step::AddPool(pool.trim().to_owned()));
            continue;
        }
        let meanwhile = mark.strip_prefix(" while:").map(str::to_owned);
        let (language, code, rest) = code_block(rest).unwrap_or_else(|| panic!("no code block follows: {marked}"));
        let output = code_block(rest).filter(|block| block.0 == "text").map(|block| block.1.to_owned());
        match language {
            "sql" => steps.push(Step::Run(Example::sql(code, output))),
            "sh" => steps.push(Step::Run(Example { script: code.to_owned(), output, meanwhile: None })),
            "console" => {
                for command in format!("\n{}", code.replace("\\\n", "")).split("\n$ ").skip(1) {
                    let (script, output) = command.split_once('\n').unwrap_or((command, ""));
                    let output = (!output.trim().is_empty()).then(|| output.to_owned());
                    steps.push(Step::Run(Example { script: script.to_owned(), output, meanwhile: meanwhile.clone() }));
                }
            }
            _ => panic!("a block of {language} can't be tested"),
        }
    }
    steps
}

/// If the text begins with a code block: its language, its code, and the text after it.
fn code_block(text: &str) -> Option<(&str, &str, &str)> {
    let (language, rest) = text.trim_start().strip_prefix("```")?.split_once('\n')?;
    let (code, rest) = rest.split_once("```")?;
    Some((language, code, rest))
}

/// A cluster and a working directory for one page.
struct Sandbox {
    _cluster: Process,
    directory: TempDir,
    http: SocketAddr,
    postgres: SocketAddr,
}

impl Sandbox {
    fn new() -> Sandbox {
        let directory = tempfile::tempdir().unwrap();
        let (http, postgres) = (free_address().unwrap(), free_address().unwrap());
        let up = format!("up --workers 2 --listen {http} --pg-listen {postgres}");
        Sandbox { _cluster: start(directory.path(), &up, "is up"), directory, http, postgres }
    }

    /// Stops at the first example that fails, since the later ones build on it.
    fn run_all(&self, steps: &[Step]) -> Result<(), String> {
        let mut workers = Vec::new();
        for step in steps {
            self.wait_until_writes_are_visible();
            match step {
                // On a crowded machine a cluster is rightly not healthy now and then. These examples only read that.
                Step::Run(example) if example.script.contains("healthy") => {
                    eventually(&format!("`{}` shows health", example.script), || self.run(example).ok())
                }
                Step::Run(example) => self.run(example)?,
                Step::AddPool(pool) => workers.push(self.add_pool(pool)),
            }
        }
        Ok(())
    }

    fn add_pool(&self, pool: &str) -> Process {
        let mut worker = freshet(&format!("worker --name {pool}1 --pool {pool} --threads 1 --log error"));
        worker.args(["--store", "freshet-data/store", "--cache", "cache"]).current_dir(&self.directory);
        worker.arg("--listen").arg(free_address().unwrap().to_string());
        let worker = spawn(worker);
        eventually("the pool is healthy", || {
            let is_ready = |it: &Value| it["name"] == pool && it["state"] == "healthy";
            self.status()["pools"].as_array()?.iter().any(is_ready).then_some(())
        });
        worker
    }

    fn status(&self) -> Value {
        status_once_available(&mut freshet(&format!("status --json -g {}", self.http))).parse().unwrap()
    }

    /// A reader types more slowly than epochs pass, so the pages need not pass `min_epoch` from one command to the next.
    fn wait_until_writes_are_visible(&self) {
        let wait = format!("sql -g {} --min-epoch {}", self.http, self.status()["sealed_epoch"]);
        succeeds(freshet(&wait).arg("SELECT 1"));
    }

    fn run(&self, example: &Example) -> Result<(), String> {
        let output = tempfile::NamedTempFile::new_in(&self.directory).unwrap();
        // A subscriber takes the place of its shell, so that it ends with its handle.
        let exec = if example.meanwhile.is_some() { "exec " } else { "" };
        let mut process = spawn(self.shell(&format!("{exec}{}", example.script), output.reopen().unwrap()));
        let expected = example.output.as_deref().map(comparable_lines);
        let mut unsent = example.meanwhile.as_deref();
        let began = Instant::now();
        loop {
            let exit = process.exit_status();
            let printed = fs::read_to_string(&output).unwrap();
            let mut lines = comparable_lines(&printed);
            if let (Some(sql), true) = (unsent, printed.contains('\n')) {
                self.run(&Example::sql(sql, None))?;
                unsent = None;
            }
            let has_passed = match &expected {
                Some(expected) if example.meanwhile.is_some() => {
                    lines.truncate(expected.len());
                    unsent.is_none() && lines_match(expected, &lines)
                }
                Some(expected) => exit.is_some() && lines_match(expected, &lines),
                None => exit.is_some_and(|exit| exit.success()),
            };
            if has_passed {
                return Ok(());
            }
            if exit.is_some() || began.elapsed() > EXAMPLE_TIME_MAX {
                let (printed, shown) = (lines.join("\n"), example.output.as_deref().unwrap_or("no error"));
                return Err(format!(
                    "this example\n{}\nprinted\n{printed}\nbut the page shows\n{shown}",
                    example.script
                ));
            }
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// The script with this cluster's ports in place of the usual ones, and with all its output sent to one file.
    fn shell(&self, script: &str, output: File) -> Command {
        // In two steps, since a free port's number may contain a usual one.
        let script = script.replace("5433", "<postgres>").replace("7878", &self.http.port().to_string());
        let script = script.replace("<postgres>", &self.postgres.port().to_string());
        let path = format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), env::var("PATH").unwrap());
        let mut shell = Command::new("bash");
        shell.args(["-euo", "pipefail", "-c", &script]).current_dir(&self.directory);
        shell.env("PATH", path).env("FRESHET_GATEWAY", self.http.to_string());
        shell.stderr(output.try_clone().unwrap()).stdout(output);
        shell
    }
}

/// The lines of some output, without what differs from run to run.
fn comparable_lines(output: &str) -> Vec<String> {
    let mut lines = Vec::new();
    for line in output.lines().filter(|line| !line.trim().is_empty() && !line.contains(r#""type":"progress""#)) {
        let mut kept = String::new();
        for letter in line.split_whitespace().collect::<Vec<_>>().join(" ").chars() {
            if !(letter.is_ascii_digit() && BEFORE_VARYING_NUMBERS.iter().any(|before| kept.ends_with(before))) {
                kept.push(letter);
            }
        }
        lines.push(kept);
    }
    lines
}

fn lines_match(expected: &[String], printed: &[String]) -> bool {
    expected.len() == printed.len() && iter::zip(expected, printed).all(|(pattern, line)| matches(pattern, line))
}

/// Whether the line equals the pattern, in which `...` stands for any text.
fn matches(pattern: &str, line: &str) -> bool {
    let Some((head, tail)) = pattern.split_once("...") else { return pattern == line };
    let Some(rest) = line.strip_prefix(head) else { return false };
    (0..=rest.len()).any(|skipped| rest.get(skipped..).is_some_and(|rest| matches(tail, rest)))
}
