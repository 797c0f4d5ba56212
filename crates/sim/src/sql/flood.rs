//! Offers a forked view far more rows than it can compute, for many times its pool's `max_lag`. It must not be stopped.

use std::time::Duration;

use freshet_protocol::status::Status;
use freshet_sharing::{adopt_forks, unadopted_forks};
use tokio::time::Instant;

use super::{Client, TABLES, VIEWS, View};
use crate::world::{Dice, World};

const MAX_LAG: Duration = Duration::from_secs(6);
const FLOOD: Duration = Duration::from_secs(60);
/// The simulator has no watchdog to see it advance within a part of an epoch, so it is one that needs no further rounds.
const FLOODED: View = View {
    name: "flooded",
    query: "SELECT count(*) FROM moves",
    answer: |tables| vec![vec![tables.moves.len() as i64]],
};

/// Returns once the flood is over and every view is right.
pub async fn flood_a_fork(world: &World, dice: Dice) {
    let mut client = Client::new(world, dice);
    client.define(TABLES).await;
    let views = [&FLOODED, &VIEWS[3]];
    for view in views {
        client.define(&format!("CREATE MATERIALIZED VIEW {} AS {}", view.name, view.query)).await;
    }
    world.recorder.history().fork_job_cost = client.dice.millis(10..=20);
    client.batch_rows = 500;
    let lag = |status: &Status| {
        let mut forks = status.teams.iter().filter(|team| team.name.is_fork() && team.workers > 0);
        forks.next().map(|fork| Duration::from_millis(fork.lag_ms))
    };
    while let status = world.status().unwrap_or_default()
        && lag(&status).is_none()
    {
        client.follow_catalog().await;
        if unadopted_forks(&client.catalog, &status).is_empty() {
            client.find_costly(&FLOODED);
        } else {
            client.try_change(&status, |catalog| adopt_forks(catalog, &status)).await;
        }
        client.write().await;
    }
    client.follow_catalog().await;
    client.define(&format!("ALTER POOL default SET (max_lag = '{} seconds')", MAX_LAG.as_secs())).await;

    let began = Instant::now();
    while began.elapsed() < FLOOD {
        client.write().await;
        let status = world.status().expect("there is no fault");
        assert!(status.teams.iter().all(|team| team.view_stops.is_empty()), "a flood has stopped a view");
    }
    let lag = lag(&world.status().expect("there is no fault")).expect("nobody has merged the fork");
    assert!(lag < FLOOD / 2, "the fork has fallen {lag:?} behind");
    tracing::info!(?lag, batches = client.batches, "FLOODED");
    for view in views {
        while !client.check(view).await {
            client.pause().await;
        }
    }
}
