//! Asks the brokers and the registry what a statement depends on, before it is applied.

use freshet_gateway::Result;
use freshet_plan::{Catalog, KafkaSource, KafkaStart, TableSource};
use freshet_protocol::TableId;
use freshet_sql::ForeignTable;

use super::feed::Feed;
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
        let at_same_address = moved_from.is_some_and(|old| brokers(old).any(|it| brokers(source).any(|new| new == it)));
        let ask = async { Feed::new(context.clone(), topic.clone()).await?.is_same_topic(at_same_address).await };
        match ask.await {
            Ok(true) => {}
            Ok(false) => {
                let why = "the topic at the new address does not have the id of the one that it has read";
                return Err(refusal("55000", topic.problem(why)));
            }
            Err(why) => return Err(refusal(sqlstate(&why), topic.problem(&why))),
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

/// The columns for the fields of the topic's newest schema.
pub(crate) async fn describe(context: &Context, source: &KafkaSource) -> Result<ForeignTable> {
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
    Ok(ForeignTable { columns: fields.iter().map(column).collect(), ..ForeignTable::default() })
}
