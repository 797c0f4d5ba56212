//! Posts each event to a URL, as [Standard Webhooks](https://www.standardwebhooks.com) describes, one at a time.
//!
//! A receiver can't be asked what it has, so each event names the one before it. That is logged together with the position,
//! so whoever goes on from there sends the same bodies.

use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use freshet_formats::{JsonRows, write_value};
use freshet_plan::{Type, Value, WebhookSink};
use hmac::{Hmac, KeyInit, Mac};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, redirect};
use sha2::Sha256;

use crate::destination::{Destination, Target};
use crate::events::{Chunk, Event, Position, Previous};
use crate::json::Members;

const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
const REQUEST_TIME_MAX: Duration = Duration::from_secs(30);

/// A client that follows no redirect, since that would take rows and credentials where no administrator has sent them.
pub fn http_client() -> Result<Client> {
    let client = Client::builder().redirect(redirect::Policy::none()).user_agent("freshet");
    Ok(client.connect_timeout(CONNECT_TIME_MAX).timeout(REQUEST_TIME_MAX).build()?)
}

pub struct Webhook<'a> {
    target: &'a Target<'a>,
    url: &'a str,
    client: Client,
    signer: Option<Hmac<Sha256>>,
    members: Members,
}

impl<'a> Webhook<'a> {
    pub async fn open(target: &'a Target<'a>, to: &'a WebhookSink) -> Result<Self> {
        let signer = match &to.signing_secret {
            Some(name) => Some(signer(&target.context.secret(name).await.map_err(anyhow::Error::msg)?)?),
            None => None,
        };
        Ok(Webhook {
            target,
            url: &to.url,
            client: http_client()?,
            signer,
            members: Members::all(&target.sink.views[0]),
        })
    }

    /// Any answer shows that the receiver can be reached.
    pub async fn check(&self) -> Result<()> {
        Ok(self.client.head(self.url).send().await.map(drop).map_err(reqwest::Error::without_url)?)
    }

    fn body(&self, chunk: &Chunk, rows: &JsonRows, event: &Event) -> Result<Vec<u8>> {
        let kind = match (event.before, event.after) {
            (None, _) => "insert",
            (_, None) => "delete",
            _ => "update",
        };
        let (mut body, view) = (Vec::new(), serde_json::Value::from(&*self.target.sink.views[0].name));
        write!(body, r#"{{"type":"row.{kind}","timestamp":"#)?;
        write_value(&Value::Int(chunk.time.0), Type::TimestampTz, &mut body);
        match self.target.known().previous {
            Previous::Nothing => write!(body, r#","previous_id":null"#)?,
            Previous::Event(epoch, place) => write!(body, r#","previous_id":"{}""#, chunk.id_at(epoch, place))?,
            Previous::Unknown => {}
        }
        write!(body, r#","data":{{"view":{view},"epoch":{},"before":"#, chunk.epoch.0)?;
        self.members.write(rows, event.before, &mut body);
        body.extend_from_slice(br#","after":"#);
        self.members.write(rows, event.after, &mut body);
        body.extend_from_slice(b"}}");
        Ok(body)
    }
}

impl Destination for Webhook<'_> {
    async fn write(&mut self, chunk: &Chunk<'_>) -> Result<()> {
        let rows = JsonRows::new(chunk.columns, chunk.types);
        for event in &chunk.events {
            let (id, time, body) = (chunk.id(event), UNIX_EPOCH.elapsed()?.as_secs(), self.body(chunk, &rows, event)?);
            let mut request = self.client.post(self.url).header(CONTENT_TYPE, "application/json");
            if let Some(signer) = &self.signer {
                request = request.header("webhook-signature", signature(signer, &id, time, &body));
            }
            let request = request.header("webhook-id", id).header("webhook-timestamp", time).body(body);
            // Many services put a key into the URL.
            let mut reply = request.send().await.map_err(reqwest::Error::without_url)?;
            ensure!(reply.status().is_success(), "the receiver answers {}", reply.status());
            let previous = Previous::Event(chunk.epoch, event.place);
            self.target.progress.lock().unwrap().advance_past(chunk.position(event), previous);
            // The connection is used again only if the reply has been read.
            while let Ok(Some(_)) = reply.chunk().await {}
        }
        Ok(())
    }

    async fn commit(&mut self, _: Position) -> Result<()> {
        Ok(())
    }
}

fn signer(secret: &str) -> Result<Hmac<Sha256>> {
    let key =
        BASE64_STANDARD.decode(secret.strip_prefix("whsec_").unwrap_or(secret)).ok().filter(|key| !key.is_empty());
    Ok(Hmac::new_from_slice(&key.context("a signing secret must be in base64, which may follow whsec_")?)?)
}

fn signature(signer: &Hmac<Sha256>, id: &str, time: u64, body: &[u8]) -> String {
    let signed = signer.clone().chain_update(format!("{id}.{time}.")).chain_update(body);
    format!("v1,{}", BASE64_STANDARD.encode(signed.finalize().into_bytes()))
}
