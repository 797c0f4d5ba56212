//! What each operator took on each member in each epoch, as values separated by tabs.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use freshet_dataflow::Dataflow;
use freshet_protocol::Epoch;
use freshet_protocol::engine::Engine;
use freshet_protocol::results::{OperatorProfile, Question, Reply};

pub struct Trace {
    file: BufWriter<File>,
    /// The microseconds up to the last epoch, by member and node.
    totals: HashMap<(usize, u32), u64>,
}

impl Trace {
    pub fn create(path: &Path) -> Self {
        let mut file = BufWriter::new(File::create(path).unwrap());
        writeln!(file, "epoch\tmember\tnode\tcpu_us").unwrap();
        Self { file, totals: HashMap::new() }
    }

    pub fn record(&mut self, epoch: Epoch, engines: &mut [Dataflow]) {
        for (member, engine) in engines.iter_mut().enumerate() {
            let Reply::Profile(profiles) = engine.answer(&Question::Profile { epoch: Epoch(0) }) else { panic!() };
            for OperatorProfile { node, cpu_micros, .. } in profiles {
                let before = self.totals.insert((member, node), cpu_micros).unwrap_or_default();
                if cpu_micros > before {
                    writeln!(self.file, "{}\t{member}\t{node}\t{}", epoch.0, cpu_micros - before).unwrap();
                }
            }
        }
    }
}
