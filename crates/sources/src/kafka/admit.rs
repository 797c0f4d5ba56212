//! Asks the brokers and the registry what a statement depends on, before it is applied.

use freshet_gateway::Result;
use freshet_kafka::Bound;
use freshet_plan::{Catalog, KafkaPosition, KafkaSource, KafkaStart, TableSource};
use freshet_protocol::TableId;

use super::feed::{Feed, connect, folded_id};
use super::registry::Registry;
use super::{Topic, protobuf};
use crate::{Context, Source, UNREACHABLE, refusal};

const INVALID_PARAMETER: &str = "22023";

/// Fails if a table of the proposed catalog is `new` or has another address, and could not read its topic.
///
/// A table that has its brokers among its own options, and starts at the oldest record, may be created before its topic.
pub(crate) async fn admit(context: &Context, before: &Catalog, after: &Catalog, new: &[TableId]) -> Result<()> {
    for topic in Topic::in_catalog(after).into_values() {
        let (source, is_new) = (&topic.source, new.contains(&topic.id));
        let moved_from = match before.sources.get(&topic.id) {
            Some(TableSource::Kafka(old)) if old != source => Some(old),
            _ if is_new => None,
            _ => continue,
        };
        let given = protobuf::given(source, context.gateway.memory.source_message_bytes);
        given.transpose().map_err(|why| refusal(INVALID_PARAMETER, why))?;
        if is_new && source.from.is_none() && source.start == KafkaStart::Earliest {
            continue;
        }
        let at_same_address = moved_from.is_none_or(|old| brokers(old).any(|it| brokers(source).any(|new| new == it)));
        let failure = |why: String| refusal(sqlstate(&why), topic.problem(&why));
        let feed = Feed::new(context.clone(), topic.clone()).await.map_err(failure)?;
        if !feed.is_same_topic(at_same_address).await.map_err(failure)? {
            let why = "the topic at the new address does not have the id of the one that it has read";
            return Err(refusal("55000", topic.problem(why)));
        }
        if is_new && source.start != KafkaStart::Earliest && source.position.is_none() {
            return Err(failure("its brokers did not tell where all of its partitions start".to_owned()));
        }
        if moved_from.is_some_and(|old| old.registry != source.registry)
            && let Some(why) = feed.first_other_schema().await.map_err(failure)?
        {
            return Err(refusal("55000", topic.problem(&why)));
        }
    }
    Ok(())
}

fn brokers(source: &KafkaSource) -> impl Iterator<Item = &str> {
    source.settings.get("bootstrap.servers").into_iter().flat_map(|list| list.split(',').map(str::trim))
}

fn sqlstate(why: &str) -> &'static str {
    const OF_KAFKAS_CODES: [(i16, &str); 3] = [(3, "42P01"), (29, "42501"), (58, "28P01")];
    let is_cause = |(code, _): &(i16, _)| why.contains(&*freshet_kafka::explain(*code));
    OF_KAFKAS_CODES.into_iter().find(is_cause).map_or(UNREACHABLE, |(_, sqlstate)| sqlstate)
}

/// Asks every partition what the source's start means just now. `None` for the earliest.
pub(crate) async fn start_position(context: &Context, source: &KafkaSource) -> Result<Option<KafkaPosition>> {
    if source.start == KafkaStart::Earliest {
        return Ok(None);
    }
    let ask = async {
        let (client, _) = connect(context, source).await?;
        let metadata = client.metadata().await?;
        let partitions = Vec::from_iter(0..metadata.partitions.len() as i32);
        // The ends come first, so that a record which arrives between the two questions is not passed over.
        let mut offsets = client.offsets(&partitions, Bound::End).await?;
        if let KafkaStart::At(time) = source.start {
            let found = client.offsets(&partitions, Bound::Time(time)).await?;
            offsets.extend(found.into_iter().filter(|(_, offset)| *offset < u64::MAX));
        }
        Ok(Some(KafkaPosition { topic: folded_id(&metadata), offsets: offsets.into_values().collect() }))
    };
    let failure =
        |why: String| refusal(sqlstate(&why), format!("the table can't read topic \"{}\": {why}", source.topic));
    ask.await.map_err(failure)
}

/// The columns for the fields of the topic's newest schema.
pub(crate) async fn columns(context: &Context, source: &KafkaSource) -> Result<Vec<(String, String)>> {
    let schema = match &source.registry {
        Some(registry) => {
            let answer = async { Registry::new(context, registry, source).await?.newest().await }.await;
            answer
                .map_err(|why| refusal(UNREACHABLE, format!("the schema registry at {} fails: {why}", registry.url)))?
        }
        None => protobuf::given(source, context.gateway.memory.source_message_bytes).expect("JSON is not asked about"),
    };
    let fields =
        schema.and_then(|schema| schema.columns().ok_or_else(|| "its schema is not that of a record".to_owned()));
    let fields = fields.map_err(|why| {
        refusal(INVALID_PARAMETER, format!("the columns of topic \"{}\" can't be inferred: {why}", source.topic))
    })?;
    // A field finds a column in any case, and a name in lower case needs no quotes.
    let column = |(name, ty): &(String, String)| {
        let is_unique = fields.iter().filter(|(other, _)| other.eq_ignore_ascii_case(name)).count() == 1;
        (if is_unique { name.to_ascii_lowercase() } else { name.clone() }, ty.clone())
    };
    Ok(fields.iter().map(column).collect())
}
