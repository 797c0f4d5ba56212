//! kill -9 of every process at once, under load, keeps each acknowledged event exactly once.

use crate::{
    s3::S3,
    support::{freshet, succeeds},
};

/// Checkpoints are frequent so that each restart has one to load, and a stretch of the log to replay.
const CHECK: &str =
    "check --spawn --workers 3 --gateways 2 --duration 16s --faults 3s:blackout,9s:blackout,9500ms:blackout";
const BENCH: &str = "bench --spawn --workers 3 --rate 20k --duration 12s --subscribers 20 --faults 5s:blackout";
const CHECKPOINTS: (&str, &str) = ("FRESHET_CHECKPOINT_INTERVAL", "1s");

#[test]
fn every_epoch_is_exact_through_blackouts_on_a_directory() {
    succeeds(freshet(CHECK).envs([CHECKPOINTS]));
}

#[test]
fn every_epoch_is_exact_through_blackouts_on_s3() {
    let s3 = S3::start();
    succeeds(freshet(CHECK).args(["--store", S3::STORE]).envs([CHECKPOINTS]).envs(s3.environment()));
}

#[test]
fn all_of_tidewater_is_exact_after_a_blackout_on_a_directory() {
    succeeds(freshet(BENCH).envs([CHECKPOINTS]));
}

#[test]
fn all_of_tidewater_is_exact_after_a_blackout_on_s3() {
    let s3 = S3::start();
    succeeds(freshet(BENCH).args(["--store", S3::STORE]).envs([CHECKPOINTS]).envs(s3.environment()));
}
