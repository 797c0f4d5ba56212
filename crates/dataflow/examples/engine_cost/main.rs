//! What the engine alone costs on a workload: several members in one thread, with no network and no store.
//!
//! `cargo run --release -p freshet-dataflow --example engine_cost -- --help`

mod causes;
mod events;
mod trace;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use freshet_dataflow::Dataflow;
use freshet_plan::{Catalog, NodeId, Task, TeamCatalog};
use freshet_protocol::engine::{Engine, Layout, Next};
use freshet_protocol::results::{OperatorProfile, Question, Reply};
use freshet_protocol::step::Step;
use freshet_protocol::trace::Hotspot;
use freshet_protocol::work::{BuildStep, Input, Operation, Slice, Work};
use freshet_protocol::*;
use freshet_rows::{Changes, encode_slice, key_hash};
use freshet_tidewater::{Fleet, Mix, time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::causes::Causes;
use crate::events::{Events, TableFiles};
use crate::trace::Trace;

#[global_allocator]
static ALLOCATOR: freshet_allocator::Allocator = freshet_allocator::Allocator;

#[derive(Parser)]
struct Flags {
    /// `standard`, `core`, `bi`, or a number of family views.
    #[arg(long, default_value = "standard", value_parser = mix)]
    mix: Mix,
    /// SQL for views to run over the mix's tables, in place of its own.
    #[arg(long)]
    views: Option<String>,
    /// A folder as `freshet bench --workload` takes it, to run in place of Tidewater. `--views` replaces its views.
    #[arg(long)]
    workload: Option<PathBuf>,
    /// The events in a second of `now()`. A folder whose events follow the wall clock needs the rate that it was made for.
    #[arg(long, requires = "workload")]
    rate: Option<u64>,
    /// Run each timed epoch as one epoch for each cause of work, and print what each costs. That changes the digests.
    #[arg(long)]
    causes: bool,
    /// Write a line for each operator to this file: its CPU time, rows and state, and a view that reads it.
    #[arg(long)]
    profile: Option<PathBuf>,
    /// Write a line for each epoch, member and operator to this file, with the time that it took. It shows what is uneven.
    #[arg(long)]
    trace: Option<PathBuf>,
    /// Write a digest of each view's changes to this file. Two plans of one view must give the same.
    #[arg(long)]
    digests: Option<PathBuf>,
    /// Print the plan of this view.
    #[arg(long)]
    explain: Vec<String>,
    #[arg(long, default_value_t = 4)]
    members: usize,
    /// Those of each member. With several, the report also has the time on the clock.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The size of the pool that the views are planned for, if the members are only one of its teams.
    #[arg(long)]
    pool_workers: Option<usize>,
    #[arg(long, default_value_t = 50)]
    epochs: u64,
    /// Epochs of events that come before those, and are not timed.
    #[arg(long, default_value_t = 0)]
    warm_epochs: u64,
    /// The events in each of those, if they are not as many as in the others.
    #[arg(long)]
    warm_epoch_events: Option<u64>,
    #[arg(long, default_value_t = 400_000)]
    epoch_events: u64,
    #[arg(long, default_value_t = 8192)]
    slice_rows: usize,
    #[arg(long, default_value_t = 10)]
    checkpoint_epochs: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The share of events that go to one key.
    #[arg(long, default_value_t = 0.0)]
    hot_share: f64,
    /// After the run, give this keyed table's first row the values of its last one, and say what that costs.
    #[arg(long)]
    edit: Vec<String>,
}

fn mix(name: &str) -> Result<Mix, std::num::ParseIntError> {
    Ok(match name {
        "standard" => Mix::Standard,
        "core" => Mix::Core,
        "bi" => Mix::Bi,
        families => Mix::Families(families.parse()?),
    })
}

/// The time spent on one kind of work.
#[derive(Clone, Default)]
struct Cost {
    members: Vec<Duration>,
    /// The same in the current epoch.
    lately: Vec<Duration>,
    /// The sum over the epochs of the busiest member's time, for which all others wait.
    busiest: Duration,
    bytes: usize,
    /// The time on the clock, of all members.
    elapsed: Duration,
    /// The operator that took the most time on the member that was the busiest so far in the current epoch.
    hotspot: Option<Hotspot>,
    /// The sum of those over the epochs, in microseconds, by operator and view.
    hotspots: BTreeMap<String, u32>,
}

impl Cost {
    fn time<T>(&mut self, member: usize, task: impl FnOnce() -> T) -> T {
        let (start, began) = (cpu_time(), Instant::now());
        let result = task();
        self.elapsed += began.elapsed();
        self.lately.resize(self.lately.len().max(member + 1), Duration::ZERO);
        self.lately[member] += cpu_time() - start;
        result
    }

    fn note_hotspot(&mut self, member: usize, hotspot: Option<Hotspot>) {
        if self.lately.iter().all(|time| *time <= self.lately[member]) {
            self.hotspot = hotspot;
        }
    }

    fn close_epoch(&mut self) {
        if let Some(Hotspot { operator, view, micros, .. }) = self.hotspot.take() {
            *self.hotspots.entry(format!("{operator} ({})", view.unwrap_or_default())).or_default() += micros;
        }
        self.busiest += self.lately.iter().max().copied().unwrap_or_default();
        self.members.resize(self.members.len().max(self.lately.len()), Duration::ZERO);
        self.members.iter_mut().zip(self.lately.drain(..)).for_each(|(sum, time)| *sum += time);
    }

    fn plus(mut self, other: &Self) -> Self {
        self.members.resize(self.members.len().max(other.members.len()), Duration::ZERO);
        self.members.iter_mut().zip(&other.members).for_each(|(sum, time)| *sum += *time);
        let (busiest, elapsed) = (self.busiest + other.busiest, self.elapsed + other.elapsed);
        Self { busiest, elapsed, bytes: self.bytes + other.bytes, ..self }
    }

    fn seconds(&self) -> f64 {
        self.members.iter().sum::<Duration>().as_secs_f64()
    }
}

fn cpu_time() -> Duration {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it only writes to `now`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut now) };
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

struct Bench {
    flags: Flags,
    catalog: TeamCatalog,
    engines: Vec<Dataflow>,
    stages: Vec<Cost>,
    answers: Cost,
    saves: Cost,
    events: Events,
    trace: Option<Trace>,
    causes: Causes,
    /// Each operator's figures when the timed epochs began.
    untimed: BTreeMap<NodeId, OperatorProfile>,
    /// The time of the first event, if the events follow the wall clock.
    starts_at: Option<Timestamp>,
    /// The engines' last epoch with its time, and their last checkpoint.
    last: (Epoch, Timestamp),
    saved: Epoch,
    /// Of all changes of each view, whatever their order within an epoch. Equal runs have equal digests.
    digests: BTreeMap<ViewId, u64>,
}

impl Bench {
    fn new(flags: Flags) -> Self {
        let mut catalog = TeamCatalog::unplanned(Catalog { version: CatalogVersion(1), ..Catalog::default() });
        let read = |folder: &PathBuf, name| std::fs::read_to_string(folder.join(name));
        let script = match (&flags.workload, &flags.views) {
            (Some(folder), Some(views)) => read(folder, "schema.sql").unwrap() + views,
            (Some(folder), None) => read(folder, "schema.sql").unwrap() + &read(folder, "views.sql").unwrap(),
            (None, Some(views)) => flags.mix.create_tables() + views,
            (None, None) => flags.mix.script(),
        };
        freshet_sql::define(&mut catalog, &freshet_sql::parse(&script).unwrap()).unwrap();
        catalog.pools.teams.pool_workers.insert(DEFAULT_POOL.into(), flags.pool_workers.unwrap_or(flags.members));
        freshet_sharing::update(&TeamCatalog::default(), &mut catalog, false, &[]);
        let (members, encoded) = (flags.members, Bytes::from(catalog.clone().into_cluster().encode()));
        // Equal shares in no pattern, as in a cluster.
        let mut owners: Vec<_> = (0..VNODES).map(|vnode| Rank((vnode % members) as u16)).collect();
        owners.shuffle(&mut SmallRng::seed_from_u64(flags.seed));
        let owners = Owners::from(owners);
        let engine = |me| {
            let (mut engine, (checkpoint, stopped, built)) =
                (Dataflow::new(flags.threads, u64::MAX), Default::default());
            engine.restart(
                Layout {
                    me: Rank(me),
                    members,
                    owners: owners.clone(),
                    checkpoint,
                    stopped_since: Default::default(),
                    stopped,
                    stopped_tables: Vec::new(),
                    is_frugal: false,
                    forked_for: Vec::new(),
                    built,
                },
                &[],
            );
            engine.set_catalog(encoded.clone()).unwrap();
            engine
        };
        let (engines, (stages, answers, saves, digests)) =
            ((0..members as u16).map(engine).collect(), Default::default());
        let events = match &flags.workload {
            Some(folder) => Events::Files {
                events: catalog.tables.values().map(|table| TableFiles::open(folder, table)).collect(),
                initial: folder.join("initial"),
            },
            None => {
                Events::Tidewater(flags.mix, Fleet { hot_share: flags.hot_share, ..Fleet::new(flags.seed, 2_000_000) })
            }
        };
        let trace = flags.trace.as_deref().map(Trace::create);
        let settings = flags.workload.as_ref().and_then(|folder| read(folder, "workload.json").ok());
        let settings: serde_json::Value = settings.map(|text| serde_json::from_str(&text).unwrap()).unwrap_or_default();
        let starts_at = settings["starts_at_ms"].as_i64().map(|millis| Timestamp(1000 * millis));
        assert!(
            starts_at.is_none() || flags.rate.is_some(),
            "these events follow the wall clock, so give their --rate"
        );
        let (causes, untimed, last, saved) = Default::default();
        Self {
            flags,
            catalog,
            engines,
            stages,
            answers,
            saves,
            events,
            trace,
            causes,
            untimed,
            starts_at,
            last,
            saved,
            digests,
        }
    }

    /// The first epoch builds the views, the second fills the dimensions, and the rest have the events.
    /// With a table to `edit`, the epoch has only that edit.
    fn seal(&mut self, epoch: u64, edit: Option<&str>) -> (Work, Vec<Bytes>) {
        let Flags { warm_epochs, warm_epoch_events, epoch_events, .. } = self.flags;
        let [first, end] = [epoch.saturating_sub(3), epoch.saturating_sub(2)].map(|epochs| {
            let warm = epochs.min(warm_epochs);
            warm * warm_epoch_events.unwrap_or(epoch_events) + (epochs - warm) * epoch_events
        });
        // The clock follows the events' time, so that windows over `now()` slide as they would in a paced run.
        let clock = |events: u64| match self.starts_at.zip(self.flags.rate) {
            Some((start, rate)) => start.0 + (events * 1_000_000 / rate) as i64,
            None => time::START + events as i64 * (time::MINUTE / 2_000_000),
        };
        let now = clock(if self.starts_at.is_some() { end } else { first });
        let (mut work, mut slices) = (Work::default(), Vec::new());
        (work.epoch, work.time) = (Epoch(epoch), Timestamp(now + epoch as i64));
        match epoch {
            1 => {
                work.build = Some(BuildStep {
                    restores: None,
                    version: self.catalog.version,
                    inputs: vec![],
                    vnodes: 0..4096,
                    scanned_rows: 0,
                    last: true,
                })
            }
            _ => work.built = self.catalog.version,
        }
        for (index, (&table, definition)) in self.catalog.tables.iter().enumerate() {
            let watermark = definition.watermark.map(|watermark| match self.starts_at {
                Some(_) => Timestamp(clock(first) - watermark.delay.as_micros() as i64),
                None => Timestamp(now - 16 * time::MINUTE),
            });
            work.watermarks.extend(watermark.map(|watermark| (table, watermark)));
            let columns = match epoch {
                1 => None,
                2 => self.events.initial_rows(definition),
                _ if edit == Some(&definition.name) => self.events.edit(definition),
                _ if edit.is_some() => None,
                _ => self.events.rows(index, definition, first, end),
            };
            let Some(columns) = columns else { continue };
            for start in (0..columns[0].len()).step_by(self.flags.slice_rows) {
                let rows = self.flags.slice_rows.min(columns[0].len() - start);
                let columns: Vec<_> = columns.iter().map(|column| column.slice(start, rows)).collect();
                let extent =
                    Extent { object: ObjectKey { kind: Kind::Segment, born: work.epoch, nonce: 0 }, offset: 0, len: 0 };
                let slice = Slice::new(extent, rows as u32, 0);
                work.inputs.push(Input {
                    replayed: None,
                    table,
                    operation: Operation::Insert,
                    slice,
                    position: start as u64,
                    watermark,
                });
                slices.push(encode_slice(&columns).into());
            }
        }
        work.quiet = slices.is_empty();
        (work, slices)
    }

    /// Runs one epoch, and returns the CPU-seconds that the engines took.
    fn step(&mut self, epoch: u64, edit: Option<&str>) -> f64 {
        let seconds =
            |this: &Self| this.stages.iter().chain([&this.answers, &this.saves]).map(Cost::seconds).sum::<f64>();
        let ((work, slices), before) = (self.seal(epoch, edit), seconds(self));
        if self.flags.causes && epoch > self.flags.warm_epochs + 2 {
            self.run_by_causes(&work, &slices);
        } else {
            self.run(work.clone(), &slices);
        }
        if epoch.is_multiple_of(self.flags.checkpoint_epochs) {
            self.save();
        }
        if let Some(trace) = &mut self.trace {
            trace.record(work.epoch, &mut self.engines);
        }
        seconds(self) - before
    }

    fn run_by_causes(&mut self, work: &Work, slices: &[Bytes]) {
        let cause = |input: &Input| causes::of(&self.catalog.tables[&input.table]).to_owned();
        let of_input = Vec::from_iter(work.inputs.iter().map(cause));
        let mut in_order = [vec![causes::TIME.to_owned()], of_input.clone()].concat();
        in_order.sort_by_key(|cause| cause == causes::FACTS);
        in_order.dedup();
        self.note(None);
        for cause in &in_order {
            let own = work.inputs.iter().zip(slices).zip(&of_input).filter(|(_, other)| *other == cause);
            let (inputs, slices): (Vec<_>, Vec<_>) = own.map(|((input, slice), _)| (*input, slice.clone())).unzip();
            self.run(Work { inputs, quiet: slices.is_empty(), ..work.clone() }, &slices);
            self.note(Some(cause));
        }
    }

    fn note(&mut self, cause: Option<&str>) {
        let profiles = self.profiles();
        self.causes.note(cause, &profiles, &self.catalog.graph);
    }

    /// Runs the work as the engines' next epoch.
    fn run(&mut self, work: Work, slices: &[Bytes]) {
        self.last = (Epoch(self.last.0.0 + 1), work.time.max(Timestamp(self.last.1.0 + 1)));
        self.compute(&Work { epoch: self.last.0, time: self.last.1, ..work }, slices);
        self.finish(self.last.0);
    }

    fn save(&mut self) {
        let (before, epoch) = (std::mem::replace(&mut self.saved, self.last.0), self.last.0);
        for (me, engine) in self.engines.iter_mut().enumerate() {
            let sections = self.saves.time(me, || engine.save(before.into(), epoch.into(), &[]));
            self.saves.bytes += sections.iter().map(|(_, section)| section.len()).sum::<usize>();
            self.saves.time(me, || engine.forget(epoch.into()));
        }
        self.saves.close_epoch();
    }

    fn compute(&mut self, work: &Work, slices: &[Bytes]) {
        let members = self.engines.len();
        let mut inboxes = vec![Vec::new(); members];
        for stage in 0.. {
            self.stages.resize(self.stages.len().max(stage + 1), Cost::default());
            let (cost, mut done) = (&mut self.stages[stage], false);
            let received = std::mem::replace(&mut inboxes, vec![Vec::new(); members]);
            for (me, (engine, payloads)) in self.engines.iter_mut().zip(received).enumerate() {
                let step = if stage == 0 {
                    let mine = work.inputs.iter().copied().zip(slices.iter().cloned());
                    let (inputs, slices) = mine.skip((me + work.epoch.0 as usize) % members).step_by(members).unzip();
                    let work = Work { inputs, table_rows: work.rows_by_table(), ..work.clone() };
                    cost.time(me, || engine.begin(&work, Step::first_of(work.epoch), slices))
                } else {
                    cost.time(me, || engine.resume(work.epoch, Stage(stage as u16), payloads))
                };
                cost.note_hotspot(me, engine.take_hotspot());
                match step.unwrap() {
                    Next::Send(payloads, _) => {
                        cost.bytes += payloads.iter().map(Bytes::len).sum::<usize>();
                        let sent = inboxes.iter_mut().zip(payloads).filter(|(_, payload)| !payload.is_empty());
                        sent.for_each(|(inbox, payload)| inbox.push(payload));
                    }
                    Next::Done { .. } => done = true,
                }
            }
            if done {
                return;
            }
        }
    }

    fn finish(&mut self, epoch: Epoch) {
        let views = self.catalog.views.iter().filter(|(_, view)| view.materialized.is_some()).map(|(id, _)| *id);
        let question =
            Question::Changes { views: views.collect(), after: Epoch(epoch.0 - 1), upto: epoch, bytes_max: u64::MAX };
        for (me, engine) in self.engines.iter_mut().enumerate() {
            let Reply::Changes { changes, failures, .. } = self.answers.time(me, || engine.answer(&question)) else {
                panic!()
            };
            assert_eq!(failures, []);
            for change in changes {
                self.answers.bytes += change.rows.len();
                let hashes = Changes::read(&change.rows).map(|(row, count)| key_hash(row).wrapping_mul(count as u64));
                let digest = self.digests.entry(change.view).or_default();
                *digest = hashes.fold(*digest, |sum, hash| sum.wrapping_add(hash.wrapping_mul(epoch.0)));
            }
            self.answers.time(me, || engine.meter());
        }
        self.stages.iter_mut().chain([&mut self.answers]).for_each(Cost::close_epoch);
    }

    fn report(&mut self) {
        let (epochs, events) = (self.flags.epochs, self.flags.epochs * self.flags.epoch_events);
        let stages = self.stages.iter().enumerate().map(|(stage, cost)| (format!("stage {stage}"), cost));
        let costs: Vec<_> = stages.chain([("answers".into(), &self.answers), ("saves".into(), &self.saves)]).collect();
        let all = costs.iter().fold(Cost::default(), |all, (_, cost)| all.plus(cost));
        println!("            CPU s  us a member and epoch  busiest/mean  in an epoch   MB out  waited for");
        for (name, cost) in costs.iter().chain([&("all".into(), &all)]) {
            let (total, members) = (cost.seconds(), self.flags.members as f64);
            let [busiest, in_an_epoch] = [cost.members.iter().max().copied().unwrap_or_default(), cost.busiest]
                .map(|time| time.as_secs_f64() * members / total);
            let (each, megabytes) = (total * 1e6 / members / epochs as f64, cost.bytes as f64 / 1e6);
            print!("{name:9} {total:7.3} {each:22.0} {busiest:13.2} {in_an_epoch:12.2} {megabytes:8.1}");
            if self.flags.threads > 1 {
                print!("  ({:.3} s on the clock)", cost.elapsed.as_secs_f64());
            }
            let mut hotspots = Vec::from_iter(&cost.hotspots);
            hotspots.sort_by_key(|(_, micros)| std::cmp::Reverse(**micros));
            for (operator, micros) in hotspots.into_iter().take(3) {
                print!("  {} ms in {operator}", u64::from(*micros) / 1000 / epochs);
            }
            println!();
        }
        println!("with a core for each member, an epoch computes for {:.0?}", all.busiest / epochs as u32);
        let memory = self.engines.iter_mut().map(|engine| engine.meter().bytes).sum::<u64>() as f64 / 1e6;
        let rate = events as f64 / all.seconds();
        let digest = self.digests.values().fold(0u64, |sum, digest| sum.wrapping_add(*digest));
        println!("{events} events, {rate:.0} a CPU-second, {memory:.0} MB of state, digest {digest:016x}");
        if let Some(file) = &self.flags.digests {
            let line = |(view, digest)| format!("{} {digest:016x}\n", self.catalog.views[view].name);
            std::fs::write(file, self.digests.iter().map(line).collect::<String>()).unwrap();
        }
        if self.flags.causes {
            self.causes.print(events);
        }
        let mut profiles = self.profiles();
        for (node, before) in &self.untimed {
            let own = profiles.entry(*node).or_default();
            (own.cpu_micros, own.rows_in, own.rows_out) =
                (own.cpu_micros - before.cpu_micros, own.rows_in - before.rows_in, own.rows_out - before.rows_out);
        }
        if let Some(file) = &self.flags.profile {
            std::fs::write(file, self.profile_table(&profiles)).unwrap();
        }
        for (id, view) in self.catalog.views.iter().filter(|(_, view)| self.flags.explain.contains(&view.name)) {
            let plan = freshet_sharing::explain_with(&self.catalog, *id, freshet_sql::describe_operator, &profiles);
            println!("{}:\n{plan}", view.name);
        }
    }

    /// Each operator's figures, summed over the members.
    fn profiles(&mut self) -> BTreeMap<NodeId, OperatorProfile> {
        let mut sums: BTreeMap<NodeId, OperatorProfile> = BTreeMap::new();
        for engine in &mut self.engines {
            let Reply::Profile(profiles) = engine.answer(&Question::Profile { epoch: Epoch(0) }) else { panic!() };
            profiles.iter().for_each(|profile| sums.entry(NodeId(profile.node)).or_default().add(profile));
        }
        sums
    }

    /// A line of values separated by tabs for each operator.
    fn profile_table(&self, profiles: &BTreeMap<NodeId, OperatorProfile>) -> String {
        let nodes = &self.catalog.graph.nodes;
        let mut readers: BTreeMap<NodeId, Vec<&str>> = BTreeMap::new();
        for sink in nodes.values() {
            let Task::Sink(view) = sink.task else { continue };
            let (name, mut unvisited) = (&*self.catalog.views[&view].name, sink.inputs.clone());
            while let Some(stream) = unvisited.pop() {
                let views = readers.entry(stream.node).or_default();
                if views.last() != Some(&name) {
                    views.push(name);
                    unvisited.extend(&nodes[&stream.node].inputs);
                }
            }
        }
        let mut text = "node\tkind\tcpu_us\trows_in\trows_out\tstate_bytes\tviews\tfirst_view\n".to_owned();
        for (NodeId(node), OperatorProfile { cpu_micros, rows_in, rows_out, state_bytes, .. }) in profiles {
            let kind = nodes.get(&NodeId(*node)).map_or("Relation", |node| node.task.kind());
            let views = readers.get(&NodeId(*node)).map_or(&[][..], Vec::as_slice);
            let (count, first) = (views.len(), views.first().unwrap_or(&"-"));
            writeln!(text, "{node}\t{kind}\t{cpu_micros}\t{rows_in}\t{rows_out}\t{state_bytes}\t{count}\t{first}")
                .unwrap();
        }
        text
    }
}

fn main() {
    let mut bench = Bench::new(Flags::parse());
    let Flags { warm_epochs, epochs, epoch_events, .. } = bench.flags;
    let (last, mut tenths) = (warm_epochs + epochs + 2, [(0.0, 0); 10]);
    for epoch in 1..=last {
        if epoch == warm_epochs + 3 {
            (bench.stages, bench.answers, bench.saves) = Default::default();
            bench.untimed = bench.profiles();
        }
        let seconds = bench.step(epoch, None);
        if let Some(timed) = epoch.checked_sub(warm_epochs + 3) {
            let tenth = &mut tenths[(10 * timed / epochs) as usize];
            *tenth = (tenth.0 + seconds, tenth.1 + epoch_events);
        }
    }
    let tenths = tenths.map(|(seconds, events)| format!("{:.2}", seconds * 1e6 / events as f64));
    println!("us an event, by tenths: {}", tenths.join(" "));
    bench.report();
    for (table, epoch) in bench.flags.edit.clone().iter().zip(last + 1..) {
        println!("an edit of the first row of {table}: {:.2} CPU-seconds", bench.step(epoch, Some(table)));
    }
}
