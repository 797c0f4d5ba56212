//! The options of an identity column, which PostgreSQL takes in any order and the parser in only one.

use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::TokenWithSpan;

use super::{dialect, expected};
use crate::{Error, Result};

/// Those that make a difference, as the parser reads them. `tokens` are between the parentheses.
pub fn respell_options(tokens: Vec<TokenWithSpan>) -> Result<String> {
    let mut parser = Parser::new(&dialect::Postgres).with_tokens_with_locations(tokens);
    let (mut step, mut least, mut most, mut start) = (None, None, None, None);
    loop {
        let word = parser.next_token().to_string().to_ascii_lowercase();
        _ = parser.parse_one_of_keywords(&[Keyword::BY, Keyword::WITH, Keyword::NAME]);
        match &word[..] {
            "increment" => step = Some(parser.parse_number()?),
            "minvalue" => least = Some(parser.parse_number()?),
            "maxvalue" => most = Some(parser.parse_number()?),
            "start" => start = Some(parser.parse_number()?),
            "cache" => _ = parser.parse_number()?,
            "sequence" => _ = parser.parse_object_name(false)?,
            "no" => _ = parser.expect_one_of_keywords(&[Keyword::MINVALUE, Keyword::MAXVALUE, Keyword::CYCLE])?,
            "cycle" => return Err(Error::unsupported("an identity that cycles")),
            "eof" => break,
            _ => return expected(&parser, "an option of an identity"),
        }
    }
    let options = [("INCREMENT", step), ("MAXVALUE", most), ("START", start.or(least))];
    Ok(options.into_iter().filter_map(|(name, number)| Some(format!("{name} {} ", number?))).collect())
}
