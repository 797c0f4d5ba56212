use freshet_protocol::{Extent, Kind, Term};

use super::*;
use crate::log::{Entry, Record};

/// A leader whose entries are durable, and whose epochs are computed, at once.
struct Bench {
    now: Instant,
    sealer: Sealer,
    ledger: Ledger,
}

impl Bench {
    fn new() -> Bench {
        let now = Instant::now();
        Bench { now, sealer: Sealer::new(&Config::new("c".into(), "c".into()), now), ledger: Ledger::default() }
    }

    /// A second later, when the leader's clock reads `time`.
    fn seal(&mut self, time: Timestamp) -> Timestamp {
        self.now += Duration::from_secs(1);
        let admission = Admission::new(self.now, self.ledger.sealed().epoch, 0);
        let seal = self.sealer.seal(self.now, time, &self.ledger, &admission).expect("one is due");
        self.ledger.apply(&Entry { term: Term(1), leader: "c".into(), nonce: 0, records: vec![Record::Seal(seal)] });
        self.ledger.sealed().time
    }

    fn alter(&mut self, build: BuildChange) -> Verdict {
        let extent = Extent { object: ObjectKey { kind: Kind::Catalog, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
        let base = self.ledger.sealed().catalog.version;
        self.sealer.alter(
            (Peer::Accepted(0), 0),
            CatalogChange { base, extent, tables: Vec::new(), pools: Vec::new(), build },
        );
        self.seal(Timestamp(0));
        self.sealer.verdicts.pop().expect("it was judged").1
    }
}

#[test]
fn time_goes_on_after_a_leader_whose_clock_was_ahead_and_comes_right() {
    let (mut bench, at) = (Bench::new(), |seconds| Timestamp(0) + Duration::from_secs(seconds));
    let mut before = bench.seal(at(1005));
    for second in 1001..1100 {
        let time = bench.seal(at(second));
        assert!(time.since(before) > Duration::from_millis(800), "time stands still at second {second}");
        before = time;
    }
    assert_eq!(before, at(1099));
}

#[test]
fn a_build_that_has_ended_can_not_be_cancelled() {
    let mut bench = Bench::new();
    assert_eq!(bench.alter(BuildChange::Start { replay: Vec::new(), scan: Vec::new() }), Verdict::Applied(Epoch(1)));
    assert_eq!(bench.ledger.build, None, "with nothing to feed, its first step is its last");
    assert_eq!(bench.alter(BuildChange::Cancel), Verdict::Conflict);
    assert_eq!(bench.ledger.sealed().catalog.version, CatalogVersion(1));
    assert_eq!(bench.alter(BuildChange::Keep), Verdict::Applied(Epoch(3)));
}
