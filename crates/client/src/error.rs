//! The client's errors, grouped by what the caller should do next.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A gateway's address can't be parsed.
    #[error("{0:?} is not a gateway's address\nhint: Give HOST:PORT, or a URL such as https://HOST:PORT.")]
    Address(String),
    /// The request is wrong, and sending it again will not help.
    #[error("{refusal}")]
    Refused { status: u16, refusal: Refusal },
    /// Nothing was applied. Try again after the pause.
    #[error("the cluster is overloaded\nhint: Try again in {} s.", retry_after.as_secs())]
    Overloaded { retry_after: Duration },
    /// The outcome is unknown. Try again, on any gateway.
    #[error("{gateway} is unavailable: {reason}\nhint: Is a cluster running there? `freshet up` starts one.")]
    Unavailable { gateway: String, reason: String },
    /// The reply is not what the interface specifies.
    #[error("the gateway's answer can't be read: {0}\nhint: Check that the address is that of a Freshet gateway.")]
    Malformed(#[from] serde_json::Error),
}

/// The body of an error reply.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Refusal {
    /// It is empty if the reply is not a gateway's, but a proxy's.
    pub code: String,
    pub message: String,
    pub hint: Option<String>,
    /// The producer's next `seq`, if a batch has skipped ahead.
    pub expected_seq: Option<u64>,
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.message)?;
        match &self.hint {
            Some(hint) if !hint.is_empty() => write!(f, "\nhint: {hint}"),
            _ => Ok(()),
        }
    }
}

impl Error {
    pub(crate) fn unavailable(gateway: &reqwest::Url, error: &dyn std::error::Error) -> Error {
        let cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
        Error::Unavailable { gateway: gateway.authority().to_owned(), reason: cause.to_string() }
    }

    /// The status of a refusal that is known to come from a gateway.
    pub(crate) fn gateway_status(&self) -> Option<u16> {
        match self {
            Error::Refused { status, refusal } if !refusal.code.is_empty() => Some(*status),
            _ => None,
        }
    }

    /// Classifies a reply that is not a success.
    pub(crate) async fn from_reply(reply: reqwest::Response) -> Error {
        #[derive(Deserialize)]
        struct Body {
            error: Refusal,
        }
        let (status, url) = (reply.status(), reply.url().clone());
        let seconds = reply.headers().get("retry-after").and_then(|value| value.to_str().ok()?.parse().ok());
        let refusal = match reply.bytes().await.map(|body| serde_json::from_slice(&body)) {
            Ok(Ok(Body { error })) if error.hint.is_some() => error,
            Ok(_) => Refusal { message: status.to_string(), ..Refusal::default() },
            Err(error) => return Error::unavailable(&url, &error),
        };
        match status.as_u16() {
            429 => Error::Overloaded { retry_after: Duration::from_secs(seconds.unwrap_or(1)) },
            // A gateway's own 500 is a bug, which the next attempt would meet again.
            500 if !refusal.code.is_empty() => Error::Refused { status: 500, refusal },
            408 | 500.. => Error::Unavailable { gateway: url.authority().to_owned(), reason: refusal.message },
            status => Error::Refused { status, refusal },
        }
    }
}
