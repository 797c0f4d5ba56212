//! Sends a cursor's rows to the client, and receives rows by `COPY FROM`.

use std::pin::pin;
use std::time::Duration;

use bytes::{BufMut, BytesMut};
use freshet_delivery::Reason;
use freshet_formats::Format;
use freshet_gateway::{Error, Kind};
use freshet_plan::Column;
use freshet_protocol::work::Operation;
use freshet_scalar::Zone;
use freshet_sql::CopyFormat;
use futures::FutureExt;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::copy::{CopyData, CopyDone, CopyInResponse, CopyOutResponse};
use pgwire::messages::data::DataRow;
use tokio::time::timeout;

use super::connection::{Connection, cancelled, stopping};
use super::cursor::{Cursor, Row};
use super::execute::is_binary;
use super::wire::{Fault, Result, violation};
use super::{copy, refusal, values};

/// The most data in one `COPY FROM`, which is ingested as a single batch.
const COPY_BYTES_MAX: usize = 64 * 1024 * 1024;
/// The time allowed for receiving all of a `COPY`'s data, which occupies the ingest buffer meanwhile.
const COPY_MAX: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub enum Encoding<'a> {
    /// Ordinary data rows, with the columns' format codes.
    Rows(&'a [i16]),
    Copy(&'a CopyFormat),
}

pub struct Limit {
    pub rows: Option<u64>,
    /// Whether to wait for the full number of rows. Otherwise sending ends as soon as some rows of a subscription were
    /// sent and no more are ready.
    pub waits: bool,
}

impl Connection {
    /// Sends rows from the cursor, and returns how many.
    pub async fn send_rows(&mut self, cursor: &mut Cursor, encoding: Encoding<'_>, limit: Limit) -> Result<u64> {
        let (front, cancel, grant) = (self.front.clone(), self.cancel.clone(), self.grant.clone());
        if cursor.is_query() {
            grant.is_valid()?;
        }
        let (mut cancel, mut sent) = (pin!(cancel.notified().fuse()), 0);
        let memory = &front.gateway.memory;
        let budget = if cursor.is_subscription() { &memory.delivery } else { &memory.statements };
        self.wire.holding = Some(budget.clone());
        let zone = self.session.settings.time_zone();
        while limit.rows != Some(sent) {
            if let Some(row) = cursor.take() {
                // PostgreSQL sends the header of the binary format with the first row, and clients rely on that.
                let is_first = sent == 0;
                self.send_row(&row, &cursor.columns, encoding, &zone, is_first).await?;
                sent += 1;
                continue;
            }
            let is_caught_up = cursor.is_caught_up();
            if is_caught_up && sent > 0 && !limit.waits {
                break;
            }
            if is_caught_up {
                self.wire.flush().await?;
            }
            tokio::select! {
                biased;
                () = &mut cancel => return Err(cancelled()),
                () = front.stopping.cancelled(), if is_caught_up => return Err(stopping()),
                () = grant.revoked(), if cursor.has_source() => if !cursor.end(Reason::Unauthorized) { grant.is_valid()? },
                more = cursor.fill(budget) => if !more? { break },
                () = self.wire.hung_up() => return Err(Fault::Gone),
            }
        }
        Ok(sent)
    }

    async fn send_row(
        &mut self,
        row: &Row,
        columns: &[Column],
        encoding: Encoding<'_>,
        zone: &Zone,
        is_first: bool,
    ) -> Result<()> {
        let fields = columns.iter().zip(row).enumerate().map(|(at, (column, value))| match encoding {
            Encoding::Rows(formats) if is_binary(formats, at) => values::encode(value, column.ty),
            Encoding::Copy(CopyFormat { binary: true, .. }) => values::encode(value, column.ty),
            _ => values::encode_text(value, column.ty, zone),
        });
        let mut data = BytesMut::new();
        match encoding {
            Encoding::Rows(_) => {}
            Encoding::Copy(CopyFormat { binary: true, .. }) => {
                data.put_slice(if is_first { copy::BINARY_HEADER } else { &[] });
                data.put_i16(columns.len() as i16);
            }
            Encoding::Copy(format) => return self.wire.send(CopyData::new(copy::line(format, fields).into())).await,
        }
        for field in fields {
            values::put_field(&mut data, field);
        }
        match encoding {
            Encoding::Rows(_) => self.wire.send(DataRow::new(data, columns.len() as i16)).await,
            Encoding::Copy(_) => self.wire.send(CopyData::new(data.freeze())).await,
        }
    }

    pub async fn copy_out(&mut self, mut cursor: Cursor, format: &CopyFormat) -> Result<u64> {
        let width = cursor.columns.len();
        self.wire
            .send(CopyOutResponse::new(format.binary.into(), width as i16, vec![format.binary.into(); width]))
            .await?;
        if format.header {
            let line = copy::line(format, cursor.columns.iter().map(|column| Some(column.name.clone().into_bytes())));
            self.wire.send(CopyData::new(line.into())).await?;
        }
        let sent = self.send_rows(&mut cursor, Encoding::Copy(format), Limit { rows: None, waits: true }).await?;
        if format.binary {
            let end = [if sent == 0 { copy::BINARY_HEADER } else { &[] }, copy::BINARY_TRAILER].concat();
            self.wire.send(CopyData::new(end.into())).await?;
        }
        self.wire.send(CopyDone::new()).await.map(|()| sent)
    }

    pub async fn copy_in(&mut self, table: &str, columns: &[String], format: &CopyFormat) -> Result<u64> {
        let mut copy_in = self.session.begin_copy(table, columns).await?;
        let (gateway, format, columns) = (self.front.gateway.clone(), format.clone(), copy_in.columns.clone());
        let (width, zone) = (columns.len(), self.session.settings.time_zone());
        self.wire
            .send(CopyInResponse::new(format.binary.into(), width as i16, vec![format.binary.into(); width]))
            .await?;

        let mut body = Vec::new();
        let read = async {
            loop {
                match self.wire.receive(&gateway.memory.text).await? {
                    Request::CopyData(piece) if body.len() + piece.data.len() > COPY_BYTES_MAX => {
                        let error = Error::new(Kind::TooLarge, "too_large", "one COPY can have at most 64 MiB");
                        return Err(Fault::from(error.hint("No row was stored. Split the data.")));
                    }
                    Request::CopyData(piece) => {
                        copy_in.grow_to(body.len() + piece.data.len())?;
                        body.extend_from_slice(&piece.data);
                    }
                    Request::CopyDone(_) => return Ok(()),
                    Request::CopyFail(fail) => {
                        return Err(refusal("57014", format!("COPY failed: {}", fail.message)).into());
                    }
                    Request::Flush(_) | Request::Sync(_) => {}
                    _ => return Err(violation("only COPY's data can come now")),
                }
            }
        };
        timeout(COPY_MAX, read)
            .await
            .map_err(|_| Error::new(Kind::TooSlow, "too_slow", "COPY's data took too long"))??;

        let operation = (Operation::Insert, copy_in.now());
        let written = self.session.copy(copy_in, move |table, take| {
            let csv = copy::to_csv(&format, &columns, &zone, &{ body })?;
            freshet_formats::decode_each(Format::Csv, &csv, table, operation, take)
                .map_err(|error| refusal(if error.violates_check() { "23514" } else { "22P04" }, error))
        });
        let written = written.await.map_err(|error| match error.kind {
            Kind::Invalid if error.sqlstate.starts_with("22") => {
                error.hint("No row was stored. Correct the row that the message names, and copy all of the data again.")
            }
            _ => error,
        })?;
        Ok(written)
    }
}
