use std::collections::BTreeSet;

use arrow::array::{AsArray, types::Int64Type};
use freshet_tidewater::{Event, Fleet, Mix, Share, Table, View};

/// FNV-1a.
fn fingerprint(text: &str) -> u64 {
    text.bytes().fold(0xcbf2_9ce4_8422_2325, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

#[test]
fn the_mixes_are_frozen() {
    assert_eq!(
        [Mix::Standard, Mix::Bi].map(|mix| fingerprint(&mix.script())),
        [0x23b9b07f1ee78544, 0x49d525971787f754]
    );
}

#[test]
fn the_mixes_have_their_sizes() {
    let sizes = [Mix::Standard, Mix::Core, Mix::Families(10_000), Mix::Bi].map(|mix| mix.views().len());
    assert_eq!(sizes, [1200, 27, 10_020, 1200]);
}

#[test]
fn the_bi_mix_has_at_least_500_shapes() {
    let without_constants = |view: &View| {
        let outside_quotes = view.query.split('\'').step_by(2).flat_map(str::chars);
        outside_quotes.filter(|c| !c.is_ascii_digit() && !", -".contains(*c)).collect::<String>()
    };
    assert!(Mix::Bi.views().iter().map(without_constants).collect::<BTreeSet<_>>().len() >= 500);
}

#[test]
fn slices_and_shares_add_up_to_the_stream() {
    let fleet = Fleet::new(7, 1000);
    for (table, column) in [(Table::Pings, 1), (Table::Moves, 1), (Table::Shipments, 0), (Table::Trucks, 0)] {
        let ids = |events, share| fleet.rows(table, events, share).column(column).as_primitive::<Int64Type>().clone();
        let mut whole = ids(3..20_005, Share::ALL).values().to_vec();
        let pieces = [3..1234, 1234..1238, 1238..20_005].into_iter().flat_map(|events| {
            (0..3).flat_map(move |index| ids(events.clone(), Share { index, count: 3 }).values().to_vec())
        });
        let mut pieces: Vec<_> = pieces.collect();
        whole.sort_unstable();
        pieces.sort_unstable();
        assert_eq!(whole, pieces, "{table:?}");
    }
}

#[test]
fn the_hot_key_takes_its_share_and_changes() {
    let fleet = Fleet { hot_share: 0.3, ..Fleet::new(7, 1000) };
    let hottest = |events: std::ops::Range<u64>| {
        let mut trucks: Vec<_> = events
            .filter_map(|seq| if let Event::Ping(ping) = fleet.event(seq) { Some(ping.truck_id) } else { None })
            .collect();
        trucks.sort_unstable();
        let run = trucks.chunk_by(|a, b| a == b).max_by_key(|run| run.len()).unwrap();
        assert!((0.28..0.32).contains(&(run.len() as f64 / trucks.len() as f64)));
        run[0]
    };
    assert_ne!(hottest(0..20_000), hottest(20_000..40_000));
}
