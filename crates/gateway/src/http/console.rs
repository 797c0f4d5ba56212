//! The console's files, which are part of the binary, and the way from its buttons to `freshet demo`.
//!
//! The console is an ordinary client: all that it shows comes from the public interface, with the user's token.

use std::path::{Path, PathBuf};

use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::Parameters;
use crate::{Error, Gateway, Kind, Result};

/// The browser itself sees to it that the page asks nobody else for anything, and that no other page frames it.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";

macro_rules! embed {
    ($($name:literal),* $(,)?) => { [$(($name, include_str!(concat!("../../console/", $name)))),*] };
}

const FILES: &[(&str, &str)] = &embed![
    "index.html",
    "icon.svg",
    "base.css",
    "parts.css",
    "main.js",
    "lib/api.js",
    "lib/cluster.js",
    "lib/diagnosis.js",
    "lib/dom.js",
    "lib/format.js",
    "lib/live.js",
    "lib/stream.js",
    "lib/values.js",
    "pages/board.js",
    "pages/cluster.js",
    "pages/map.js",
    "pages/sql.js",
    "pages/views.js",
    "parts/chart.js",
    "parts/grid.js",
    "parts/header.js",
    "parts/history.js",
    "parts/table.js",
    "parts/vnodes.js",
    "parts/workers.js",
];

pub(super) fn files() -> Router<Gateway> {
    FILES.iter().fold(Router::new(), |router, &(name, text)| {
        let (path, content_type) = match name.rsplit('.').next() {
            Some("html") => ("/".to_owned(), "text/html; charset=utf-8"),
            Some("css") => (format!("/console/{name}"), "text/css"),
            Some("svg") => (format!("/console/{name}"), "image/svg+xml"),
            _ => (format!("/console/{name}"), "text/javascript"),
        };
        let head = [
            (CONTENT_TYPE, content_type),
            (CACHE_CONTROL, "no-cache"),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ];
        router.route(&path, get((head, text)))
    })
}

/// GET describes the demo, and is `null` outside one. POST has it inflict `?fault=`.
pub(super) fn demo(socket: Option<PathBuf>) -> MethodRouter<Gateway> {
    let Some(socket) = socket else { return get(Json(Value::Null)) };
    let other = socket.clone();
    get(async move || relay(&other, "").await)
        .post(async move |parameters: Parameters| relay(&socket, parameters.text("fault").unwrap_or_default()).await)
}

async fn relay(socket: &Path, request: &str) -> Result<Json<Value>> {
    let exchange = async {
        let (mut demo, mut reply) = (UnixStream::connect(socket).await?, Vec::new());
        demo.write_all(request.as_bytes()).await?;
        demo.shutdown().await?;
        demo.read_to_end(&mut reply).await?;
        std::io::Result::Ok(serde_json::from_slice::<Value>(&reply)?)
    };
    let reply = exchange.await.map_err(|error| Error::unavailable(format!("the demo does not answer: {error}")))?;
    match reply["refused"].as_str() {
        Some(why) => Err(Error::new(Kind::Invalid, "invalid_parameter", why)),
        None => Ok(Json(reply)),
    }
}
