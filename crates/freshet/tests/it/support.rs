//! What the tests share.

use std::{
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::LazyLock,
    time::{Duration, Instant},
};

use freshet_launch::{Cluster, Layout, Process, Spawner, free_address};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::sleep;

/// It only keeps a failure from hanging.
const WAIT_MAX: Duration = Duration::from_secs(90);

pub const BINARY: &str = env!("CARGO_BIN_EXE_freshet");

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// The binary, with arguments that have no spaces in them.
pub fn freshet(arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace());
    command
}

/// Returns what it printed.
#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let (output, stdout, stderr) = run(command);
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout
}

/// What `freshet status` prints. It rightly fails while a busy disk keeps the log from being written for a second, so
/// that failure is waited out. Any other fails the test.
#[track_caller]
pub fn status_once_available(command: &mut Command) -> String {
    eventually("the log can be written", || {
        let (output, stdout, stderr) = run(command);
        let is_stalled = stdout.contains("the log can't be written");
        assert!(output.status.success() || is_stalled, "{command:?} failed:\n{stdout}{stderr}");
        output.status.success().then_some(stdout)
    })
}

/// Returns its complaint, which must be an error and not a crash.
#[track_caller]
pub fn fails(command: &mut Command) -> String {
    let (output, stdout, stderr) = run(command);
    let is_clean =
        matches!(output.status.code(), Some(1 | 2)) && stderr.contains("error") && !stderr.contains("panicked");
    assert!(is_clean, "{command:?} ended with {}:\n{stdout}{stderr}", output.status);
    stderr
}

fn run(command: &mut Command) -> (Output, String, String) {
    let output = command.output().expect("the program can be run");
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout).into(), String::from_utf8_lossy(&output.stderr).into());
    (output, stdout, stderr)
}

/// Starts a process that outlives neither its handle nor the tests.
pub fn spawn(command: Command) -> Process {
    static SPAWNER: LazyLock<Spawner> = LazyLock::new(Spawner::default);
    let program = command.get_program().to_owned();
    SPAWNER.spawn(command).unwrap_or_else(|error| panic!("can't run {program:?}: {error}. scripts/test installs it."))
}

/// Starts a command in the background, and waits until it has printed `sign`.
pub fn start(directory: &Path, arguments: &str, sign: &str) -> Process {
    let output = directory.join(arguments.split(' ').next().unwrap());
    let mut command = freshet(arguments);
    command.current_dir(directory).env("TMPDIR", directory).stdout(File::create(&output).unwrap());
    let mut process = spawn(command);
    eventually(sign, || {
        assert_eq!(process.exit_status(), None);
        fs::read_to_string(&output).unwrap().contains(sign).then_some(())
    });
    process
}

pub fn up(directory: &Path) -> (Process, SocketAddr) {
    let address = free_address().unwrap();
    (start(directory, &format!("up --workers 2 --listen {address} --data {}", directory.display()), "is up"), address)
}

/// Waits for something that must happen. The limit only keeps a failure from hanging.
#[track_caller]
pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(began.elapsed() < WAIT_MAX, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A settled cluster, and the directory with its store and logs.
pub async fn cluster(adjust: impl FnOnce(Layout) -> Layout) -> (TempDir, Cluster) {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(adjust(Layout::new(BINARY, directory.path()))).await.unwrap();
    (directory, cluster)
}

/// Waits until a query gives exactly these rows.
pub async fn until_rows(cluster: &Cluster, query: &str, expected: Value) {
    let began = Instant::now();
    loop {
        let rows = cluster.client().sql(query).await.map(|answer| json!(answer.rows));
        if rows.as_ref().is_ok_and(|rows| *rows == expected) {
            return;
        }
        assert!(
            began.elapsed() < WAIT_MAX,
            "{query} gives {rows:?}, not {expected}: {:?}",
            cluster.client().status().await.map(|status| status.problems)
        );
        sleep(Duration::from_millis(50)).await;
    }
}

/// Waits for a problem in the status that has all of these words, and returns it.
pub async fn until_problem(cluster: &Cluster, words: &[&str]) -> String {
    let began = Instant::now();
    loop {
        let problems = cluster.client().status().await.map(|status| status.problems).unwrap_or_default();
        if let Some(problem) = problems.iter().find(|problem| words.iter().all(|word| problem.contains(word))) {
            return problem.clone();
        }
        assert!(began.elapsed() < WAIT_MAX, "no problem mentions {words:?}: {problems:?}");
        sleep(Duration::from_millis(50)).await;
    }
}
