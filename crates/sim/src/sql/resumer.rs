//! A client that asks for some views' changes after any recent epoch, as one may who knows that from an acknowledgement.
//!
//! Each time she comes to a gateway that has watched nothing, and that often has so little memory that deltas are cut short.
//! She has no rows, so her messages are judged afterwards, by applying them to the true rows of the epoch that she named.

use std::cell::Cell;
use std::time::Duration;

use freshet_client::Replica;
use freshet_delivery::{Delivery, Interest, Json};
use freshet_limits::Budget;
use freshet_protocol::{Epoch, PublicEpoch};
use freshet_uplink::Uplink;
use serde_json::{Map, Value, json};
use tokio::time::{sleep, timeout};

use super::changes::{judge_rows, tables_at};
use super::subscriber::{MESSAGES_A_SECOND, Showing};
use super::{Tables, View};
use crate::world::{Dice, World};

const VISIT_MAX: Duration = Duration::from_secs(3);
const EPOCHS_BACK_MAX: u64 = 150;
const MEMORY_BYTES: [usize; 2] = [40 << 10, 1 << 30];

/// What one subscription gave.
pub struct Visit<'a> {
    views: Vec<&'a View>,
    after: (Epoch, PublicEpoch),
    /// Each view's columns and key, as a snapshot has them.
    shapes: Map<String, Value>,
    messages: Vec<(Epoch, freshet_client::Message)>,
}

/// Returns once `last` is set.
pub async fn resume<'a>(
    world: &World,
    mut dice: Dice,
    views: &[&'a View],
    last: &Cell<Option<Epoch>>,
) -> Vec<Visit<'a>> {
    let mut visits = Vec::new();
    while last.get().is_none() {
        sleep(dice.millis(0..=1000)).await;
        let uplink = world.uplink(&mut dice);
        let Some(newest) = uplink.cluster().newest() else { continue };
        let after = Epoch(newest.epoch.0.saturating_sub(dice.within(0..=EPOCHS_BACK_MAX)).max(1));
        let first = dice.pick(views).name;
        let views = views.iter().copied().filter(|view| view.name == first || dice.chance(0.4)).collect();
        let mut visit = Visit { views, after: (after, uplink.public(after)), shapes: Map::new(), messages: Vec::new() };
        let memory = Budget::new(dice.pick(&MEMORY_BYTES));
        let (delivery, delivering) = freshet_delivery::start(uplink.clone(), MESSAGES_A_SECOND, memory);
        tokio::select! {
            biased;
            _ = timeout(VISIT_MAX, visit.read(&uplink, &delivery, newest.epoch)) => {}
            _ = delivering => {}
        }
        visits.extend((!visit.messages.is_empty()).then_some(visit));
    }
    visits
}

impl Visit<'_> {
    async fn read(&mut self, uplink: &Uplink, delivery: &Delivery, upto: Epoch) -> Option<()> {
        let views = Vec::from_iter(self.views.iter().map(|view| view.name.to_owned()));
        tracing::info!(?views, after = %self.after.0, "RESUME");
        let interest = Interest { views, after: Some(self.after.1), ..Interest::default() };
        let mut subscription = delivery.subscribe(interest).await.ok()?;
        for shape in subscription.shapes() {
            let columns = Vec::from_iter(shape.columns.iter().map(|it| json!({"name": it.name, "type": "bigint"})));
            self.shapes.insert(shape.name.clone(), json!({"columns": columns, "key": shape.key}));
        }
        while self.messages.last().is_none_or(|(epoch, _)| *epoch <= upto) {
            let message = subscription.next().await?;
            let epoch = uplink.cluster().numbering.epoch(message.epoch).expect("no epoch is lost");
            let (mut json, mut bytes) = (Json::from(message), Vec::new());
            while !json.fill(&mut bytes).await.ok()? {}
            self.messages.push((epoch, serde_json::from_slice(&bytes).expect("a message is JSON")));
        }
        Some(())
    }

    pub(super) fn judge(mut self, timeline: &[(Epoch, Tables)]) {
        for view in &self.views {
            self.shapes[view.name]["rows"] = json!((view.answer)(&tables_at(timeline, self.after.0)));
        }
        let held =
            json!({"type": "snapshot", "epoch": self.after.1, "lag_ms": 0, "source_lag_ms": 0, "views": self.shapes});
        let mut replica = Replica::default();
        replica.apply(&serde_json::from_str(&held.to_string()).expect("it is a snapshot")).expect("the rows are true");
        for (epoch, message) in &self.messages {
            judge_rows(&self.views, &[Showing::after(&mut replica, message, *epoch)], timeline);
        }
    }
}
