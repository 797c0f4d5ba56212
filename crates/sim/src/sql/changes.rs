//! Moves views between pools, replaces them and alters their tables, while batches come and a subscriber follows them.
//!
//! The planner, the workers and delivery are the real ones. This client stands in for a gateway's part: it takes the
//! second step of a move or of a replacement once the new views are built.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use freshet_plan::Purpose;
use freshet_protocol::{Epoch, TeamId};
use futures::future::join;
use tokio::time::Instant;

use super::subscriber::{self, Showing};
use super::{Client, TABLES, Tables, VIEWS, View};
use crate::world::{Dice, World};

/// As in a gateway: how long a move waits for the old pools, and then for other gateways to hear from both.
const OLD_POOL_WAIT_MAX: Duration = Duration::from_secs(10);
const HANDOVER_GRACE: Duration = Duration::from_secs(1);

/// What a run with changes has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Changed {
    /// Changes of a view's pools.
    pub moves: usize,
    /// Replacements of views, and truncations.
    pub swaps: usize,
    /// The subscriber's messages, each of which was compared with a batch computation.
    pub messages: usize,
}

/// Returns once the storm is over, and the subscriber has seen the last batch.
pub async fn change_views(world: &World, mut dice: Dice) -> Changed {
    let mut client = Client::new(world, dice.fork());
    client.define(TABLES).await;
    for view in &VIEWS {
        let pools = client.draw_pools();
        client
            .define(&format!("CREATE MATERIALIZED VIEW {} WITH (pool = '{pools}') AS {}", view.name, view.query))
            .await;
    }
    let (mut changed, mut swaps, last) = (Changed::default(), Vec::new(), Cell::new(None));
    let change = async {
        while world.is_stormy() {
            client.write().await;
            match client.dice.within(0..20) {
                0..4 => {
                    client.move_view().await;
                    changed.moves += 1;
                }
                4 => swaps.push(client.replace_view().await),
                5 => swaps.push(client.swap_in("TRUNCATE moves", |tables| tables.moves.clear()).await),
                6 => client.define(&format!("ALTER TABLE moves ADD COLUMN note_{} TEXT", client.batches)).await,
                _ => {}
            }
        }
        if changed.moves == 0 {
            client.move_view().await;
            changed.moves += 1;
        }
        if swaps.is_empty() {
            swaps.push(client.replace_view().await);
        }
        client.check_all().await;
        last.set(Some(client.acknowledged));
    };
    let views = VIEWS.each_ref();
    let ((), showings) = join(change, subscriber::follow(world, dice, &views, &last)).await;
    judge(&views, &showings, &client.timeline, &swaps);
    Changed { swaps: swaps.len(), messages: showings.len(), ..changed }
}

/// Every message must leave the subscriber with the right rows.
pub(super) fn judge_rows(followed: &[&View], showings: &[Showing], timeline: &[(Epoch, Tables)]) {
    for Showing { epoch, views, .. } in showings {
        let tables = &tables_at(timeline, *epoch);
        for view in followed {
            let mut expected = (view.answer)(tables);
            expected.sort();
            assert!(views[view.name] == expected, "a subscriber holds wrong rows of {} at epoch {epoch}", view.name);
        }
    }
}

pub(super) fn tables_at(timeline: &[(Epoch, Tables)], epoch: Epoch) -> Tables {
    timeline.iter().rfind(|(since, _)| *since <= epoch).map(|(_, tables)| tables.clone()).unwrap_or_default()
}

/// As [`judge_rows`], and only a swap may cost the subscriber a second snapshot.
pub(super) fn judge(followed: &[&View], showings: &[Showing], timeline: &[(Epoch, Tables)], swaps: &[Epoch]) {
    judge_rows(followed, showings, timeline);
    for (before, Showing { epoch, is_snapshot, .. }) in showings.iter().zip(&showings[1..]) {
        let has_swap = swaps.iter().any(|swap| before.epoch < *swap && swap <= epoch);
        assert!(!is_snapshot || has_swap, "a subscriber at epoch {} got a needless snapshot of {epoch}", before.epoch);
    }
}

impl Client<'_> {
    /// One or more of the scenario's pools, as a view names them.
    pub(super) fn draw_pools(&mut self) -> String {
        let all = &self.world.scenario.pools;
        let chosen: usize = self.dice.within(1..1 << all.len());
        let names = all.iter().enumerate().filter(|(position, _)| chosen >> position & 1 == 1);
        names.map(|(_, (name, _))| name.pool()).collect::<Vec<_>>().join(",")
    }

    async fn move_view(&mut self) {
        let (view, pools) = (VIEWS[self.dice.within(0..VIEWS.len())].name, self.draw_pools());
        self.define(&format!("ALTER MATERIALIZED VIEW {view} SET (pool = '{pools}')")).await;
        self.until_handed_over().await;
        self.end_moves().await;
    }

    pub(super) async fn until_handed_over(&mut self) {
        let (built, leaving) = (self.acknowledged, self.pools_that(|purpose| purpose == Purpose::Leaving));
        while !self.have_computed(&self.pools_that(|purpose| purpose != Purpose::Leaving), built) {
            self.write().await;
        }
        let arrived = Instant::now();
        while !self.have_computed(&leaving, built) && arrived.elapsed() < OLD_POOL_WAIT_MAX {
            self.write().await;
        }
        let handed_over = Instant::now();
        while handed_over.elapsed() < HANDOVER_GRACE {
            self.write().await;
        }
    }

    pub(super) async fn end_moves(&mut self) {
        self.change_catalog(|catalog| {
            for replicas in catalog.pools.replicas.values_mut() {
                replicas.retain(|replica| replica.purpose != Purpose::Leaving);
            }
        })
        .await;
    }

    /// Has `by_zone` give the least weight in place of the greatest, or the other way round. `busiest` reads that view.
    pub(super) async fn replace_view(&mut self) -> Epoch {
        let query = VIEWS[0].query.replace("max", if self.tables.shows_least { "max" } else { "min" });
        let sql = format!("CREATE OR REPLACE MATERIALIZED VIEW by_zone AS {query}");
        self.swap_in(&sql, |tables| tables.shows_least = !tables.shows_least).await
    }

    /// Runs a request that replaces views, and gives the epoch of its swap. `effect` is what that does to the answers.
    pub(super) async fn swap_in(&mut self, sql: &str, effect: impl FnOnce(&mut Tables)) -> Epoch {
        self.define(sql).await;
        let built = self.acknowledged;
        while !self.have_computed(&self.pools_that(|_| true), built) {
            self.write().await;
        }
        let epoch = self.change_catalog(|catalog| freshet_sql::swap(catalog).expect("nothing was dropped")).await;
        effect(&mut self.tables);
        self.timeline.push((epoch, self.tables.clone()));
        epoch
    }

    /// The pools that have a view for such a purpose.
    fn pools_that(&self, has_purpose: impl Fn(Purpose) -> bool) -> BTreeSet<TeamId> {
        let replicas = self.catalog.views.keys().flat_map(|view| self.catalog.replicas(*view).into_owned());
        replicas.filter(|replica| has_purpose(replica.purpose)).map(|replica| replica.team).collect()
    }

    fn have_computed(&mut self, pools: &BTreeSet<TeamId>, epoch: Epoch) -> bool {
        let uplink = self.world.uplink(&mut self.dice);
        pools.iter().all(|pool| uplink.cluster().computed_epoch(pool) >= Some(epoch))
    }
}
