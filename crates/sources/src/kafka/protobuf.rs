//! Protobuf, either bare or in Confluent's framing: a zero, a schema's id in four bytes, the path to a message in that
//! schema, and the message.
//!
//! A message is converted to JSON with its fields' own names, and with every value in the form that Freshet reads. A field
//! that can be absent is left out if it is. Any other has Protobuf's default, such as 0.

use std::collections::{BTreeMap, BTreeSet};

use freshet_formats::write_value;
use freshet_plan::{KafkaSource, Protobuf, Type, Value};
use prost_reflect::prost::encoding::decode_varint;
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MapKey, MessageDescriptor, ReflectMessage, Value as Proto};
use protox::file::{File, FileResolver, GoogleFileResolver};

use super::avro::{ALLOCATION_BYTES_MAX, SchemaId, TooLarge, Use, WriterSchema, list_of, temporal, unframe};
use super::debezium::check_exact;
use super::known_protos;

/// The schema that a table has in its own options is kept under this id, which no registry gives out.
pub(super) const GIVEN: SchemaId = SchemaId { number: 0, is_key: false };

/// The library may take about a hundred bytes for each of a message's.
const MESSAGE_BYTES_MAX: usize = 2 << 20;
/// More than the library takes of the heap for each byte of a schema, and of the stack for each bracket or file.
const HEAP_FACTOR: usize = 64;
const LEVEL_BYTES: usize = 8 << 10;
const STACK_BYTES_MIN: usize = 1 << 20;
/// How deeply the definitions of messages may nest, as in `protoc`.
const DEPTH_MAX: usize = 32;
/// The schema's own name among the files that it imports.
const ROOT: &str = "<schema>";

pub(super) struct Schema {
    /// The message of a record that names none.
    message: MessageDescriptor,
    /// Whether it is the table's own. Its records may then still have a frame, or else none.
    is_given: bool,
    /// The [paths](MessageDescriptor::path) of the messages that its text declares. The type of a `map<..>`'s entries is none.
    declared: BTreeSet<Vec<i32>>,
}

/// The texts of `.proto` files, by their paths. Google's and Confluent's well-known types need none.
struct Files(BTreeMap<String, String>);

impl FileResolver for Files {
    fn open_file(&self, name: &str) -> Result<File, protox::Error> {
        let known = known_protos::text(name);
        let Some(text) = self.0.get(name).or(known.as_ref()) else { return GoogleFileResolver::new().open_file(name) };
        let file = File::from_source(name, text)?;
        let mut level = Vec::from_iter(&file.file_descriptor_proto().message_type);
        for _ in 0..DEPTH_MAX {
            level = level.iter().flat_map(|message| &message.nested_type).collect();
        }
        if level.is_empty() { Ok(file) } else { Err(protox::Error::new("its messages are nested too deeply")) }
    }
}

/// The inner error says why the schema is not valid.
pub(super) fn parse(
    text: &str,
    mut files: BTreeMap<String, String>,
    room_bytes: usize,
) -> Result<Result<WriterSchema, String>, TooLarge> {
    files.insert(ROOT.to_owned(), text.to_owned());
    let heap_bytes = HEAP_FACTOR * files.values().map(String::len).sum::<usize>();
    // The library does not limit its recursion, and only it can tell which brackets nest.
    let levels = files.values().map(|text| text.matches(['{', '<', '[']).count()).max().unwrap_or_default();
    let stack_bytes = STACK_BYTES_MIN + LEVEL_BYTES * (levels + files.len());
    if heap_bytes + stack_bytes > room_bytes {
        return Err(TooLarge);
    }
    let compile = || {
        let mut compiler = protox::Compiler::with_file_resolver(Files(files));
        compiler.open_file(ROOT).map_err(|why| why.to_string())?;
        let first = compiler.descriptor_pool().get_file_by_name(ROOT).and_then(|file| file.messages().next());
        let message = first.ok_or("it defines no message")?;
        let declared = declared_messages(&File::from_source(ROOT, text).map_err(|why| why.to_string())?);
        Ok(WriterSchema::of_protobuf(Schema { message, is_given: false, declared }, heap_bytes))
    };
    Ok(stacker::grow(stack_bytes, compile))
}

/// The paths of the messages that have a place in the file's text.
fn declared_messages(file: &File) -> BTreeSet<Vec<i32>> {
    // The numbers of the fields of descriptors that list a file's messages, and a message's nested ones.
    const TOP: i32 = 4;
    const NESTED: i32 = 3;
    let is_of_message = |path: &&Vec<i32>| match &path[..] {
        [TOP, _, rest @ ..] => rest.chunks(2).all(|step| matches!(step, [NESTED, _])),
        _ => false,
    };
    let places = file.file_descriptor_proto().source_code_info.iter().flat_map(|info| &info.location);
    places.map(|place| &place.path).filter(is_of_message).cloned().collect()
}

/// The schema that the table has in its options, if it has one.
pub(super) fn given(source: &KafkaSource, room_bytes: usize) -> Option<Result<WriterSchema, String>> {
    let Some(Protobuf::Given { schema, message }) = &source.protobuf else { return None };
    Some(
        parse_given(schema, message.as_deref(), room_bytes)
            .map_err(|why| format!("the protobuf_schema is not valid: {why}")),
    )
}

fn parse_given(text: &str, name: Option<&str>, room_bytes: usize) -> Result<WriterSchema, String> {
    let mut parsed =
        parse(text, BTreeMap::new(), room_bytes).map_err(|TooLarge| "this gateway needs more --memory for it")??;
    let schema = parsed.protobuf.as_mut().expect("it was parsed as Protobuf");
    if let Some(name) = name {
        let named = schema.message.parent_pool().get_message_by_name(name);
        schema.message = named.ok_or_else(|| format!("it has no message {name}; the name begins with its package"))?;
    }
    schema.is_given = true;
    Ok(parsed)
}

/// One message as JSON, as a Kafka table with this `protobuf_schema` reads it. It is public for the fuzzer.
pub fn protobuf_to_json(schema: &str, message: &[u8]) -> Result<Vec<u8>, String> {
    parse_given(schema, None, ALLOCATION_BYTES_MAX)?.protobuf.expect("it was parsed as Protobuf").to_json(message, None)
}

impl Schema {
    pub fn field_names(&self) -> impl Iterator<Item = &str> {
        self.message.descriptor_proto().field.iter().map(|field| field.name())
    }

    /// The name of each field, with the type of a column for it.
    pub fn columns(&self) -> Vec<(String, String)> {
        let column = |field: FieldDescriptor| {
            let item = column_type(&field.kind()).to_owned();
            (field.name().to_owned(), if field.is_list() { list_of(item) } else { item })
        };
        self.message.fields().map(column).collect()
    }

    /// Takes what follows the schema's id, or the whole value if the schema is the table's own.
    pub fn to_json(&self, mut bytes: &[u8], purpose: Option<Use>) -> Result<Vec<u8>, String> {
        let mut descriptor = self.message.clone();
        if !self.is_given {
            descriptor = self.take_message(&mut bytes)?;
        } else if let Some((_, framed)) = unframe(bytes) {
            // No bare message begins with a zero, since no field has that number.
            bytes = framed;
            let named = self.take_message(&mut bytes)?;
            if named != descriptor {
                return Err(format!("it is a message {}, and not {}", named.full_name(), descriptor.full_name()));
            }
        }
        if bytes.len() > MESSAGE_BYTES_MAX {
            return Err(format!("it is a message of over {} MiB", MESSAGE_BYTES_MAX >> 20));
        }
        let message =
            DynamicMessage::decode(descriptor, bytes).map_err(|why| format!("it is not valid Protobuf: {why}"))?;
        let mut json = Vec::new();
        write_fields(&message, purpose.is_some_and(|it| !it.is_key), &mut json)?;
        purpose.map_or(Ok(()), |purpose| check_times(&message, purpose)).map(|()| json)
    }

    /// Takes the path to a message of the schema.
    ///
    /// Confluent's library for Java counts only the messages that the text declares. That for Python also counts the type of
    /// each map's entries. A record does not say which wrote it, so it must not be a message by both counts, unless the same.
    fn take_message(&self, bytes: &mut &[u8]) -> Result<MessageDescriptor, String> {
        let path = take_path(bytes).ok_or("it does not name a message after its schema's id")?;
        let top = self.message.parent_pool().get_file_by_name(ROOT);
        let top = top.and_then(|file| file.messages().nth(path.first().copied().unwrap_or_default()));
        let walk = |counts: &dyn Fn(&MessageDescriptor) -> bool| {
            let child = |parent: MessageDescriptor, index: &usize| parent.child_messages().filter(counts).nth(*index);
            path.iter().skip(1).try_fold(top.clone()?, child).filter(|message| !message.is_map_entry())
        };
        match (walk(&|message| self.declared.contains(message.path())), walk(&|_| true)) {
            (Some(one), Some(other)) if one != other => Err(format!(
                "it may be a message {} or {}, since serializers count the messages after a map field differently; declare \
                 the nested messages before that field",
                one.full_name(),
                other.full_name()
            )),
            (one, other) => {
                one.or(other).ok_or_else(|| "its schema does not have the message that it names".to_owned())
            }
        }
    }
}

/// Fails if a column would round or cut a `Timestamp` or a `Duration`.
fn check_times(message: &DynamicMessage, purpose: Use) -> Written {
    let is_time = |it: &MessageDescriptor| matches!(well_known(it), "Timestamp" | "Duration");
    for (field, value) in message.fields().filter(|(field, _)| field.kind().as_message().is_some_and(is_time)) {
        if let Ok(&[Some(column)]) = purpose.field_names().columns([field.name()]).as_deref() {
            let mut json = Vec::new();
            write(value, &field.kind(), &mut json)?;
            check_exact(purpose.table, column, str::from_utf8(&json).expect("JSON is UTF-8"))?;
        }
    }
    Ok(())
}

/// Takes a count and so many indexes, each of which is zigzag-encoded.
fn take_path(bytes: &mut &[u8]) -> Option<Vec<usize>> {
    let mut index = || decode_varint(bytes).ok().filter(|it| it % 2 == 0 && *it < 1 << 32).map(|it| it as usize / 2);
    (0..index().filter(|count| *count <= DEPTH_MAX)?).map(|_| index()).collect()
}

/// The name of one of Google's well-known types, or else an empty one.
fn well_known(message: &MessageDescriptor) -> &str {
    message.full_name().strip_prefix("google.protobuf.").unwrap_or_default()
}

/// The one field of a message such as `Int32Value`, which only lets that be absent.
fn wrapped(message: &MessageDescriptor) -> Option<FieldDescriptor> {
    let field = well_known(message).ends_with("Value").then(|| message.get_field_by_name("value"))?;
    field.filter(|field| !matches!(field.kind(), Kind::Message(_)))
}

fn column_type(kind: &Kind) -> &'static str {
    match kind {
        Kind::Bool => "boolean",
        Kind::Int32 | Kind::Sint32 | Kind::Sfixed32 => "integer",
        Kind::Int64 | Kind::Sint64 | Kind::Sfixed64 | Kind::Uint32 | Kind::Fixed32 => "bigint",
        Kind::Uint64 | Kind::Fixed64 => "numeric(20, 0)",
        Kind::Float => "real",
        Kind::Double => "float8",
        Kind::String | Kind::Enum(_) => "text",
        Kind::Bytes => "bytea",
        Kind::Message(message) => match well_known(message) {
            "Timestamp" => "timestamptz",
            "Duration" => "interval",
            _ => wrapped(message).map_or("jsonb", |field| column_type(&field.kind())),
        },
    }
}

type Written = Result<(), String>;

/// Writes each item, between brackets and commas.
fn write_all<T>(
    [open, close]: [u8; 2],
    items: impl IntoIterator<Item = T>,
    out: &mut Vec<u8>,
    write: impl Fn(T, &mut Vec<u8>) -> Written,
) -> Written {
    out.push(open);
    for (index, item) in items.into_iter().enumerate() {
        if out.len() > ALLOCATION_BYTES_MAX {
            return Err(format!("it takes over {} MiB as JSON", ALLOCATION_BYTES_MAX >> 20));
        }
        out.extend((index > 0).then_some(b','));
        write(item, out)?;
    }
    out.push(close);
    Ok(())
}

fn write_member(name: &str, value: &Proto, kind: &Kind, out: &mut Vec<u8>) -> Written {
    serde_json::to_writer(&mut *out, name).expect("a vector can grow");
    out.push(b':');
    write(value, kind, out)
}

/// A row has `null` for each absent field, and any other message leaves it out.
fn write_fields(message: &DynamicMessage, is_row: bool, out: &mut Vec<u8>) -> Written {
    let descriptor = message.descriptor();
    let is_present = |field: &FieldDescriptor| !field.supports_presence() || message.has_field(field);
    write_all(*b"{}", descriptor.fields().filter(|field| is_row || is_present(field)), out, |field, out| {
        if !is_present(&field) {
            out.extend(format!("\"{}\":null", field.name()).bytes());
            return Ok(());
        }
        write_member(field.name(), &message.get_field(&field), &field.kind(), out)
    })
}

fn write_message(message: &DynamicMessage, out: &mut Vec<u8>) -> Written {
    let descriptor = message.descriptor();
    let micros = || {
        let seconds = message.get_field_by_number(1)?.as_i64()?;
        seconds.checked_mul(1_000_000)?.checked_add((message.get_field_by_number(2)?.as_i32()? / 1000).into())
    };
    let micros = || micros().ok_or("a time is out of range");
    let (value, ty) = match well_known(&descriptor) {
        "Timestamp" => temporal(micros()?, Type::TimestampTz)?,
        "Duration" => (Value::Interval { months: 0, days: 0, micros: micros()? }, Type::Interval),
        "Value" if let Some((field, value)) = message.fields().next() => return write(value, &field.kind(), out),
        "Value" => (Value::Null, Type::Jsonb),
        "Struct" | "ListValue" if let Some(only) = descriptor.get_field(1) => {
            return write_present(message, &only, out);
        }
        _ if let Some(only) = wrapped(&descriptor) => return write_present(message, &only, out),
        _ => return write_fields(message, false, out),
    };
    write_value(&value, ty, out);
    Ok(())
}

/// The default of an absent message is never written, since a type may contain itself.
fn write_present(message: &DynamicMessage, field: &FieldDescriptor, out: &mut Vec<u8>) -> Written {
    if field.supports_presence() && !message.has_field(field) {
        out.extend(b"null");
        return Ok(());
    }
    write(&message.get_field(field), &field.kind(), out)
}

/// The library has limited the value's depth to 100.
fn write(value: &Proto, kind: &Kind, out: &mut Vec<u8>) -> Written {
    let (value, ty) = match value {
        Proto::Message(message) => return write_message(message, out),
        Proto::List(items) => return write_all(*b"[]", items, out, |item, out| write(item, kind, out)),
        Proto::Map(entries) => {
            let kind = kind.as_message().ok_or("a map has no type")?.map_entry_value_field().kind();
            let entries = BTreeMap::from_iter(entries.iter().map(|(key, value)| (key_text(key), value)));
            return write_all(*b"{}", entries, out, |(key, value), out| write_member(&key, value, &kind, out));
        }
        Proto::EnumNumber(_) if kind.as_enum().is_some_and(|it| it.full_name() == "google.protobuf.NullValue") => {
            (Value::Null, Type::Jsonb)
        }
        Proto::EnumNumber(number) => {
            let label = kind.as_enum().and_then(|labels| labels.get_value(*number));
            (Value::Text(label.map_or_else(|| number.to_string(), |label| label.name().to_owned())), Type::Text)
        }
        Proto::U64(number) => return serde_json::to_writer(out, number).map_err(|why| why.to_string()),
        Proto::String(text) => return serde_json::to_writer(out, text).map_err(|why| why.to_string()),
        Proto::Bool(truth) => (Value::Bool(*truth), Type::Bool),
        Proto::I32(number) => (Value::Int((*number).into()), Type::Int8),
        Proto::U32(number) => (Value::Int((*number).into()), Type::Int8),
        Proto::I64(number) => (Value::Int(*number), Type::Int8),
        Proto::F32(number) => (Value::Float(f64::from(*number).to_bits()), Type::Float4),
        Proto::F64(number) => (Value::Float(number.to_bits()), Type::Float8),
        Proto::Bytes(bytes) => (Value::Bytes(bytes.to_vec()), Type::Bytea),
    };
    write_value(&value, ty, out);
    Ok(())
}

fn key_text(key: &MapKey) -> String {
    match key {
        MapKey::Bool(key) => key.to_string(),
        MapKey::I32(key) => key.to_string(),
        MapKey::I64(key) => key.to_string(),
        MapKey::U32(key) => key.to_string(),
        MapKey::U64(key) => key.to_string(),
        MapKey::String(key) => key.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TREE: &str = r#"syntax = "proto3"; message T { T child = 1; optional uint64 n = 2; bytes b = 3; }"#;

    #[test]
    fn a_message_may_have_a_frame() {
        let bare = b"\x0a\0\x10\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01";
        for message in [bare.to_vec(), [b"\0\0\0\0\x07\0", &bare[..]].concat()] {
            let json = String::from_utf8(protobuf_to_json(TREE, &message).unwrap()).unwrap();
            assert_eq!(json, r#"{"child":{"b":"\\x"},"n":18446744073709551615,"b":"\\x"}"#);
        }
    }

    #[test]
    fn no_nesting_overflows_the_stack() {
        let mut message = Vec::new();
        for _ in 0..5000 {
            let mut outer = vec![0x0a];
            prost_reflect::prost::encoding::encode_varint(message.len() as u64, &mut outer);
            message = [outer, message].concat();
        }
        assert!(protobuf_to_json(TREE, &message).is_err());
        let unknown_groups = vec![0x4b; 1 << 20];
        assert!(protobuf_to_json(TREE, &unknown_groups).is_err());
        for depth in [40, 7000, 100_000] {
            assert!(protobuf_to_json(&("message M {".repeat(depth) + &"}".repeat(depth)), b"").is_err());
        }
    }

    #[test]
    fn protobuf_map_shifts_nested_message() {
        let named = |body: &str, index: u8| {
            let text = format!(r#"syntax = "proto3"; message E {{ {body} }}"#);
            let schema = parse(&text, BTreeMap::new(), usize::MAX).unwrap().unwrap().protobuf.unwrap();
            schema.take_message(&mut &[4, 0, 2 * index][..]).ok().map(|message| message.name().to_owned())
        };
        let (map, nested) = ("map<string, string> tags = 1;", "message A {} message B {}");
        let entry = "repeated TagsEntry tags = 1;
            message TagsEntry { option map_entry = true; string key = 1; string value = 2; }";
        for (body, expected) in [
            (format!("{map} {nested}"), [Some("A"), None, Some("B")]),
            (format!("{nested} {map}"), [Some("A"), Some("B"), None]),
            (format!("{entry} {nested}"), [None, Some("A"), Some("B")]),
        ] {
            assert_eq!([0, 1, 2].map(|index| named(&body, index)), expected.map(|it| it.map(str::to_owned)), "{body}");
        }
    }
}
