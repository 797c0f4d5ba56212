//! The options of a table that is fed from Kafka or PostgreSQL. No message here repeats a value, which might be a password.

use std::collections::BTreeMap;

use freshet_plan::{
    BinaryHandling, Catalog, Column, Envelope, KafkaSource, PostgresDatabase, PostgresSource, SchemaRegistry, Table,
    TableSource, Type, Value,
};
use freshet_protocol::TableId;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use sqlparser::ast::SqlOption;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;
use url::Url;

use crate::bind::literal;
use crate::rel::exprs::as_literal;
use crate::syntax::{identifier, quoted};
use crate::{Condition, Result};

const INVALID: Condition = Condition::INVALID_PARAMETER;

/// An option's name, the Kafka client setting that it maps to (if any), and its allowed values (empty if any value
/// will do).
pub(super) type Known = (&'static str, &'static str, &'static [&'static str]);

/// The options that sources and sinks have in common.
pub(super) const CONNECTION_OPTIONS: &[Known] = &[
    ("kafka_topic", "", &[]),
    ("kafka_brokers", "bootstrap.servers", &[]),
    ("kafka_security_protocol", "security.protocol", &["PLAINTEXT", "SSL", "SASL_PLAINTEXT", "SASL_SSL"]),
    ("kafka_sasl_mechanism", "sasl.mechanism", &["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"]),
    ("kafka_sasl_username", "sasl.username", &[]),
    ("kafka_sasl_password_secret", "sasl.password", &[]),
    ("kafka_ssl_ca_pem", "ssl.ca.pem", &[]),
    ("kafka_ssl_certificate_pem", "ssl.certificate.pem", &[]),
    ("kafka_ssl_key_secret", "ssl.key.pem", &[]),
    ("format", "", &["json", "avro"]),
    ("schema_registry", "", &[]),
    ("schema_registry_username", "", &[]),
    ("schema_registry_password_secret", "", &[]),
    ("postgres_url", "", &[]),
    ("postgres_password_secret", "", &[]),
];
/// In the order of the variants of [`Envelope`], and of [`BinaryHandling`].
const ENVELOPES: &[&str] = &["none", "debezium", "debezium_flattened"];
const BINARY_MODES: &[&str] = &["bytes", "base64", "base64-url-safe", "hex"];
const SOURCE_OPTIONS: &[Known] =
    &[("envelope", "", ENVELOPES), ("binary_handling_mode", "", BINARY_MODES), ("postgres_table", "", &[])];
/// The settings whose values must not be stored in the catalog. Their options name a secret that the gateways hold.
const SECRETS: &[&str] = &["sasl.password", "ssl.key.pem"];
/// The parameters that the query string of a `postgres_url` may set.
const URL_SETTINGS: &[&str] = &["user", "sslmode", "sslrootcert"];
const SSL_MODES: &[&str] = &["disable", "prefer", "require", "verify-full"];

pub type Options = BTreeMap<&'static str, String>;

/// Whether the option belongs to a source, so that [`source`] has to check it.
pub fn is_source_option(option: &SqlOption) -> bool {
    let prefixes = ["kafka_", "postgres_", "schema_registry", "format", "envelope", "binary_"];
    let SqlOption::KeyValue { key, .. } = option else { return false };
    prefixes.iter().any(|prefix| identifier(key).starts_with(prefix))
}

/// The source that a table's options describe, if any. `number` is an unused id, which a Kafka source takes for its
/// dead-letter table, and a PostgreSQL source for its replication slot. The source may add a column of its own to the
/// table.
pub fn source(options: &[SqlOption], table: &mut Table, catalog: &Catalog, number: u32) -> Result<Option<TableSource>> {
    let options = Vec::from_iter(options.iter().filter(|option| is_source_option(option)).cloned());
    let options = read_options(&options, &[CONNECTION_OPTIONS, SOURCE_OPTIONS].concat())?;
    if options.is_empty() {
        Ok(None)
    } else if options.keys().any(|name| name.starts_with("postgres_")) {
        Ok(Some(TableSource::Postgres(postgres(options, table, catalog, number)?)))
    } else {
        Ok(Some(TableSource::Kafka(kafka(options, table, TableId(number))?)))
    }
}

/// The options that [`source`] would make this source from.
pub fn options_of_source(source: &TableSource) -> Options {
    let kafka = match source {
        TableSource::Kafka(kafka) => kafka,
        TableSource::Postgres(PostgresSource { database, schema, table }) => {
            let mut options = options_of_database(database);
            options.insert("postgres_table", format!("{}.{}", quoted(schema), quoted(table)));
            return options;
        }
    };
    let of_client = |(name, setting, _): &Known| {
        Some((*name, kafka.settings.get(*setting).or(kafka.secrets.get(*setting))?.clone()))
    };
    let mut options: Options = CONNECTION_OPTIONS.iter().filter_map(of_client).collect();
    options.insert("kafka_topic", kafka.topic.clone());
    if let Some(SchemaRegistry { url, login }) = kafka.registry.clone() {
        options.extend([("format", "avro".to_owned()), ("schema_registry", url)]);
        let login = login
            .map(|(user, secret)| [("schema_registry_username", user), ("schema_registry_password_secret", secret)]);
        options.extend(login.into_iter().flatten());
    }
    options.extend(
        (kafka.envelope != Envelope::None).then(|| ("envelope", ENVELOPES[kafka.envelope as usize].to_owned())),
    );
    options.extend(kafka.binary.map(|mode| ("binary_handling_mode", BINARY_MODES[mode as usize].to_owned())));
    options
}

fn options_of_database(
    PostgresDatabase { host, port, name, settings, password_secret, .. }: &PostgresDatabase,
) -> Options {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-').remove(b'.');
    let encoded = |text: &str| utf8_percent_encode(text, ESCAPED).to_string();
    let host = if host.contains(':') { format!("[{host}]") } else { host.clone() };
    let mut url = format!("postgresql://{}@{host}:{port}/{}", encoded(&settings["user"]), encoded(name));
    for (position, (setting, value)) in settings.iter().filter(|(setting, _)| *setting != "user").enumerate() {
        url += &format!("{}{setting}={}", if position == 0 { '?' } else { '&' }, encoded(value));
    }
    password_secret
        .clone()
        .map(|secret| ("postgres_password_secret", secret))
        .into_iter()
        .chain([("postgres_url", url)])
        .collect()
}

pub(super) fn read_options(options: &[SqlOption], known: &[Known]) -> Result<Options> {
    let mut read = Options::new();
    for option in options {
        let SqlOption::KeyValue { key, value } = option else { continue };
        let name = identifier(key);
        let Some(&(name, _, choices)) = known.iter().find(|(known, ..)| *known == name) else {
            let known: Vec<_> = known.iter().map(|(known, ..)| *known).collect();
            return Err(INVALID
                .error(format!("unrecognized option {name}"))
                .hint(format!("There are {}.", known.join(", "))));
        };
        let mut text = match literal(value).ok().as_ref().and_then(as_literal) {
            Some(Value::Text(text)) if !text.is_empty() && !text.contains('\0') => text.clone(),
            _ => return Err(INVALID.error(format!("{name} must be a string in single quotes"))),
        };
        if !choices.is_empty() {
            let Some(choice) = choices.iter().find(|choice| choice.eq_ignore_ascii_case(&text)) else {
                return Err(INVALID.error(format!("{name} must be one of {}", choices.join(", "))));
            };
            text = (*choice).to_owned();
        }
        let is_name = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
        let complaint = "a secret's name has only letters, digits, dashes and underscores";
        INVALID.unless(is_name || !name.ends_with("_secret"), complaint)?;
        INVALID.unless(read.insert(name, text).is_none(), format_args!("{name} is given twice"))?;
    }
    Ok(read)
}

/// How to reach a topic, with fields as in [`KafkaSource`].
pub(super) struct Topic {
    pub topic: String,
    pub settings: BTreeMap<String, String>,
    pub secrets: BTreeMap<String, String>,
    pub registry: Option<SchemaRegistry>,
}

/// Takes the options that it uses. `user` is what the topic is for, as an error names it.
pub(super) fn topic(options: &mut Options, user: &str) -> Result<Topic> {
    let of_client = CONNECTION_OPTIONS.iter().filter(|(_, setting, _)| !setting.is_empty());
    let mut settings: BTreeMap<_, _> =
        of_client.filter_map(|(name, setting, _)| Some(((*setting).to_owned(), options.remove(name)?))).collect();
    let uses_sasl = settings.get("security.protocol").is_some_and(|protocol| protocol.starts_with("SASL"));
    let uses_tls = settings.get("security.protocol").is_some_and(|protocol| protocol.ends_with("SSL"));
    let count = |prefix| settings.keys().filter(|setting| setting.starts_with(prefix)).count();
    let sasl = "a kafka_security_protocol with SASL goes together with a mechanism, a username and a password";
    INVALID.unless(count("sasl.") == if uses_sasl { 3 } else { 0 }, sasl)?;
    INVALID.unless(uses_tls || count("ssl.") == 0, "the kafka_ssl options need a kafka_security_protocol with SSL")?;
    let secrets = SECRETS.iter().filter_map(|setting| settings.remove_entry(*setting)).collect();
    let Some(topic) = options.remove("kafka_topic").filter(|_| settings.contains_key("bootstrap.servers")) else {
        return Err(INVALID.error(format!("{user} needs both kafka_brokers and kafka_topic")));
    };

    let registry = registry(options)?;
    let is_avro = options.remove("format").is_some_and(|format| format == "avro");
    INVALID.unless(is_avro == registry.is_some(), "format = 'avro' and schema_registry go together")?;
    Ok(Topic { topic, settings, secrets, registry })
}

fn kafka(mut options: Options, table: &mut Table, errors: TableId) -> Result<KafkaSource> {
    let Topic { topic, settings, secrets, registry } = topic(&mut options, "a table that is fed from Kafka")?;
    let envelope = match options.get("envelope").map(String::as_str) {
        Some("debezium") => Envelope::Debezium,
        Some("debezium_flattened") => Envelope::Flattened,
        _ => Envelope::None,
    };
    let binary = options.get("binary_handling_mode").map(|mode| match mode.as_str() {
        "base64" => BinaryHandling::Base64,
        "base64-url-safe" => BinaryHandling::Base64UrlSafe,
        "hex" => BinaryHandling::Hex,
        _ => BinaryHandling::Bytes,
    });
    let debezium = envelope != Envelope::None;
    INVALID.unless(!debezium || table.key.is_some(), "a table of Debezium's changes needs a PRIMARY KEY")?;
    let spelling = debezium.then_some(table.columns.len());
    table.columns.extend(spelling.map(|_| Column { name: String::new(), ty: Type::Int8 }));
    Ok(KafkaSource { topic, settings, secrets, registry, envelope, binary, spelling, errors })
}

fn registry(options: &mut Options) -> Result<Option<SchemaRegistry>> {
    let [url, user, secret] = ["schema_registry", "schema_registry_username", "schema_registry_password_secret"]
        .map(|name| options.remove(name));
    let (url, login) = match (url, user, secret) {
        (None, None, None) => return Ok(None),
        (Some(url), None, None) => (url, None),
        (Some(url), Some(user), Some(secret)) => (url, Some((user, secret))),
        _ => return Err(INVALID.error("a schema_registry's username and password_secret go together, and with it")),
    };
    parse_url("schema_registry", &url, ["http", "https"], "schema_registry_password_secret")?;
    Ok(Some(SchemaRegistry { url: url.trim_end_matches('/').to_owned(), login }))
}

pub(super) fn parse_url(option: &str, text: &str, schemes: [&str; 2], secret_option: &str) -> Result<Url> {
    let url = Url::parse(text).ok().filter(|url| schemes.contains(&url.scheme()) && url.has_host());
    let url = url.ok_or_else(|| INVALID.error(format!("{option} must be a URL such as {}://host/..", schemes[0])))?;
    if url.password().is_some() {
        return Err(INVALID
            .error(format!("{option} must not have a password in it, since it would lie in the store"))
            .hint(format!("Put it in a file in the gateways' --secrets folder, and name that in {secret_option}.")));
    }
    Ok(url)
}

fn postgres(mut options: Options, table: &Table, catalog: &Catalog, number: u32) -> Result<PostgresSource> {
    let (Some(url), Some(name)) = (options.remove("postgres_url"), options.remove("postgres_table")) else {
        return Err(INVALID.error("a table that follows PostgreSQL needs both postgres_url and postgres_table"));
    };
    let password_secret = options.remove("postgres_password_secret");
    if let Some(other) = options.keys().next() {
        return Err(INVALID.error(format!("{other} is not an option of a table that follows PostgreSQL")));
    }
    if table.key.is_none() {
        return Err(INVALID
            .error("a table that follows PostgreSQL needs a PRIMARY KEY")
            .hint("Give it the primary key that it has there."));
    }

    let mut database = database(&url, password_secret, number)?;
    let mut others = catalog.sources.keys().filter_map(|id| Some(&catalog.followed(*id)?.database));
    let is_same = |other: &&PostgresDatabase| {
        other.host == database.host && other.port == database.port && other.name == database.name
    };
    if let Some(other) = others.find(is_same) {
        database.slot = other.slot;
    }
    let (schema, table) = qualified_name(&name)
        .ok_or_else(|| INVALID.error("postgres_table must be a table's name, as in 'public.ports'"))?;
    Ok(PostgresSource { database, schema, table })
}

pub(super) fn database(url: &str, password_secret: Option<String>, slot: u32) -> Result<PostgresDatabase> {
    let url = parse_url("postgres_url", url, ["postgresql", "postgres"], "postgres_password_secret")?;
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let mut settings: BTreeMap<String, String> = url.query_pairs().into_owned().collect();
    let are_known = settings.keys().all(|setting| URL_SETTINGS.contains(&setting.as_str()));
    INVALID.unless(are_known, format_args!("a postgres_url may set only {}", URL_SETTINGS.join(", ")))?;
    let is_mode = settings.get("sslmode").is_none_or(|mode| SSL_MODES.contains(&mode.as_str()));
    INVALID.unless(is_mode, format_args!("sslmode must be one of {}", SSL_MODES.join(", ")))?;
    let user = settings.entry("user".to_owned()).or_insert_with(|| decoded(url.username())).clone();
    INVALID.unless(!user.is_empty(), "a postgres_url needs a user, as in postgresql://user@host/database")?;
    Ok(PostgresDatabase {
        slot,
        host: url.host_str().unwrap_or_default().trim_matches(['[', ']']).to_ascii_lowercase(),
        port: url.port().unwrap_or(5432),
        name: Some(decoded(url.path().trim_start_matches('/'))).filter(|name| !name.is_empty()).unwrap_or(user),
        settings,
        password_secret,
    })
}

/// Reads `table` or `schema.table` as SQL does: in lower case, unless it is in double quotes.
fn qualified_name(text: &str) -> Option<(String, String)> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?;
    let first = identifier(&parser.parse_identifier().ok()?);
    let name = if parser.consume_token(&Token::Period) {
        (first, identifier(&parser.parse_identifier().ok()?))
    } else {
        ("public".to_owned(), first)
    };
    parser.consume_token(&Token::EOF).then_some(name)
}
