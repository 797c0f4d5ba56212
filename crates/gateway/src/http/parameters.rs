//! A request's query string. A parameter that its route does not take is refused, and so is one that is given twice or
//! is not in UTF-8.

use std::str::FromStr;

use axum::extract::{FromRequestParts, MatchedPath, Request};
use axum::http::Method;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;

use freshet_sql::Parameter;
use percent_encoding::percent_decode_str;
use serde_json::value::RawValue;

use super::invalid;
use crate::{Error, Result};

/// The parameters of each route that takes any. A name that ends in a dot is a prefix.
const KNOWN: &[(&str, &[&str])] = &[
    ("/v1/sql", &["min_epoch", "params", "request"]),
    ("/v1/tables/{table}/rows", &["producer", "seq", "batch", "replay", "digest", "op", "default.", "null."]),
    ("/v1/subscribe", &["views", "after", "snapshot", "every_ms", "timezone", "filter.", "query.", "params."]),
    ("/v1/fetch", &["views", "after", "every_ms", "wait_ms", "timezone", "filter.", "query.", "params."]),
    ("/v1/placement", &["pool"]),
    ("/v1/demo", &["fault"]),
];
/// The only one whose values add up.
const REPEATABLE: &str = "views";

pub(super) struct Parameters(pub Vec<(String, String)>);

impl<S: Sync> FromRequestParts<S> for Parameters {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Parameters, Self::Rejection> {
        Ok(Parameters(form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes()).into_owned().collect()))
    }
}

impl Parameters {
    pub fn text(&self, name: &str) -> Option<&str> {
        self.0.iter().find(|(key, _)| key == name).map(|(_, value)| value.as_str())
    }

    pub fn number(&self, name: &str) -> Result<Option<u64>> {
        self.text(name).map(|text| number(name, text)).transpose()
    }

    /// The values of a statement's `$1`, `$2` and so on, from a JSON array.
    pub fn values(&self, name: &str) -> Result<Vec<Parameter>> {
        let not_a_list = |error| invalid(format!("`{name}` needs a JSON array: {error}"));
        let values: Vec<&RawValue> = serde_json::from_str(self.text(name).unwrap_or("[]")).map_err(not_a_list)?;
        // A number keeps all its digits, and an array or an object is its own text.
        let parameter = |value: &RawValue| match serde_json::from_str(value.get()) {
            Ok(text) => Ok(Parameter::Unknown(text)),
            Err(_) if value.get().starts_with('"') => {
                Err(invalid(format!("a string in `{name}` has half of a surrogate pair, which is no character")))
            }
            Err(_) if value.get().starts_with(['[', '{']) => Ok(Parameter::Unknown(Some(value.get().to_owned()))),
            Err(_) => Ok(Parameter::Literal(value.get().to_owned())),
        };
        values.into_iter().map(parameter).collect()
    }

    /// Those with this prefix, by the rest of their names.
    pub fn with_prefix(&self, prefix: &str) -> Vec<(String, String)> {
        self.0.iter().filter_map(|(key, value)| Some((key.strip_prefix(prefix)?.to_owned(), value.clone()))).collect()
    }
}

/// Numbers stay within what a signed one holds, so that any client can read them back and none overflows here.
pub(super) fn number(name: &str, text: &str) -> Result<u64> {
    let number = i64::from_str(text).ok().and_then(|number| u64::try_from(number).ok());
    number.ok_or_else(|| invalid(format!("`{name}` needs a whole number, not \"{text}\"")))
}

pub(super) async fn refuse_unknown(
    path: MatchedPath,
    given: Parameters,
    request: Request,
    next: Next,
) -> Result<Response> {
    if percent_decode_str(request.uri().query().unwrap_or_default()).decode_utf8().is_err() {
        return Err(invalid("the URL's parameters are not in UTF-8"));
    }
    let of_route = KNOWN.iter().find(|(route, _)| *route == path.as_str()).map_or(&[][..], |(_, names)| names);
    let known = of_route.iter().copied().chain((request.method() == Method::GET).then_some("access_token"));
    let mut seen = std::collections::BTreeSet::new();
    for (name, _) in &given.0 {
        let matches = |known: &str| if known.ends_with('.') { name.starts_with(known) } else { name == known };
        if !known.clone().any(matches) {
            return Err(unknown("parameter", name, known));
        }
        if !seen.insert(name) && name != REPEATABLE {
            return Err(invalid(format!("the parameter `{name}` is given twice")));
        }
    }
    Ok(next.run(request).await)
}

/// Refuses a name, and tells the nearest of those that are known.
pub(super) fn unknown<'a>(kind: &str, name: &str, known: impl Iterator<Item = &'a str>) -> Error {
    let name: String = name.chars().take(64).collect();
    let suffix = name.split_once('.').map_or("NAME", |(_, suffix)| suffix);
    let spelled = known.map(|known| if known.ends_with('.') { format!("{known}{suffix}") } else { known.to_owned() });
    match spelled.min_by_key(|known| strsim::damerau_levenshtein(known, &name)) {
        Some(nearest) => invalid(format!("there is no {kind} `{name}`; the nearest is `{nearest}`")),
        None => invalid(format!("there is no {kind} `{name}`; this request takes none")),
    }
}
