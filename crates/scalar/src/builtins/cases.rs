//! Makes a regular expression ignore case as PostgreSQL does.
//!
//! There, a character of the expression stands for its upper and its lower case. The `regex` crate would take all
//! characters that Unicode folds to the same one, such as `ς` for `σ`. So the cases are spelled out here instead.

use std::fmt::Write;
use std::sync::LazyLock;

use regex_syntax::ast::{self, Ast, ClassSetItem, ClassUnicodeKind, Span, Visitor};

use super::strings::{lower_char, upper_char};

/// The longest expression that spelling out the cases may give.
const BYTES_MAX: usize = 4 << 20;

/// The characters that have another case, in ascending order, each with its lower and upper case.
static CASES: LazyLock<Vec<(char, [char; 2])>> = LazyLock::new(|| {
    let cases = ('A'..='\u{1ffff}').map(|c| (c, [lower_char(c), upper_char(c)]));
    cases.filter(|(c, cases)| *cases != [*c; 2]).collect()
});

/// Rewrites an expression in the syntax of the `regex` crate. `None` if it is invalid or becomes too long.
pub(super) fn in_either_case(source: &str) -> Option<String> {
    ast::visit(&ast::parse::Parser::new().parse(source).ok()?, Rewriter { source, copied: 0, out: String::new() }).ok()
}

struct Rewriter<'a> {
    source: &'a str,
    /// How much of the source has been dealt with.
    copied: usize,
    out: String,
}

impl Rewriter<'_> {
    /// Replaces a part of the source by the class of these ranges.
    fn replace(&mut self, span: &Span, ranges: impl Iterator<Item = (char, char)>) -> Result<(), ()> {
        let mut class = String::from("[");
        for (first, last) in ranges {
            write!(class, r"\x{{{:x}}}", first as u32).map_err(drop)?;
            if last != first {
                write!(class, r"-\x{{{:x}}}", last as u32).map_err(drop)?;
            }
        }
        self.put(span, &(class + "]"))
    }

    fn put(&mut self, span: &Span, text: &str) -> Result<(), ()> {
        freshet_limits::interruption_point();
        self.out.extend([&self.source[self.copied..span.start.offset], text]);
        self.copied = span.end.offset;
        if self.out.len() <= BYTES_MAX { Ok(()) } else { Err(()) }
    }

    fn character(&mut self, literal: &ast::Literal) -> Result<(), ()> {
        let cases = [lower_char(literal.c), upper_char(literal.c)];
        if cases == [literal.c; 2] { Ok(()) } else { self.replace(&literal.span, cases.into_iter().map(|c| (c, c))) }
    }
}

impl Visitor for Rewriter<'_> {
    type Output = String;
    type Err = ();

    fn finish(self) -> Result<String, ()> {
        Ok(self.out + &self.source[self.copied..])
    }

    fn visit_pre(&mut self, part: &Ast) -> Result<(), ()> {
        if let Ast::Literal(literal) = part { self.character(literal) } else { Ok(()) }
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), ()> {
        match item {
            ClassSetItem::Literal(literal) => self.character(literal),
            ClassSetItem::Range(range) => {
                let (first, last) = (range.start.c, range.end.c);
                let within = CASES[CASES.partition_point(|(c, _)| *c < first)..].iter().take_while(|(c, _)| *c <= last);
                let others = within.flat_map(|(_, cases)| *cases).filter(|c| !(first..=last).contains(c));
                self.replace(&range.span, others.map(|c| (c, c)).chain([(first, last)]))
            }
            ClassSetItem::Unicode(ast::ClassUnicode { span, negated: false, kind: ClassUnicodeKind::Named(name) })
                if name == "Uppercase" || name == "Lowercase" =>
            {
                self.put(span, super::patterns::LETTERS)
            }
            _ => Ok(()),
        }
    }
}
