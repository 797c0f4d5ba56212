//! Does a gateway's part in splitting and merging teams, for runs in which others send the rows.

use std::cell::RefCell;
use std::time::Duration;

use freshet_plan::Catalog;
use freshet_sharing::{Organizer, TEAMS_FROM_WORKERS};
use tokio::time::sleep;

use super::Client;
use crate::world::{Dice, World};

/// As in a gateway.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

/// Applies the statements, and then follows the [`Organizer`] for ever. `published` always has the newest catalog.
pub async fn organize(world: &World, statements: &str, published: &RefCell<Catalog>, dice: Dice) {
    let mut client = Client { writes_meanwhile: false, ..Client::new(world, dice) };
    let mut organizer = Organizer::new(TEAMS_FROM_WORKERS);
    client.define(statements).await;
    published.replace(client.catalog.clone());
    loop {
        sleep(REVIEW_INTERVAL).await;
        let (Some(status), now) = (world.status(), world.uplinks()[0].now()) else { continue };
        let Some(regrouping) = organizer.review(now, &client.catalog, &status) else { continue };
        tracing::info!("REGROUP: {regrouping}");
        client.change_catalog(|catalog| assert!(regrouping.apply(catalog))).await;
        published.replace(client.catalog.clone());
        client.until_handed_over().await;
        client.end_moves().await;
        published.replace(client.catalog.clone());
    }
}
