//! A query's final `ORDER BY`. Ties break on the whole row, so that a query gives one answer on every gateway.

use freshet_rows::{BATCH_ROWS_MAX, Batch, Codec, Field};
use freshet_sql::Select;

pub(super) fn sort(batches: Vec<Batch>, select: &Select) -> Vec<Batch> {
    if select.order.is_empty() {
        return batches;
    }
    let keys = select.order.iter().map(|key| Field::sort(key.expr.ty, key.descending, key.nulls_first));
    let (key_codec, row_codec) = (Codec::new(keys), Codec::rows(&select.plan.types));
    let encode = |batch: Batch| {
        let columns = select.order.iter().map(|key| key.expr.as_column().expect("the binder sorts by columns"));
        let keys: Vec<_> = columns.map(|column| batch.columns[column].clone()).collect();
        (key_codec.encode(&keys, batch.len()), row_codec.encode(&batch.columns, batch.len()), batch.counts)
    };
    let encoded: Vec<_> = batches.into_iter().map(encode).collect();
    let mut rows: Vec<_> =
        encoded.iter().flat_map(|(keys, rows, counts)| keys.iter().zip(rows.iter()).zip(counts)).collect();
    rows.sort_unstable();
    let chunks = rows.chunks(BATCH_ROWS_MAX);
    chunks.map(|chunk| row_codec.batch(chunk.iter().map(|((_, row), count)| (*row, **count)))).collect()
}
