//! The options of a table that is fed from Kafka or PostgreSQL. No message here repeats a value, which might be a password.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{
    BinaryHandling, Catalog, Column, Envelope, Included, KafkaPosition, KafkaSource, KafkaStart, KeyFormat,
    PostgresDatabase, PostgresSource, Protobuf, SchemaRegistry, Table, TableSource, Type, Value,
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
use crate::syntax::{CreateTable, identifier, quoted};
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
    ("kafka_sasl_mechanism", "sasl.mechanism", &["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512", "OAUTHBEARER"]),
    ("kafka_sasl_username", "sasl.username", &[]),
    ("kafka_sasl_password_secret", "sasl.password", &[]),
    ("kafka_oauth_token_url", KafkaSource::TOKEN_URL, &[]),
    ("kafka_oauth_scope", KafkaSource::TOKEN_SCOPE, &[]),
    ("kafka_oauth_extensions", "sasl.oauthbearer.extensions", &[]),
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
/// A gateway adds this to a statement that has a `kafka_start`. It lists the numbers of a [`KafkaPosition`].
pub(super) const POSITION: &str = "kafka_position";
pub(super) const KEY_FORMAT: &str = "kafka_key_format";
/// Only for `ALTER TABLE`, each of which counts in [`KafkaSource::trusted`].
pub(super) const TRUST_ROWS: &str = "kafka_trust_rows";
const SOURCE_OPTIONS: &[Known] = &[
    ("format", "", &["json", "avro", "protobuf"]),
    ("protobuf_schema", "", &[]),
    ("protobuf_message", "", &[]),
    ("kafka_start", "", &[]),
    (POSITION, "", &[]),
    (KEY_FORMAT, "", &KeyFormat::NAMES),
    (TRUST_ROWS, "", &["true"]),
    ("envelope", "", ENVELOPES),
    ("binary_handling_mode", "", BINARY_MODES),
    ("postgres_table", "", &[]),
    ("postgres_publication", "", &[]),
];
/// The settings whose values must not be stored in the catalog. Their options name a secret that the gateways hold.
const SECRETS: &[&str] = &["sasl.password", "ssl.key.pem"];
/// The parameters that the query string of a `postgres_url` may set.
const URL_SETTINGS: &[&str] = &["user", "sslmode", "sslrootcert"];
const SSL_MODES: &[&str] = &["disable", "prefer", "require", "verify-ca", "verify-full"];

pub type Options = BTreeMap<&'static str, String>;

/// Whether the option belongs to a source, so that [`source`] has to check it.
pub fn is_source_option(option: &SqlOption) -> bool {
    let prefixes = ["kafka_", "postgres_", "schema_registry", "format", "envelope", "binary_", "protobuf_"];
    let SqlOption::KeyValue { key, .. } = option else { return false };
    prefixes.iter().any(|prefix| identifier(key).starts_with(prefix))
}

/// Whether the option says where a source is, or how to log in there. Only those can be changed.
pub fn is_address(option: &str) -> bool {
    CONNECTION_OPTIONS.iter().any(|(name, ..)| *name == option) && !matches!(option, "kafka_topic" | "format")
}

/// Whether the option is one that a named source has for all of its tables.
pub fn is_shared(option: &str) -> bool {
    is_address(option) || option == "postgres_publication"
}

pub(super) fn known_options() -> Vec<Known> {
    [SOURCE_OPTIONS, CONNECTION_OPTIONS].concat()
}

pub(super) fn is_of_postgres(options: &Options) -> bool {
    options.keys().any(|name| name.starts_with("postgres_"))
}

/// The source that a statement describes, as far as that does not depend on the table. `number` is as for [`source`].
pub fn described(create: &CreateTable, catalog: &Catalog, number: u32) -> Result<Option<TableSource>> {
    let options = Vec::from_iter(create.options.iter().filter(|option| is_source_option(option)).cloned());
    let mut options = read_options(&options, &known_options())?;
    if let Some(name) = &create.from {
        if let Some(option) = options.keys().find(|option| is_shared(option)) {
            return Err(INVALID.error(format!("{option} is an option of the source \"{name}\", and not of its tables")));
        }
        let needs_registry =
            options.get("format").is_some_and(|format| format != "json") && !options.contains_key("protobuf_schema");
        options.extend(super::named_source::options_of(catalog, name)?);
        options.retain(|option, _| needs_registry || !option.starts_with("schema_registry"));
    }
    Ok(if options.is_empty() {
        None
    } else if is_of_postgres(&options) {
        Some(TableSource::Postgres(postgres(options, create.from.clone(), catalog, number)?))
    } else {
        Some(TableSource::Kafka(kafka(options, create.from.clone(), TableId(number))?))
    })
}

/// The source of a new table, if it has one. `number` is an unused id, which a Kafka source takes for its
/// dead-letter table, and a PostgreSQL source for its replication slot. The source may add a column of its own to the
/// table.
pub fn source(create: &CreateTable, table: &mut Table, catalog: &Catalog, number: u32) -> Result<Option<TableSource>> {
    let mut source = described(create, catalog, number)?;
    let Some(TableSource::Kafka(kafka)) = &mut source else {
        INVALID.unless(create.included.is_empty(), "only a table that is fed from Kafka can have INCLUDE")?;
        if source.is_some() && table.key.is_none() {
            return Err(INVALID
                .error("a table that follows PostgreSQL needs a PRIMARY KEY")
                .hint("Give it the primary key that it has there."));
        }
        return Ok(source);
    };
    let debezium = kafka.envelope != Envelope::None;
    INVALID.unless(!debezium || table.key.is_some(), "a table of Debezium's changes needs a PRIMARY KEY")?;
    for (name, part) in &create.included {
        let at = super::table::position(&table.columns, name)?;
        INVALID.unless(kafka.included.insert(at, *part).is_none(), format_args!("INCLUDE names \"{name}\" twice"))?;
        let fits = matches!(
            (part, table.columns[at].ty),
            (Included::Timestamp, Type::TimestampTz | Type::Timestamp)
                | (Included::Key, Type::Bytea | Type::Text)
                | (Included::Partition, Type::Int4 | Type::Int8)
                | (Included::Offset, Type::Int8)
                | (Included::Headers, Type::Jsonb | Type::Json)
        );
        INVALID.unless(fits, format_args!("the included column \"{name}\" must be of type {}", part.type_name()))?;
        let is_key = table.key.iter().flatten().any(|key| *key == at);
        INVALID
            .unless(!(debezium && is_key), "the key of a table of Debezium's changes can't have an included column")?;
    }
    kafka.spelling = debezium.then_some(table.columns.len());
    table.columns.extend(kafka.spelling.map(|_| Column { name: String::new(), ty: Type::Int8 }));
    Ok(source)
}

/// Replaces a source's whole address with the one that these options have.
pub(super) fn set_address(source: &mut TableSource, mut options: Options) -> Result<()> {
    match source {
        TableSource::Postgres(source) => source.database = database_of(&mut options, source.database.slot)?,
        TableSource::Kafka(source) => {
            [source.settings, source.secrets] = client(&mut options)?;
            INVALID.unless(source.settings.contains_key("bootstrap.servers"), "a source needs its kafka_brokers")?;
            let registry = registry(&mut options)?.filter(|_| source.registry.is_some() || source.from.is_none());
            INVALID.unless(
                registry.is_some() == source.registry.is_some(),
                "a table can't gain or lose a schema_registry",
            )?;
            source.registry = registry;
        }
    }
    let other = options.keys().find(|option| is_address(option));
    other.map_or(Ok(()), |other| Err(INVALID.error(format!("{other} is an option of another kind of source"))))
}

/// Fails unless these are the options of a named source.
pub(super) fn check_shared(mut options: Options) -> Result<()> {
    if is_of_postgres(&options) {
        database_of(&mut options, 0)?;
        options.remove("postgres_publication");
    } else {
        INVALID.unless(options.contains_key("kafka_brokers"), "a source needs a postgres_url or kafka_brokers")?;
        client(&mut options)?;
        registry(&mut options)?;
    }
    let Some(other) = options.keys().next() else { return Ok(()) };
    Err(INVALID
        .error(format!("{other} is not an option of this source"))
        .hint("A source says where PostgreSQL or Kafka is, and how to log in. Its tables have the other options."))
}

/// The options that [`source`] would make this source from.
pub fn options_of_source(source: &TableSource) -> Options {
    let kafka = match source {
        TableSource::Kafka(kafka) => kafka,
        TableSource::Postgres(PostgresSource { database, schema, table, publication, .. }) => {
            let mut options = options_of_database(database);
            options.insert("postgres_table", format!("{}.{}", quoted(schema), quoted(table)));
            options.extend(publication.clone().map(|name| ("postgres_publication", name)));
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
    options.extend(kafka.protobuf.as_ref().map(|_| ("format", "protobuf".to_owned())));
    if let Some(Protobuf::Given { schema, message }) = kafka.protobuf.clone() {
        options.extend(message.map(|name| ("protobuf_message", name)).into_iter().chain([("protobuf_schema", schema)]));
    }
    let start = match kafka.start {
        KafkaStart::Earliest => None,
        KafkaStart::Latest => Some("latest".to_owned()),
        KafkaStart::At(ms) => Some(freshet_scalar::print(&Value::Int(ms * 1000), Type::Timestamp) + "+00"),
    };
    options.extend(start.map(|start| ("kafka_start", start)));
    options.extend(kafka.key_format.map(|format| (KEY_FORMAT, KeyFormat::NAMES[format as usize].to_owned())));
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
            let known = Vec::from_iter(known.iter().map(|(known, ..)| *known).collect::<BTreeSet<_>>());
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

/// Takes the options of a Kafka client. Returns its settings, and the names of its secrets.
fn client(options: &mut Options) -> Result<[BTreeMap<String, String>; 2]> {
    let of_client = CONNECTION_OPTIONS.iter().filter(|(_, setting, _)| !setting.is_empty());
    let mut settings: BTreeMap<_, _> =
        of_client.filter_map(|(name, setting, _)| Some(((*setting).to_owned(), options.remove(name)?))).collect();
    let uses_sasl = settings.get("security.protocol").is_some_and(|protocol| protocol.starts_with("SASL"));
    let uses_tls = settings.get("security.protocol").is_some_and(|protocol| protocol.ends_with("SSL"));
    let count = |prefix| settings.keys().filter(|setting| setting.starts_with(prefix)).count();
    let sasl = "a kafka_security_protocol with SASL goes together with a mechanism, a username and a password";
    let uses_oauth = settings.get("sasl.mechanism").is_some_and(|mechanism| mechanism == "OAUTHBEARER");
    let (token_url, of_oauth) = (settings.get(KafkaSource::TOKEN_URL), count("sasl.oauthbearer."));
    INVALID.unless(
        if uses_oauth { token_url.is_some() } else { of_oauth == 0 },
        "OAUTHBEARER and kafka_oauth_token_url go together",
    )?;
    token_url
        .map(|url| parse_url("kafka_oauth_token_url", url, ["https", "http"], "kafka_sasl_password_secret"))
        .transpose()?;
    INVALID.unless(count("sasl.") - of_oauth == if uses_sasl { 3 } else { 0 }, sasl)?;
    INVALID.unless(uses_tls || count("ssl.") == 0, "the kafka_ssl options need a kafka_security_protocol with SSL")?;
    let secrets = SECRETS.iter().filter_map(|setting| settings.remove_entry(*setting)).collect();
    Ok([settings, secrets])
}

/// Takes the options that it uses. `user` is what the topic is for, as an error names it.
pub(super) fn topic(options: &mut Options, user: &str) -> Result<Topic> {
    let [settings, secrets] = client(options)?;
    let Some(topic) = options.remove("kafka_topic").filter(|_| settings.contains_key("bootstrap.servers")) else {
        return Err(INVALID.error(format!("{user} needs both kafka_brokers and kafka_topic")));
    };

    let registry = registry(options)?;
    let format = options.remove("format").unwrap_or_default();
    let agree = format == "protobuf" || (format == "avro") == registry.is_some();
    INVALID.unless(agree, "format = 'avro' and schema_registry go together")?;
    Ok(Topic { topic, settings, secrets, registry })
}

fn kafka(mut options: Options, from: Option<String>, errors: TableId) -> Result<KafkaSource> {
    let is_protobuf = options.get("format").is_some_and(|format| format == "protobuf");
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
    let protobuf = match (options.remove("protobuf_schema"), options.remove("protobuf_message"), &registry) {
        (None, None, _) if !is_protobuf => None,
        (None, None, Some(_)) => Some(Protobuf::Registry),
        (Some(schema), message, None) if is_protobuf => Some(Protobuf::Given { schema, message }),
        _ => return Err(INVALID.error("format = 'protobuf' goes with either a schema_registry or a protobuf_schema")),
    };
    crate::error::refuse(is_protobuf && envelope != Envelope::None, "Debezium's events in Protobuf")?;
    let start = options.get("kafka_start").map_or(Ok(KafkaStart::Earliest), |text| start(text))?;
    let (included, spelling) = Default::default();
    Ok(KafkaSource {
        topic,
        settings,
        secrets,
        registry,
        protobuf,
        start,
        position: options.get(POSITION).map(|text| position(text, start)).transpose()?,
        key_format: key_format(&options),
        included,
        from,
        envelope,
        binary,
        spelling,
        trusted: 0,
        errors,
    })
}

pub(super) fn key_format(options: &Options) -> Option<KeyFormat> {
    let name = options.get(KEY_FORMAT)?;
    KeyFormat::ALL.into_iter().find(|format| KeyFormat::NAMES[*format as usize] == name)
}

fn position(text: &str, start: KafkaStart) -> Result<KafkaPosition> {
    let numbers = text.split(' ').map(|number| number.parse().ok().filter(|number| *number < 1 << 62));
    match numbers.collect::<Option<Vec<u64>>>().as_deref() {
        Some([topic, offsets @ ..]) if start != KafkaStart::Earliest && !offsets.is_empty() => {
            Ok(KafkaPosition { topic: *topic, offsets: offsets.to_vec() })
        }
        _ => Err(INVALID.error(format!("{POSITION} is worked out from kafka_start, and can't be given"))),
    }
}

fn start(text: &str) -> Result<KafkaStart> {
    let time = || {
        freshet_scalar::constant(&freshet_scalar::coerce(crate::rel::exprs::text(text), Type::TimestampTz).ok()?).ok()
    };
    match text.to_ascii_lowercase().as_str() {
        "earliest" => Ok(KafkaStart::Earliest),
        "latest" => Ok(KafkaStart::Latest),
        _ if let Some(Value::Int(micros @ 0..)) = time()
            && !freshet_scalar::calendar::is_infinite(micros) =>
        {
            Ok(KafkaStart::At(micros / 1000))
        }
        _ => {
            Err(INVALID
                .error("kafka_start must be 'earliest', 'latest' or a time since 1970, as in '2030-01-31 08:00Z'"))
        }
    }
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

fn database_of(options: &mut Options, slot: u32) -> Result<PostgresDatabase> {
    let url = options.remove("postgres_url").ok_or_else(|| INVALID.error("a source needs its postgres_url"))?;
    database(&url, options.remove("postgres_password_secret"), slot)
}

pub fn postgres(mut options: Options, from: Option<String>, catalog: &Catalog, number: u32) -> Result<PostgresSource> {
    let Some(name) = options.remove("postgres_table").filter(|_| options.contains_key("postgres_url")) else {
        return Err(INVALID.error("a table that follows PostgreSQL needs both postgres_url and postgres_table"));
    };
    let (mut database, publication) = (database_of(&mut options, number)?, options.remove("postgres_publication"));
    if let Some(other) = options.keys().next() {
        return Err(INVALID.error(format!("{other} is not an option of a table that follows PostgreSQL")));
    }
    // A slot has one publication, and one address that moves as a whole.
    let shares_slot = |it: &&PostgresSource| {
        (&it.database.host, it.database.port, &it.database.name) == (&database.host, database.port, &database.name)
            && it.from == from
    };
    let others = catalog.sources.keys().filter_map(|id| catalog.followed(*id)).filter(shares_slot);
    if let Some(other) = others.min_by_key(|other| other.publication != publication) {
        if other.publication != publication {
            return Err(INVALID
                .error(
                    "another table follows this database through another publication, so transactions would be split",
                )
                .hint(
                    "Use one publication for both. To accept the split, give this table a source with CREATE SOURCE.",
                ));
        }
        database.slot = other.database.slot;
    }
    let (schema, table) = qualified_name(&name)
        .ok_or_else(|| INVALID.error("postgres_table must be a table's name, as in 'public.ports'"))?;
    Ok(PostgresSource { database, schema, table, publication, from })
}

pub(super) fn database(url: &str, password_secret: Option<String>, slot: u32) -> Result<PostgresDatabase> {
    let url = parse_url("postgres_url", url, ["postgresql", "postgres"], "postgres_password_secret")?;
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let mut settings: BTreeMap<String, String> = url.query_pairs().into_owned().collect();
    let are_known = settings.keys().all(|setting| URL_SETTINGS.contains(&setting.as_str()));
    INVALID.unless(are_known, format_args!("a postgres_url may set only {}", URL_SETTINGS.join(", ")))?;
    let is_mode = settings.get("sslmode").is_none_or(|mode| SSL_MODES.contains(&mode.as_str()));
    INVALID.unless(is_mode, format_args!("sslmode must be one of {}", SSL_MODES.join(", ")))?;
    let lacks_authority =
        settings.get("sslmode").is_some_and(|mode| mode == "verify-ca") && !settings.contains_key("sslrootcert");
    INVALID.unless(!lacks_authority, "sslmode=verify-ca needs an sslrootcert")?;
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
