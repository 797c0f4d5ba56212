//! The differential fuzzer of standing queries.
//!
//! A seed gives a [`Scenario`]: tables, writes, views that come and go, and faults. It is played on an in-process
//! cluster and on PostgreSQL, and every view must have PostgreSQL's types, rows and failures at every epoch.

mod generate;
mod lifetimes;
mod marks;
mod oracle;
mod parts;
mod play;
mod scenario;
mod shrink;

pub(crate) use self::generate::event_time::expand;
pub(crate) use self::scenario::literals;
use self::scenario::{Scenario, Step};
use crate::campaign::{Campaign, Report, Tally};
use crate::postgres::Server;

/// The DDL of a scenario's tables, and that of each of its views.
pub(crate) fn statements(seed: u64) -> (String, Vec<String>) {
    let Scenario { tables, steps, .. } = generate::scenario(seed);
    let views = steps.iter().flat_map(|step| if let Step::Create(views) = step { &views[..] } else { &[] });
    (tables.iter().map(|table| format!("{table};")).collect(), views.map(ToString::to_string).collect())
}

/// Plays scenarios with queries of every kind.
pub fn run(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::scenario)
}

/// Plays scenarios whose views have the shapes that the planner has rules for.
pub fn run_idioms(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::idioms)
}

/// Plays scenarios for the rewrites that depend on what kind of table a query reads.
pub fn run_rules(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::rules::scenario)
}

/// Plays scenarios with many views that share their joins, as dashboards do.
pub fn run_dashboards(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::dashboards::scenario)
}

/// Plays scenarios of `run` and `run_dashboards`, in which tables are also truncated and dropped.
pub fn run_truncations(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::truncations::scenario)
}

/// Plays scenarios of the other kinds, in which views over a retention are also stopped and resumed.
pub fn run_stops(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::stops::scenario)
}

/// Plays scenarios of the other kinds, with views that are created a few at a time while their tables' rows expire.
pub fn run_retentions(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::retentions::scenario)
}

/// Plays scenarios of the other kinds, with infinite times in their rows and with views in several time zones.
pub fn run_times(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::times::scenario)
}

/// Plays scenarios with as-of joins, histories, closed windows and expiring rows.
pub fn run_event_time(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::event_time::scenario)
}

/// Plays scenarios with spatial joins. The server must have PostGIS.
pub fn run_geofences(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::geofences::scenario)
}

/// Plays scenarios with watermarks, in zones whose clocks change.
pub fn run_clock_changes(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::event_time::with_clock_changes)
}

/// Plays scenarios with thousands of rows and groups, on clusters of up to 64 members.
pub fn run_large(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_scenarios(campaign, server, generate::large::scenario)
}

fn run_scenarios(campaign: &Campaign, server: &Server, generate: fn(u64) -> Scenario) -> anyhow::Result<Report> {
    campaign.run(|| {
        let mut session = server.connect()?;
        // The driver looks these types up by a prepared statement, which the oracle discards.
        let _ = session.types("SELECT NULL::geometry, NULL::geography");
        Ok(move |seed, tally: &mut Tally| {
            let scenario = generate(seed);
            let Some(finding) = play::play(&scenario, &mut session, tally)? else { return Ok(None) };
            let replay = |scenario: &Scenario| play::play(scenario, &mut session, &mut Tally::default()).ok()?;
            let (scenario, finding) = shrink::shrink(scenario, finding, replay);
            Ok(Some(format!("{scenario}{finding}")))
        })
    })
}
