//! Fails when a type that is stored or sent has changed, and the number of the format has not.
//!
//! `formats.txt` has a hash of each such type's definition. They are taken from the source text, because most of the
//! types are in crates that this one can't depend on. Encodings that are written by hand are not covered.

use std::collections::BTreeSet;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use freshet_protocol::version::{FORMAT, RELEASED};

/// The types that the other crates deserialize never pass between nodes, and never reach the store.
const CRATES: &[&str] = &[
    "coordinator",
    "dataflow",
    "exchange",
    "net",
    "operators",
    "placement",
    "plan",
    "protocol",
    "rows",
    "sharing",
    "state",
    "store",
    "uplink",
    "worker",
];

fn source_files(folder: &Path, found: &mut Vec<PathBuf>) {
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            source_files(&path, found);
        } else if path.extension().is_some_and(|extension| extension == "rs") && !path.ends_with("tests.rs") {
            found.push(path);
        }
    }
}

/// The text from the start up to the end of the first item.
fn first_item(text: &str) -> &str {
    let mut depth = 0;
    for (position, character) in text.char_indices() {
        match character {
            '(' | '[' | '{' => depth += 1,
            ')' | ']' | '}' => depth -= 1,
            _ => {}
        }
        if depth == 0 && matches!(character, '}' | ';') {
            return &text[..=position];
        }
    }
    panic!("an item has no end: {text}")
}

/// The name and the definition of each deserializable type in a file, without what does not bear on its encoding.
fn definitions(source: &str) -> Vec<(String, String)> {
    let without_tests = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let lines = without_tests.lines().map(|line| line.split("//").next().unwrap());
    let code = lines.collect::<Vec<_>>().join("\n");

    let derived = code.split("#[derive(").skip(1).filter_map(|rest| {
        let (traits, rest) = rest.split_once(")]")?;
        traits.contains("Deserialize").then(|| first_item(rest))
    });
    let numbers = code.split("\nnumber!").skip(1).map(first_item);
    let describe = |item: &str| {
        let words: Vec<&str> = item.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty()).collect();
        let position = words.iter().position(|word| matches!(*word, "struct" | "enum")).map_or(0, |at| at + 1);
        let tokens = item.split_whitespace().filter(|token| *token != "pub" && !token.starts_with("pub("));
        (words[position].to_owned(), tokens.collect::<String>().replace(",}", "}").replace(",)", ")"))
    };
    derived.chain(numbers).map(describe).collect()
}

/// FNV-1a. The standard library's hash may change with the compiler.
fn hash(text: &str) -> u32 {
    text.bytes().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

fn present_lines(crates: &Path) -> BTreeSet<String> {
    let mut lines = BTreeSet::new();
    for name in CRATES {
        let mut files = Vec::new();
        source_files(&crates.join(name).join("src"), &mut files);
        for (type_name, definition) in files.iter().flat_map(|file| definitions(&fs::read_to_string(file).unwrap())) {
            lines.insert(format!("{name} {type_name} {:08x}", hash(&definition)));
        }
    }
    lines
}

/// Gives the newest format a new revision, so that earlier builds refuse this one. It also settles a merge conflict.
fn draw_revision(path: &Path) {
    let recorded = fs::read_to_string(path).unwrap();
    let is_older = |line: &&str| line.split(' ').next().unwrap().parse().is_ok_and(|format: u16| format < FORMAT);
    let older: String = recorded.lines().filter(is_older).map(|line| format!("{line}\n")).collect();
    fs::write(path, format!("{older}{FORMAT} {:08x}\n", RandomState::new().hash_one(0) as u32)).unwrap();
}

fn is_released(format: u16) -> bool {
    format <= RELEASED
}

#[test]
fn stored_and_sent_types_are_as_recorded() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (path, heading) = (folder.join("formats.txt"), format!("format {FORMAT}"));
    let (recorded, present) = (fs::read_to_string(&path).unwrap(), present_lines(folder.parent().unwrap()));
    let is_same_format = recorded.lines().any(|line| line == heading);
    let recorded: BTreeSet<String> = recorded.lines().skip(1).map(str::to_owned).collect();
    let changed: Vec<&String> = recorded.symmetric_difference(&present).collect();

    let may_record = match std::env::var("RECORD_FORMATS").as_deref() {
        Ok("renamed") if is_same_format => true,
        Ok(_) if is_released(FORMAT) => panic!("format {FORMAT} has been released. See crates/protocol/src/version.rs"),
        Ok("unreleased") => true,
        Ok(_) => !is_same_format,
        Err(_) => false,
    };
    if may_record {
        let lines = std::iter::once(&heading).chain(&present).map(|line| format!("{line}\n"));
        fs::write(path, lines.collect::<String>()).unwrap();
        if !is_same_format || std::env::var("RECORD_FORMATS").as_deref() != Ok("renamed") {
            draw_revision(&folder.join("revisions.txt"));
        }
        return;
    }
    assert!(is_same_format, "format {FORMAT} is new: run scripts/record-formats");
    assert!(
        changed.is_empty(),
        "these types have changed: {changed:#?}\n\
         Follow crates/protocol/src/version.rs, and run scripts/record-formats. If no release has format {FORMAT} yet, \
         run `scripts/record-formats --unreleased` instead, or with `--renamed` if only names have changed."
    );
}

#[test]
fn only_what_bears_on_the_encoding_counts() {
    let of = |item: &str| definitions(&format!("#[derive(Debug, Deserialize)]\n{item}\nfn other() {{}}"));
    let plain = of("struct A { a: [u8; 2], b: u16 }");
    assert_eq!(plain, [("A".to_owned(), "structA{a:[u8;2],b:u16}".to_owned())]);
    assert_eq!(of("pub struct A {\n    /// Two; or so.\n    pub(crate) a: [u8; 2],\n    pub b: u16,\n}"), plain);
    assert_ne!(of("struct A { b: u16, a: [u8; 2] }"), plain);
    assert_ne!(of("struct A { a: [u8; 2], #[serde(skip)] b: u16 }"), plain);
}
