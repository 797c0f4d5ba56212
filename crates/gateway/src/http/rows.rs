//! `POST /v1/tables/{table}/rows`.

use std::net::IpAddr;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::{Extension, Json};
use freshet_formats::Format;
use freshet_protocol::gateway::Sequence;
use freshet_protocol::replay::Proof;
use freshet_protocol::work::Operation;

use super::arrival::Arrival;
use super::body::Upload;
use super::numbered::{Numbered, Standing};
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
    let mut unread = Some(Upload::new(&headers, body, BATCH_BYTES_MAX));
    if table.as_ref().is_ok_and(|table| grant.may_ingest(&table.0).is_err()) {
        // The right may just have been granted, through another gateway.
        gateway.delivery.catalogs().confirmed().await.ok();
    }
    let (mut numbered, mut proof) = (None, None);
    let receive = async {
        let mut destination = destination(table?.0, &parameters)?;
        grant.scope(&mut destination)?;
        let defaults = defaults(&parameters)?;
        numbered = Numbered::new(&destination, &defaults, &parameters)?;
        let length = unread.iter().flatten().map(|upload| upload.length).sum();
        unread.take_if(|upload| upload.is_err()).transpose()?;
        let format = format(&headers)?;
        let mut admission = gateway.admit(destination, &grant, &grant.qualify(&client.to_string()), length).await?;
        admission.arrived = gateway.uplink.cluster().sealed_epoch_at(arrival).or(admission.arrived);
        admission.marks.extend(numbered.as_ref().and_then(Numbered::mark));
        let body =
            unread.take().expect("it is read once")?.read(&gateway, &grant, |bytes| admission.grow_to(bytes)).await?;
        proof = numbered.as_ref().map(|numbered| numbered.proof(&body));
        admission.proof = proof;
        admission.ingest(format, body, defaults).await
    };
    let outcome = match (receive.await, &numbered) {
        (Ok((acknowledgement, warning)), _) => Ok((acknowledgement, warning, None)),
        (Err(refusal), Some(numbered)) if is_final(&refusal) => {
            match stored_before(&gateway, &grant, numbered, proof, &mut unread).await {
                Ok(Some(stored)) => Ok((stored, None, Some(refusal))),
                Ok(None) => Err(refusal),
                Err(error) => Err(error),
            }
        }
        (Err(error), _) => Err(error),
    };
    if let Some(Ok(upload)) = unread {
        upload.discard().await;
    }
    let (Acknowledgement { epoch, rows, late_rows, comparison }, warning, refusal) = outcome?;
    let standing = match numbered {
        Some(numbered) => numbered.judge(&gateway, comparison.expect("it had a proof"), refusal).await?,
        None => Standing::default(),
    };
    Ok(Json(Receipt { epoch: gateway.uplink.public(epoch), rows, late_rows, standing, warning }))
}

/// Whether the error tells a producer that its batch is not stored, and will not be.
fn is_final(error: &Error) -> bool {
    matches!(error.kind, Kind::Invalid | Kind::Forbidden | Kind::NotFound | Kind::TooLarge | Kind::UnknownFormat)
}

/// Compares a refused batch with the one that has its number, if one has. Only then is a body read that is still `unread`.
async fn stored_before(
    gateway: &Gateway,
    grant: &Grant,
    numbered: &Numbered,
    proof: Option<Proof>,
    unread: &mut Option<Result<Upload>>,
) -> Result<Option<Acknowledgement>> {
    let stored = gateway.stored_under(&numbered.sequence, proof).await?;
    if stored.is_none() || proof.is_some() {
        return Ok(stored);
    }
    // A body that can't be had was never stored, so any proof will do that no stored one has.
    let mut proof = numbered.proof(&gateway.uplink.store().nonce().to_le_bytes());
    if let Some(Ok(upload)) = unread.take() {
        let mut room = gateway.uplink.admit(numbered.sequence.producer.clone(), upload.length).await?;
        match upload.read(gateway, grant, |bytes| Ok(room.grow_to(bytes)?)).await {
            Ok(body) => proof = numbered.proof(&body),
            Err(error) if is_final(&error) => {}
            Err(error) => return Err(error),
        }
    }
    gateway.stored_under(&numbered.sequence, Some(proof)).await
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
    #[serde(flatten)]
    standing: Standing,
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
    Ok(Destination { table, operation, sequence })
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
            .hint("Set Content-Type to application/x-ndjson, application/json, text/csv, application/vnd.apache.arrow.stream or application/vnd.apache.parquet.")
    })
}
