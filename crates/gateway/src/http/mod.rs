//! The HTTP interface: its routes, and how errors look.

mod arrival;
mod body;
mod browser;
mod catalog;
mod connection;
mod console;
mod head_limit;
mod numbered;
mod operations;
mod origins;
mod parameters;
mod repeats;
mod reply;
mod rows;
mod sql;
mod stream;
mod subscribe;
mod tokens;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::{from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use freshet_protocol::gateway::Verdict;
use freshet_protocol::{DEFAULT_POOL, TeamId};
use serde_json::{Value, json};

pub use connection::Server;
use parameters::{Parameters, number};

use crate::{Error, Gateway, Kind, Options, Result};

fn routes(gateway: Gateway, options: &Options) -> Router {
    let administration = Router::new()
        .route("/v1/workers/{name}/drain", post(drain))
        .route("/v1/tokens", get(tokens::list).post(tokens::create))
        .route("/v1/tokens/{name}", delete(tokens::revoke))
        .route("/v1/catalog", get(catalog::list))
        .route("/v1/demo", console::demo(options.demo.clone()))
        .route_layer(from_fn(tokens::administrators_only));
    Router::new()
        .route("/v1/sql", post(sql::run))
        .route("/v1/tables/{table}/rows", post(rows::ingest))
        .route("/v1/subscribe", get(subscribe::subscribe))
        .route("/v1/fetch", get(subscribe::fetch))
        .route("/v1/status", get(operations::status))
        .route("/v1/placement", get(placement))
        .route("/metrics", get(operations::metrics))
        .merge(administration)
        .route_layer(from_fn(parameters::refuse_unknown))
        .fallback(async || Error::new(Kind::NotFound, "not_found", "there is nothing at this path"))
        .method_not_allowed_fallback(async || {
            Error::new(Kind::WrongMethod, "method_not_allowed", "this path takes another method")
        })
        .layer(from_fn_with_state(gateway.clone(), tokens::authenticate))
        .layer(from_fn(browser::keep_event_source_trying))
        // These tell nothing of the data, and those who ask for them have no token to give.
        .merge(console::files())
        .merge(operations::probes())
        .layer(from_fn_with_state(origins::Origins::new(options), origins::check))
        .with_state(gateway)
}

/// `owners` has the vnodes of all of the pool's teams and twins, one after another.
async fn placement(State(gateway): State<Gateway>, parameters: parameters::Parameters) -> Result<Json<Value>> {
    let (pool, cluster) = (parameters.text("pool").unwrap_or(DEFAULT_POOL), gateway.uplink.cluster());
    if pool != DEFAULT_POOL
        && (!freshet_plan::is_pool_name(pool) || cluster.computed_epoch(&TeamId::first(pool)).is_none())
    {
        return Err(invalid(format!("the pool \"{pool}\" has no worker")));
    }
    let (mut newest, mut all_owners, mut teams) = (None, Vec::new(), Vec::new());
    for (replica, placement) in &cluster.placements {
        let is_listed = replica.team.pool() == pool && !replica.team.is_fork();
        if is_listed && cluster.computed_by(replica).is_some() && !placement.names.is_empty() {
            let owners: Vec<&str> = placement.owners.iter().map(|rank| &*placement.names[rank.index()]).collect();
            let epoch = cluster.numbering.public(placement.epoch);
            teams.push(json!({"name": replica.to_string(), "epoch": epoch, "owners": owners}));
            newest = newest.max(Some(epoch));
            all_owners.extend(owners);
        }
    }
    let epoch = newest.ok_or_else(|| Error::unavailable("no vnodes have been placed yet"))?;
    let mut answer = json!({"epoch": epoch, "owners": all_owners});
    if teams.len() > 1 {
        answer["teams"] = teams.into();
    }
    Ok(Json(answer))
}

async fn drain(State(gateway): State<Gateway>, name: Result<Path<String>, PathRejection>) -> Result<Json<Value>> {
    let Path(name) = name?;
    match gateway.uplink.drain(name.as_str().into()).await? {
        Verdict::Applied(epoch) => Ok(Json(json!({"epoch": gateway.uplink.public(epoch), "worker": name}))),
        _ => Err(Error::new(Kind::NotFound, "undefined_worker", format!("there is no worker \"{name}\""))),
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let detail = self.violation.and_then(|it| it.detail);
        let message = detail.iter().fold(self.message, |message, detail| format!("{message}: {detail}"));
        let mut error = json!({"code": self.code, "message": message, "hint": self.hint});
        let (status, header) = match self.kind {
            Kind::Invalid => (StatusCode::BAD_REQUEST, None),
            Kind::Unauthorized => (StatusCode::UNAUTHORIZED, Some((WWW_AUTHENTICATE, "Bearer"))),
            Kind::Forbidden => (StatusCode::FORBIDDEN, None),
            Kind::NotFound => (StatusCode::NOT_FOUND, None),
            Kind::WrongMethod => (StatusCode::METHOD_NOT_ALLOWED, None),
            Kind::TooSlow => (StatusCode::REQUEST_TIMEOUT, None),
            Kind::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, None),
            Kind::UnknownFormat => (StatusCode::UNSUPPORTED_MEDIA_TYPE, None),
            Kind::OutOfSequence { expected } => {
                error["expected_seq"] = expected.into();
                (StatusCode::CONFLICT, None)
            }
            Kind::Conflict | Kind::PartlyApplied => (StatusCode::CONFLICT, None),
            Kind::Overloaded => (StatusCode::TOO_MANY_REQUESTS, Some((RETRY_AFTER, "1"))),
            Kind::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, None),
            Kind::Internal => (StatusCode::INTERNAL_SERVER_ERROR, None),
        };
        let mut response = (status, Json(json!({"error": error}))).into_response();
        response.headers_mut().extend(header.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }
}

impl From<PathRejection> for Error {
    fn from(rejection: PathRejection) -> Error {
        Error::new(Kind::Invalid, "invalid_parameter", rejection.body_text())
    }
}

fn invalid(message: impl std::fmt::Display) -> Error {
    Error::new(Kind::Invalid, "invalid_parameter", message)
}
