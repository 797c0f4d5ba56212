//! Finds out whose the rows of a table are, where its receipt does not say, as one of format 3 does not.
//!
//! A sink that began with a snapshot has written every row of its view. So if the table holds those and nothing else, the
//! sink has written all of it.

use anyhow::Result;
use freshet_plan::SinkView;
use freshet_protocol::Epoch;
use freshet_protocol::results::Source;
use freshet_protocol::team::Replica;
use freshet_rows::{Changes, Codec};
use tokio_postgres::Client;

use super::checksum::Checksum;
use super::table::Table;
use crate::destination::Target;

/// The open transaction has brought the table to this epoch. If the view can't be read there, a later commit tries again.
pub async fn compare_with_view(
    target: &Target<'_>,
    client: &Client,
    table: &mut Table<'_>,
    view: &SinkView,
    epoch: Epoch,
) -> Result<()> {
    let (gateway, mut expected) = (&target.context.gateway, Checksum::default());
    // The view may have been replaced since the sink has connected.
    let held = gateway.delivery.catalogs().held();
    let Some((_, view)) = held.catalog.sinks.followed().find(|(_, it)| it.backlog == view.backlog) else {
        return Ok(());
    };
    let codec = Codec::rows(&Vec::from_iter(view.columns.iter().map(|column| column.ty)));
    let contents = gateway.uplink.only(Replica::first(&target.sink.pool)).contents(Source::View(view.view), epoch);
    let mut contents = contents.up_to(gateway.delivery.page_bytes_max());
    loop {
        let Ok(next) = contents.next().await else { return Ok(()) };
        let Some(pages) = next else { break };
        for page in pages {
            let batch = codec.batch(Changes::read(&page));
            expected.add(&table.checksum_of(client, &batch.columns, batch.len()).await?, 1);
        }
    }
    let recorded = table.contents.as_mut().expect("it awaits a proof");
    recorded.is_all_from_sinks = recorded.checksum.agrees(&expected, recorded.checksum.sums.keys());
    recorded.awaits_proof = false;
    Ok(())
}
