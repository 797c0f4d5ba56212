//! Tells the leader whether the cluster may rest, which it may unless something changes with the time alone.

use std::time::Duration;

use freshet_plan::{Catalog, Op, Plan, Table};

use crate::Gateway;

const CONSENT_INTERVAL: Duration = Duration::from_millis(500);

impl Gateway {
    pub(crate) async fn consent_to_rest(self) {
        let mut judged = None;
        loop {
            tokio::time::sleep(CONSENT_INTERVAL).await;
            let held = self.delivery.catalogs().held();
            judged.take_if(|(version, _)| *version != held.catalog.version);
            let catalog = *judged.get_or_insert_with(|| (held.catalog.version, changes_with_time(&held.catalog)));
            let is_still =
                self.uplink.cluster().newest().is_some_and(|sealed| catalog == (sealed.catalog.version, false));
            self.uplink.consent_to_rest(is_still && !self.delivery.has_live_query_over_time());
        }
    }
}

pub(crate) fn reads_now(plan: &Plan) -> bool {
    plan.op == Op::Now || plan.inputs.iter().any(reads_now)
}

pub(crate) fn changes_with_time(catalog: &Catalog) -> bool {
    let ages = |table: &Table| {
        table.expiry.is_some() || table.history.is_some() || table.watermark.is_some_and(|it| it.idle.is_some())
    };
    catalog.tables.values().any(ages)
        || catalog.views.values().filter_map(|view| view.materialized.as_ref()).any(|view| reads_now(&view.plan))
}
