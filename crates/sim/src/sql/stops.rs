//! Stops and resumes views over a short retention, while batches come. They must always cover all batches.

use freshet_plan::{Catalog, Relation};
use freshet_protocol::kept::Kept;
use freshet_sharing::Resumable;

use super::{Client, TABLES, VIEWS};
use crate::world::{Dice, World};

/// Returns how many views it has resumed, once the storm is over, every view is right, and nothing is kept any more.
pub async fn stop_and_resume(world: &World, dice: Dice) -> usize {
    let mut client = Client::new(world, dice);
    let (pool, settings) = client.dice.pick(&Vec::from_iter(&world.scenario.pools)).clone();
    client.define(&format!("{TABLES} WITH (retention = '2 seconds')")).await;
    for view in &VIEWS {
        client
            .define(&format!("CREATE MATERIALIZED VIEW {} WITH (pool = '{pool}') AS {}", view.name, view.query))
            .await;
    }
    client.change_catalog(|catalog| _ = catalog.pools.settings.insert(pool.pool().into(), settings)).await;
    client.expects_stops = true;
    let mut resumed = 0;
    while world.is_stormy() {
        client.write().await;
        client.pause().await;
        let view = &VIEWS[client.dice.within(0..VIEWS.len())];
        match (client.dice.within(0..40), client.catalog.find(view.name)) {
            (0..3, Some(Relation::View(id))) => world.recorder.history().doomed = Some((pool.clone(), id)),
            (3..5, _) => resumed += client.resume().await,
            (5..12, _) => _ = client.check(view).await,
            _ => {}
        }
    }
    while resumed == 0 {
        let view = &VIEWS[client.dice.within(0..VIEWS.len())];
        client.have_stopped(view).await;
        resumed += client.resume().await;
        client.pause().await;
    }
    world.recorder.history().doomed = None;
    for view in &VIEWS {
        while !client.check(view).await {
            resumed += client.resume().await;
            client.pause().await;
        }
    }
    while world.status().is_none_or(|status| !status.kept.is_empty()) {
        resumed += client.resume().await;
        client.pause().await;
    }
    resumed
}

impl Client<'_> {
    /// Resumes the stopped views in one request, as a gateway does, and says how many they were.
    pub(super) async fn resume(&mut self) -> usize {
        let Some(status) = self.world.status() else { return 0 };
        let Some(kept) = self.read_kept(status.kept.iter()).await else { return 0 };
        let stops = self.stops();
        let names = stops.views.keys().map(|view| &self.catalog.views[view].name);
        let sql: String = names.map(|name| format!("ALTER MATERIALIZED VIEW {name} RESUME;")).collect();
        if !sql.is_empty() {
            tracing::info!(sql, "RESUME");
            let statements = freshet_sql::parse(&sql).expect("it parses");
            let resume = |it: &mut Catalog| _ = freshet_sql::define_request(it, &statements, &stops).expect("it binds");
            self.change_catalog_beside(resume, &stops, &kept).await;
        }
        stops.views.len()
    }

    pub(super) async fn read_kept(&mut self, kept: impl Iterator<Item = &Kept>) -> Option<Vec<Resumable>> {
        let mut all = Vec::new();
        for kept in kept.cloned() {
            let mut catalog = None;
            if let Some(state) = &kept.state {
                catalog = Some(self.read_catalog(state.catalog).await?.into_team(&state.team));
            }
            all.push(Resumable { kept, catalog });
        }
        Some(all)
    }
}
