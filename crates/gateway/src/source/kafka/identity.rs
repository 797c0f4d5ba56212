//! Tells a topic from an earlier one of the same name, by the id that Kafka gives each.
//!
//! The Rust client does not wrap the one call that returns it, so this file calls librdkafka itself.

use std::ffi::CString;
use std::num::NonZeroU64;
use std::ptr::null_mut;
use std::time::Duration;

use rdkafka::bindings as c;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::types::RDKafkaAdminOp;

/// Kafka's 128-bit id of a topic, folded to fit a sequence number.
pub(super) type TopicId = NonZeroU64;

/// Asks for a topic's id, and blocks until the answer comes. `None` if the brokers have no ids, as before Kafka 2.8.
pub(super) fn topic_id<C: ConsumerContext>(
    client: &BaseConsumer<C>,
    topic: &str,
    wait: Duration,
) -> KafkaResult<Option<TopicId>> {
    // By default the request would go to the controller, which may be down or unknown. Any broker that answers will do.
    let metadata = client.fetch_metadata(Some(topic), wait)?;
    let mut brokers = metadata.brokers().iter().map(|broker| broker.id());
    let broker = brokers.clone().find(|id| *id == metadata.orig_broker_id()).or(brokers.next());
    let broker = broker.ok_or(KafkaError::MetadataFetch(RDKafkaErrorCode::AllBrokersDown))?;
    let (client, topic) = (client.client().native_ptr(), CString::new(topic)?);
    // SAFETY: the client outlives the call, and all that is made here is destroyed once, after its last use. The
    // request copies its arguments, and its timeout makes sure that exactly one event comes.
    let id = unsafe {
        let queue = c::rd_kafka_queue_new(client);
        let topics = c::rd_kafka_TopicCollection_of_topic_names([topic.as_ptr()].as_mut_ptr(), 1);
        let options = c::rd_kafka_AdminOptions_new(client, RDKafkaAdminOp::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS);
        c::rd_kafka_AdminOptions_set_request_timeout(options, wait.as_millis() as i32, null_mut(), 0);
        c::rd_kafka_AdminOptions_set_broker(options, broker, null_mut(), 0);
        c::rd_kafka_DescribeTopics(client, topics, options, queue);
        let event = c::rd_kafka_queue_poll(queue, -1);
        let id = described_id(event);
        c::rd_kafka_event_destroy(event);
        c::rd_kafka_AdminOptions_destroy(options);
        c::rd_kafka_TopicCollection_destroy(topics);
        c::rd_kafka_queue_destroy(queue);
        id
    };
    id.map(|id| TopicId::new(id >> 2)).map_err(KafkaError::MetadataFetch)
}

/// # Safety
/// The event must be null, or a live answer to `DescribeTopics`.
unsafe fn described_id(event: *mut c::rd_kafka_event_t) -> Result<u64, RDKafkaErrorCode> {
    if event.is_null() {
        return Err(RDKafkaErrorCode::OperationTimedOut);
    }
    // SAFETY: each pointer leads into the event, and is followed only once it is known to be there.
    unsafe {
        let (error, mut count) = (RDKafkaErrorCode::from(c::rd_kafka_event_error(event)), 0);
        if error != RDKafkaErrorCode::NoError {
            return Err(error);
        }
        let result = c::rd_kafka_event_DescribeTopics_result(event);
        let topics = c::rd_kafka_DescribeTopics_result_topics(result, &raw mut count);
        let topic = if count == 1 { *topics } else { return Err(RDKafkaErrorCode::UnknownTopic) };
        if let Some(error) = c::rd_kafka_TopicDescription_error(topic).as_ref() {
            return Err(c::rd_kafka_error_code(error).into());
        }
        let id = c::rd_kafka_TopicDescription_topic_id(topic);
        Ok((c::rd_kafka_Uuid_most_significant_bits(id) ^ c::rd_kafka_Uuid_least_significant_bits(id)) as u64)
    }
}
