//! What a browser's `EventSource` and `WebSocket` need, since a page can neither set their headers nor read their status.

use axum::extract::Request;
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE, SEC_WEBSOCKET_PROTOCOL};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;

/// The WebSocket subprotocol that the gateway chooses. A browser that offers any insists that one is chosen.
pub(super) const SUBPROTOCOL: &str = "freshet";
/// An offer that begins with this carries a token. Unlike a URL, it stays out of a proxy's log.
const BEARER_PREFIX: &str = "bearer.";
/// How long a refused `EventSource` waits. It is drawn at random, so that a crowd does not come back together.
const RETRY_MS: std::ops::Range<u32> = 1000..2000;

pub(super) fn subprotocols(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let lists = headers.get_all(SEC_WEBSOCKET_PROTOCOL).iter().filter_map(|list| list.to_str().ok());
    lists.flat_map(|list| list.split(',')).map(str::trim)
}

pub(super) fn token_in_subprotocol(headers: &HeaderMap) -> Option<String> {
    let encoded = subprotocols(headers).find_map(|offer| offer.strip_prefix(BEARER_PREFIX))?;
    String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?).ok()
}

pub(super) fn wants_events(headers: &HeaderMap) -> bool {
    headers.get(ACCEPT).and_then(|value| value.to_str().ok()).is_some_and(|value| value.contains("text/event-stream"))
}

/// An `EventSource` closes for good at any status but 200, so a refusal that will pass must not have its usual one.
pub(super) async fn keep_event_source_trying(request: Request, next: Next) -> Response {
    let is_event_source = request.uri().path() == "/v1/subscribe" && wants_events(request.headers());
    let response = next.run(request).await;
    let will_pass = response.status() == StatusCode::TOO_MANY_REQUESTS || response.status().is_server_error();
    if is_event_source && will_pass { as_retry(response) } else { response }
}

/// Turns a refusal into an event stream that ends at once, after a comment with its status.
pub(super) fn as_retry(refusal: Response) -> Response {
    let (mut head, _) = refusal.into_parts();
    let body = format!(": {}\nretry: {}\n\n", head.status, rand::random_range(RETRY_MS));
    head.status = StatusCode::OK;
    head.headers.remove(CONTENT_LENGTH);
    head.headers.insert(CONTENT_TYPE, HeaderValue::from_static("text/event-stream"));
    head.headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Response::from_parts(head, body.into())
}
