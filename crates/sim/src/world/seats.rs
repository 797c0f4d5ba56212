//! A worker's process, which has an engine and an endpoint for each team that it serves.

use std::future::pending;
use std::sync::{Arc, Mutex};

use freshet_dataflow::{Dataflow, Sizes};
use freshet_net::{Network, endpoint_address};
use freshet_protocol::team::Replica;
use freshet_store::Store;
use freshet_worker::{Config, Exit};
use futures::FutureExt;
use futures::future::{BoxFuture, select};
use tokio::time::Instant;

use super::compute::Simulated;
use super::{Bucket, Core, Dice, Host, Node, Wires, World};
use crate::costs::{Cores, Processor};
use crate::history::Recorder;
use crate::model::{Memory, Model};
use crate::scenario::Scenario;

/// What it takes to open a seat of one process.
pub struct Seats {
    scenario: Scenario,
    bucket: Bucket,
    wires: Wires,
    recorder: Recorder,
    host: Host,
    pool: usize,
    cores: Cores,
    /// That of the first seat.
    config: Config,
    store: Store,
    dice: Dice,
}

impl Seats {
    pub(super) fn new(world: &World, host: Host, node: &Node, config: Config, store: Store, dice: Dice) -> Seats {
        let (scenario, bucket, wires) = (world.scenario.clone(), world.bucket.clone(), world.wires.clone());
        let free_at = Arc::new(Mutex::new(Instant::now()));
        let cores = Cores { machine: node.machine, slowdown: node.slowdown.clone(), free_at };
        Seats {
            scenario,
            bucket,
            wires,
            recorder: world.recorder.clone(),
            host,
            pool: node.pool,
            cores,
            config,
            store,
            dice,
        }
    }

    /// Runs the process to its end. `network` is the first seat's.
    pub async fn serve(mut self, network: Network, shutdown: impl Future<Output = ()> + Send + 'static) {
        let (process, first) = (self.config.process.clone(), self.run(self.config.clone(), network, shutdown));
        let open = |replica: &Replica| {
            let address = endpoint_address(&self.config.address, &replica.to_string());
            let network = self.wires.plug(self.host, address.clone());
            self.run(Config { replica: replica.clone(), address, ..self.config.clone() }, network, pending())
        };
        process.serve(first, open).await;
    }

    fn run(
        &mut self,
        config: Config,
        network: Network,
        shutdown: impl Future<Output = ()> + Send + 'static,
    ) -> BoxFuture<'static, Exit> {
        if let Some(costs) = self.scenario.costs.clone() {
            let processor = Processor::new(costs, self.cores.clone(), &config, self.dice.fork());
            return freshet_worker::run(config, self.store.clone(), network, processor, shutdown).boxed();
        }
        let (engine, slowdown) = (self.engine(&config), self.cores.slowdown.clone());
        let (core, jobs) = Core::new(
            config.replica.team.clone(),
            engine,
            self.scenario.job_cost,
            slowdown,
            self.recorder.clone(),
            self.dice.fork(),
        );
        let run = freshet_worker::run(config, self.store.clone(), network, core, shutdown);
        // An engine that dies takes the whole process with it.
        select(run.boxed(), jobs.map(|()| Exit::EngineLost).boxed()).map(|ended| ended.factor_first().0).boxed()
    }

    fn engine(&mut self, config: &Config) -> Box<dyn Simulated> {
        if self.scenario.real_engine {
            let mut dataflow = Dataflow::new(1, config.memory_budget).in_team(config.replica.team.clone());
            dataflow.set_fuel(self.scenario.step_fuel);
            dataflow.set_sizes(Sizes::Drawn { seed: self.dice.seed(), least: 1 });
            if self.scenario.spilling {
                dataflow.spill_beyond(0, Arc::new(self.bucket.clone()));
            }
            Box::new(dataflow)
        } else {
            let memory = Memory::new(config.memory_budget, self.scenario.ballast_bytes);
            let mut model = Model::new(self.pool, self.scenario.uneven, memory, self.recorder.clone());
            if self.scenario.spilling {
                model.spill_to(self.bucket.clone());
            }
            Box::new(model)
        }
    }
}
