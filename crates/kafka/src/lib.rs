//! Reads the committed records of one Kafka topic. It joins no consumer group, and writes nothing.
//!
//! Neither brokers nor producers are trusted with memory. Every answer has a limit that is checked before it is read,
//! no count is allocated for in advance, and a compressed batch is unpacked a few records at a time.
//!
//! A [`Client`] asks about the topic, and a [`Fetcher`] reads it. They need Kafka 0.11, or 1.0 with SASL.

mod batch;
mod client;
mod connection;
mod fetcher;
mod messages;
mod sasl;
mod wire;

pub use crate::batch::{Item, Record};
pub use crate::client::{Client, Reach};
pub use crate::connection::trusting;
pub use crate::fetcher::{End, Fetcher};
pub use crate::messages::{Bound, Cleanup, Leader, Metadata, explain};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A broker has answered with this error code.
    #[error("the broker says: {}", messages::explain(*.0))]
    Refused(i16),
    #[error("the broker's answer is damaged")]
    Damaged,
    /// What is named would take more memory than the limit that was given to [`Client::new`].
    #[error("{0} is too large for this gateway's --memory")]
    TooLarge(&'static str),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    OpenSsl(#[from] openssl::error::ErrorStack),
    #[error("{0}")]
    Other(String),
}

impl From<bytes::TryGetError> for Error {
    fn from(_: bytes::TryGetError) -> Error {
        Error::Damaged
    }
}

impl From<Error> for String {
    fn from(error: Error) -> String {
        error.to_string()
    }
}
