//! `POST /v1/tables/{table}/rows`.

use std::net::IpAddr;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::{Extension, Json};
use freshet_formats::Format;
use freshet_protocol::gateway::Sequence;
use freshet_protocol::work::Operation;

use super::arrival::Arrival;
use super::body::Upload;
use super::{Parameters, invalid};
use crate::{Acknowledgement, Destination, Error, Gateway, Grant, Kind, Result, sources};

const BATCH_BYTES_MAX: usize = 64 * 1024 * 1024;
/// The cluster remembers every producer's name.
const PRODUCER_BYTES_MAX: usize = 256;

pub(super) async fn ingest(
    State(gateway): State<Gateway>,
    (Extension(client), Extension(Arrival(arrival))): (Extension<IpAddr>, Extension<Arrival>),
    Extension(grant): Extension<Grant>,
    table: Result<Path<String>, PathRejection>,
    parameters: Parameters,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Receipt>> {
    let upload = Upload::new(&headers, body, BATCH_BYTES_MAX);
    if table.as_ref().is_ok_and(|table| grant.may_ingest(&table.0).is_err()) {
        // The right may just have been granted, through another gateway.
        gateway.delivery.catalogs().confirmed().await.ok();
    }
    let destination = table.map_err(Error::from).and_then(|table| {
        let mut destination = destination(table.0, &parameters)?;
        grant.scope(&mut destination).map(|()| destination)
    });
    let sequence = destination.as_ref().ok().and_then(|destination| destination.sequence.clone());
    let batch_mark = sequence.as_ref().map(mark_of_batch_id).zip(parameters.number("batch").ok().flatten());
    let mut warning = None;
    let receive = async {
        let upload = upload?;
        let length = upload.length;
        let admit = async {
            let (destination, format) = (destination?, format(&headers)?);
            Ok((gateway.admit(destination, &grant, &grant.qualify(&client.to_string()), length).await?, format))
        };
        match admit.await {
            Ok((mut admission, format)) => {
                admission.arrived = gateway.uplink.cluster().sealed_epoch_at(arrival).or(admission.arrived);
                admission.marks.extend(batch_mark.clone());
                let body = upload.read(&gateway, &grant, |bytes| admission.grow_to(bytes)).await?;
                let (acknowledgement, noted) = admission.ingest(format, body, defaults(&parameters)?).await?;
                warning = noted;
                Ok(acknowledgement)
            }
            Err(error) => {
                upload.discard().await;
                Err(error)
            }
        }
    };
    let Acknowledgement { epoch, rows, late_rows, duplicate } = match (receive.await, sequence) {
        (Err(refusal), Some(sequence)) => gateway.unless_duplicate(sequence, refusal).await?,
        (outcome, _) => outcome?,
    };
    if duplicate
        && let Some((mark, id)) = batch_mark
        && gateway.position(&mark).await? != id
    {
        return Err(Error::new(Kind::Conflict, "seq_taken", "another batch of this producer has taken its `seq`")
            .hint("Give each process a producer of its own, and send a batch only once the last is acknowledged."));
    }
    Ok(Json(Receipt { epoch: gateway.uplink.public(epoch), rows, late_rows, duplicate, warning }))
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// An [`Acknowledgement`] as the producer gets it.
#[derive(serde::Serialize)]
pub(super) struct Receipt {
    epoch: freshet_protocol::PublicEpoch,
    rows: u64,
    #[serde(skip_serializing_if = "is_zero")]
    late_rows: u64,
    duplicate: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<String>,
}

fn destination(table: String, parameters: &Parameters) -> Result<Destination> {
    let operation = match parameters.text("op") {
        None | Some("insert" | "upsert") => Operation::Insert,
        Some("delete") => Operation::Delete,
        Some(other) => return Err(invalid(format!("`op` is insert or delete, not \"{other}\""))),
    };
    let sequence = match (parameters.text("producer"), parameters.number("seq")?) {
        (None, None) => None,
        (Some(producer), _) if !(1..=PRODUCER_BYTES_MAX).contains(&producer.len()) => {
            return Err(invalid(format!("`producer` needs a name of 1 to {PRODUCER_BYTES_MAX} bytes")));
        }
        (Some(producer), _) if producer.starts_with(sources::PRODUCER_PREFIX) => {
            return Err(invalid(format!("names that start with \"{}\" are Freshet's own", sources::PRODUCER_PREFIX)));
        }
        (Some(producer), Some(seq @ 1..)) => Some(Sequence { producer: producer.into(), first: seq, last: seq }),
        _ => return Err(invalid("`producer` and `seq` go together, and `seq` counts from 1")),
    };
    if parameters.number("batch")?.is_some_and(|id| id == 0 || sequence.is_none()) {
        return Err(invalid("`batch` is a number above 0, and needs `producer` and `seq`"));
    }
    Ok(Destination { table, operation, sequence })
}

/// The mark in which the log keeps the id of a producer's newest batch.
fn mark_of_batch_id(sequence: &Sequence) -> Arc<str> {
    format!("{}batch:{}", sources::PRODUCER_PREFIX, sequence.producer).into()
}

/// What columns get in the rows that have no field for them. `None` is NULL.
fn defaults(parameters: &Parameters) -> Result<Vec<(String, Option<String>)>> {
    let values = parameters.with_prefix("default.").into_iter().map(|(field, value)| Ok((field, Some(value))));
    let nulls = parameters.with_prefix("null.").into_iter().map(|(field, value)| match value.is_empty() {
        true => Ok((field, None)),
        false => Err(invalid(format!("`null.{field}` takes no value"))),
    });
    values.chain(nulls).collect()
}

fn format(headers: &HeaderMap) -> Result<Format> {
    let given = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    Format::from_content_type(given).ok_or_else(|| {
        Error::new(Kind::UnknownFormat, "unknown_format", format!("rows can't be sent as \"{given}\""))
            .hint("Set Content-Type to application/x-ndjson, text/csv, application/vnd.apache.arrow.stream or application/vnd.apache.parquet.")
    })
}
