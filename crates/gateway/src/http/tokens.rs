//! A request's token, and `/v1/tokens`.

use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request, State};
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL};
use axum::http::{HeaderMap, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use freshet_plan::Rights;
use serde_json::{Map, Value, json};

use super::body::Upload;
use super::parameters::unknown;
use super::{Parameters, browser, invalid};
use crate::{Gateway, Grant, Result};

/// Room for a few thousand names. A prefix covers more.
const DESCRIPTION_BYTES_MAX: usize = 64 * 1024;
const LIFETIME_MAX: Duration = Duration::from_secs(100 * 366 * 24 * 3600);

/// Lets only those through who have a [`Grant`], and gives it to their handler.
pub(super) async fn authenticate(
    State(gateway): State<Gateway>,
    parameters: Parameters,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let bearer = header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, secret)| secret.trim());
    // A browser's EventSource and WebSocket can't send headers.
    let in_url = parameters.text("access_token").filter(|_| request.method() == Method::GET);
    let secret = bearer.or(in_url).map(str::to_owned).or_else(|| browser::token_in_subprotocol(request.headers()));
    let grant = gateway.authenticate(secret.as_deref()).await?;
    let _request = grant.begin_request()?;
    request.extensions_mut().insert(grant);
    Ok(next.run(request).await)
}

pub(super) async fn administrators_only(
    Extension(grant): Extension<Grant>,
    request: Request,
    next: Next,
) -> Result<Response> {
    grant.may_administer()?;
    Ok(next.run(request).await)
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Description {
    name: String,
    #[serde(flatten)]
    rights: Rights,
    /// Seconds from now, or a text such as `12h`.
    #[serde(default)]
    expires_in: Value,
}

impl Description {
    fn lifetime(&self) -> Result<Option<Duration>> {
        let lifetime = match &self.expires_in {
            Value::Null => return Ok(None),
            Value::String(text) => humantime::parse_duration(text).ok(),
            other => other.as_f64().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok()),
        };
        let wrong =
            || invalid("`expires_in` must be a number of seconds, or a text such as \"12h\", of up to 100 years");
        lifetime.filter(|lifetime| !lifetime.is_zero() && *lifetime <= LIFETIME_MAX).map(Some).ok_or_else(wrong)
    }
}

pub(super) async fn create(
    State(gateway): State<Gateway>,
    Extension(grant): Extension<Grant>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response> {
    let body = Upload::new(&headers, body, DESCRIPTION_BYTES_MAX)?.read(&gateway, &grant, |_| Ok(())).await?;
    let example = r#"Send JSON such as {"name": "board", "subscribe": ["late_*"], "ingest": [], "admin": false}."#;
    let description: Description = serde_json::from_slice(&body).map_err(|error| invalid(error).hint(example))?;
    let mut reply = json!(description);
    let given: Map<String, Value> = serde_json::from_slice(&body).map_err(invalid)?;
    let known = reply.as_object().expect("a description is an object");
    if let Some(field) = given.keys().find(|field| !known.contains_key(*field)) {
        return Err(unknown("field", field, known.keys().map(String::as_str)).hint(example));
    }
    let Rights { admin, max_connections, max_queries, .. } = &description.rights;
    if *admin && max_connections.or(*max_queries).is_some() {
        return Err(invalid("an administrator's token has no limits"));
    }
    let lifetime = description.lifetime()?;
    reply["token"] = gateway.create_token(description.name, description.rights, lifetime).await?.into();
    Ok(([(CACHE_CONTROL, "no-store")], Json(reply)).into_response())
}

pub(super) async fn list(State(gateway): State<Gateway>) -> Result<Json<Value>> {
    let version = gateway.delivery.catalogs().certain().await?;
    let now = gateway.uplink.clock().calendar();
    let tokens = version.catalog.tokens.iter().map(|(name, token)| Description {
        name: name.clone(),
        rights: token.rights.clone(),
        expires_in: token.expires.map(|expires| expires.since(now).as_secs()).into(),
    });
    Ok(Json(json!({"tokens": tokens.collect::<Vec<_>>()})))
}

pub(super) async fn revoke(
    State(gateway): State<Gateway>,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<Value>> {
    let epoch = gateway.revoke_token(name?.0).await?;
    Ok(Json(json!({"epoch": gateway.uplink.public(epoch)})))
}
