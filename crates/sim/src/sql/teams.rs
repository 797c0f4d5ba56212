//! Splits and merges teams over and over, while batches come to tables with a short retention.
//!
//! With an even number of gateways a subscriber follows the views of all teams. Otherwise views are stopped and resumed.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use freshet_plan::{Relation, Stops};
use freshet_protocol::Timestamp;
use freshet_sharing::Organizer;
use futures::future::{OptionFuture, join};
use tokio::time::Instant;

use super::{Client, PATIENCE, Rows, TABLES, Tables, VIEWS, View, changes, subscriber};
use crate::world::{Dice, World};

pub(super) const RETENTION: &str = "WITH (retention = '2 seconds')";

pub(super) const CALL_VIEWS: [View; 2] = [
    View {
        name: "fees",
        query: "SELECT zone, min(fee) FROM calls JOIN ports ON id = port GROUP BY zone",
        answer: |tables| tables.fees().into_iter().map(|(zone, fee)| vec![zone, fee]).collect(),
    },
    View {
        name: "dear_calls",
        query: "SELECT port, fee FROM calls WHERE fee > 900",
        answer: |tables| tables.calls.iter().filter(|[_, fee]| *fee > 900).map(Vec::from).collect(),
    },
];

/// It is made and dropped now and then. Its team must copy a view over a retention from another.
pub(super) const ACROSS_TEAMS: View = View {
    name: "across",
    query: "SELECT zone, count, min FROM by_zone JOIN fees USING (zone)",
    answer: Tables::across_teams,
};

impl Tables {
    fn fees(&self) -> BTreeMap<i64, i64> {
        let mut least = BTreeMap::<i64, i64>::new();
        for (zone, fee) in self.calls.iter().filter_map(|[port, fee]| Some((*self.zones.get(port)?, *fee))) {
            least.entry(zone).and_modify(|least| *least = fee.min(*least)).or_insert(fee);
        }
        least
    }

    fn across_teams(&self) -> Rows {
        let fees = self.fees();
        self.by_zone().iter().filter_map(|row| Some(vec![row[0], row[1], *fees.get(&row[0])?])).collect()
    }
}

/// What a run with teams has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Regrouped {
    pub splits: usize,
    pub merges: usize,
    pub resumed: usize,
}

/// Returns once the storm is over, and every view is right.
pub async fn split_and_merge(world: &World, mut dice: Dice) -> Regrouped {
    let (mut client, views) = (Client::new(world, dice.fork()), Vec::from_iter(VIEWS.iter().chain(&CALL_VIEWS)));
    client.define(&format!("{TABLES} {RETENTION}; CREATE TABLE calls (port BIGINT, fee BIGINT) {RETENTION}")).await;
    client.define("CREATE TABLE unused (id BIGINT PRIMARY KEY)").await;
    let pools = client.draw_pools();
    let create =
        |view: &View| format!("CREATE MATERIALIZED VIEW {} WITH (pool = '{pools}') AS {};", view.name, view.query);
    client.define(&views.iter().map(|view| create(view)).collect::<String>()).await;
    let has_stops = !world.scenario.gateways.is_multiple_of(2) && !pools.contains(',');
    client.expects_stops = has_stops;
    let (mut done, last) = (Regrouped::default(), Cell::new(None));
    let regroup = async {
        while world.is_stormy() {
            client.write().await;
            let view = client.dice.pick(&views);
            match client.dice.within(0..20) {
                0..3 => done.splits += usize::from(client.regroup(1).await),
                3..5 => done.merges += usize::from(client.regroup(1000).await),
                5..7 if client.stops().views.is_empty() => {
                    client.define("DROP MATERIALIZED VIEW IF EXISTS across").await;
                    client.define(&create(&ACROSS_TEAMS)).await;
                    client.check(&ACROSS_TEAMS).await;
                    // A view that only one of its teams has stopped would take `RESUME CASCADE`.
                    if has_stops {
                        client.define("DROP MATERIALIZED VIEW across").await;
                    }
                }
                7 if has_stops => client.have_stopped(view).await,
                8 if has_stops => done.resumed += client.resume().await,
                9..14 => _ = client.check(view).await,
                14 if client.catalog.find(ACROSS_TEAMS.name).is_some() => _ = client.check(&ACROSS_TEAMS).await,
                _ => {}
            }
        }
        while done.merges == 0 {
            client.write().await;
            if client.catalog.pools.teams.by_id.is_empty() {
                // A stopped view is not split off.
                done.resumed += client.resume().await;
                done.splits += usize::from(client.regroup(1).await);
            } else {
                done.merges += usize::from(client.regroup(1000).await);
            }
        }
        for view in &views {
            while !client.check(view).await {
                done.resumed += client.resume().await;
                client.pause().await;
            }
        }
        last.set(Some(client.acknowledged));
    };
    let following = OptionFuture::from((!has_stops).then(|| subscriber::follow(world, dice, &views, &last)));
    if let ((), Some(showings)) = join(regroup, following).await {
        changes::judge(&views, &showings, &client.timeline, &[]);
    }
    done
}

impl Client<'_> {
    /// Does what a gateway would do after a long wait, if teams began at so many workers. Says whether that was anything.
    pub(super) async fn regroup(&mut self, from_workers: usize) -> bool {
        let (Some(status), mut organizer) = (self.world.status(), Organizer::new(from_workers)) else { return false };
        let mut status = std::sync::Arc::unwrap_or_clone(status);
        if !self.catalog.pools.teams.by_id.is_empty() {
            // The teams then let go of the keyed tables that they do not use.
            status.table_rows.iter_mut().for_each(|(_, rows)| *rows += 1 << 20);
        }
        let mut times = [0, 3600].map(|seconds| Timestamp(0) + Duration::from_secs(seconds)).into_iter();
        let Some(regrouping) = times.find_map(|now| organizer.review(now, &self.catalog, &status)) else {
            return false;
        };
        tracing::info!("REGROUP: {regrouping}");
        self.change_catalog_beside(|catalog| assert!(regrouping.apply(catalog)), &self.stops(), &[]).await;
        self.until_handed_over().await;
        self.end_moves().await;
        true
    }

    pub(super) async fn have_stopped(&mut self, view: &View) {
        let Some(Relation::View(id)) = self.catalog.find(view.name) else { panic!("there is no view {}", view.name) };
        let team = self.catalog.serving_replicas(id).remove(0).team;
        // The worker that hangs may be no member, or its report may be lost.
        let mut next_attempt = Instant::now();
        while !self.stops().views.contains_key(&id) {
            if Instant::now() >= next_attempt {
                self.world.recorder.history().doomed = Some((team.clone(), id));
                next_attempt = Instant::now() + PATIENCE;
            }
            self.write().await;
        }
        self.world.recorder.history().doomed = None;
    }

    /// What is stopped, by the last status.
    pub(super) fn stops(&self) -> Stops {
        let mut stops = Stops::default();
        for team in &self.world.status().unwrap_or_default().teams {
            for (view, failure) in self.catalog.stopped_in(team) {
                stops.views.entry(view).or_default().insert(team.name.pool().into(), failure);
            }
        }
        stops
    }
}
