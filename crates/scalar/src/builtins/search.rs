//! Searches with a regular expression, with PostgreSQL's results and in a way that can be interrupted.
//!
//! PostgreSQL takes the longest of the leftmost matches, or the shortest if the expression's first quantifier is lazy. It
//! then divides that match among the parts from left to right, each again as long or as short as it can be. The `regex`
//! crate takes the first alternative instead, and nothing can stop it. So it only says where a match begins, and only if
//! the text's length times the expression's size is small. The rest is done by simulating an automaton of our own.

use std::ops::Range;
use std::sync::Arc;

use regex_automata::util::look::{Look, LookMatcher};
use regex_syntax::ast::{self, Ast, GroupKind, RepetitionKind, RepetitionRange};
use regex_syntax::hir::translate::TranslatorBuilder;
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, HirKind};

/// The most states of an automaton.
const STATES_MAX: usize = 1 << 18;
/// The most steps, each one state at one byte, that the `regex` crate may take in one search: about a second.
const STEPS_MAX: usize = 1 << 25;
/// A search has an interruption point after about so many steps.
const STEPS_PER_CHECK: usize = 1 << 12;
/// A longer text is not tested for being ASCII, since that would be done again for each match in it.
const ASCII_BYTES_MAX: usize = 1 << 14;

#[derive(Clone)]
pub(super) struct Regex {
    /// `None` if the expression is too large for that crate, which spells out each class in bytes.
    quick: Option<regex::Regex>,
    whole: Arc<Part>,
    groups: usize,
    /// Whether it looks for the edges of words, on which that crate agrees with PostgreSQL only in ASCII.
    has_word_edges: bool,
}

/// One match.
pub(super) struct Groups<'a> {
    s: &'a str,
    /// Group 0 is the whole match.
    spans: Vec<Option<Range<usize>>>,
}

impl<'a> Groups<'a> {
    pub fn count(&self) -> usize {
        self.spans.len()
    }

    pub fn get(&self, group: usize) -> Option<&'a str> {
        Some(&self.s[self.spans.get(group)?.clone()?])
    }

    /// Where the whole match is.
    pub fn range(&self) -> Range<usize> {
        self.spans[0].clone().expect("it has matched")
    }
}

impl Regex {
    /// `None` if the expression is invalid or too large. In `quick`, a dot must match a line break.
    pub fn new(source: &str, quick: Option<regex::Regex>) -> Option<Self> {
        let mut compiler = Compiler { source, flags: Vec::new(), groups: 1 };
        let whole = compiler.compile(&ast::parse::Parser::new().parse(source).ok()?, true)?;
        let is_word_edge = |state: &State| matches!(state, State::Look(look) if word_edge(*look).is_some());
        let has_word_edges = whole.states.iter().any(is_word_edge);
        Some(Self { quick, whole: whole.into(), groups: compiler.groups, has_word_edges })
    }

    #[inline]
    pub fn is_match(&self, s: &str) -> bool {
        self.quick(s, 0).map_or_else(|| self.leftmost(s, 0).is_some(), |quick| quick.is_match(s))
    }

    /// The first match that begins at `from` or later.
    pub fn find_at(&self, s: &str, from: usize) -> Option<Range<usize>> {
        let start = match self.quick(s, from) {
            Some(quick) => quick.find_at(s, from)?.start(),
            None => self.leftmost(s, from)?,
        };
        let (mut search, mut end) = (Search::new(&self.whole.states, s, start), None);
        search.begin(false);
        loop {
            end = search.matched.map(|_| search.at).or(end);
            if end.is_some() && self.whole.is_lazy == Some(true) || !search.advance() {
                return Some(start..end?);
            }
        }
    }

    /// As [`Self::find_at`], with what the groups have matched.
    pub fn groups_at<'a>(&self, s: &'a str, from: usize) -> Option<Groups<'a>> {
        let (span, mut groups) = (self.find_at(s, from)?, Groups { s, spans: vec![None; self.groups] });
        groups.spans[0] = Some(span.clone());
        groups.divide(&self.whole.shape, &self.whole.states, span);
        Some(groups)
    }

    /// The other engine, unless a search from this position may take it too long, or give another result.
    #[inline]
    fn quick(&self, s: &str, from: usize) -> Option<&regex::Regex> {
        let steps = (s.len() - from) * self.whole.states.len();
        // The searches of a batch add up, too.
        if steps > STEPS_PER_CHECK {
            freshet_limits::interruption_point();
        }
        let agrees = !self.has_word_edges || s.len() <= ASCII_BYTES_MAX && s.is_ascii();
        self.quick.as_ref().filter(|_| agrees && steps <= STEPS_MAX)
    }

    fn leftmost(&self, s: &str, from: usize) -> Option<usize> {
        let (mut search, mut start) = (Search::new(&self.whole.states, s, from), None);
        loop {
            if start.is_none() {
                search.begin(false);
            }
            start = search.matched.or(start);
            search.live.retain(|(_, begun)| start.is_none_or(|start| *begun < start));
            if search.at == s.len() || !search.advance() && start.is_some() {
                return start;
            }
        }
    }
}

/// A state of an automaton, which has matched when it steps past its last state. Jumps are relative, so the states of
/// any part of an expression are an automaton by themselves.
#[derive(Clone)]
enum State {
    Read(Arc<ClassUnicode>),
    Look(Look),
    /// Goes on to the next state, and also jumps.
    Fork(isize),
    Jump(isize),
}

/// For a test of a word's edge, whether it holds, given whether the characters before and after it are in words.
fn word_edge(look: Look) -> Option<fn(bool, bool) -> bool> {
    Some(match look {
        Look::WordUnicode => |before, after| before != after,
        Look::WordUnicodeNegate => |before, after| before == after,
        Look::WordStartUnicode => |before, after| !before && after,
        Look::WordEndUnicode => |before, after| before && !after,
        _ => return None,
    })
}

/// Words are made of what `\w` matches, and so have no combining marks.
fn holds(look: Look, s: &str, at: usize) -> bool {
    let Some(edge) = word_edge(look) else { return LookMatcher::new().matches(look, s.as_bytes(), at) };
    let is_word = |c: char| c == '_' || super::strings::is_letter_or_digit(c);
    edge(s[..at].ends_with(is_word), s[at..].starts_with(is_word))
}

/// A part of an expression.
#[derive(Default)]
struct Part {
    states: Vec<State>,
    /// Whether it prefers the shortest match. `None` if it has no say, as a part without a quantifier has none.
    is_lazy: Option<bool>,
    shape: Shape,
}

/// How a part's match is divided among its groups. The ranges are positions in the part's states.
#[derive(Default)]
enum Shape {
    /// It has no groups.
    #[default]
    Plain,
    Group(usize, Box<Shape>),
    /// Pieces, each with its [`Part::is_lazy`].
    Sequence(Vec<(Range<usize>, Option<bool>, Shape)>),
    Alternatives(Vec<(Range<usize>, Shape)>),
    /// Optional copies of a part of `len` states, each after a fork, or else one such copy in a loop.
    Repeated {
        len: usize,
        is_loop: bool,
        is_lazy: bool,
        shape: Box<Shape>,
    },
}

impl Part {
    fn is_plain(&self) -> bool {
        matches!(self.shape, Shape::Plain)
    }

    /// As in PostgreSQL, neighbours without groups count as one piece, until one of them has another preference.
    fn sequence(parts: impl Iterator<Item = Option<Part>>) -> Option<Part> {
        let (mut all, mut pieces) = (Part::default(), Vec::<(Range<usize>, Option<bool>, Shape)>::new());
        let mut is_open = false;
        for part in parts {
            let part = part?;
            let (is_plain, range) = (part.is_plain(), all.append(&part.states)?);
            all.is_lazy = all.is_lazy.or(part.is_lazy);
            match pieces.last_mut().filter(|_| is_open && is_plain) {
                Some((run, is_lazy, _)) if is_lazy.zip(part.is_lazy).is_none_or(|(a, b)| a == b) => {
                    (run.end, *is_lazy) = (range.end, is_lazy.or(part.is_lazy));
                }
                run => {
                    is_open = is_plain && run.is_none();
                    pieces.push((range, part.is_lazy, part.shape));
                }
            }
        }
        if pieces.iter().any(|(.., shape)| !matches!(shape, Shape::Plain)) {
            all.shape = Shape::Sequence(pieces);
        }
        Some(all)
    }

    fn alternatives(parts: impl Iterator<Item = Option<Part>>) -> Option<Part> {
        let (mut all, mut branches) = (Part { is_lazy: Some(false), ..Part::default() }, Vec::new());
        for part in parts {
            let part = part?;
            all.states.push(State::Fork(part.states.len() as isize + 2));
            branches.push((all.append(&part.states)?, part.shape));
            all.states.push(State::Jump(0));
        }
        all.states.push(State::Read(ClassUnicode::empty().into()));
        for (range, _) in &branches {
            all.states[range.end] = State::Jump((all.states.len() - range.end) as isize);
        }
        if branches.iter().any(|(_, shape)| !matches!(shape, Shape::Plain)) {
            all.shape = Shape::Alternatives(branches);
        }
        Some(all)
    }

    fn repeated(self, min: u32, max: Option<u32>, is_lazy: Option<bool>) -> Option<Part> {
        let (mut all, len) = (Part { is_lazy: is_lazy.or(self.is_lazy), ..Part::default() }, self.states.len());
        let (min, max) = if len == 0 { (min.min(1), Some(max.unwrap_or(1).min(1))) } else { (min, max) };
        if max == Some(0) {
            return Some(Part::default());
        }
        // The groups are those of the last repetition. If there must be one, it comes after all optional ones.
        for _ in 1..min {
            all.append(&self.states)?;
        }
        let optional = max.map_or(1, |max| max - min) as usize;
        for left in (1..=optional).rev() {
            all.states.push(State::Fork((left * (len + 1) + usize::from(max.is_none())) as isize));
            all.append(&self.states)?;
        }
        all.states.extend(max.is_none().then_some(State::Jump(-(len as isize) - 1)));
        if min > 0 {
            return Part::sequence([Some(all), Some(self)].into_iter());
        }
        if !self.is_plain() {
            let is_lazy = self.is_lazy == Some(true);
            all.shape = Shape::Repeated { len, is_loop: max.is_none(), is_lazy, shape: self.shape.into() };
        }
        Some(all)
    }

    fn append(&mut self, states: &[State]) -> Option<Range<usize>> {
        let range = self.states.len()..self.states.len() + states.len();
        (range.end <= STATES_MAX).then(|| self.states.extend_from_slice(states))?;
        Some(range)
    }
}

struct Compiler<'a> {
    source: &'a str,
    /// The options such as `(?i)` that are in force.
    flags: Vec<Ast>,
    groups: usize,
}

impl Compiler<'_> {
    /// A part `is_last` if nothing follows it in its group or alternative.
    fn compile(&mut self, written: &Ast, is_last: bool) -> Option<Part> {
        freshet_limits::interruption_point();
        match written {
            Ast::Concat(all) => {
                let (last, others) = all.asts.split_last()?;
                let parts = others.iter().map(|part| (part, false)).chain([(last, true)]);
                Part::sequence(parts.map(|(part, is_last)| self.compile(part, is_last)))
            }
            Ast::Alternation(all) => Part::alternatives(all.asts.iter().map(|part| self.compile(part, true))),
            Ast::Repetition(repetition) => {
                let is_lazy = Some(!repetition.greedy);
                let (min, max, is_lazy) = match repetition.op.kind {
                    RepetitionKind::ZeroOrOne => (0, Some(1), is_lazy),
                    RepetitionKind::ZeroOrMore => (0, None, is_lazy),
                    RepetitionKind::OneOrMore => (1, None, is_lazy),
                    RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count), None),
                    RepetitionKind::Range(RepetitionRange::AtLeast(min)) => (min, None, is_lazy),
                    RepetitionKind::Range(RepetitionRange::Bounded(min, max)) => (min, Some(max), is_lazy),
                };
                let part = self.compile(&repetition.ast, true)?;
                // PostgreSQL drops a `{1,1}` in this place, together with its preference.
                let is_dropped = is_last && (min, max) == (1, Some(1)) && part.is_lazy.is_none() && !part.is_plain();
                if is_dropped { Some(part) } else { part.repeated(min, max, is_lazy) }
            }
            Ast::Group(group) => {
                let outer_flags = self.flags.len();
                if let GroupKind::NonCapturing(flags) = &group.kind
                    && !flags.items.is_empty()
                {
                    self.flags.push(Ast::flags(ast::SetFlags { span: group.span, flags: flags.clone() }));
                }
                let part = self.compile(&group.ast, true)?;
                self.flags.truncate(outer_flags);
                let Some(index) = group.capture_index().map(|index| index as usize) else { return Some(part) };
                self.groups = self.groups.max(index + 1);
                Some(Part { shape: Shape::Group(index, part.shape.into()), ..part })
            }
            Ast::Flags(_) => {
                self.flags.push(written.clone());
                Some(Part::default())
            }
            _ => Some(Part { states: self.atom(written)?, ..Part::default() }),
        }
    }

    fn atom(&self, written: &Ast) -> Option<Vec<State>> {
        let asts = self.flags.iter().chain([written]).cloned().collect();
        let mut translator = TranslatorBuilder::new().dot_matches_new_line(true).build();
        let atom = translator.translate(self.source, &Ast::concat(ast::Concat { span: *written.span(), asts })).ok()?;
        let read = |class: ClassUnicode| State::Read(class.into());
        Some(match atom.into_kind() {
            HirKind::Literal(bytes) => {
                let chars = str::from_utf8(&bytes.0).ok()?.chars();
                chars.map(|c| read(ClassUnicode::new([ClassUnicodeRange::new(c, c)]))).collect()
            }
            HirKind::Class(Class::Unicode(class)) => vec![read(class)],
            HirKind::Class(Class::Bytes(class)) => vec![read(class.to_unicode_class()?)],
            HirKind::Look(look) => vec![State::Look(Look::from_repr(look.as_repr())?)],
            _ => Vec::new(),
        })
    }
}

/// An automaton on its way through a text, in all states that it can be in.
struct Search<'a> {
    states: &'a [State],
    s: &'a str,
    at: usize,
    /// The states that read, each with the position at which its attempt began. Of two attempts, the earlier in this list
    /// keeps a state that both reach.
    live: Vec<(usize, usize)>,
    /// Where the first attempt that has matched here began.
    matched: Option<usize>,
    /// For each state, one more than the last position at which it was reached.
    reached: Vec<usize>,
    /// The attempts that have yet to reach a state that reads, the first of them last.
    unvisited: Vec<(usize, usize)>,
    steps: usize,
}

impl<'a> Search<'a> {
    fn new(states: &'a [State], s: &'a str, at: usize) -> Self {
        freshet_limits::interruption_point();
        let reached = vec![0; states.len() + 1];
        Self { states, s, at, live: Vec::new(), matched: None, reached, unvisited: Vec::new(), steps: 0 }
    }

    /// Begins an attempt here, before or after all others.
    fn begin(&mut self, is_first: bool) {
        let matched = self.matched;
        if is_first {
            self.unvisited.extend(self.live.drain(..).rev());
            self.reached.fill(0);
            self.steps += self.states.len();
        }
        self.unvisited.push((0, self.at));
        self.follow();
        self.matched = self.matched.or(matched);
    }

    /// Reads a character. Returns false at the end of the text, or if no attempt is left.
    fn advance(&mut self) -> bool {
        let Some(c) = self.s[self.at..].chars().next() else { return false };
        for (state, begun) in self.live.drain(..).rev() {
            let State::Read(class) = &self.states[state] else { unreachable!("only such states are live") };
            let range = class.ranges().get(class.ranges().partition_point(|range| range.end() < c));
            self.unvisited.extend(range.is_some_and(|range| range.start() <= c).then_some((state + 1, begun)));
        }
        (self.at, self.matched) = (self.at + c.len_utf8(), None);
        self.follow();
        self.matched.is_some() || !self.live.is_empty()
    }

    fn follow(&mut self) {
        while let Some((state, begun)) = self.unvisited.pop() {
            self.steps += 1;
            if std::mem::replace(&mut self.reached[state], self.at + 1) == self.at + 1 {
                continue;
            }
            let mut go = |offset: isize| self.unvisited.push((state.wrapping_add_signed(offset), begun));
            match self.states.get(state) {
                None => self.matched = Some(begun),
                Some(State::Read(_)) => self.live.push((state, begun)),
                Some(State::Look(look)) if holds(*look, self.s, self.at) => go(1),
                Some(State::Look(_)) => {}
                Some(State::Fork(offset)) => [1, *offset].into_iter().for_each(go),
                Some(State::Jump(offset)) => go(*offset),
            }
        }
        if self.steps >= STEPS_PER_CHECK {
            self.steps = 0;
            freshet_limits::interruption_point();
        }
    }
}

impl Groups<'_> {
    /// Finds the groups of a part that is known to match the span.
    fn divide(&mut self, shape: &Shape, states: &[State], mut span: Range<usize>) {
        match shape {
            Shape::Plain => {}
            Shape::Group(index, inner) => {
                self.spans[*index] = Some(span.clone());
                self.divide(inner, states, span);
            }
            Shape::Sequence(pieces) => {
                for (range, is_lazy, shape) in pieces {
                    let (piece, rest) = (&states[range.clone()], &states[range.end..]);
                    let ends = if rest.is_empty() { vec![span.end] } else { self.ends(piece, &span) };
                    let end = self.boundary(&ends, rest, span.end, *is_lazy == Some(true));
                    self.divide(shape, piece, span.start..end);
                    span.start = end;
                }
            }
            Shape::Alternatives(branches) => {
                let found = branches.iter().find(|(range, _)| self.matches(&states[range.clone()], &span));
                let (range, shape) = found.expect("one of them has matched");
                self.divide(shape, &states[range.clone()], span);
            }
            Shape::Repeated { len, is_loop, is_lazy, shape } => {
                let (part, mut rest) = (&states[1..=*len], states);
                if span.is_empty() && (*is_lazy || !self.matches(part, &span)) {
                    return;
                }
                while !span.is_empty() {
                    let mut ends = self.ends(part, &span);
                    ends.retain(|end| *end > span.start);
                    rest = if *is_loop { rest } else { &rest[1 + len..] };
                    match self.boundary(&ends, rest, span.end, *is_lazy) {
                        end if end == span.end => break,
                        end => span.start = end,
                    }
                }
                self.divide(shape, part, span);
            }
        }
    }

    fn matches(&self, states: &[State], span: &Range<usize>) -> bool {
        self.ends(states, span).last() == Some(&span.end)
    }

    /// The ends of all matches that begin where the span does, and lie in it.
    fn ends(&self, states: &[State], span: &Range<usize>) -> Vec<usize> {
        let (mut search, mut ends) = (Search::new(states, self.s, span.start), Vec::new());
        search.begin(false);
        loop {
            ends.extend(search.matched.map(|_| search.at));
            if search.at == span.end || !search.advance() {
                return ends;
            }
        }
    }

    /// The last of the `starts` from which the states match up to `end`, or the first. One of them must.
    fn boundary(&self, starts: &[usize], states: &[State], end: usize, is_lazy: bool) -> usize {
        if let [only] = starts {
            return *only;
        }
        let (mut search, mut starts) = (Search::new(states, self.s, starts[0]), starts.iter().peekable());
        loop {
            if starts.next_if_eq(&&search.at).is_some() {
                search.begin(!is_lazy);
            }
            if search.at == end {
                return search.matched.expect("the whole has matched");
            }
            search.advance();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compiled(source: &str, ignores_case: bool) -> Regex {
        let source = if ignores_case { &super::super::cases::in_either_case(source).unwrap() } else { source };
        let quick = regex::RegexBuilder::new(source).dot_matches_new_line(true).build();
        Regex::new(source, Some(quick.unwrap())).unwrap()
    }

    #[test]
    fn search_outlives_limit() {
        let regex = compiled("a([ab]{250}){20}[^ab]", false);
        let text = "a".repeat(30_000);
        let searches: [&dyn Fn() -> bool; 3] =
            [&|| regex.is_match(&text), &|| regex.find_at(&text, 0).is_some(), &|| regex.groups_at(&text, 0).is_some()];
        for search in searches {
            let mut checks = 0..100;
            assert_eq!(freshet_limits::supervise(move |_| checks.next().map(drop).ok_or(()), search), Err(()));
        }
    }

    #[test]
    fn both_searches_find_the_same() {
        let parts =
            ["", "a", "(a|ab)", "(b*)", "(.+?)", "(É)?", "(?:(a)|b)+", "^", "$", r"\b", r"\B", r"(\w{2,3})", "(a*)*"];
        let triples = parts.iter().flat_map(|a| parts.iter().flat_map(move |b| parts.map(|c| [*a, b, c].concat())));
        for (source, ignores_case) in triples.step_by(3).zip([false, true].into_iter().cycle()) {
            let regex = compiled(&source, ignores_case);
            let slow = Regex { quick: None, ..regex.clone() };
            for s in ["", "abab", "b aé\nAbb", "éÉ a"] {
                for start in (0..=s.len()).filter(|at| s.is_char_boundary(*at)) {
                    let [quick, slow] = [&regex, &slow].map(|regex| regex.groups_at(s, start).map(|it| it.spans));
                    assert_eq!(slow, quick, "{source} in {s:?} from {start}");
                }
                assert_eq!(slow.is_match(s), regex.is_match(s));
            }
        }
    }
}
