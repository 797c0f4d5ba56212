//! Gives a parameter that came without a type, and is used several times, one type for all its uses.
//!
//! In PostgreSQL that is the type of the first use in its order of analysis, and the later ones cast from it. The binder
//! has another order. So such a statement is first bound on trial, in which each use reads the value for itself, as a quoted
//! literal with a mark of its own. The typing rules report what each mark becomes.
//!
//! Marks that differ break a statement in which two expressions must be equal, such as one that `GROUP BY` repeats. All uses
//! then get the same mark, which shows whether they agree but not which is first. If they don't, the statement is refused.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use freshet_plan::{Declared, Expr, NAME_BYTES_MAX, Type, Value};
use freshet_scalar as scalar;
use sqlparser::ast;
use sqlparser::tokenizer::Span;

use super::parameter::of_any_size;
use super::{Binder, Parameters, Query, padding};
use crate::rel::Context;
use crate::rel::exprs::{args, as_literal, null, text};
use crate::syntax::Syntax;
use crate::{Condition, Environment, Error, Parameter, Result};

/// The length of the white space that a trial appends to a value, in order to tell its uses apart.
const MARK_BYTES: usize = 32;

/// The value that a trial gives to a parameter of a statement that is only described.
pub const STAND_IN: &str = "1";

/// A parameter's type can decide those of others, so a trial settles only one whose uses disagree. After so many trials
/// it settles all the rest.
const TRIALS_MAX: usize = 16;

/// What a use makes of a parameter.
#[derive(Clone, Copy, PartialEq)]
pub enum Taken {
    /// This kind of text.
    As(Option<Declared>),
    /// Another type than text.
    Converted(Type),
    /// It is the value for a column, or a column of the result. The rest of its part comes first.
    Last,
    /// Nothing, as in `$1 IS NULL`.
    Not,
}

struct Use {
    index: usize,
    span: Span,
    part: usize,
    /// All that was noted of it, in order.
    taken: Vec<Taken>,
}

/// The uses that a trial has met.
#[derive(Default)]
pub struct Trial {
    /// The parameters that are on trial.
    indexes: BTreeSet<usize>,
    /// Whether each use has a mark of its own. Otherwise all uses of a parameter count as one.
    tells_uses_apart: bool,
    uses: Vec<Use>,
    by_span: BTreeMap<(usize, Option<Span>), usize>,
    by_mark: BTreeMap<String, usize>,
    /// The positions in `uses`, in PostgreSQL's order.
    order: Vec<usize>,
    /// Counts the parts of an `INSERT` that PostgreSQL finishes one by one: its rows, and `ON CONFLICT`.
    part: usize,
}

impl Trial {
    /// Notes what becomes of a literal, if it is a marked one. Returns it without its mark.
    fn note<'t>(&mut self, literal: &'t str, taken: Taken) -> Option<&'t str> {
        let (value, mark) = literal.split_at_checked(literal.len().checked_sub(MARK_BYTES)?)?;
        let noted = &mut self.uses[*self.by_mark.get(mark)?].taken;
        if !noted.contains(&taken) {
            noted.push(taken);
        }
        Some(value)
    }

    /// Each parameter's uses. Both the parameters and their uses are in PostgreSQL's order.
    fn by_parameter(&self) -> Vec<Vec<&Use>> {
        let (mut lists, mut positions) = (Vec::<Vec<&Use>>::new(), BTreeMap::new());
        for it in self.order.iter().map(|at| &self.uses[*at]) {
            let position = *positions.entry(it.index).or_insert(lists.len());
            lists.resize(lists.len().max(position + 1), Vec::new());
            lists[position].push(it);
        }
        lists
    }
}

impl Context<'_> {
    pub(super) fn is_on_trial(&self, index: usize) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.borrow().indexes.contains(&index))
    }

    /// In a trial, the constant for this use of a parameter.
    pub(super) fn marked(&self, index: usize, span: Span, value: &str) -> Option<String> {
        let mut trial = self.trial.as_ref()?.borrow_mut();
        let Trial { indexes, tells_uses_apart, uses, by_span, by_mark, order, part } = &mut *trial;
        indexes.get(&index)?;
        let at = *by_span.entry((index, tells_uses_apart.then_some(span))).or_insert_with(|| {
            uses.push(Use { index, span, part: *part, taken: Vec::new() });
            *order.push_mut(uses.len() - 1)
        });
        let mark: String = (0..MARK_BYTES).map(|bit| if (at + 1) >> bit & 1 == 1 { '\t' } else { ' ' }).collect();
        by_mark.insert(mark.clone(), at);
        Some(value.to_owned() + &mark)
    }

    /// In a trial, notes what becomes of a value, if it is a parameter.
    pub(super) fn note_taken(&self, value: &Expr, taken: Taken) {
        if let (Some(trial), Some(Value::Text(literal))) = (&self.trial, as_literal(value)) {
            trial.borrow_mut().note(literal, taken);
        }
    }

    /// In a trial, notes that the parameters which are still literals inside a finished expression are texts.
    pub(super) fn note_texts(&self, expr: &Expr) {
        if self.trial.is_some() {
            let has_kind = matches!(self.declared(expr), Some(Declared::Char(_) | Declared::Name));
            for arg in args(expr).iter().filter(|_| !has_kind) {
                self.note_taken(arg, Taken::As(None));
                self.note_texts(arg);
            }
        }
    }

    pub(super) fn next_part(&self) {
        self.trial.iter().for_each(|trial| trial.borrow_mut().part += 1);
    }

    /// How many uses a trial has met.
    pub(super) fn uses_met(&self) -> usize {
        self.trial.as_ref().map_or(0, |trial| trial.borrow().order.len())
    }

    /// Takes out the uses from this one on. They count from when they are given to [`Self::meet`].
    pub(super) fn put_off(&self, from: usize) -> Vec<usize> {
        self.trial.as_ref().map_or(Vec::new(), |trial| trial.borrow_mut().order.split_off(from))
    }

    pub(super) fn meet(&self, uses: &[usize]) {
        self.trial.iter().for_each(|trial| trial.borrow_mut().order.extend(uses));
    }

    /// Notes that PostgreSQL meets the latest uses, from `latest` on, before those from `earlier` on.
    pub(super) fn met_sooner(&self, earlier: usize, latest: usize) {
        self.trial.iter().for_each(|trial| trial.borrow_mut().order[earlier..].rotate_left(latest - earlier));
    }
}

impl Binder<'_> {
    /// Binds a subquery in an expression. A parameter that is one of its columns becomes a `text`.
    pub(super) fn inner_query(&mut self, query: &ast::Query) -> Result<Query> {
        let query = self.query(query)?;
        query.outputs.iter().for_each(|output| self.context.note_taken(output, Taken::As(None)));
        Ok(query)
    }

    /// Settles the types of the parameters that are used several times, and then calls `bind`. It fails with 42P08 if the
    /// statement is valid, but PostgreSQL's choice of such a type is not known.
    pub fn with_settled_parameters<T>(
        &mut self,
        sql: &str,
        syntax: &Syntax,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let untried = if self.quotes_parameters { BTreeSet::new() } else { self.settle_parameters(sql, syntax)? };
        // A trial also fails if the statement is wrong, and that error must come first.
        let bound = bind(self)?;
        untried
            .into_iter()
            .find(|index| !has_one_cast(sql, *index))
            .map_or(Ok(bound), |index| Err(ambiguous(index, &[])))
    }

    /// Returns the parameters for which no trial could be bound.
    fn settle_parameters(&mut self, sql: &str, syntax: &Syntax) -> Result<BTreeSet<usize>> {
        let (mut open, mut trials) = (doubtful(sql, &self.parameters), 0);
        while !open.is_empty() {
            trials += 1;
            let (trial, outcome) = self.trial(syntax, &open, true);
            if outcome.is_ok() {
                let mut parameters = trial.by_parameter().into_iter();
                parameters.find(|uses| !self.settle_by_first(uses) && trials < TRIALS_MAX);
                open = parameters.map(|uses| uses[0].index).collect();
                continue;
            }
            if outcome.is_err_and(|error| error.condition == Condition::UNDEFINED_FUNCTION)
                && trials < TRIALS_MAX
                && self.type_failed_use(&trial)
            {
                continue;
            }
            let (trial, Ok(())) = self.trial(syntax, &open, false) else { break };
            let (agreed, disputed): (Vec<_>, Vec<_>) = trial.uses.iter().partition(|all| self.readings(all).len() <= 1);
            if let ([], [all, ..]) = (&agreed[..], &disputed[..]) {
                return Err(ambiguous(all.index, &self.readings(all)));
            }
            for all in agreed {
                self.settle_by_first(&[all]);
            }
            open = disputed.iter().map(|all| all.index).collect();
        }
        Ok(open)
    }

    /// Some uses make no sense by themselves. In `at >= $1 AND at < $1 + interval '1 day'` the second would be an interval,
    /// so it can't be the first in PostgreSQL either. This gives the last use of a failed trial that has no type, or another
    /// than an earlier one, the type of that one for the next trials. Returns whether there was such a use.
    fn type_failed_use(&mut self, failed: &Trial) -> bool {
        let retyped = failed.uses.iter().rev().find_map(|it| {
            let (ty, _) = failed
                .uses
                .iter()
                .filter(|other| other.index == it.index)
                .find_map(|other| self.readings(other).first().copied())?;
            let key = (it.index, Some(it.span));
            let differs = it.taken.is_empty() || self.readings(it).first().is_some_and(|(own, _)| *own != ty);
            (differs && !self.parameter_types.contains_key(&key)).then_some((key, ty))
        });
        self.parameter_types.extend(retyped);
        retyped.is_some()
    }

    /// Binds the statement with these parameters on trial. If that fails, the trial has the uses up to the failure.
    fn trial(&self, syntax: &Syntax, indexes: &BTreeSet<usize>, tells_uses_apart: bool) -> (Trial, Result<()>) {
        // The trial must neither change a setting nor run a recursion.
        let environment = self.context.environment.map(|it| Environment {
            settings: it.settings.clone(),
            evaluate: &|_| Ok(Vec::new()),
            reads_claims: Default::default(),
            latest_past: Default::default(),
            reads_statement_time: Default::default(),
            recursions: RefCell::new(it.recursions.borrow().as_ref().map(|_| Default::default())),
            ..*it
        });
        let trial = Rc::new(RefCell::new(Trial { indexes: indexes.clone(), tells_uses_apart, ..Trial::default() }));
        let mut context = Context::new(self.context.catalog);
        (context.environment, context.reader) = (environment.as_ref(), self.context.reader);
        context.trial = Some(trial.clone());
        context.asks_for_types.set(true);
        let mut binder = Binder::new(&context, self.find, self.parameters.clone());
        binder.search_path = self.search_path.clone();
        (binder.parameter_types, binder.later_uses) = (self.parameter_types.clone(), self.later_uses.clone());

        let (noted, has_values) = (trial.clone(), matches!(self.parameters, Parameters::Given(_)));
        let watcher = move |literal: &str, ty| {
            let value = noted.borrow_mut().note(literal, Taken::Converted(of_any_size(ty)))?;
            Some(scalar::cast(text(value), ty).ok().filter(|_| has_values).unwrap_or(null(ty)))
        };
        let outcome = scalar::watching_literals(Rc::new(watcher), || match syntax {
            Syntax::Query(query) | Syntax::ExplainQuery(query) => binder.query(query).map(|query| {
                for taken in [Taken::Last, Taken::As(None)] {
                    query.outputs.iter().for_each(|output| context.note_taken(output, taken));
                }
            }),
            Syntax::Insert(insert) => binder.insert(insert).map(drop),
            Syntax::Update(update) => binder.update(update).map(drop),
            Syntax::Delete(delete) => binder.delete(delete).map(drop),
            _ => Ok(()),
        });
        (trial.take(), outcome)
    }

    /// The parameter's value, unless the statement is only being described.
    fn value_of(&self, index: usize) -> Option<&str> {
        let Parameters::Given(given) = self.parameters else { return None };
        if let Parameter::Unknown(value) = &given[index] { value.as_deref() } else { None }
    }

    /// The types that a use was read as. Kinds of text count only if they differ for the value.
    fn readings(&self, it: &Use) -> Vec<Reading> {
        let kinds_differ = self.value_of(it.index).is_some_and(has_several_readings);
        let mut readings = Vec::new();
        for taken in &it.taken {
            let reading = match *taken {
                Taken::Converted(ty) => (ty, None),
                Taken::As(kind) => (Type::Text, kind.filter(|_| kinds_differ)),
                Taken::Last | Taken::Not => continue,
            };
            crate::rel::exprs::intern(&mut readings, reading);
        }
        readings
    }

    /// Gives a parameter the type of its first use. Returns whether all its uses had that type by themselves.
    fn settle_by_first(&mut self, uses: &[&Use]) -> bool {
        let (index, is) = (uses[0].index, |it: &Use, taken| it.taken.first() == Some(&taken));
        let reading = |it: &Use| self.readings(it).first().copied().unwrap_or((Type::Text, None));
        let Some(start) = uses.iter().position(|it| !is(it, Taken::Not)) else { return true };
        let part_end = uses.partition_point(|it| it.part <= uses[start].part);
        let first = (start..part_end).find(|at| !is(uses[*at], Taken::Last) && !is(uses[*at], Taken::Not));
        let (ty, kind) = reading(uses[first.unwrap_or(start)]);
        let all_agree = uses.iter().all(|it| reading(it) == (ty, kind));
        if all_agree || first.is_some() {
            self.settle(index, ty);
        }
        let typed =
            self.value_of(index).filter(|value| !all_agree || has_several_readings(value)).and_then(|value| match ty {
                Type::Text => Some(padding::constant(text(value), kind)),
                _ if ty.is_numeric() => scalar::cast_to_numeric(text(value)).ok(),
                _ => scalar::cast(text(value), ty).ok(),
            });
        if let Some(typed) = typed {
            let later = &uses[first.map_or(part_end, |first| first + 1)..];
            self.later_uses.extend(later.iter().map(|it| (it.span, typed.clone())));
        }
        all_agree
    }
}

/// A type, and for a text its kind.
type Reading = (Type, Option<Declared>);

fn ambiguous(index: usize, readings: &[Reading]) -> Error {
    let name = |(ty, kind): &Reading| match kind {
        Some(Declared::Char(_)) => "bpchar".to_owned(),
        Some(Declared::Varchar(_)) => "varchar".to_owned(),
        Some(Declared::Name) => "name".to_owned(),
        _ => scalar::family_name(*ty),
    };
    let (number, names) = (index + 1, Vec::from_iter(readings.iter().map(name)));
    let message = match &names[..] {
        [] => format!("could not determine one type for all uses of parameter ${number}"),
        _ => format!("inconsistent types deduced for parameter ${number}: {}", names.join(" versus ")),
    };
    let cast = names.first().map_or("text", String::as_str);
    Condition::AMBIGUOUS_PARAMETER.error(message).hint(format!(
        "Give every use of it the same cast, such as ${number}::{cast}, or give each use a parameter of its own."
    ))
}

/// Whether a `text`, a `char(n)` and a `name` would not all hold this value alike.
pub fn has_several_readings(value: &str) -> bool {
    value.ends_with(' ') || value.len() > NAME_BYTES_MAX
}

/// Each place where the SQL seems to use a parameter, as the parameter's index and the text that follows.
fn mentions(sql: &str) -> impl Iterator<Item = (usize, &str)> {
    sql.split('$').skip(1).filter_map(|rest| {
        let after = rest.trim_start_matches(|it: char| it.is_ascii_digit());
        Some((rest[..rest.len() - after.len()].parse::<usize>().ok()?.checked_sub(1)?, after))
    })
}

/// Whether all uses of a parameter are cast to the same type with `::`.
fn has_one_cast(sql: &str, index: usize) -> bool {
    let casts = mentions(sql).filter(|it| it.0 == index).map(|(_, after)| {
        after.strip_prefix("::")?.split(|it: char| !it.is_alphanumeric() && !"_.[]".contains(it)).next()
    });
    matches!(Vec::from_iter(BTreeSet::from_iter(casts))[..], [Some(_)])
}

/// The parameters without a type that the SQL seems to use several times. `BETWEEN` uses its operand twice.
fn doubtful(sql: &str, parameters: &Parameters) -> BTreeSet<usize> {
    let mut seen = BTreeSet::new();
    let has_between = std::cell::LazyCell::new(|| sql.to_ascii_lowercase().contains("between"));
    let is_doubtful = |index: &usize| {
        let value = match parameters {
            Parameters::Given(given) if let Some(Parameter::Unknown(Some(value))) = given.get(*index) => value,
            Parameters::Inferred(types) if types.get(*index).is_none_or(Option::is_none) => STAND_IN,
            _ => return false,
        };
        !seen.insert(*index) || has_several_readings(value) && *has_between
    };
    mentions(sql).map(|(index, _)| index).filter(is_doubtful).collect()
}
