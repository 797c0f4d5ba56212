//! `LIKE`, `SIMILAR TO` and regular expressions. Matching takes time linear in the text, whatever the pattern.

use std::borrow::Cow;
use std::str::FromStr;
use std::sync::OnceLock;

use memchr::memmem::Finder;
use regex::{Regex, RegexBuilder};

use super::Builtin;
use super::strings::{check_growth, lower};
use crate::error::quoted;
use crate::eval::kernel::{Bool, Int4, Parsed, Text};
use crate::{Code, Error, Result};

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    partial "like"(s: Text, pattern: Parsed<Like>) -> Bool = pattern.matches(s);
    partial "ilike"(s: Text, pattern: Parsed<LowerLike>) -> Bool = pattern.0.matches(&lower(s));
    partial "like_escape"(pattern: Text, escape: Text) -> Text = with_backslashes(pattern, escape)?;
    partial "similar_to_escape"(pattern: Text) -> Text = similar_to_regex(pattern);
    partial "similar_to_escape"(pattern: Text, escape: Text) -> Text = similar_to_regex(&with_backslashes(pattern, escape)?);

    partial "~"(s: Text, pattern: Parsed<Posix>) -> Bool = pattern.regex("")?.is_match(s);
    partial "~*"(s: Text, pattern: Parsed<Posix>) -> Bool = pattern.regex("i")?.is_match(s);
    partial "regexp_like"(s: Text, pattern: Parsed<Posix>) -> Bool = pattern.regex("")?.is_match(s);
    partial "regexp_like"(s: Text, pattern: Parsed<Posix>, flags: Text) -> Bool = pattern.regex(flags)?.is_match(s);
    partial "regexp_count"(s: Text, pattern: Parsed<Posix>) -> Int4 = pattern.count(s)?;
    partial "regexp_substr"(s: Text, pattern: Parsed<Posix>) -> Text = pattern.regex("")?.find(s).map(|found| found.as_str());
    partial "substring"(s: Text, pattern: Parsed<Posix>) -> Text = first_group(pattern.regex("")?, s);
    partial "regexp_replace"(s: Text, pattern: Parsed<Posix>, with: Text) -> Text = pattern.replace(s, with, "")?;
    partial "regexp_replace"(s: Text, pattern: Parsed<Posix>, with: Text, flags: Text) -> Text = pattern.replace(s, with, flags)?;
};

/// The size of one compiled regular expression. A larger one is refused.
const REGEX_BYTES_MAX: usize = 1 << 20;

fn compile(source: &str, ignore_case: bool) -> Result<Regex> {
    let mut builder = RegexBuilder::new(source);
    builder.case_insensitive(ignore_case).dot_matches_new_line(true).size_limit(REGEX_BYTES_MAX);
    builder.build().map_err(|_| Code::InvalidRegex.error(format!("invalid regular expression: {}", quoted(source))))
}

#[derive(Clone)]
enum Like {
    Equals(String),
    StartsWith(String),
    EndsWith(String),
    Contains(Box<Finder<'static>>),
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
                Self::Other(compile(&format!("^{body}{}$", regex::escape(&run)), false)?)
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

fn similar_to_regex(pattern: &str) -> String {
    let (mut regex, mut chars, mut in_class) = (String::from("^(?:"), pattern.chars(), false);
    while let Some(c) = chars.next() {
        match c {
            '\\' => regex.extend([c].into_iter().chain(chars.next())),
            '%' if !in_class => regex.push_str(".*"),
            '_' if !in_class => regex.push('.'),
            '.' | '^' | '$' if !in_class => regex.extend(['\\', c]),
            _ => {
                in_class = c == '[' || in_class && c != ']';
                regex.push(c);
            }
        }
    }
    regex + ")$"
}

/// Compiled on first use, since the flags are another argument.
#[derive(Clone)]
pub(super) struct Posix {
    source: String,
    by_ignore_case: [OnceLock<Result<Regex>>; 2],
}

impl FromStr for Posix {
    type Err = Error;

    fn from_str(pattern: &str) -> Result<Self> {
        let (mut source, mut chars) = (String::new(), pattern.chars());
        while let Some(c) = chars.next() {
            source.push(c);
            // PostgreSQL has its own letters for the boundaries of words and of the text.
            match (c == '\\').then(|| chars.next()).flatten() {
                Some('y') => source.push('b'),
                Some('Y') => source.push('B'),
                Some('m') => source.push('<'),
                Some('M') => source.push('>'),
                Some('Z') => source.push('z'),
                escaped => source.extend(escaped),
            }
        }
        Ok(Self { source, by_ignore_case: Default::default() })
    }
}

impl Posix {
    #[inline]
    pub fn regex(&self, flags: &str) -> Result<&Regex> {
        let known = flags.bytes().all(|flag| b"cgi".contains(&flag));
        Code::InvalidParameter.unless(known, "the flags of a regular expression are c, g and i")?;
        let ignore_case = flags.rfind('i') > flags.rfind('c');
        let regex = self.by_ignore_case[usize::from(ignore_case)].get_or_init(|| compile(&self.source, ignore_case));
        regex.as_ref().map_err(Error::clone)
    }

    /// Each search may read all the rest of the text, so many matches can take very long.
    fn count(&self, s: &str) -> Result<i32> {
        Ok(self.regex("")?.find_iter(s).inspect(|_| freshet_limits::interruption_point()).count() as i32)
    }

    /// In `with`, `\1` to `\9` stand for the groups and `\&` for the whole match.
    fn replace<'a>(&self, s: &'a str, with: &str, flags: &str) -> Result<Cow<'a, str>> {
        let (mut replaced, mut copied) = (String::new(), 0);
        for groups in self.regex(flags)?.captures_iter(s).take(if flags.contains('g') { usize::MAX } else { 1 }) {
            freshet_limits::interruption_point();
            let group = |index| groups.get(index).map_or("", |group| group.as_str());
            replaced.push_str(&s[copied..groups.get_match().start()]);
            copied = groups.get_match().end();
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
    Some(regex.captures(s)?.get(usize::from(regex.captures_len() > 1))?.as_str())
}
