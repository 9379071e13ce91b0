//! What a member's kernel has passed on of its programs' coverage.

use lockstep_record::coverage::{Edge, Module};
use lockstep_voidstar::{MAX_EDGES, MAX_HITS_LOGGED};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

const MAX_MODULES: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// Their edges are numbered on from 1.
    modules: Vec<Module>,
    /// Each entry of the log, with its time and that of the draw before it. Copies share it until they hear of more.
    log: Arc<Vec<([u64; 2], u64)>>,
}

impl Coverage {
    pub fn add_module(&mut self, name: &str, edges: u32, is_native: bool) {
        if self.modules.len() < MAX_MODULES && u64::from(edges) <= MAX_EDGES {
            self.modules.push(Module { name: name.to_owned(), is_native, edges, reached: Default::default() });
        }
    }

    pub fn add_hits(&mut self, times_ns: [u64; 2], bytes: &[u8]) {
        if (self.log.len() as u64) < MAX_HITS_LOGGED {
            Arc::make_mut(&mut self.log)
                .extend(bytes.as_chunks().0.iter().map(|hit| (times_ns, u64::from_le_bytes(*hit))));
        }
    }

    pub fn heap_bytes(&self) -> usize {
        super::footprint::share_of(&self.log, size_of_val(&self.log[..]))
    }

    pub fn modules(&self) -> Vec<Module> {
        let mut edges = BTreeMap::new();
        for &([at_ns, drawn_ns], hit) in &*self.log {
            let (number, level, place) = (hit as u32 & 0xff_ffff, (hit >> 24) as u8, (hit >> 32) as i32);
            let edge = edges.entry(number).or_insert(Edge { number, level, place, times_ns: [at_ns, at_ns, drawn_ns] });
            (edge.level, edge.times_ns[1]) = (edge.level.max(level), at_ns);
        }
        let mut next = 1u32;
        let filled = self.modules.iter().map(|module| {
            let first = next;
            next = first.saturating_add(module.edges);
            let reached = edges.range(first..next).map(|(number, edge)| Edge { number: number - first, ..*edge });
            Module { reached: reached.collect(), ..module.clone() }
        });
        filled.collect()
    }
}
