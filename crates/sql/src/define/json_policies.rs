//! Format 3 let a policy compare two `json` values with `IN (SELECT ..)`, by their texts. An import writes that out.

use freshet_plan::{Catalog, Policy, Reader, Relation};
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use crate::Result;
use crate::bind::policy_condition;
use crate::limits::on_large_stack;
use crate::syntax::{Offsets, parse_expression, tokenize};

/// Fails unless a stored policy can be bound. One that can't passes no rows.
pub fn check_policy(catalog: &Catalog, relation: Relation, policy: &Policy) -> Result<()> {
    on_large_stack(|| policy_condition(catalog, relation, policy, Reader::default()).map(drop))
}

/// The policy's condition, with a cast to `text` on both sides of each such comparison.
pub fn with_json_as_text(catalog: &Catalog, relation: Relation, policy: &Policy) -> String {
    let check = |condition: &str| {
        check_policy(catalog, relation, &Policy { condition: condition.to_owned(), ..policy.clone() })
    };
    let mut condition = policy.condition.clone();
    while let Some(rewritten) = on_large_stack(|| rewrite_first(&condition, &check)) {
        condition = rewritten;
    }
    condition
}

/// The syntax tree does not say exactly where an operand begins. So that is the first token from which the comparison is a
/// condition by itself, which fails for its `json` and is sound with the casts.
fn rewrite_first(sql: &str, check: &impl Fn(&str) -> Result<()>) -> Option<String> {
    let compares_json = |sql: &str| check(sql).is_err_and(|error| error.message.contains("json"));
    let (tokens, mut offsets) = (tokenize(sql).ok()?, Offsets::new(sql));
    let starts = Vec::from_iter(tokens.iter().map(|token| offsets.of(token.span.start)));
    let is = |at: usize, keyword| matches!(&tokens[at].token, Token::Word(word) if word.keyword == keyword);
    let rewrite = |opening: usize| {
        let mut depth = 0;
        let closing = (opening..tokens.len()).find(|at| {
            depth += i32::from(tokens[*at].token == Token::LParen) - i32::from(tokens[*at].token == Token::RParen);
            depth == 0
        })?;
        let operator = opening - 1 - usize::from(is(opening - 2, Keyword::NOT));
        let (query, rest) = sql[starts[opening]..].split_at(starts[closing] + 1 - starts[opening]);
        starts[..operator].iter().find_map(|&start| {
            let (value, operator) = (&sql[start..starts[operator]], &sql[starts[operator]..starts[opening]]);
            let old = format!("{value}{operator}{query}");
            let new = format!("({value})::text {operator}(SELECT member::text FROM {query} AS members (member))");
            let is_membership = matches!(parse_expression(&old), Ok(ast::Expr::InSubquery { .. }));
            (is_membership && compares_json(&old) && check(&new).is_ok()).then(|| [&sql[..start], &new, rest].concat())
        })
    };
    (2..tokens.len()).filter(|at| tokens[*at].token == Token::LParen && is(at - 1, Keyword::IN)).find_map(rewrite)
}
