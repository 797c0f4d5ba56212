//! Fetches schemas from a Confluent schema registry. An id never changes its meaning, so each is fetched once.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use freshet_plan::SchemaRegistry;
use reqwest::StatusCode;
use serde::Deserialize;
use tokio::sync::RwLock;

use super::avro::{Schemas, WriterSchema};
use crate::source::Context;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
/// The registry's own code for an id that it does not have.
const SCHEMA_NOT_FOUND: u32 = 40_403;
/// The most schemas that one schema may refer to, directly or indirectly.
const REFERENCES_MAX: usize = 256;
/// The most that is read for one schema and those that it refers to. A registry usually takes schemas of up to 1 MB.
const SCHEMA_BYTES_MAX: usize = 8 << 20;

pub(super) struct Registry {
    url: String,
    login: Option<(String, String)>,
    client: reqwest::Client,
    pub schemas: Arc<RwLock<Schemas>>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Answer {
    schema: String,
    /// Absent for Avro.
    schema_type: Option<String>,
    references: Option<Vec<Reference>>,
    #[serde(rename = "error_code")]
    error_code: u32,
}

#[derive(Clone, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Reference {
    subject: String,
    version: i64,
}

impl Registry {
    pub async fn new(context: &Context, registry: &SchemaRegistry) -> Result<Registry, String> {
        let login = match &registry.login {
            Some((user, secret)) => Some((user.clone(), context.secret(secret).await?)),
            None => None,
        };
        let client = reqwest::Client::builder().timeout(ANSWER_WAIT_MAX).build().map_err(|error| error.to_string())?;
        Ok(Registry { url: registry.url.clone(), login, client, schemas: Arc::default() })
    }

    /// Makes sure that `schemas` has an entry for each of these ids. It fails if the registry does not answer, so that
    /// the records are retried and not treated as bad.
    pub async fn load(&self, ids: BTreeSet<u32>) -> Result<(), String> {
        let mut schemas = self.schemas.write().await;
        // Bad records may have any number of different ids, so failed lookups are not cached.
        schemas.retain(|_, schema| schema.is_ok());
        for id in ids {
            if let Entry::Vacant(entry) = schemas.entry(id) {
                let schema = self.schema(id).await;
                entry.insert(schema.map_err(|why| format!("the schema registry at {} fails: {why}", self.url))?);
            }
        }
        Ok(())
    }

    /// Fetches one schema. The outer error means that the registry failed, and the inner one that the id has no usable
    /// schema.
    ///
    /// A wrong URL gives a 404 too, and so may a proxy while the registry is away. So a 404 means an unknown id only with
    /// the registry's own error code.
    async fn schema(&self, id: u32) -> Result<Result<WriterSchema, String>, String> {
        let mut room = SCHEMA_BYTES_MAX;
        let answer = match self.get(&["schemas", "ids", &id.to_string()], &mut room).await? {
            (StatusCode::OK, answer) if !answer.schema.is_empty() => answer,
            (StatusCode::NOT_FOUND, answer) if answer.error_code == SCHEMA_NOT_FOUND => {
                return Ok(Err(format!("the registry has no schema {id}")));
            }
            (status, _) => return Err(format!("it answers {status}, without schema {id}")),
        };
        if let Some(other) = answer.schema_type.filter(|kind| kind != "AVRO") {
            return Ok(Err(format!("schema {id} is {other}, not Avro")));
        }
        let mut texts = Vec::new();
        self.gather(answer.references.unwrap_or_default(), &mut BTreeSet::new(), &mut texts, &mut room).await?;
        Ok(WriterSchema::parse(&answer.schema, &texts).map_err(|why| format!("schema {id} is not valid: {why}")))
    }

    /// Appends the texts of the referenced schemas, in dependency order.
    async fn gather(
        &self,
        references: Vec<Reference>,
        seen: &mut BTreeSet<Reference>,
        texts: &mut Vec<String>,
        room: &mut usize,
    ) -> Result<(), String> {
        for reference in references {
            if seen.len() >= REFERENCES_MAX || !seen.insert(reference.clone()) {
                continue;
            }
            let Reference { subject, version } = reference;
            let (status, answer) = self.get(&["subjects", &subject, "versions", &version.to_string()], room).await?;
            if status != StatusCode::OK {
                return Err(format!("it answers {status} for version {version} of {subject}"));
            }
            Box::pin(self.gather(answer.references.unwrap_or_default(), seen, texts, room)).await?;
            texts.push(answer.schema);
        }
        Ok(())
    }

    /// Takes the bytes of the answer from `room`.
    async fn get(&self, path: &[&str], room: &mut usize) -> Result<(StatusCode, Answer), String> {
        let mut url = reqwest::Url::parse(&self.url).map_err(|error| error.to_string())?;
        url.path_segments_mut().map_err(|()| "its URL has no path")?.pop_if_empty().extend(path);
        let mut request = self.client.get(url);
        if let Some((user, password)) = &self.login {
            request = request.basic_auth(user, Some(password));
        }
        let mut response = request.send().await.map_err(|error| error.without_url().to_string())?;
        let status = response.status();
        let (mut body, too_large) =
            (Vec::new(), || format!("it sends over {} MiB for one schema", SCHEMA_BYTES_MAX >> 20));
        while let Some(chunk) = response.chunk().await.map_err(|error| error.without_url().to_string())? {
            *room = room.checked_sub(chunk.len()).ok_or_else(too_large)?;
            body.extend_from_slice(&chunk);
        }
        Ok((status, serde_json::from_slice(&body).unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    async fn answering(answers: Vec<(u16, &'static str)>) -> Registry {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            for (status, body) in answers {
                let mut request = BufReader::new(listener.accept().await.unwrap().0).lines();
                while !request.next_line().await.unwrap().unwrap().is_empty() {}
                let answer = format!("HTTP/1.1 {status} X\r\nConnection: close\r\n\r\n{body}");
                request.into_inner().write_all(answer.as_bytes()).await.ok();
            }
        });

        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        Registry { url, login: None, client, schemas: Arc::default() }
    }

    #[tokio::test]
    async fn hostile_registry_fills_memory() {
        let padded = format!(r#"{{"schema": "\"int\""}}{}"#, " ".repeat(SCHEMA_BYTES_MAX));
        let registry = answering(vec![(200, padded.leak())]).await;
        assert!(registry.load([1].into()).await.is_err());
    }

    #[tokio::test]
    async fn avro_registry_away() {
        let answers = [(200, r#"{"schema": "\"int\""}"#), (404, r#"{"error_code": 40403}"#), (404, "page not found")];
        let registry = answering(answers.into()).await;
        registry.load([1, 2].into()).await.unwrap();
        assert_eq!(registry.schemas.read().await.values().map(Result::is_ok).collect::<Vec<_>>(), [true, false]);
        assert!(registry.load([3].into()).await.is_err(), "the record must wait, and not be taken for a bad one");
    }
}
