//! Which web pages may use the gateway: its own, and those of the origins that were allowed.
//!
//! A browser lets any page send a request to any address, loopback included, and only hides the reply. So a request
//! from another origin is refused before it can do anything. A page can also have its own name resolve to this machine,
//! which makes it "the same origin"; so a gateway that trusts whoever reaches it answers to no name that others can own.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::*;
use axum::http::uri::Authority;
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::{Error, Kind, Options, Result};

const SEC_FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");
/// The console sends this, since a proxy may change the `Host` or forbid a `Referer`. A page of another origin can't.
const FROM_CONSOLE: HeaderName = HeaderName::from_static("freshet-console");

pub(super) struct Origins {
    allowed: Vec<String>,
    /// Being on this machine is all that is asked of a client.
    trusts_locals: bool,
    needs_token: bool,
}

impl Origins {
    pub fn new(options: &Options) -> Arc<Origins> {
        let allowed = options.allowed_origins.iter().map(|origin| origin.trim_end_matches('/').to_ascii_lowercase());
        let needs_token = options.token.is_some();
        Arc::new(Origins { allowed: allowed.collect(), trusts_locals: !needs_token && !options.insecure, needs_token })
    }

    fn allows(&self, origin: &str, host: &str) -> bool {
        authority(origin).eq_ignore_ascii_case(host)
            || self.allowed.iter().any(|allowed| allowed == "*" || allowed == origin)
    }

    /// Browsers send `Sec-Fetch-Site` only over TLS and to the usual names of loopback, and a page can reach this machine
    /// by other names, such as 0.0.0.0. So a browser that runs a query without it must name a page that is allowed.
    fn may_be_other_page(&self, request: &Request, host: &str) -> bool {
        let text = |name| request.headers().get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
        // A page can remove neither header. Some programs send one of them.
        let is_browser =
            text(USER_AGENT).is_some_and(|agent| agent.starts_with("Mozilla/")) && text(ACCEPT_LANGUAGE).is_some();
        let is_allowed = |page: &str| self.allows(&Vec::from_iter(page.split('/').take(3)).join("/"), host);
        is_browser
            && !self.needs_token
            && text(AUTHORIZATION).is_none()
            && text(FROM_CONSOLE).is_none()
            && ["/v1/fetch", "/v1/subscribe"].contains(&request.uri().path())
            && !text(REFERER).is_some_and(|page| is_allowed(&page))
    }

    fn answers_to(&self, host: &str) -> bool {
        let is_local = |authority: Authority| {
            let name = authority.host();
            !name.contains('.') || name.ends_with(".localhost") || name.parse::<IpAddr>().is_ok()
        };
        !self.trusts_locals
            || host.is_empty()
            || host.parse().is_ok_and(is_local)
            || self.allowed.iter().any(|allowed| authority(allowed).eq_ignore_ascii_case(host))
    }
}

fn authority(origin: &str) -> &str {
    origin.split_once("://").map_or(origin, |(_, authority)| authority)
}

pub(super) async fn check(State(origins): State<Arc<Origins>>, request: Request, next: Next) -> Result<Response> {
    let headers = request.headers();
    let text = |name| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
    let (host, origin) = (text(HOST).unwrap_or_default(), text(ORIGIN));
    let refused = |message: String, origin: &str| {
        Error::new(Kind::Forbidden, "forbidden_origin", message)
            .hint(format!("If you trust it, start the gateway with --allow-origin {origin}."))
    };
    if !origins.answers_to(&host) {
        return Err(refused(
            format!("a gateway without tokens does not answer to \"{host}\""),
            &format!("http://{host}"),
        ));
    }
    let Some(origin) = origin else {
        // A browser names no origin when a page loads an image or a script, or makes a GET whose reply it may not read.
        // The page can still time the reply.
        let is_from_other_page = match text(SEC_FETCH_SITE) {
            Some(site) => site == "cross-site" || site == "same-site",
            None => origins.may_be_other_page(&request, &host),
        };
        if is_from_other_page && request.uri().path().starts_with("/v1/") {
            return Err(refused("pages of another origin may use this gateway only with CORS".into(), "ORIGIN"));
        }
        return Ok(next.run(request).await);
    };
    if !origins.allows(&origin, &host) {
        return Err(refused(format!("pages of {origin} may not use this gateway"), &origin));
    }
    let echo = request.headers()[ORIGIN].clone();
    let response = if request.method() == Method::OPTIONS {
        let leave = [
            (ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, DELETE"),
            (ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type, content-encoding, last-event-id"),
            (ACCESS_CONTROL_MAX_AGE, "3600"),
        ];
        (StatusCode::NO_CONTENT, leave).into_response()
    } else {
        next.run(request).await
    };
    let readable = [(ACCESS_CONTROL_EXPOSE_HEADERS, "retry-after"), (VARY, "origin")];
    Ok(([(ACCESS_CONTROL_ALLOW_ORIGIN, echo)], readable, response).into_response())
}
