//! Backs the store up again and again, beside the collector and through the faults of the store.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::Verdict;
use freshet_store::{Store, StoreError};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::time::sleep;

use crate::world::{Dice, World};

const PAUSE_MAX: Duration = Duration::from_secs(5);
/// Longer than a hasty collector leaves garbage, so such a backup depends on its lease.
const SLOW_PUT: Duration = Duration::from_millis(500);

/// Returns once the storm is over. Now and then it starts a new backup, which takes longer than one that it extends.
pub async fn back_up(world: &World, mut dice: Dice) {
    let mut disk = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let mut backup = Store::over(disk.clone(), dice.seed());
    while world.is_stormy() {
        sleep(dice.span(PAUSE_MAX)).await;
        if dice.chance(0.5) {
            let link =
                ThrottleConfig { wait_put_per_call: dice.pick(&[Duration::ZERO, SLOW_PUT]), ..Default::default() };
            disk = Arc::new(ThrottledStore::new(InMemory::new(), link));
            backup = Store::over(disk.clone(), dice.seed());
        }
        let acknowledged = {
            let history = world.recorder.history();
            let verdicts = history.batches.iter().flat_map(|batch| batch.verdicts.iter().flatten());
            verdicts.filter_map(|verdict| if let Verdict::Applied(epoch) = verdict { Some(*epoch) } else { None }).max()
        };
        let (config, source) = (world.scenario.coordinator("".into()), world.uplink(&mut dice).store().clone());
        // Thousands of slow writes would take longer than the cluster is given to recover.
        let speed_up = async {
            while world.is_stormy() {
                sleep(SLOW_PUT).await;
            }
            disk.config_mut(|link| *link = ThrottleConfig::default());
            pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = freshet_coordinator::extend_backup(&config, &source, &backup) => outcome,
            never = speed_up => never,
        };
        match outcome {
            Ok(copied) => {
                tracing::info!(?copied, "BACKED UP");
                assert!(acknowledged <= Some(copied.epoch), "a backup of {} lacks {acknowledged:?}", copied.epoch);
                // A copy of the backup needs every object that the backup's snapshot refers to.
                let again = Store::over(Arc::new(InMemory::new()), dice.seed());
                match freshet_coordinator::extend_backup(&config, &backup, &again).await {
                    Ok(again) => assert_eq!(again.epoch, copied.epoch),
                    Err(error) => panic!("a backup is not whole: {error}"),
                }
                world.recorder.history().backups += 1;
            }
            // Damage is a fault that the store may be having.
            Err(freshet_coordinator::BackupError::Store(StoreError::Damaged { .. })) => {}
            // So is one that refuses the lease.
            Err(freshet_coordinator::BackupError::Outrun(_)) => {}
            Err(freshet_coordinator::BackupError::NothingToCopy) => assert_eq!(acknowledged, None),
            Err(error) => panic!("a backup failed: {error}"),
        }
    }
}
