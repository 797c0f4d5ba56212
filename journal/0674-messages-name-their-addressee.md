# 0674: Messages name their addressee

**How it showed.** A joiner advertised the address of another worker, and queries and snapshots lacked a third of the rows
(`shared_address_hides_rows`).

**Cause.** A gateway listed the members by address, so two of them became one, and one answer was taken for both. No message said whom it was for.

**Fix.** A gateway asks every rank. Questions and exchange frames carry the rank that they are for, and no other worker takes them, so two spellings
of one address do no harm either. Such a joiner is also [not admitted](0684-a-joiner-is-dialed-first.md).

**Test.** `shared_address_hides_rows`, in `uplink/src/questions.rs` and in `worker/src/questions.rs`.

**Cost.** `Query` and `Envelope` each have one more field.
