//! Sinks: gateways send the changes of views to other systems, and lose and repeat none.
//!
//! - Workers keep each change in a *backlog* until the log records that it has arrived. Nothing waits for a sink.
//! - Only epochs that are in a checkpoint are sent, as [`events`] whose order and ids depend on nothing but the data.
//! - One gateway holds a sink's [`lease`]. That only saves work: a [`destination`] stores its position together with its
//!   rows, which fences a gateway that has lost the lease. A webhook can't, so its receiver must go by the ids.

mod destination;
mod events;
mod json;
mod kafka;
mod lease;
mod panics;
mod parquet;
mod postgres;
mod runner;
mod webhook;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshet_gateway::sinks::{Check, problem_prefix};
use freshet_gateway::{Gateway, Planner};
use freshet_plan::{Catalog, Sink, Sinks};
use freshet_sources::Context;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

/// How often the catalog is checked for sinks to start or stop.
const CATALOG_INTERVAL: Duration = Duration::from_millis(100);
/// Sinks encode on threads of their own, one for so many cores, so that they hold up no task that serves a client.
const CORES_PER_THREAD: usize = 4;

/// A runtime that may be dropped within another.
struct Threads(Option<Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// Runs the sinks that the catalog names, until the future is dropped. `secrets` is the folder of `--secrets`.
pub fn start(gateway: Gateway, secrets: Option<PathBuf>) -> io::Result<impl Future<Output = Result<(), JoinError>>> {
    let threads = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_THREAD);
    let runtime = Builder::new_multi_thread().worker_threads(threads).thread_name("sinks").enable_all().build()?;
    let context = Context::new(&gateway, &secrets);
    let check: Arc<Check> = Arc::new(move |name, sinks| Box::pin(destination::check(context.clone(), name, sinks)));
    gateway.sinks.check.get_or_init(|| Arc::downgrade(&check));
    let (supervisor, threads) = (runtime.spawn(supervise(gateway, secrets)), Threads(Some(runtime)));
    Ok(async move {
        let _held = (threads, check);
        supervisor.await
    })
}

async fn supervise(gateway: Gateway, secrets: Option<PathBuf>) {
    let (halted, cluster) = (Context::new(&gateway, &secrets), gateway.uplink.store().cluster_id().0);
    let mut running = BTreeMap::<u32, (watch::Sender<Sink>, AbortOnDropHandle<()>)>::new();
    loop {
        tokio::time::sleep(CATALOG_INTERVAL).await;
        let Ok(version) = gateway.delivery.catalogs().newest().await else { continue };
        let sinks = &version.catalog.sinks;
        if sinks.cluster != cluster && !sinks.by_name.is_empty() {
            let adopt = move |catalog: &mut Catalog| Ok(catalog.adopt_sinks(cluster));
            _ = gateway.change_catalog(Planner::Own, adopt).await;
            continue;
        }
        halted.report(problems_of_halted(sinks));
        let wanted = BTreeMap::from_iter(sinks.by_name.iter().filter_map(|it| Some((it.1.run.ok()?.number, it))));
        running.retain(|number, (_, task)| wanted.contains_key(number) && !task.is_finished());
        gateway.sinks.reports.lock().unwrap().retain(|number, _| wanted.contains_key(number));
        for (number, (name, sink)) in wanted {
            let (definition, _) = running.entry(number).or_insert_with(|| {
                let (definition, definitions) = watch::channel(sink.clone());
                let run = run(gateway.clone(), secrets.clone(), name.clone(), number, definitions);
                (definition, AbortOnDropHandle::new(tokio::spawn(run)))
            });
            if !is_sent_alike(&definition.borrow(), sink) {
                definition.send_replace(sink.clone());
            }
        }
    }
}

async fn run(
    gateway: Gateway,
    secrets: Option<PathBuf>,
    name: String,
    number: u32,
    definitions: watch::Receiver<Sink>,
) {
    let context = Context::new(&gateway, &secrets);
    let problem =
        |message: &str| format!("{}is waiting: it has met a bug of Freshet: {message}", problem_prefix(&name));
    panics::restarting(
        || runner::run(Context::new(&gateway, &secrets), name.clone(), number, definitions.clone()),
        || gateway.sinks.reports.lock().unwrap().get(&number).copied().unwrap_or_default().sent,
        |panic| context.report(Vec::from_iter(panic.map(problem))),
    )
    .await
}

/// Whether two definitions of one run differ at most in the ids of their views, which concern only the workers.
fn is_sent_alike(old: &Sink, new: &Sink) -> bool {
    (&old.settings, old.is_paused) == (&new.settings, new.is_paused)
}

fn problems_of_halted(sinks: &Sinks) -> Vec<String> {
    let problem = |(name, sink): (&String, &Sink)| {
        let remedy = match sink.settings.is_keyed() {
            true => "RESUME rewrites its destination",
            false => "RESUME FROM NOW sends the changes that are yet to come",
        };
        Some(format!("{}sends nothing: {}. ALTER SINK .. {remedy}", problem_prefix(name), sink.run.err()?.reason()))
    };
    sinks.by_name.iter().filter_map(problem).collect()
}
