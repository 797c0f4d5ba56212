//! Faults of whole machines that do not go away. The time is simulated, so the limits judge the protocol and not the machine.

use std::time::Duration;

use freshet_sim::{LastingDrill, MachineFault};

use crate::assert_all_pass;

fn assert_well_within(seconds: u64, drill: LastingDrill) {
    assert_all_pass(0..2, |seed| drill.run(seed, Duration::from_secs(seconds)));
}

#[test]
fn machine_without_store_stops_cluster() {
    assert_well_within(6, LastingDrill::of_team(MachineFault::StoreHangs));
}

#[test]
fn machine_without_store_stops_sinks() {
    assert_well_within(6, LastingDrill::of_twin(MachineFault::StoreHangs));
}

#[test]
fn new_workers_do_not_replace_storeless_ones() {
    assert_well_within(6, LastingDrill::of_only_machine(MachineFault::StoreHangs));
}

/// It writes nothing until its next checkpoint, which may be five seconds away.
#[test]
fn a_machine_whose_writes_are_refused_stays_out() {
    assert_well_within(11, LastingDrill::of_team(MachineFault::StoreRefusesWrites));
}

#[test]
fn a_team_whose_machine_damages_what_it_reads_gets_other_workers() {
    assert_well_within(6, LastingDrill::of_team(MachineFault::ReadsAreDamaged));
}

#[test]
fn gateway_finds_no_way_to_team() {
    assert_well_within(8, LastingDrill::of_team(MachineFault::CutFromGateway));
    assert_well_within(8, LastingDrill::of_side_pool(MachineFault::CutFromGateway));
}

#[test]
fn cut_off_leader_keeps_pool_waiting() {
    assert_well_within(5, LastingDrill::of_side_pool(MachineFault::CutFromLeader));
}

#[test]
fn a_team_whose_machine_is_gone_or_cut_off_gets_other_workers() {
    for fault in [MachineFault::LosesPower, MachineFault::Partitioned, MachineFault::CutFromLeader] {
        assert_well_within(5, LastingDrill::of_team(fault));
    }
}

/// The store itself may be at fault, so the verdict takes 15 s. The producers must then send all that has waited meanwhile.
#[test]
fn a_team_whose_several_machines_lack_the_store_gets_other_workers() {
    assert_well_within(30, LastingDrill::of_whole_team(MachineFault::StoreHangs));
    assert_well_within(23, LastingDrill::of_whole_team(MachineFault::StoreRefusesWrites));
}

#[test]
fn new_workers_replace_a_whole_team_whose_writes_are_refused() {
    assert_well_within(11, LastingDrill::of_only_machine(MachineFault::StoreRefusesWrites));
}

#[test]
fn new_workers_replace_a_whole_team_that_damages_what_it_reads() {
    assert_well_within(6, LastingDrill::of_only_machine(MachineFault::ReadsAreDamaged));
}
