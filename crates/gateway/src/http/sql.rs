//! `POST /v1/sql`.

use std::net::IpAddr;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use freshet_delivery::{WideRow, WideRows};
use freshet_formats::{JsonRows, stream_row};
use freshet_limits::Budget;
use freshet_protocol::PublicEpoch;
use freshet_rows::value_at;
use freshet_sql::Parameter;
use futures::stream;
use serde_json::json;

use super::body::Upload;
use super::reply::in_pieces;
use super::{Parameters, repeats};
use crate::limits::hold_text;
use crate::{Error, Gateway, Grant, Kind, Outcome, Result, Rows, Session};

/// Room for tens of thousands of views.
const SQL_BYTES_MAX: usize = 8 * 1024 * 1024;
/// A reply is sent in pieces of about this size. One that fits into the first is sent with its length.
const PIECE_BYTES: usize = 128 * 1024;

static WIDE_ROWS: WideRows = WideRows::new();

pub(super) async fn run(
    State(gateway): State<Gateway>,
    Extension(client): Extension<IpAddr>,
    Extension(grant): Extension<Grant>,
    parameters: Parameters,
    headers: HeaderMap,
    body: Body,
) -> Result<Response> {
    let mut claim = gateway.memory.text.claim();
    let sql = Upload::new(&headers, body, SQL_BYTES_MAX)?
        .read(&gateway, &grant, |bytes| hold_text(&mut claim, bytes))
        .await?;
    let not_text = |_| Error::new(Kind::Invalid, "character_not_in_repertoire", "the SQL is not UTF-8");
    let min_epoch = gateway.first_epoch_from(PublicEpoch(parameters.number("min_epoch")?.unwrap_or(0))).await?;
    let mut session = gateway.session(grant.qualify(&client.to_string()), min_epoch, grant.clone());
    let (sql, values) = (String::from_utf8(sql.into()).map_err(not_text)?, parameters.values("params")?);
    respond(&gateway, grant, &mut session, sql, &values, parameters.number("request")?)
        .await
        .map_err(|error| session.fail(error))
}

async fn respond(
    gateway: &Gateway,
    grant: Grant,
    session: &mut Session,
    sql: String,
    values: &[Parameter],
    request: Option<u64>,
) -> Result<Response> {
    let outcome = match session.point_query(&sql, values).await {
        Some(rows) => Outcome::Rows(rows.into()),
        None => match repeats::unless_repeated(gateway, request, session.parse(sql).await?).await? {
            none if none.is_empty() => {
                return Err(Error::new(Kind::Invalid, "syntax_error", "the body holds no statement"));
            }
            statements if values.is_empty() => session.run_script(statements).await?,
            statements => match &statements[..] {
                [statement] if !statement.is_ddl() => {
                    statement.check_takes(values.len())?;
                    session.run(statement, values).await?
                }
                _ => return Err(super::invalid("`params` is for one statement, which is no DDL")),
            },
        },
    };
    let late_rows: u64 = session.late_rows.values().sum();
    let rows = match outcome {
        Outcome::Rows(rows) => rows,
        Outcome::Done { epoch, rows } => {
            let mut reply = json!({"epoch": gateway.uplink.public(epoch), "columns": [], "rows": [], "written": rows});
            if !session.notices.is_empty() {
                reply["notices"] = json!(session.notices);
            }
            if late_rows > 0 {
                reply["late_rows"] = late_rows.into();
            }
            return Ok(Json(reply).into_response());
        }
    };
    let (epoch, memory) = (gateway.uplink.public(rows.epoch), gateway.memory.statements.clone());
    let body =
        match (Reply { epoch, late_rows, rows, begun: false, any: false, wide_row: None, memory }).piece().await? {
            (whole, None) => Body::from(whole),
            (first, rest) => {
                let next = |rest: Option<Reply>| async move {
                    futures::future::OptionFuture::from(rest.map(Reply::piece)).await.transpose()
                };
                in_pieces(first, stream::try_unfold(rest, next), gateway.memory.statements.clone(), grant)
            }
        };
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

struct Reply {
    epoch: PublicEpoch,
    /// Of the writes before the query.
    late_rows: u64,
    rows: Box<Rows>,
    begun: bool,
    any: bool,
    /// The row that is being given.
    wide_row: Option<WideRow>,
    memory: Budget,
}

impl Reply {
    /// The next piece, and what is left if it is not the last.
    async fn piece(mut self) -> Result<(Vec<u8>, Option<Reply>)> {
        let types: Vec<_> = self.rows.columns.iter().map(|column| column.ty).collect();
        let mut out = Vec::new();
        if !std::mem::replace(&mut self.begun, true) {
            let columns = super::catalog::columns(&self.rows.columns);
            out.extend(format!(r#"{{"epoch":{},"columns":{columns},"rows":["#, self.epoch).bytes());
        }
        while out.len() < PIECE_BYTES {
            if let Some(row) = &mut self.wide_row
                && let Some(piece) = row.next().await
            {
                out.extend_from_slice(&piece);
                continue;
            }
            let Some(batch) = self.rows.next().await? else {
                out.push(b']');
                if self.late_rows > 0 {
                    out.extend(format!(r#","late_rows":{}"#, self.late_rows).bytes());
                }
                out.push(b'}');
                return Ok((out, None));
            };
            let json = JsonRows::new(&batch.columns, &types);
            for row in 0..batch.len() {
                out.extend(std::mem::replace(&mut self.any, true).then_some(b','));
                let bytes = batch.variable_bytes(row);
                // A wide row is the last of its batch.
                if row + 1 == batch.len() && bytes > WideRows::NARROW_BYTES_MAX {
                    let columns = batch.columns.clone().into_iter().zip(types.clone());
                    let values = columns.map(move |(column, ty)| (value_at(&column, row), ty));
                    self.wide_row =
                        Some(WIDE_ROWS.begin(bytes, &self.memory, move |out| stream_row(values.clone(), out)));
                } else {
                    json.write_row(row, &mut out);
                }
            }
        }
        Ok((out, Some(self)))
    }
}
