//! What every command needs of its process: logs, limits, a runtime, signals and standard output.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;

use anyhow::{Context, Result};
use freshet_limits::BackgroundRuntime;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::log_writer::LogWriter;

#[derive(clap::Args)]
#[command(next_help_heading = "Logs")]
pub struct LogFlags {
    /// What to log: a level, or a filter such as `warn,freshet_worker=debug`
    #[arg(long, global = true, default_value = "info", value_name = "FILTER")]
    log: String,
    /// Log one JSON object a line
    #[arg(long, global = true)]
    log_json: bool,
}

/// Sets up logging and the runtime, and runs a command. If `threads` is `None`, there is one for each core.
pub fn run(logs: &LogFlags, threads: Option<usize>, command: impl Future<Output = Result<()>>) -> Result<()> {
    let filter = EnvFilter::try_new(&logs.log).context("--log is not a filter")?;
    // It has a descriptor of its own, so that it never holds the lock of standard error.
    let log = LogWriter::start(File::from(io::stderr().as_fd().try_clone_to_owned()?))?;
    let writer = log.clone();
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(move || writer.clone())
        .log_internal_errors(false);
    match logs.log_json {
        true => logger.json().flatten_event(true).init(),
        false => logger.with_ansi(io::stderr().is_terminal()).init(),
    }
    raise_open_file_limit();
    freshet_store::limit_file_threads();
    let mut runtime = if threads == Some(1) { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    if let Some(threads) = threads {
        runtime.worker_threads(threads);
    }
    // A worker's heartbeats go out on any of the threads that run tasks, and only those come here.
    runtime.on_thread_unpark(freshet_allocator::Swap::favor_this_thread);
    let runtime = BackgroundRuntime::build(runtime.enable_all())?;
    let outcome = runtime.block_on(async {
        // A write beyond a limit on the size of files, such as `ulimit -f`, then fails and does not kill the process.
        let _handled = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?;
        command.await
    });
    // A blocked read of standard input, or a long computation, must not hold up the exit.
    drop(runtime);
    log.finish();
    outcome
}

/// Every subscriber and every peer is an open file, and the usual soft limit is 1,024.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "the limit on open files stays as it is");
    }
}

/// Resolves at the first SIGINT or SIGTERM after this call.
pub fn stop_requested() -> Result<impl Future<Output = ()> + Send + 'static> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Prints a line. If nobody reads any more, as after `| head`, the process ends quietly.
pub fn print(line: impl std::fmt::Display) -> Result<()> {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(0),
        outcome => Ok(outcome?),
    }
}
