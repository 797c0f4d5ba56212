//! The grammar of `CREATE SINK`, `ALTER SINK` and `DROP SINK`.

use sqlparser::ast::SqlOption;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;

use super::directive::skip;
use super::source::head;
use super::{expected, relation_name, whole_identifier};
use crate::Result;

pub struct SinkStatement {
    pub name: String,
    /// Whether it has `IF EXISTS` or `IF NOT EXISTS`.
    pub is_conditional: bool,
    pub action: SinkAction,
}

pub enum SinkAction {
    Create { views: Vec<String>, options: Vec<SqlOption> },
    Set(Vec<SqlOption>),
    Pause,
    Resume { from_now: bool },
    Drop,
}

impl SinkStatement {
    pub fn tag(&self) -> &'static str {
        match self.action {
            SinkAction::Create { .. } => "CREATE SINK",
            SinkAction::Set(_) | SinkAction::Pause | SinkAction::Resume { .. } => "ALTER SINK",
            SinkAction::Drop => "DROP SINK",
        }
    }
}

/// For any other statement, returns `None` and consumes nothing.
pub fn statement(parser: &mut Parser) -> Result<Option<SinkStatement>> {
    let Some((verb, is_conditional)) = head(parser, "sink") else { return Ok(None) };
    let name = whole_identifier(&parser.parse_identifier()?);
    let action = match verb {
        Keyword::CREATE => {
            parser.expect_keyword_is(Keyword::FROM)?;
            let views = parser.parse_comma_separated(|parser| parser.parse_object_name(false))?;
            let views = views.iter().map(relation_name).collect::<Result<_>>()?;
            SinkAction::Create { views, options: parser.parse_options(Keyword::WITH)? }
        }
        Keyword::DROP => {
            // Nothing depends on a sink.
            _ = parser.parse_one_of_keywords(&[Keyword::CASCADE, Keyword::RESTRICT]);
            SinkAction::Drop
        }
        _ if parser.peek_keyword(Keyword::SET) => SinkAction::Set(parser.parse_options(Keyword::SET)?),
        _ if skip(parser, &["pause"]) => SinkAction::Pause,
        _ if skip(parser, &["resume"]) => {
            let from_now = parser.parse_keyword(Keyword::FROM);
            if from_now && !skip(parser, &["now"]) {
                return expected(parser, "NOW");
            }
            SinkAction::Resume { from_now }
        }
        _ => return expected(parser, "PAUSE, RESUME or SET"),
    };
    Ok(Some(SinkStatement { name, is_conditional, action }))
}
