//! The options of a table that is fed from Kafka. No message here repeats a value, which might be a password.

use std::collections::BTreeMap;

use freshet_plan::{KafkaSource, Value};
use freshet_protocol::TableId;
use sqlparser::ast::SqlOption;

use crate::bind::literal;
use crate::rel::exprs::as_literal;
use crate::syntax::identifier;
use crate::{Condition, Result};

const INVALID: Condition = Condition::INVALID_PARAMETER;

/// Each option, the client's setting that it stands for, and its values unless any will do. The list is closed,
/// because other settings would have a gateway read files and load libraries.
const OPTIONS: &[(&str, &str, &[&str])] = &[
    ("kafka_topic", "topic", &[]),
    ("kafka_brokers", "bootstrap.servers", &[]),
    ("kafka_security_protocol", "security.protocol", &["PLAINTEXT", "SSL", "SASL_PLAINTEXT", "SASL_SSL"]),
    ("kafka_sasl_mechanism", "sasl.mechanism", &["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"]),
    ("kafka_sasl_username", "sasl.username", &[]),
    ("kafka_sasl_password_secret", "sasl.password", &[]),
    ("kafka_ssl_ca_pem", "ssl.ca.pem", &[]),
    ("kafka_ssl_certificate_pem", "ssl.certificate.pem", &[]),
    ("kafka_ssl_key_secret", "ssl.key.pem", &[]),
];
/// The settings whose values must not lie in the catalog. Their options name a secret that the gateways hold.
const SECRETS: &[&str] = &["sasl.password", "ssl.key.pem"];

pub fn is_kafka_option(option: &SqlOption) -> bool {
    matches!(option, SqlOption::KeyValue { key, .. } if identifier(key).starts_with("kafka_"))
}

/// `None` if no option is Kafka's. `errors` names the table of records that are no rows.
pub fn source(options: &[SqlOption], errors: impl FnOnce() -> TableId) -> Result<Option<KafkaSource>> {
    let mut settings = BTreeMap::new();
    for option in options.iter().filter(|option| is_kafka_option(option)) {
        let SqlOption::KeyValue { key, value } = option else { continue };
        let name = identifier(key);
        let Some(&(_, setting, choices)) = OPTIONS.iter().find(|(known, ..)| *known == name) else {
            let known: Vec<_> = OPTIONS.iter().map(|(known, ..)| *known).collect();
            return Err(INVALID
                .error(format!("unrecognized option {name}"))
                .hint(format!("There are {}.", known.join(", "))));
        };
        let value = match literal(value).ok().as_ref().and_then(as_literal) {
            Some(Value::Text(text)) if choices.is_empty() && !text.is_empty() && !text.contains('\0') => text.clone(),
            Some(Value::Text(text)) if choices.contains(&&*text.to_uppercase()) => text.to_uppercase(),
            _ if choices.is_empty() => return Err(INVALID.error(format!("{name} must be a string in single quotes"))),
            _ => return Err(INVALID.error(format!("{name} must be one of {}", choices.join(", ")))),
        };
        settings.insert(setting.to_owned(), value);
    }
    if settings.is_empty() {
        return Ok(None);
    }
    let uses_sasl = settings.get("security.protocol").is_some_and(|protocol| protocol.starts_with("SASL"));
    let uses_tls = settings.get("security.protocol").is_some_and(|protocol| protocol.ends_with("SSL"));
    let count = |prefix| settings.keys().filter(|setting| setting.starts_with(prefix)).count();
    let sasl = "a kafka_security_protocol with SASL goes together with a mechanism, a username and a password";
    INVALID.unless(count("sasl.") == if uses_sasl { 3 } else { 0 }, sasl)?;
    INVALID.unless(uses_tls || count("ssl.") == 0, "the kafka_ssl options need a kafka_security_protocol with SSL")?;
    let secrets: BTreeMap<_, _> = SECRETS.iter().filter_map(|setting| settings.remove_entry(*setting)).collect();
    let is_name = |name: &String| name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
    INVALID
        .unless(secrets.values().all(is_name), "a secret's name has only letters, digits, dashes and underscores")?;
    match settings.remove("topic").filter(|_| settings.contains_key("bootstrap.servers")) {
        Some(topic) => Ok(Some(KafkaSource { topic, settings, secrets, errors: errors() })),
        None => Err(INVALID.error("a table that is fed from Kafka needs both kafka_brokers and kafka_topic")),
    }
}
