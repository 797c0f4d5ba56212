//! A sink sends whatever a screen has shown, and names the epochs that it nets. The checks are in `scripts/sink_gaps.py`.

use std::process::Command;

use crate::support::{BINARY, in_repository, succeeds};

macro_rules! checks {
    ($($name:ident,)*) => {$(
        #[test]
        fn $name() {
            let script = in_repository("crates/freshet/tests/it/scripts/sink_gaps.py");
            succeeds(Command::new("python3").arg(script).args([BINARY, stringify!($name)]));
        }
    )*};
}

checks! {
    stop_drops_events_that_readers_saw,
    resume_in_fork_drops_shown_alerts,
    replacing_spinner_drops_shown_alerts,
    new_leader_drops_shown_alerts,
    fault_drops_shown_alerts,
    stopped_table_drops_shown_alerts,
    pool_outage_discards_saved_backlog,
    dead_pool_suspends_max_backlog,
    error_drops_other_keys_alerts,
    mended_row_holds_sink,
    sound_row_with_null_counts_as_failed,
    other_pools_alerts_are_not_sent,
    other_pools_alerts_hold_sink,
    other_views_trouble_loses_inserts,
    keyed_sink_of_fork_sends_nothing,
    keyed_sink_waits_for_replaced_spinner,
    sink_without_snapshot_skips_its_request,
    sink_misses_first_epoch_of_new_view,
    resume_of_sink_is_undone,
    sink_statement_multiplies_forks,
}
