//! `LIKE`, `SIMILAR TO` and regular expressions. Finding a match takes time linear in the text, whatever the pattern.

use std::borrow::Cow;
use std::str::{Chars, FromStr};
use std::sync::OnceLock;

use memchr::memmem::Finder;
use regex::RegexBuilder;

use super::Builtin;
use super::cases::in_either_case;
use super::search::{Groups, Regex};
use super::strings::{check_growth, lower};
use super::wildcards::Wildcards;
use crate::error::quoted;
use crate::eval::kernel::{Bool, Int4, Parsed, Text, Word};
use crate::{Code, Error, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    partial "like"(s: Text, pattern: Parsed<Like>) -> Bool = pattern.matches(s);
    partial "ilike"(s: Text, pattern: Parsed<LowerLike>) -> Bool = pattern.0.matches(&lower(s));
    partial "like_escape"(pattern: Text, escape: Text) -> Text = with_backslashes(pattern, escape)?;
    partial "similar_to_escape"(pattern: Text) -> Text = similar_to_regex(pattern)?;
    partial "similar_to_escape"(pattern: Text, escape: Text) -> Text = similar_to_regex(&with_backslashes(pattern, escape)?)?;

    partial "~"(s: Text, pattern: Parsed<Posix>) -> Bool = pattern.regex().is_match(s);
    partial "~*"(s: Text, pattern: Parsed<Posix>) -> Bool = pattern.ignoring_case()?.is_match(s);
    partial "regexp_like"(s: Text, pattern: Parsed<Posix>) -> Bool = pattern.regex().is_match(s);
    partial "regexp_like"(s: Text, pattern: Parsed<Posix>, flags: Word<Flags>) -> Bool = pattern.with(flags)?.is_match(s);
    partial "regexp_count"(s: Text, pattern: Parsed<Posix>) -> Int4 = matches(pattern.regex(), s).count() as i32;
    partial "regexp_substr"(s: Text, pattern: Parsed<Posix>) -> Text = pattern.regex().find_at(s, 0).map(|span| &s[span]);
    partial "substring"(s: Text, pattern: Parsed<Posix>) -> Text = first_group(pattern.regex(), s);
    partial "regexp_replace"(s: Text, pattern: Parsed<Posix>, with: Text) -> Text = pattern.replace(s, with, Flags::default())?;
    partial "regexp_replace"(s: Text, pattern: Parsed<Posix>, with: Text, flags: Word<Flags>) -> Text = pattern.replace(s, with, flags)?;
};

/// The largest size of an expression that the `regex` crate compiles.
const REGEX_BYTES_MAX: usize = 1 << 20;

/// Compiling can't be interrupted, and the `regex` crate applies its limit only after it has parsed the whole pattern and
/// spelled out its classes. So a pattern is refused if that alone would take more than some 50 MB or a second.
fn check_complexity(source: &str, ignore_case: bool) -> Result<()> {
    const SOURCE_BYTES_MAX: usize = 256 * 1024;
    /// Such as `\w`, which stands for hundreds of ranges of characters.
    const NAMED_CLASSES_MAX: usize = 2000;
    /// To ignore case, each character of a class is looked at, and a class can have a million.
    const FOLDED_CLASSES_MAX: usize = 200;
    let pairs = || source.as_bytes().windows(2);
    let named = pairs().filter(|pair| pair[0] == b'\\' && b"dDsSwWpP".contains(&pair[1])).count();
    let wide_ranges = pairs().filter(|pair| pair[0] == b'-' && (pair[1] == b'\\' || pair[1] >= 0xe0)).count();
    let may_ignore_case = ignore_case || source.split("(?").skip(1).any(|rest| !rest.starts_with(':'));
    let folded = if may_ignore_case {
        wide_ranges + named.min(source.matches('[').count()) + source.matches("\\P").count()
    } else {
        0
    };
    let is_simple = source.len() <= SOURCE_BYTES_MAX && named <= NAMED_CLASSES_MAX && folded <= FOLDED_CLASSES_MAX;
    Code::InvalidRegex.unless(is_simple, "regular expression is too complex")
}

/// Announces the memory of an expression's syntax tree, since the parser has no interruption point.
fn before_parsing(source: &str) {
    const BYTES_PER_ITEM: usize = 160;
    const BYTES_PER_CLASS: usize = 512;
    // An escape such as `\x{6b}` is one item.
    let items = source.len().saturating_sub(5 * source.matches(r"\x{").count());
    freshet_limits::before_allocating(items * BYTES_PER_ITEM + source.matches('[').count() * BYTES_PER_CLASS);
}

fn compile(source: &str, ignore_case: bool) -> Result<Regex> {
    check_complexity(source, ignore_case)?;
    let invalid = || Code::InvalidRegex.error(format!("invalid regular expression: {}", quoted(source)));
    let source = match source.strip_prefix("(?i)").or(ignore_case.then_some(source)) {
        Some(source) => {
            before_parsing(source);
            &in_either_case(source).ok_or_else(invalid)?
        }
        None => source,
    };
    before_parsing(source);
    // That crate is asked for no groups, but makes room for each of them in each state.
    const GROUPS_TIMES_BYTES_MAX: usize = 64 << 20;
    let groups = source.matches('(').count() - source.matches("(?:").count();
    let bytes_max = REGEX_BYTES_MAX.min(GROUPS_TIMES_BYTES_MAX / groups.max(1));
    let mut builder = RegexBuilder::new(source);
    builder.dot_matches_new_line(true).size_limit(bytes_max);
    Regex::new(source, builder.build().ok()).ok_or_else(invalid)
}

/// With more `%` than this, a `LIKE` is not matched as a regular expression, whose work grows with their number.
const PERCENTS_FOR_REGEX_MAX: usize = 16;

#[derive(Clone)]
enum Like {
    Equals(String),
    StartsWith(String),
    EndsWith(String),
    Contains(Box<Finder<'static>>),
    Many(Wildcards),
    Other(Regex),
}

impl FromStr for Like {
    type Err = Error;

    fn from_str(pattern: &str) -> Result<Self> {
        // The literal runs, and the wildcards between them.
        let (mut runs, mut wildcards, mut run) = (Vec::new(), String::new(), String::new());
        let mut chars = pattern.chars();
        while let Some(c) = chars.next() {
            match c {
                '%' | '_' => {
                    freshet_limits::note_copied(size_of::<String>());
                    runs.push(std::mem::take(&mut run));
                    wildcards.push(c);
                }
                '\\' => run.push(
                    chars.next().ok_or(Code::InvalidEscape.error("LIKE pattern must not end with escape character"))?,
                ),
                _ => run.push(c),
            }
        }
        Ok(match (&*wildcards, &runs[..]) {
            ("", _) => Self::Equals(run),
            ("%", [start]) if run.is_empty() => Self::StartsWith(start.clone()),
            ("%", [start]) if start.is_empty() => Self::EndsWith(run),
            ("%%", [start, middle]) if start.is_empty() && run.is_empty() => {
                Self::Contains(Box::new(Finder::new(middle).into_owned()))
            }
            _ => {
                let part =
                    |(run, wildcard): (&String, char)| regex::escape(run) + if wildcard == '%' { ".*" } else { "." };
                let body: String = runs.iter().zip(wildcards.chars()).map(part).collect();
                // Every pattern is compiled, so that one limit on size holds for all.
                let regex = compile(&format!("^{body}{}$", regex::escape(&run)), false)?;
                if wildcards.matches('%').count() <= PERCENTS_FOR_REGEX_MAX {
                    return Ok(Self::Other(regex));
                }
                runs.push(run);
                Self::Many(Wildcards::new(runs, &wildcards))
            }
        })
    }
}

impl Like {
    #[inline]
    fn matches(&self, s: &str) -> bool {
        match self {
            Self::Equals(text) => s == text,
            Self::StartsWith(text) => s.starts_with(text),
            Self::EndsWith(text) => s.ends_with(text),
            Self::Contains(finder) => finder.find(s.as_bytes()).is_some(),
            Self::Many(wildcards) => wildcards.matches(s),
            Self::Other(regex) => regex.is_match(s),
        }
    }
}

#[derive(Clone)]
struct LowerLike(Like);

impl FromStr for LowerLike {
    type Err = Error;

    fn from_str(pattern: &str) -> Result<Self> {
        lower(pattern).parse().map(Self)
    }
}

/// Rewrites a pattern with another escape character, or with none, to use the backslash.
fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    Code::InvalidEscape.unless(escape.chars().count() <= 1, "invalid escape string")?;
    let (mut rewritten, mut chars) = (String::new(), pattern.chars());
    while let Some(c) = chars.next() {
        match c {
            _ if escape.starts_with(c) => rewritten.extend(['\\'].into_iter().chain(chars.next())),
            '\\' => rewritten.push_str("\\\\"),
            _ => rewritten.push(c),
        }
    }
    Ok(rewritten)
}

/// Copies `c` and returns `true` if it opens or closes a bracket expression, or begins a class such as `[:alpha:]` in one,
/// which is copied whole. `class` is where in `out` the members of the open bracket expression begin.
fn copy_bracket(c: char, rest: &mut Chars, class: &mut Option<usize>, out: &mut String) -> bool {
    match (c, *class) {
        ('[', None) => {
            out.push(c);
            *class = Some(out.len() + usize::from(rest.as_str().starts_with('^')));
        }
        ('[', Some(_)) if rest.as_str().starts_with(':') => {
            out.push(c);
            out.extend(rest.take_while(|c| *c != ']').chain([']']));
        }
        (']', Some(start)) if out.len() > start => {
            out.push(c);
            *class = None;
        }
        _ => return false,
    }
    true
}

fn similar_to_regex(pattern: &str) -> Result<String> {
    let (mut regex, mut chars, mut markers) = (String::from("^(?:"), pattern.chars(), 0);
    // Where in `regex` the members of the open bracket expression begin.
    let mut class: Option<usize> = None;
    while let Some(c) = chars.next() {
        match (c, class) {
            ('\\', _) => match chars.next() {
                // An escaped quote marks the part that `substring` is to yield, and matches nothing itself.
                Some('"') if class.is_none() => {
                    markers += 1;
                    regex.push_str(")(?:");
                }
                Some(escaped) => regex.extend([c, escaped]),
                None => {}
            },
            ('%', None) => regex.push_str(".*"),
            ('_', None) => regex.push('.'),
            ('(', None) => regex.push_str("(?:"),
            ('.' | '^' | '$', None) => regex.extend(['\\', c]),
            _ if copy_bracket(c, &mut chars, &mut class, &mut regex) => {}
            _ => regex.push(c),
        }
    }
    Code::InvalidEscape.unless(markers <= 2, "a pattern may not have more than two escaped double quotes")?;
    Ok(regex + ")$")
}

/// The flags of a function that takes a regular expression.
#[derive(Clone, Copy, Default)]
pub(super) struct Flags {
    ignores_case: bool,
    pub is_global: bool,
}

impl FromStr for Flags {
    type Err = Error;

    fn from_str(flags: &str) -> Result<Self> {
        let known = flags.bytes().all(|flag| b"cgis".contains(&flag));
        Code::NotSupported.unless(known, "the flags of a regular expression are c, g, i and s")?;
        Ok(Self { ignores_case: flags.rfind('i') > flags.rfind('c'), is_global: flags.contains('g') })
    }
}

/// A regular expression in PostgreSQL's syntax.
#[derive(Clone)]
pub(super) struct Posix {
    source: String,
    regex: Regex,
    /// Compiled on first use, since the flags are another argument.
    ignoring_case: OnceLock<Result<Regex>>,
}

impl FromStr for Posix {
    type Err = Error;

    fn from_str(pattern: &str) -> Result<Self> {
        let source = respell(pattern)?;
        Ok(Self { regex: compile(&source, false)?, source, ignoring_case: OnceLock::new() })
    }
}

/// The spaces at which a line may break.
const SPACES: &str = "\t\n\x0b\x0c\r \u{1680}\u{2000}\u{2001}\u{2002}\u{2003}\u{2004}\u{2005}\u{2006}\u{2008}\u{2009}\
                      \u{200a}\u{2028}\u{2029}\u{205f}\u{3000}";

/// Unlike the `\w` of the `regex` crate, it has no combining marks.
const WORD: &str = r"\d\p{Alphabetic}_";

/// In the C library's locales, the digits of other scripts count as letters.
pub(super) const LETTERS: &str = r"\p{Alphabetic}[^\D0-9]";

/// The named classes that have members beyond ASCII, which the `regex` crate would leave out.
const CLASSES: &[(&str, &str)] = &[
    (":alpha:]", LETTERS),
    (":alnum:]", r"\d\p{Alphabetic}"),
    (":word:]", WORD),
    (":upper:]", r"\p{Uppercase}\p{Lt}"),
    (":lower:]", r"\p{Lowercase}ǅǈǋǲ"),
    (":punct:]", r"[^\p{Control}\s\p{Alphabetic}\d]\xa0\u2007\u202f"),
    (":space:]", SPACES),
    (":cntrl:]", r"\p{Control}"),
    (":print:]", r"\P{Control}"),
    (":graph:]", r"[^\p{Control}\s]"),
];

/// Translates a pattern from PostgreSQL's syntax to that of the `regex` crate, wherever the two give the same text
/// different meanings.
fn respell(pattern: &str) -> Result<String> {
    let has_other_options =
        pattern.starts_with("(?") && !["(?:", "(?i)"].iter().any(|start| pattern.starts_with(start));
    let is_plain =
        !has_other_options && !["[[:<:]]", "[[:>:]]", "[[.", "[[="].iter().any(|rare| pattern.contains(rare));
    Code::NotSupported.unless(
        is_plain,
        "look-around, options but (?i) and collating elements are not supported in a regular expression",
    )?;
    let (mut source, mut chars) = (String::new(), pattern.chars());
    // Where in `source` the members of the open bracket expression begin.
    let mut class: Option<usize> = None;
    while let Some(c) = chars.next() {
        match (c, class) {
            ('\\', _) => match chars.next() {
                Some('y') => source.push_str(r"\b"),
                Some('Y') => source.push_str(r"\B"),
                Some('m') => source.push_str(r"\<"),
                Some('M') => source.push_str(r"\>"),
                Some('Z') => source.push_str(r"\z"),
                Some('b') => source.push_str(r"\x08"),
                Some('B') => source.push_str(r"\\"),
                Some('d') => source.push_str("[0-9]"),
                Some('D') => source.push_str("[^0-9]"),
                Some('w') => source.extend(["[", WORD, "]"]),
                Some('W') => source.extend(["[^", WORD, "]"]),
                Some('x') if chars.as_str().starts_with(|c: char| c.is_ascii_hexdigit()) => {
                    let rest = chars.as_str();
                    let (digits, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_hexdigit).count());
                    source.extend([r"\x{", digits, "}"]);
                    chars = rest.chars();
                }
                Some('s') => source.extend(["[", SPACES, "]"]),
                Some('S') => source.extend(["[^", SPACES, "]"]),
                Some(escaped) if !escaped.is_ascii_alphanumeric() => {
                    source.push_str(&regex::escape(&escaped.to_string()))
                }
                escaped => source.extend([c].into_iter().chain(escaped)),
            },
            ('[', Some(_))
                if let Some((name, members)) = CLASSES.iter().find(|it| chars.as_str().starts_with(it.0)) =>
            {
                chars = chars.as_str()[name.len()..].chars();
                source.push_str(members);
            }
            _ if copy_bracket(c, &mut chars, &mut class, &mut source) => {}
            ('[' | ']' | '&' | '~', Some(_)) => source.extend(['\\', c]),
            // Two hyphens would be a difference of sets, and not a range that begins or ends with one.
            ('-', Some(start)) if source.len() == start || source.ends_with('-') && !source.ends_with(r"\-") => {
                source.push_str(r"\-")
            }
            ('{', None) if !chars.as_str().starts_with(|c: char| c.is_ascii_digit()) => source.push_str(r"\{"),
            _ => source.push(c),
        }
    }
    Ok(source)
}

/// All matches, from left to right. Unlike the crate's own iterator, it finds an empty match right after another match.
pub(super) fn matches<'a>(regex: &Regex, s: &'a str) -> impl Iterator<Item = Groups<'a>> {
    let mut start = Some(0);
    std::iter::from_fn(move || {
        let groups = regex.groups_at(s, start?)?;
        let found = groups.range();
        let step = if found.is_empty() { s[found.end..].chars().next().map(char::len_utf8) } else { Some(0) };
        start = step.map(|step| found.end + step);
        Some(groups)
    })
}

impl Posix {
    #[inline]
    pub fn regex(&self) -> &Regex {
        &self.regex
    }

    #[inline]
    fn ignoring_case(&self) -> Result<&Regex> {
        self.ignoring_case.get_or_init(|| compile(&self.source, true)).as_ref().map_err(Error::clone)
    }

    #[inline]
    pub fn with(&self, flags: Flags) -> Result<&Regex> {
        if flags.ignores_case { self.ignoring_case() } else { Ok(&self.regex) }
    }

    /// In `with`, `\1` to `\9` stand for the groups and `\&` for the whole match.
    fn replace<'a>(&self, s: &'a str, with: &str, flags: Flags) -> Result<Cow<'a, str>> {
        let (mut replaced, mut copied) = (String::new(), 0);
        for groups in matches(self.with(flags)?, s).take(if flags.is_global { usize::MAX } else { 1 }) {
            let group = |index| groups.get(index).unwrap_or_default();
            replaced.push_str(&s[copied..groups.range().start]);
            copied = groups.range().end;
            let mut chars = with.chars();
            while let Some(c) = chars.next() {
                match (c == '\\').then(|| chars.next()).flatten() {
                    Some(digit @ '1'..='9') => replaced.push_str(group(digit as usize - '0' as usize)),
                    Some('&') => replaced.push_str(group(0)),
                    Some('\\') | None => replaced.push(c),
                    Some(other) => replaced.extend([c, other]),
                }
                check_growth(replaced.len().saturating_sub(s.len()))?;
            }
        }
        Ok(if replaced.is_empty() { Cow::Borrowed(&s[copied..]) } else { Cow::Owned(replaced + &s[copied..]) })
    }
}

/// What the first parenthesised group matched, or the whole match if the pattern has none.
fn first_group<'a>(regex: &Regex, s: &'a str) -> Option<&'a str> {
    let groups = regex.groups_at(s, 0)?;
    groups.get(usize::from(groups.count() > 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spelled_out_cases_outgrow_gateway() {
        let check = |bytes| if bytes < 1 << 20 { Ok(()) } else { Err(()) };
        let fits = |source: String, ignore_case| {
            freshet_limits::supervise(check, || compile(&source, ignore_case).is_ok()) == Ok(true)
        };
        assert!(fits("k".repeat(2000), false) && fits("k".repeat(200), true));
        assert!(!fits("k".repeat(2000), true) && !fits("[ab]".repeat(2000), false));
        // An open group is found only at the end of the parse that precedes spelling out the cases.
        let unclosed = || compile(&("k".repeat(20_000) + "("), true).is_ok();
        assert!(freshet_limits::supervise(check, unclosed).is_err());
        // This one would be refused as too long, but only after all its runs have been collected.
        assert!(freshet_limits::supervise(|_| Err(()), || "_".repeat(300_000).parse::<Like>().is_ok()).is_err());
    }
}
