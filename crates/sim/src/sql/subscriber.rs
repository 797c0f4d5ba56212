//! A subscriber of all SQL views, who is served by the real delivery code and resumes on another gateway now and then.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use freshet_client::{Message, Replica};
use freshet_delivery::{Delivery, Interest, Json};
use freshet_limits::Budget;
use freshet_protocol::{Epoch, PublicEpoch};
use freshet_uplink::Uplink;
use tokio::time::{sleep, timeout};

use super::{Rows, View};
use crate::world::{Dice, World};

/// It stays on one gateway for up to this long, which is also how it leaves one that has died.
const VISIT_MAX: Duration = Duration::from_secs(8);
pub const MESSAGES_A_SECOND: NonZeroU32 = NonZeroU32::new(10_000).expect("it is not zero");
const MEMORY_BYTES: usize = 1 << 30;

/// What the subscriber held after one message.
pub struct Showing {
    pub epoch: Epoch,
    pub is_snapshot: bool,
    /// By name, with their rows sorted.
    pub views: BTreeMap<String, Rows>,
}

impl Showing {
    /// Applies the message of this epoch.
    pub fn after(replica: &mut Replica, message: &Message, epoch: Epoch) -> Showing {
        assert!(!matches!(message, Message::End { .. }), "a subscription has ended: {message:?}");
        replica.apply(message).expect("each message follows the last");
        let views = replica.views().iter().map(|(name, view)| {
            let numbers = |row: &Vec<serde_json::Value>| row.iter().map(|value| value.as_i64()).collect();
            let mut rows: Rows = view.rows().map(numbers).collect::<Option<_>>().expect("all columns are integers");
            rows.sort();
            (name.clone(), rows)
        });
        Showing { epoch, is_snapshot: matches!(message, Message::Snapshot { .. }), views: views.collect() }
    }
}

/// Returns once `last` is set, and the subscriber has come to that epoch.
pub async fn follow(world: &World, mut dice: Dice, views: &[&View], last: &Cell<Option<Epoch>>) -> Vec<Showing> {
    let (mut replica, mut showings) = (Replica::default(), Vec::<Showing>::new());
    while last.get().is_none_or(|last| showings.last().is_none_or(|shown| shown.epoch < last)) {
        // Each visit finds a gateway that has watched nothing, so the workers must supply all that it has missed.
        let uplink = world.uplink(&mut dice);
        let (delivery, delivering) =
            freshet_delivery::start(uplink.clone(), MESSAGES_A_SECOND, Budget::new(MEMORY_BYTES));
        tokio::select! {
            biased;
            _ = timeout(dice.span(VISIT_MAX), visit(&uplink, &delivery, views, &mut replica, &mut showings)) => {}
            _ = delivering => {}
        }
        sleep(dice.millis(0..=1000)).await;
    }
    showings
}

async fn visit(
    uplink: &Uplink,
    delivery: &Delivery,
    views: &[&View],
    replica: &mut Replica,
    showings: &mut Vec<Showing>,
) {
    let views = views.iter().map(|view| view.name.into()).collect();
    let interest = Interest { views, after: replica.epoch().map(PublicEpoch), ..Interest::default() };
    tracing::info!(after = replica.epoch(), "SUBSCRIBE");
    // A gateway without a leader refuses, and so does one that has not heard of the views yet.
    let Ok(mut subscription) = delivery.subscribe(interest).await else { return };
    while let Some(message) = subscription.next().await {
        let (mut json, mut bytes) = (Json::from(message), Vec::new());
        while !json.fill(&mut bytes).await.expect("the views are too small to be relayed") {}
        let message: Message = serde_json::from_slice(&bytes).expect("a message is JSON");
        tracing::info!(heading = ?message.heading(), "MESSAGE");
        assert_eq!(delivery.disagreements(), []);
        let epoch = uplink.cluster().numbering.epoch(PublicEpoch(message.epoch())).expect("no epoch is lost");
        showings.push(Showing::after(replica, &message, epoch));
    }
}
