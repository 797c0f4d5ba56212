//! The statements that concern only their session: settings, the start and end of transactions, and what connection
//! pools send between clients.

use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::directive::skip;
use super::{expected, identifier, name_parts, rest};
use crate::error::refuse;
use crate::{Assignment, Control, Result};

/// Parses such a statement, and returns it with its command tag. `None` if the statement is of another kind.
pub fn control(parser: &mut Parser) -> Result<Option<(&'static str, Control)>> {
    let Token::Word(verb) = &parser.peek_token_ref().token else { return Ok(None) };
    let verb = verb.to_string().to_ascii_lowercase();
    let ignored = |parser: &mut Parser, tag| {
        rest(parser);
        (tag, Control::Nothing)
    };
    parser.advance_token();
    if matches!(verb.as_str(), "begin" | "start" | "commit" | "end" | "rollback" | "abort") {
        skip(parser, &["transaction", "work"]);
    }
    Ok(Some(match verb.as_str() {
        "begin" => ("BEGIN", Control::Begin(modes(parser, "")?)),
        "start" => ("START TRANSACTION", Control::Begin(modes(parser, "")?)),
        "commit" | "end" => ("COMMIT", Control::Commit),
        "rollback" | "abort" if skip(parser, &["to"]) => ("ROLLBACK", Control::RollbackTo(savepoint(parser)?)),
        "rollback" | "abort" => ("ROLLBACK", Control::Rollback),
        // No constraint can be deferred.
        "set" if skip(parser, &["constraints"]) => ignored(parser, "SET CONSTRAINTS"),
        "set" => ("SET", Control::Set(set(parser)?)),
        "reset" if skip(parser, &["all"]) => ("RESET", Control::ResetAll),
        "reset" => ("RESET", Control::Set(vec![Assignment { name: setting(parser)?, value: None, is_local: false }])),
        "discard" if skip(parser, &["all"]) => ("DISCARD ALL", Control::DiscardAll),
        "discard" => ignored(parser, "DISCARD"),
        "savepoint" => ("SAVEPOINT", Control::Savepoint(savepoint(parser)?)),
        "release" => ("RELEASE", Control::Release(savepoint(parser)?)),
        "unlisten" => ignored(parser, "UNLISTEN"),
        // Its types and functions are built in.
        "create" if is_postgis(parser) => ignored(parser, "CREATE EXTENSION"),
        "analyze" => ignored(parser, "ANALYZE"),
        "refresh" => {
            refuse(words(parser).ends_with("with no data"), "WITH NO DATA")?;
            ("REFRESH MATERIALIZED VIEW", Control::Nothing)
        }
        "lock" => {
            // ACCESS SHARE blocks neither readers nor writers, so it is safe to ignore.
            refuse(!words(parser).contains(" in access share mode"), "a lock other than ACCESS SHARE")?;
            ("LOCK TABLE", Control::Nothing)
        }
        _ => {
            parser.prev_token();
            return Ok(None);
        }
    }))
}

/// Whether `EXTENSION [IF NOT EXISTS] postgis` comes next.
fn is_postgis(parser: &Parser) -> bool {
    let is = |at: usize, wanted: &str| matches!(&parser.peek_nth_token_ref(at).token, Token::Word(word) if word.value.eq_ignore_ascii_case(wanted));
    is(0, "extension") && is(if is(1, "if") { 4 } else { 1 }, "postgis")
}

/// `[SAVEPOINT] name`.
fn savepoint(parser: &mut Parser) -> Result<String> {
    if parser.peek_nth_token_ref(1).token != Token::EOF {
        skip(parser, &["savepoint"]);
    }
    Ok(identifier(&parser.parse_identifier()?))
}

fn words(parser: &mut Parser) -> String {
    rest(parser).join(" ").to_ascii_lowercase()
}

/// The name of a setting, some of which SQL spells in several words.
pub fn setting(parser: &mut Parser) -> Result<String> {
    let name = name_parts(&parser.parse_object_name(false)?).join(".");
    Ok(match name.as_str() {
        "time" if skip(parser, &["zone"]) => "timezone",
        "transaction" if skip(parser, &["isolation"]) && skip(parser, &["level"]) => "transaction_isolation",
        "session" if skip(parser, &["authorization"]) => "session_authorization",
        "authorization" => "session_authorization",
        "names" => "client_encoding",
        "schema" => "search_path",
        other => other,
    }
    .to_owned())
}

fn set(parser: &mut Parser) -> Result<Vec<Assignment>> {
    let is_local = skip(parser, &["local"]);
    skip(parser, &["session"]);
    if skip(parser, &["characteristics"]) && skip(parser, &["as"]) && skip(parser, &["transaction"]) {
        return modes(parser, "default_");
    }
    if skip(parser, &["transaction"]) {
        return modes(parser, "");
    }
    let name = setting(parser)?;
    _ = skip(parser, &["to"]) || parser.consume_token(&Token::Eq);
    if skip(parser, &["default"]) || name == "timezone" && skip(parser, &["local"]) {
        return Ok(vec![Assignment { name, value: None, is_local }]);
    }
    if name == "timezone" && skip(parser, &["interval"]) {
        let offset = freshet_scalar::text::interval(&super::directive::value(parser)?)?;
        refuse(
            !["", "hour to minute"].contains(&words(parser).as_str()) || offset.months != 0 || offset.days != 0,
            "this offset",
        )?;
        return Ok(vec![Assignment { name, value: Some((offset.micros as f64 / 3.6e9).to_string()), is_local }]);
    }
    let mut values = vec![super::directive::value(parser)?];
    while parser.consume_token(&Token::Comma) {
        values.push(super::directive::value(parser)?);
    }
    for schema in values.iter_mut().filter(|it| name == "search_path" && !it.contains(',')) {
        *schema = freshet_scalar::text::quote_identifier(schema);
    }
    Ok(vec![Assignment { name, value: Some(values.join(", ")), is_local }])
}

/// Parses transaction modes such as `ISOLATION LEVEL ..` and `READ ONLY`, as assignments to the settings whose names
/// have this prefix.
fn modes(parser: &mut Parser, prefix: &str) -> Result<Vec<Assignment>> {
    let mut modes = Vec::new();
    while parser.peek_token_ref().token != Token::EOF {
        let (name, value) = if skip(parser, &["isolation"]) && skip(parser, &["level"]) {
            let mut level = super::directive::value(parser)?;
            if level != "serializable" {
                level = format!("{level} {}", super::directive::value(parser)?);
            }
            ("isolation", level)
        } else if skip(parser, &["read"]) {
            match super::directive::value(parser)?.as_str() {
                access @ ("only" | "write") => ("read_only", (access == "only").to_string()),
                _ => return expected(parser, "ONLY or WRITE"),
            }
        } else if skip(parser, &["not", "deferrable"]) || parser.consume_token(&Token::Comma) {
            continue;
        } else {
            return expected(parser, "a mode of a transaction");
        };
        modes.push(Assignment { name: format!("{prefix}transaction_{name}"), value: Some(value), is_local: false });
    }
    Ok(modes)
}
