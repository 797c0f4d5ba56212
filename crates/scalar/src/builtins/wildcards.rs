//! Matches a `LIKE` pattern that has many `%`. An automaton would be in one state for each of them at every character.
//!
//! The parts between two `%` have a fixed number of characters, so it is always right to take the first place where each
//! one matches, and nothing is ever tried twice.

/// A pattern, split at each `%`. A part is split in turn at each `_`.
#[derive(Clone)]
pub(super) struct Wildcards(Vec<Vec<String>>);

impl Wildcards {
    /// `runs` are the pattern's literal texts, and `wildcards` has the character between each two. One must be `%`.
    pub fn new(runs: Vec<String>, wildcards: &str) -> Self {
        let mut runs = runs.into_iter();
        Self(wildcards.split('%').map(|underscores| runs.by_ref().take(underscores.len() + 1).collect()).collect())
    }

    pub fn matches(&self, s: &str) -> bool {
        let [first, middle @ .., last] = &self.0[..] else { unreachable!("the pattern has a %") };
        let rest = after_start(first, s).and_then(|rest| middle.iter().try_fold(rest, |rest, it| after_any(it, rest)));
        let characters = last.iter().map(|run| run.chars().count() + 1).sum::<usize>() - 1;
        rest.is_some_and(|rest| {
            let start = rest.char_indices().rev().take(characters).last().map_or(rest.len(), |(at, _)| at);
            after_start(last, &rest[start..]).is_some()
        })
    }
}

/// What follows the part, if the text starts with it.
fn after_start<'a>(part: &[String], s: &'a str) -> Option<&'a str> {
    part[1..].iter().try_fold(s.strip_prefix(&part[0])?, |rest, run| without_first(rest)?.strip_prefix(run))
}

/// What follows the part's first match in the text.
fn after_any<'a>(part: &[String], mut s: &'a str) -> Option<&'a str> {
    loop {
        freshet_limits::interruption_point();
        s = &s[s.find(&part[0])?..];
        match after_start(part, s) {
            Some(rest) => return Some(rest),
            None => s = without_first(s)?,
        }
    }
}

fn without_first(s: &str) -> Option<&str> {
    s.strip_prefix(|_: char| true)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All texts of up to this many of these characters.
    fn texts(characters: &str, length: usize) -> Vec<String> {
        let Some(shorter) = length.checked_sub(1) else { return vec![String::new()] };
        let longer =
            texts(characters, shorter).into_iter().flat_map(|it| characters.chars().map(move |c| format!("{it}{c}")));
        longer.chain([String::new()]).collect()
    }

    #[test]
    fn it_agrees_with_a_regular_expression() {
        let subjects = texts("aé", 5);
        for pattern in texts("aé%_", 5).iter().filter(|pattern| pattern.contains('%')) {
            let runs = pattern.split(['%', '_']).map(str::to_owned).collect();
            let wildcards = Wildcards::new(runs, &pattern.replace(['a', 'é'], ""));
            let regex = regex::Regex::new(&format!("^{}$", pattern.replace('%', ".*").replace('_', "."))).unwrap();
            for subject in &subjects {
                assert_eq!(wildcards.matches(subject), regex.is_match(subject), "{subject} LIKE {pattern}");
            }
        }
    }
}
