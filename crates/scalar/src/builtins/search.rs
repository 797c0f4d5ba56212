//! Searches with a regular expression, in a way that can be interrupted.
//!
//! A search by the `regex` crate takes up to the text's length times the expression's size, and nothing can stop it. So it
//! gets only the searches for which that product is small. The others run on a Pike VM of our own, over the same automaton
//! and with the same results, which has interruption points.

use std::ops::Range;
use std::rc::Rc;
use std::sync::OnceLock;

use regex::Captures;
use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::primitives::StateID;
use regex_automata::util::syntax;

/// A text of at most so many bytes is searched quickly by any expression that compiles.
const SHORT_BYTES_MAX: usize = 512;
/// An expression of at most so many bytes is small, unless it has a counted repetition.
const SMALL_BYTES_MAX: usize = 64;
/// The most steps, each one state at one byte, that a search may take without an interruption point: about a second.
const STEPS_MAX: usize = 1 << 27;
/// The Pike VM has an interruption point after about so many steps.
const STEPS_PER_CHECK: usize = 1 << 12;
/// Copying the positions of so many groups takes about as long as a step.
const GROUPS_PER_STEP: usize = 8;

#[derive(Clone)]
pub(super) struct Regex {
    quick: regex::Regex,
    ignores_case: bool,
    /// Whether a search may be in many states at once.
    is_large: bool,
    /// It is compiled when the first long text comes.
    automaton: OnceLock<NFA>,
}

/// Where each group begins and ends, in turn. Group 0 is the whole match.
type Slots = Rc<[Option<usize>]>;

/// One match.
pub(super) enum Groups<'a> {
    Quick(Captures<'a>),
    Slow(&'a str, Slots),
}

impl<'a> Groups<'a> {
    pub fn count(&self) -> usize {
        match self {
            Self::Quick(groups) => groups.len(),
            Self::Slow(_, slots) => slots.len() / 2,
        }
    }

    pub fn get(&self, group: usize) -> Option<&'a str> {
        match self {
            Self::Quick(groups) => Some(groups.get(group)?.as_str()),
            Self::Slow(s, slots) => Some(&s[(*slots.get(2 * group)?)?..slots[2 * group + 1]?]),
        }
    }

    /// Where the whole match is.
    pub fn range(&self) -> Range<usize> {
        match self {
            Self::Quick(groups) => groups.get_match().range(),
            Self::Slow(_, slots) => slots[0].expect("it has matched")..slots[1].expect("it has matched"),
        }
    }
}

impl Regex {
    /// In `quick`, a dot must match a line break.
    pub fn new(quick: regex::Regex, ignores_case: bool) -> Self {
        let is_large = quick.as_str().len() > SMALL_BYTES_MAX || quick.as_str().contains('{');
        Self { quick, ignores_case, is_large, automaton: OnceLock::new() }
    }

    pub fn as_str(&self) -> &str {
        self.quick.as_str()
    }

    #[inline]
    pub fn is_match(&self, s: &str) -> bool {
        self.if_long(s.len()).map_or_else(|| self.quick.is_match(s), |nfa| search(nfa, s, 0, 0).is_some())
    }

    pub fn find<'a>(&self, s: &'a str) -> Option<&'a str> {
        match self.if_long(s.len()) {
            None => Some(self.quick.find(s)?.as_str()),
            Some(nfa) => Groups::Slow(s, search(nfa, s, 0, 1)?).get(0),
        }
    }

    /// The first match that begins at `start` or later.
    pub fn groups_at<'a>(&self, s: &'a str, start: usize) -> Option<Groups<'a>> {
        match self.if_long(s.len() - start) {
            None => self.quick.captures_at(s, start).map(Groups::Quick),
            Some(nfa) => Some(Groups::Slow(s, search(nfa, s, start, self.quick.captures_len())?)),
        }
    }

    /// The automaton, if a search through so many bytes may take too long.
    #[inline]
    fn if_long(&self, bytes: usize) -> Option<&NFA> {
        // The searches of a batch add up, too.
        if self.is_large || bytes > SHORT_BYTES_MAX {
            freshet_limits::interruption_point();
        }
        let nfa = (bytes > SHORT_BYTES_MAX).then(|| self.automaton())?;
        (bytes * nfa.states().len() * self.quick.captures_len().div_ceil(GROUPS_PER_STEP) > STEPS_MAX).then_some(nfa)
    }

    fn automaton(&self) -> &NFA {
        self.automaton.get_or_init(|| {
            let syntax = syntax::Config::new().case_insensitive(self.ignores_case).dot_matches_new_line(true);
            NFA::compiler().syntax(syntax).build(self.as_str()).expect("it has been compiled before")
        })
    }
}

/// The states that a search is in at one position, best first.
struct Threads<'a> {
    nfa: &'a NFA,
    s: &'a str,
    live: Vec<(StateID, Slots)>,
    /// For each state, one more than the last position at which it was reached.
    reached: Vec<usize>,
    unvisited: Vec<(StateID, Slots)>,
}

impl Threads<'_> {
    /// Adds the states that follow from this one without reading a byte.
    fn add(&mut self, state: StateID, slots: Slots, at: usize) {
        self.unvisited.push((state, slots));
        while let Some((state, mut slots)) = self.unvisited.pop() {
            if std::mem::replace(&mut self.reached[state.as_usize()], at + 1) == at + 1 {
                continue;
            }
            match self.nfa.state(state) {
                State::Look { look, next } if self.nfa.look_matcher().matches(*look, self.s.as_bytes(), at) => {
                    self.unvisited.push((*next, slots));
                }
                State::Look { .. } | State::Fail => {}
                State::Union { alternates } => {
                    self.unvisited.extend(alternates.iter().rev().map(|it| (*it, slots.clone())))
                }
                State::BinaryUnion { alt1, alt2 } => self.unvisited.extend([(*alt2, slots.clone()), (*alt1, slots)]),
                State::Capture { next, slot, .. } => {
                    if slot.as_usize() < slots.len() {
                        Rc::make_mut(&mut slots)[slot.as_usize()] = Some(at);
                    }
                    self.unvisited.push((*next, slots));
                }
                _ => self.live.push((state, slots)),
            }
        }
    }
}

/// The positions of the first so many `groups` of the first match. Without any, it stops as soon as there is a match.
fn search(nfa: &NFA, s: &str, start: usize, groups: usize) -> Option<Slots> {
    let mut threads = Threads { nfa, s, live: Vec::new(), reached: vec![0; nfa.states().len()], unvisited: Vec::new() };
    let (unset, mut current, mut found) = (Slots::from(vec![None; 2 * groups]), Vec::new(), None);
    let mut steps = 0;
    for at in start..=s.len() {
        steps += nfa.states().len();
        if steps >= STEPS_PER_CHECK {
            steps = 0;
            freshet_limits::interruption_point();
        }
        let may_begin = found.is_none() && (at == 0 || !nfa.is_always_start_anchored());
        if may_begin && s.is_char_boundary(at) {
            threads.add(nfa.start_anchored(), unset.clone(), at);
        }
        if threads.live.is_empty() && !may_begin {
            break;
        }
        std::mem::swap(&mut current, &mut threads.live);
        let byte = s.as_bytes().get(at).copied();
        for (state, slots) in current.drain(..) {
            let next = match (nfa.state(state), byte) {
                (State::Match { .. }, _) if groups == 0 => return Some(slots),
                // The threads after it are worse, so only those before it may still replace its match.
                (State::Match { .. }, _) => {
                    found = Some(slots);
                    break;
                }
                (State::ByteRange { trans }, Some(byte)) => trans.matches_byte(byte).then_some(trans.next),
                (State::Sparse(transitions), Some(byte)) => transitions.matches_byte(byte),
                (State::Dense(transitions), Some(byte)) => transitions.matches_byte(byte),
                _ => None,
            };
            if let Some(next) = next {
                threads.add(next, slots, at + 1);
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_outlives_limit() {
        let regex = Regex::new(regex::Regex::new("a([ab]{250}){20}[^ab]").unwrap(), false);
        let text = "a".repeat(30_000);
        let searches: [&dyn Fn() -> bool; 3] =
            [&|| regex.is_match(&text), &|| regex.find(&text).is_some(), &|| regex.groups_at(&text, 0).is_some()];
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
            let mut builder = regex::RegexBuilder::new(&source);
            let regex = builder.case_insensitive(ignores_case).dot_matches_new_line(true).build().unwrap();
            let regex = Regex::new(regex, ignores_case);
            for s in ["", "abab", "b aé\nAbb", "éÉ a"] {
                for start in (0..=s.len()).filter(|at| s.is_char_boundary(*at)) {
                    let all = |it: Groups<'static>| (it.range(), Vec::from_iter((0..9).map(|group| it.get(group))));
                    let (quick, nfa) = (regex.groups_at(s, start).map(all), regex.automaton());
                    let slow = search(nfa, s, start, regex.quick.captures_len());
                    assert_eq!(slow.map(|slots| all(Groups::Slow(s, slots))), quick, "{source} in {s:?} from {start}");
                    assert_eq!(search(nfa, s, start, 0).is_some(), quick.is_some());
                }
            }
        }
    }
}
