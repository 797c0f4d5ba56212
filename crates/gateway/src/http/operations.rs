//! What supervisors, load balancers and Prometheus ask for. None of it waits for the cluster.

use std::time::Duration;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use freshet_plan::Relation;
use freshet_protocol::status::ClusterState;
use freshet_protocol::{DEFAULT_TEAM, ViewId};
use tokio::time::timeout;

use crate::{Error, Gateway, Grant, Result, Status};

/// A gateway that is this far behind a healthy cluster is cut off from part of it, and others will serve better.
const READY_LAG_MS_MAX: u64 = 10_000;
/// The catalog may have to come from the store, and metrics matter most while that is in trouble.
const CATALOG_WAIT_MAX: Duration = Duration::from_millis(250);

pub(super) fn probes() -> Router<Gateway> {
    let openapi = ([(CONTENT_TYPE, "application/json")], include_str!("openapi.json"));
    Router::new().route("/healthz", get("alive\n")).route("/readyz", get(ready)).route("/openapi.json", get(openapi))
}

/// Overload and recovery are the same on every gateway, so they are no reason to turn clients away from this one.
async fn ready(State(gateway): State<Gateway>) -> Result<&'static str> {
    let status = gateway.status();
    match status.cluster.state {
        ClusterState::Unavailable => Err(Error::unavailable("this gateway finds no working cluster")),
        state if state == ClusterState::Starting || gateway.delivery.visible_in(&DEFAULT_TEAM).is_none() => {
            Err(Error::unavailable("there are no results yet"))
        }
        _ if status.is_behind_cluster && status.lag_ms > READY_LAG_MS_MAX => {
            Err(Error::unavailable("this gateway is behind the cluster"))
        }
        _ if gateway.has_lost_team_that_others_serve() => {
            Err(Error::unavailable("this gateway can't reach the workers of a team, and another can"))
        }
        _ => Ok("ready\n"),
    }
}

/// Any token may read the status, so an error shows its value only to those who may read the view, and only if no
/// policy hides rows of it or of what it is computed from.
pub(super) async fn status(State(gateway): State<Gateway>, Extension(grant): Extension<Grant>) -> Json<Status> {
    let mut status = if grant.reader().is_some() { gateway.status_without_reasons() } else { gateway.status() };
    if grant.reader().is_some() && !status.cluster.failing_views.is_empty() {
        let version = timeout(CATALOG_WAIT_MAX, gateway.delivery.catalogs().newest()).await.ok().and_then(Result::ok);
        // The status may be older than the catalog, so a view is found by its id: its name may be another's by now.
        let sees_all_rows = |id: ViewId| {
            let Some(version) = &version else { return false };
            let (catalog, relation) = (&version.catalog, Relation::View(id));
            // A staged view does not have the policies of the one that it will replace yet.
            catalog.views.get(&id).is_some_and(|view| view.index.is_none() && grant.may_read(&view.name).is_ok())
                && !catalog.is_staged(relation)
                && !catalog.derives_from_protected(relation)
        };
        for failing in &mut status.cluster.failing_views {
            if !sees_all_rows(failing.id) {
                failing.error = failing.error.without_value();
            }
        }
    }
    Json(status)
}

pub(super) async fn metrics(State(gateway): State<Gateway>) -> impl IntoResponse {
    let version = timeout(CATALOG_WAIT_MAX, gateway.delivery.catalogs().newest()).await.ok().and_then(Result::ok);
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], gateway.metrics(version.as_ref().map(|version| &version.catalog)))
}
