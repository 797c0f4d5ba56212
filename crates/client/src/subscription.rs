//! A stream of messages that survives lost connections, by resuming on another gateway.

use std::time::Duration;

use reqwest::{Method, Response};
use serde_json::value::RawValue;
use tokio::time::Instant;

use crate::patience::{FIRST_MESSAGE_WAIT_MAX, SILENCE_MAX, START_WAIT_MAX, reconnect_pause};
use crate::{Client, Epoch, Error, Heading, Message};

/// A subscription to some views and live queries. It connects when [`Subscription::next`] is first called.
#[derive(Debug)]
pub struct Subscription {
    client: Client,
    views: String,
    /// The query parameters for its filters and live queries.
    parameters: Vec<(String, String)>,
    every: Option<Duration>,
    after: Option<Epoch>,
    connection: Option<Connection>,
    connections: u32,
    /// How long the next connection waits for its first message.
    start_wait: Duration,
}

#[derive(Debug)]
struct Connection {
    reply: Response,
    received: Vec<u8>,
    /// How much of `received` is known to hold no end of line.
    searched: usize,
    /// How long to wait for more bytes before the connection is considered lost.
    patience: Duration,
    has_spoken: bool,
}

impl Subscription {
    /// A subscription to these views, which begins with a snapshot.
    pub fn new(client: Client, views: &[impl AsRef<str>]) -> Subscription {
        let views = views.iter().map(AsRef::as_ref).collect::<Vec<_>>().join(",");
        Subscription {
            client,
            views,
            parameters: Vec::new(),
            every: None,
            after: None,
            connection: None,
            connections: 0,
            start_wait: FIRST_MESSAGE_WAIT_MAX,
        }
    }

    /// Continues from an epoch that the caller already holds.
    pub fn after(mut self, epoch: Option<Epoch>) -> Subscription {
        self.after = epoch;
        self
    }

    /// Asks for at most one message in each period.
    pub fn every(mut self, period: Option<Duration>) -> Subscription {
        self.every = period;
        self
    }

    /// Keeps only the rows with this value in this column.
    pub fn filter(mut self, column: &str, value: &str) -> Subscription {
        self.parameters.push((format!("filter.{column}"), value.to_owned()));
        self
    }

    /// Adds a live query, which appears under `name` as a view does.
    pub fn query(mut self, name: &str, sql: &str) -> Subscription {
        self.parameters.push((format!("query.{name}"), sql.to_owned()));
        self
    }

    /// How many connections the subscription has opened so far.
    pub fn connections(&self) -> u32 {
        self.connections
    }

    /// Closes the connection, so that the next message comes from another gateway.
    pub fn interrupt(&mut self) {
        self.connection = None;
        self.client.turn_to_any_other_gateway();
    }

    /// Returns the next message, and reconnects as often as that takes. No message follows a [`Message::End`]. It is
    /// safe to cancel.
    pub async fn next(&mut self) -> Result<Message, Error> {
        let message: Message = serde_json::from_slice(&self.next_line().await?)?;
        self.after = Some(message.epoch());
        Ok(message)
    }

    /// As [`Subscription::next`], but returns the message as it came.
    pub async fn next_json(&mut self) -> Result<Box<RawValue>, Error> {
        let json: Box<RawValue> = serde_json::from_slice(&self.next_line().await?)?;
        self.after = Some(serde_json::from_str::<Heading>(json.get())?.epoch);
        Ok(json)
    }

    async fn next_line(&mut self) -> Result<Vec<u8>, Error> {
        loop {
            let Some(connection) = &mut self.connection else {
                self.connect().await?;
                continue;
            };
            let (began, is_first) = (Instant::now(), !connection.has_spoken);
            if let Some(line) = connection.next_line().await {
                (connection.has_spoken, self.start_wait) = (true, FIRST_MESSAGE_WAIT_MAX);
                connection.patience = SILENCE_MAX + self.every.unwrap_or_default();
                return Ok(line);
            }
            if is_first && began.elapsed() >= self.start_wait {
                self.wait_longer();
            }
            self.interrupt();
            tokio::time::sleep(reconnect_pause()).await;
        }
    }

    fn wait_longer(&mut self) {
        self.start_wait = START_WAIT_MAX.min(4 * self.start_wait);
    }

    /// Makes one attempt to connect. It returns an error only if retrying would not help.
    async fn connect(&mut self) -> Result<(), Error> {
        let mut parameters = vec![("views", self.views.clone())];
        parameters.extend(self.after.map(|epoch| ("after", epoch.to_string())));
        parameters.extend(self.every.map(|period| ("every_ms", period.as_millis().to_string())));
        parameters.extend(self.parameters.iter().map(|(name, value)| (name.as_str(), value.clone())));
        let request = self.client.send(Method::GET, &["subscribe"], &parameters, |request| request);
        match tokio::time::timeout(self.start_wait, request).await {
            Ok(Ok(reply)) => {
                let patience = self.start_wait + self.every.unwrap_or_default();
                self.connection =
                    Some(Connection { reply, received: Vec::new(), searched: 0, patience, has_spoken: false });
                self.connections += 1;
            }
            Ok(Err(Error::Unavailable { .. } | Error::Overloaded { .. })) => {
                tokio::time::sleep(reconnect_pause()).await
            }
            Ok(Err(error)) => return Err(error),
            Err(_) => {
                self.wait_longer();
                self.client.turn_to_next_gateway();
            }
        }
        Ok(())
    }
}

impl Connection {
    /// The next line of the reply, or `None` if the connection has ended or fallen silent.
    async fn next_line(&mut self) -> Option<Vec<u8>> {
        loop {
            if let Some(end) = self.received[self.searched..].iter().position(|&byte| byte == b'\n') {
                let length = std::mem::take(&mut self.searched) + end + 1;
                return Some(self.received.drain(..length).collect());
            }
            self.searched = self.received.len();
            let chunk = tokio::time::timeout(self.patience, self.reply.chunk()).await.ok()?.ok()??;
            self.received.extend_from_slice(&chunk);
        }
    }
}
