//! `GET /v1/subscribe` and `GET /v1/fetch`.

use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::*;
use axum::http::{StatusCode, Version};
use axum::response::{IntoResponse, Response};
use freshet_delivery::{Interest, Json, Reason};
use freshet_protocol::PublicEpoch;
use futures::stream;

use super::reply::in_pieces;
use super::stream::{Framing, Takeover};
use super::{Parameters, browser, invalid, number};
use crate::{Error, Gateway, Grant, LiveSql, Result};

const EVERY_MAX: Duration = Duration::from_secs(3600);
const WAIT_DEFAULT: Duration = Duration::from_secs(5);
const WAIT_MAX: Duration = Duration::from_secs(120);

pub(super) async fn subscribe(
    State(gateway): State<Gateway>,
    Extension(grant): Extension<Grant>,
    parameters: Parameters,
    version: Version,
    headers: HeaderMap,
) -> Result<Response> {
    let header = |name: HeaderName| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let mut interest = interest(&parameters)?;
    // A browser that reconnects sends the same URL, so the header is the later word.
    if let id = header(HeaderName::from_static("last-event-id"))
        && !id.is_empty()
    {
        interest.after = Some(PublicEpoch(number("Last-Event-ID", id)?));
    }
    let (framing, mut response) = if header(UPGRADE).eq_ignore_ascii_case("websocket") {
        if header(SEC_WEBSOCKET_KEY).is_empty() || header(SEC_WEBSOCKET_VERSION) != "13" {
            return Err(invalid("a WebSocket needs a Sec-WebSocket-Key, and Sec-WebSocket-Version 13"));
        }
        let accept = tungstenite::handshake::derive_accept_key(header(SEC_WEBSOCKET_KEY).as_bytes());
        let head = [(CONNECTION, "upgrade"), (UPGRADE, "websocket"), (SEC_WEBSOCKET_ACCEPT, &accept)];
        let chosen = browser::subprotocols(&headers).find(|offer| *offer == browser::SUBPROTOCOL);
        let chosen = chosen.map(|name| [(SEC_WEBSOCKET_PROTOCOL, name)]);
        (Framing::WebSocket, (StatusCode::SWITCHING_PROTOCOLS, head, chosen, ()).into_response())
    } else {
        let (events, chunked) = (browser::wants_events(&headers), version >= Version::HTTP_11);
        let head = [
            (CONTENT_TYPE, if events { "text/event-stream" } else { "application/x-ndjson" }),
            (CACHE_CONTROL, "no-store"),
            (CONNECTION, "close"),
            (HeaderName::from_static("x-accel-buffering"), "no"),
        ];
        (
            Framing::Http { events, chunked },
            (head, chunked.then_some([(TRANSFER_ENCODING, "chunked")]), ()).into_response(),
        )
    };
    response.extensions_mut().insert(Takeover::new(
        gateway.subscribe(&grant, interest, queries(&parameters)?).await?,
        grant,
        framing,
    ));
    Ok(response)
}

pub(super) async fn fetch(
    State(gateway): State<Gateway>,
    Extension(grant): Extension<Grant>,
    parameters: Parameters,
) -> Result<Response> {
    let wait = parameters.number("wait_ms")?.map_or(WAIT_DEFAULT, Duration::from_millis).min(WAIT_MAX);
    let mut subscription = gateway.subscribe(&grant, interest(&parameters)?, queries(&parameters)?).await?;
    let message = tokio::select! {
        biased;
        () = grant.revoked() => Some(subscription.end(Reason::Unauthorized)),
        message = subscription.poll(wait) => message,
    };
    let epoch = subscription.held().unwrap_or_default();
    // A stalled source causes no message, and a poller must learn of it all the same.
    let source_lag = subscription.source_lag().as_millis();
    let mut first = format!(r#"{{"epoch":{epoch},"source_lag_ms":{source_lag},"messages":["#).into_bytes();
    let body = match piece(message.map(Json::from), &mut first).await? {
        None => Body::from(first),
        rest => {
            let rest = stream::try_unfold(rest, |rest| async move {
                let Some(rest) = rest else { return Ok(None) };
                let mut out = Vec::new();
                let rest = piece(Some(rest), &mut out).await?;
                Ok(Some((out, rest)))
            });
            in_pieces(first, rest, gateway.memory.delivery.clone(), grant)
        }
    };
    Ok(([(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")], body).into_response())
}

/// Writes the next piece of a poller's reply, and gives what is left of its message.
async fn piece(message: Option<Json>, out: &mut Vec<u8>) -> Result<Option<Json>> {
    if let Some(mut json) = message
        && !json.fill(out).await.map_err(|why| Error::unavailable(why.to_string()))?
    {
        return Ok(Some(json));
    }
    out.extend(b"]}");
    Ok(None)
}

fn queries(parameters: &Parameters) -> Result<Vec<LiveSql>> {
    let is_stray = |(name, _): &(String, String)| parameters.text(&format!("query.{name}")).is_none();
    if let Some((name, _)) = parameters.with_prefix("params.").into_iter().find(is_stray) {
        return Err(invalid(format!("there is no `query.{name}` for `params.{name}`")));
    }
    let query = |(name, sql)| {
        let time_zone = time_zone(parameters)?;
        Ok(LiveSql {
            parameters: parameters.values(&format!("params.{name}"))?,
            name,
            sql,
            time_zone,
            search_path: Default::default(),
        })
    };
    parameters.with_prefix("query.").into_iter().map(query).collect()
}

/// The zone of the live queries and the filters. It is written as for `SET timezone`.
fn time_zone(parameters: &Parameters) -> Result<freshet_plan::ZoneName> {
    Ok(parameters.text("timezone").map(freshet_sql::zone_name).transpose()?.unwrap_or_default())
}

fn interest(parameters: &Parameters) -> Result<Interest> {
    let lists = parameters.0.iter().filter(|(key, _)| key == "views").map(|(_, names)| names);
    let views: Vec<String> =
        lists.flat_map(|names| names.split(',')).filter(|name| !name.is_empty()).map(Into::into).collect();
    if views.is_empty() && parameters.with_prefix("query.").is_empty() {
        return Err(invalid(
            "`views` needs the names of one or more materialized views, separated by commas, unless there is a `query.NAME`",
        ));
    }
    Ok(Interest {
        views,
        after: parameters.number("after")?.map(PublicEpoch),
        wants_snapshot: match parameters.text("snapshot") {
            Some(flag) => flag.parse().map_err(|_| invalid("`snapshot` is true or false"))?,
            None => false,
        },
        every: Duration::from_millis(parameters.number("every_ms")?.unwrap_or(0)).min(EVERY_MAX),
        filters: parameters.with_prefix("filter."),
        time_zone: time_zone(parameters)?,
        planner: None,
    })
}
