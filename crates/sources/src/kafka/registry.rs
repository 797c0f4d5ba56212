//! Fetches schemas from a Confluent schema registry. An id never changes its meaning, so each is kept while there
//! is room.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_formats::FieldNames;
use freshet_kafka::Record;
use freshet_plan::{KafkaSource, KeyFormat, SchemaRegistry};
use reqwest::StatusCode;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use tokio::sync::RwLock;

use super::avro::{SchemaId, Schemas, TooLarge, WriterSchema, unframe};
use super::keys::{KeyEvidence, unframe_key};
use super::{Topic, protobuf};
use crate::{Context, shortened};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
/// The registry's own code for an id that it does not have.
const SCHEMA_NOT_FOUND: u32 = 40_403;
/// The most schemas that one schema may refer to, directly or indirectly.
const REFERENCES_MAX: usize = 256;
/// The most that is read for one schema and those that it refers to. A registry usually takes schemas of up to 1 MB.
const SCHEMA_BYTES_MAX: usize = 8 << 20;
/// How many ids are asked for in one batch only to see whether rows' keys are in them. Each of some eight-byte integers may
/// seem to have another.
const TRIED_IDS_MAX: usize = 32;

pub(super) struct Registry {
    url: String,
    topic: String,
    is_of_protobuf: bool,
    login: Option<(String, String)>,
    client: reqwest::Client,
    /// The most memory that `schemas` may take, and that reading one more may take.
    room_bytes: usize,
    pub schemas: Arc<RwLock<Schemas>>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Answer {
    schema: String,
    /// With its context, unless that is the default one. Older registries leave it out when asked for an id.
    subject: Option<String>,
    /// Absent for Avro.
    schema_type: Option<String>,
    references: Option<Vec<Reference>>,
    #[serde(rename = "error_code")]
    error_code: u32,
}

#[derive(Deserialize)]
struct Reference {
    /// For Protobuf, the path by which it is imported.
    #[serde(default)]
    name: String,
    subject: String,
    version: i64,
}

impl Reference {
    /// Its subject, which is in the context of the one that refers to it unless it names another. A context is written as
    /// in `:.eu:price`, and the default one's name is only the dot.
    fn subject_beside(&self, parent: &str) -> String {
        let split = |subject: &'_ str| subject.strip_prefix(":.")?.find(':').map(|end| end + ":.:".len());
        let own = self.subject.strip_prefix(":.:").unwrap_or(&self.subject);
        let context = split(parent).filter(|_| split(own).is_none()).map_or("", |end| &parent[..end]);
        format!("{context}{own}")
    }
}

impl Registry {
    pub async fn new(context: &Context, registry: &SchemaRegistry, source: &KafkaSource) -> Result<Registry, String> {
        let login = match &registry.login {
            Some((user, secret)) => Some((user.clone(), context.secret(secret).await?)),
            None => None,
        };
        let client = reqwest::Client::builder().timeout(ANSWER_WAIT_MAX).build().map_err(|error| error.to_string())?;
        let room_bytes = context.gateway.memory.source_message_bytes;
        Ok(Registry {
            url: registry.url.clone(),
            topic: source.topic.clone(),
            is_of_protobuf: source.protobuf.is_some(),
            login,
            client,
            room_bytes,
            schemas: Arc::default(),
        })
    }

    /// Loads the schemas that these records need.
    pub async fn load_for(&self, topic: &Topic, keys: KeyEvidence, records: &[&Record]) -> Result<(), String> {
        let Topic { table, source, .. } = topic;
        let may_be_framed = keys.formats(source).any(|format| format == KeyFormat::Registry);
        let of_value = |record: &Record| Some(SchemaId { number: unframe(record.value.as_ref()?)?.0, is_key: false });
        let of_key = |record: &&Record| {
            Some(SchemaId { number: unframe_key(record.key.as_ref().filter(|_| may_be_framed)?)?.0, is_key: true })
        };
        let mut ids = BTreeSet::new();
        if keys.is_open(table, source) {
            // Unless the answer can rule the format out, few of the keys that may be integers are tried. Real ids are small.
            let may_be_integer =
                |it: &&&Record| !keys.tests_formats(table, source) && it.key.as_ref().is_some_and(|key| key.len() == 8);
            let likely = records.iter().filter(|it| !may_be_integer(it)).filter_map(of_key);
            ids = BTreeSet::from_iter(likely).into_iter().take(TRIED_IDS_MAX).collect();
            let doubtful = BTreeSet::from_iter(records.iter().filter(may_be_integer).filter_map(of_key));
            ids.extend(doubtful.into_iter().take(TRIED_IDS_MAX / 4));
        }
        ids.extend(records.iter().filter_map(|record| of_value(record)));
        ids.extend(records.iter().filter(|it| source.spelling.is_some() || it.value.is_none()).filter_map(of_key));
        self.load(ids.clone()).await?;

        let names = FieldNames::of_key(table);
        let lacks_key = |(_, schema): &(&SchemaId, &Result<WriterSchema, String>)| {
            let columns = schema.as_ref().ok().and_then(|schema| names.columns(schema.field_names()).ok());
            columns.is_some_and(|columns| table.key.iter().flatten().any(|at| !columns.contains(&Some(*at))))
        };
        let keyless = BTreeSet::from_iter(self.schemas.read().await.iter().filter(lacks_key).map(|(id, _)| *id));
        let (known, is_keyless) =
            (ids.len(), |record: &&&Record| of_value(record).is_some_and(|id| keyless.contains(&id)));
        ids.extend(records.iter().filter(is_keyless).filter_map(of_key));
        if ids.len() > known { self.load(ids).await } else { Ok(()) }
    }

    /// Makes sure that `schemas` has an entry for each of these ids. It fails if the registry does not answer, or has
    /// a schema that we can't use, so that the records are retried and not treated as bad.
    async fn load(&self, ids: BTreeSet<SchemaId>) -> Result<(), String> {
        let mut schemas = self.schemas.write().await;
        // Bad records may have any number of different ids, so failed lookups are not cached.
        schemas.retain(|_, schema| schema.is_ok());
        let size = |schema: &Result<WriterSchema, String>| schema.as_ref().map_or_else(String::len, |it| it.bytes);
        let mut bytes: usize = schemas.values().map(size).sum();
        for id in &ids {
            if schemas.contains_key(id) {
                continue;
            }
            let schema = self.fetch(*id).await?.map_err(|why| shortened(&why));
            bytes += size(&schema);
            schemas.insert(*id, schema);
            if bytes > self.room_bytes {
                schemas.retain(|id, _| ids.contains(id));
                bytes = schemas.values().map(size).sum();
                if bytes > self.room_bytes {
                    return Err("its records have so many schemas that this gateway needs more --memory".to_owned());
                }
            }
        }
        Ok(())
    }

    /// As [`Registry::schema`], with a failure that names the registry.
    pub async fn fetch(&self, id: SchemaId) -> Result<Result<WriterSchema, String>, String> {
        self.schema(id).await.map_err(|why| format!("the schema registry at {} fails: {why}", self.url))
    }

    /// Fetches one schema. The inner error means that the id names no schema of the table's format, so that its
    /// records are bad. With the outer one they may be sound.
    ///
    /// A wrong URL gives a 404 too, and so may a proxy while the registry is away. So a 404 means an unknown id only with
    /// the registry's own error code.
    async fn schema(&self, SchemaId { number: id, is_key }: SchemaId) -> Result<Result<WriterSchema, String>, String> {
        let mut room = SCHEMA_BYTES_MAX;
        // The registry finds the id's context by the subject, and falls back to its default context.
        let subject = format!("{}-{}", self.topic, if is_key { "key" } else { "value" });
        let (number, by_subject) = (id.to_string(), ("subject", &*subject));
        let mut answer = match self.get::<Answer>(&["schemas", "ids", &number], &[by_subject], &mut room).await? {
            (StatusCode::OK, answer) if !answer.schema.is_empty() => answer,
            (StatusCode::NOT_FOUND, answer) if answer.error_code == SCHEMA_NOT_FOUND => {
                return Ok(Err(format!("the registry has no schema {id}")));
            }
            (status, _) => return Err(format!("it answers {status}, without schema {id}")),
        };
        if answer.subject.is_none() && answer.references.as_ref().is_some_and(|references| !references.is_empty()) {
            let path = ["schemas", "ids", &number, "subjects"];
            answer.subject = match self.get::<Vec<String>>(&path, &[by_subject, ("deleted", "true")], &mut room).await?
            {
                (StatusCode::OK | StatusCode::NOT_FOUND, subjects) => subjects.into_iter().next(),
                (status, _) => return Err(format!("it answers {status} for the subjects of schema {id}")),
            };
        }
        self.parse(answer, &format!("schema {id}"), room).await
    }

    /// The newest schema of the topic's values. The errors are as for [`Registry::schema`].
    pub async fn newest(&self) -> Result<Result<WriterSchema, String>, String> {
        let (subject, mut room) = (format!("{}-value", self.topic), SCHEMA_BYTES_MAX);
        match self.get(&["subjects", &subject, "versions", "latest"], &[("deleted", "false")], &mut room).await? {
            (StatusCode::OK, answer) => self.parse(answer, &format!("the schema of {subject}"), room).await,
            (StatusCode::NOT_FOUND, _) => Ok(Err(format!("the registry has no subject {subject}"))),
            (status, _) => Err(format!("it answers {status}")),
        }
    }

    /// `what` names the schema in errors, which are as for [`Registry::schema`].
    async fn parse(&self, answer: Answer, what: &str, mut room: usize) -> Result<Result<WriterSchema, String>, String> {
        let is_protobuf = match answer.schema_type.as_deref() {
            None | Some("AVRO") => false,
            Some("PROTOBUF") if self.is_of_protobuf => true,
            Some(other) => {
                return Ok(Err(format!(
                    "{what} is {other}, not {}",
                    if self.is_of_protobuf { "Protobuf" } else { "Avro" }
                )));
            }
        };
        let mut referenced = Default::default();
        self.gather(
            &answer,
            answer.subject.as_deref().unwrap_or_default(),
            &mut BTreeSet::new(),
            &mut referenced,
            &mut room,
        )
        .await?;
        let (names, texts) = referenced;
        let schema = match is_protobuf {
            true => protobuf::parse(&answer.schema, names.into_iter().zip(texts.clone()).collect(), self.room_bytes),
            false => WriterSchema::parse(&answer.schema, &texts, self.room_bytes),
        };
        let schema = schema.map_err(|TooLarge| format!("{what} is so large that this gateway needs more --memory"))?;
        let schema = schema.map_err(|why| shortened(&format!("Freshet can't parse {what}: {why}")))?;
        Ok(Ok(schema.with_digest(digest(texts.iter().chain([&answer.schema])))))
    }

    /// Appends the names and the texts of the schemas that one of this subject refers to, in dependency order.
    async fn gather(
        &self,
        parent: &Answer,
        parent_subject: &str,
        seen: &mut BTreeSet<(String, i64, Option<String>)>,
        texts: &mut (Vec<String>, Vec<String>),
        room: &mut usize,
    ) -> Result<(), String> {
        for reference @ Reference { name, version, .. } in parent.references.iter().flatten() {
            // Protobuf may import one schema by several paths.
            let (subject, import) =
                (reference.subject_beside(parent_subject), self.is_of_protobuf.then(|| name.clone()));
            if seen.len() >= REFERENCES_MAX || !seen.insert((subject.clone(), *version, import)) {
                continue;
            }
            // A subject that is deleted softly still serves the schemas that refer to it.
            let path = ["subjects", &subject, "versions", &version.to_string()];
            let (status, answer) = self.get::<Answer>(&path, &[("deleted", "true")], room).await?;
            if status != StatusCode::OK {
                return Err(format!("it answers {status} for version {version} of {subject}"));
            }
            Box::pin(self.gather(&answer, &subject, seen, texts, room)).await?;
            texts.extend([(name.clone(), answer.schema)]);
        }
        Ok(())
    }

    /// Takes the bytes of the answer from `room`.
    async fn get<T: Default + DeserializeOwned>(
        &self,
        path: &[&str],
        query: &[(&str, &str)],
        room: &mut usize,
    ) -> Result<(StatusCode, T), String> {
        let mut url = reqwest::Url::parse(&self.url).map_err(|error| error.to_string())?;
        url.path_segments_mut().map_err(|()| "its URL has no path")?.pop_if_empty().extend(path);
        url.query_pairs_mut().extend_pairs(query);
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

/// It is the same however a registry lays these texts out, and orders the members of their objects.
fn digest<'a>(texts: impl Iterator<Item = &'a String>) -> u64 {
    let mut digest = Sha256::new();
    for text in texts {
        match serde_json::from_str::<serde_json::Value>(text) {
            Ok(mut json) => {
                json.sort_all_objects();
                digest.update(json.to_string());
            }
            Err(_) => text.split_whitespace().for_each(|word| digest.update(word)),
        }
    }
    u64::from_be_bytes(*digest.finalize().first_chunk().expect("a digest has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value as Json, json};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    fn ids(numbers: impl IntoIterator<Item = u32>) -> BTreeSet<SchemaId> {
        numbers.into_iter().map(|number| SchemaId { number, is_key: false }).collect()
    }

    async fn answering(answers: Vec<(u16, &'static str)>) -> Registry {
        let mut answers = answers.into_iter();
        serving(move |target| {
            let query = if target.starts_with("/subjects/") { "?deleted=true" } else { "?subject=t-value" };
            assert!(target.ends_with(query), "{target}");
            answers.next().unwrap()
        })
        .await
    }

    /// `answer` is given each request's path and query.
    async fn serving(mut answer: impl FnMut(&str) -> (u16, &'static str) + Send + 'static) -> Registry {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            loop {
                let mut request = BufReader::new(listener.accept().await.unwrap().0).lines();
                let first = request.next_line().await.unwrap().unwrap();
                let (status, body) = answer(first.split(' ').nth(1).unwrap());
                while !request.next_line().await.unwrap().unwrap().is_empty() {}
                let answer = format!("HTTP/1.1 {status} X\r\nConnection: close\r\n\r\n{body}");
                request.into_inner().write_all(answer.as_bytes()).await.ok();
            }
        });

        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        Registry {
            is_of_protobuf: false,
            url,
            topic: "t".to_owned(),
            login: None,
            client,
            room_bytes: 64 << 20,
            schemas: Arc::default(),
        }
    }

    #[tokio::test]
    async fn hostile_registry_fills_memory() {
        let padded = format!(r#"{{"schema": "\"int\""}}{}"#, " ".repeat(SCHEMA_BYTES_MAX));
        let registry = answering(vec![(200, padded.leak())]).await;
        assert!(registry.load(ids([1])).await.is_err());
    }

    fn answer(schema: Json, references: Json) -> (u16, &'static str) {
        (200, json!({ "subject": "s", "schema": schema.to_string(), "references": references }).to_string().leak())
    }

    fn record(name: impl ToString, types: impl IntoIterator<Item = Json>) -> Json {
        let fields = types.into_iter().enumerate().map(|(n, ty)| json!({ "name": format!("f{n}"), "type": ty }));
        json!({ "type": "record", "name": name.to_string(), "fields": Json::from_iter(fields) })
    }

    #[tokio::test]
    async fn hostile_schema_aborts_gateway() {
        // The library begins with any of the references, so each leads to the next, and the last to the first.
        let link = |n: usize| {
            let deep =
                (0..100).fold(json!(format!("R{}", n % 10 + 1)), |items, _| json!({ "type": "array", "items": items }));
            answer(record(format!("R{n}"), [deep]), json!([{ "subject": "s", "version": n % 10 + 1 }]))
        };
        let registry = answering((0..=10).map(link).collect()).await;
        assert!(registry.load(ids([1])).await.unwrap_err().contains("can't parse"));

        let chain = (1..3000).map(|n| record(format!("R{n}"), [json!(format!("R{}", n - 1))]));
        let mut schema = record("E", [record("R0", [])].into_iter().chain(chain).chain([json!("R2999")]));
        schema["fields"][3000]["default"] = json!(1);
        let registry = answering(vec![answer(schema, json!([]))]).await;
        registry.load(ids([1])).await.unwrap();
        assert!(registry.schemas.read().await.values().next().unwrap().is_ok());
    }

    #[tokio::test]
    async fn hostile_schema_fills_memory() {
        let wide = |name: &str| record(name, vec![json!("int"); 5000]);
        let nested = (0..35).fold(wide("E"), |inner, n| record(format!("E{n}"), [inner]));
        let padded = json!({ "type": "int", "padding": vec![json!({}); 200_000] });
        for schema in [nested, padded, wide(&format!("{}.E", "a".repeat(10_000)))] {
            let error = answering(vec![answer(schema, json!([]))]).await.load(ids([1])).await.unwrap_err();
            assert!(error.contains("--memory"), "{error}");
        }

        let registry = answering(vec![answer(wide("E"), json!([])); 20]).await;
        for id in 0..10 {
            registry.load(ids([id])).await.unwrap();
        }
        assert!(registry.schemas.read().await.len() < 10);
        assert!(registry.load(ids(10..20)).await.unwrap_err().contains("--memory"));

        let registry = answering(vec![answer(json!("x".repeat(100_000)), json!([]))]).await;
        assert!(registry.load(ids([1])).await.is_err_and(|why| why.len() < 10_000));
    }

    #[tokio::test]
    async fn a_schema_that_is_not_understood_holds_its_table() {
        let protobuf = json!({ "schemaType": "PROTOBUF", "schema": r#"import "unknown.proto"; message M {}"# });
        for answer in [answer(record("E", [json!("Unknown")]), json!([])), (200, protobuf.to_string().leak())] {
            let registry = Registry { is_of_protobuf: true, ..answering(vec![answer]).await };
            assert!(registry.load(ids([1])).await.unwrap_err().contains("can't parse schema 1"));
        }
    }

    /// Only older registries leave the subject out of their answer.
    #[tokio::test]
    async fn reference_comes_from_another_context() {
        for own in [json!(":.eu:t-value"), Json::Null] {
            let refers = |name: &str, to: &str, subject: &str| {
                let schema = record(name, [json!(to)]).to_string();
                json!({ "schema": schema, "references": [{ "subject": subject, "version": 1 }] })
            };
            let mut order = refers("Order", "Price", "price");
            order["subject"] = own;
            let registry = serving(move |target| {
                let answer = match target.split('?').next().unwrap() {
                    "/schemas/ids/1" => order.clone(),
                    "/schemas/ids/1/subjects" => json!([":.eu:t-value"]),
                    "/subjects/:.eu:price/versions/1" => refers("Price", "Tax", ":.law:tax"),
                    "/subjects/:.law:tax/versions/1" => refers("Tax", "Rate", "rate"),
                    "/subjects/:.law:rate/versions/1" => json!({ "schema": record("Rate", []).to_string() }),
                    _ => return (404, ""),
                };
                (200, answer.to_string().leak())
            });
            registry.await.load(ids([1])).await.unwrap();
        }
    }

    #[tokio::test]
    async fn avro_registry_away() {
        let answers = [(200, r#"{"schema": "\"int\""}"#), (404, r#"{"error_code": 40403}"#), (404, "page not found")];
        let registry = answering(answers.into()).await;
        registry.load(ids([1, 2])).await.unwrap();
        assert_eq!(registry.schemas.read().await.values().map(Result::is_ok).collect::<Vec<_>>(), [true, false]);
        assert!(registry.load(ids([3])).await.is_err(), "the record must wait, and not be taken for a bad one");
    }
}
