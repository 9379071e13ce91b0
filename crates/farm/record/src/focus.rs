//! Feedback signals leave out most lines that repeat. A retry needs them all near the moments that it aims at.

use crate::signs::Sign;
use itertools::Itertools;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, VecDeque},
};

const MAX_CUES: usize = 16;
/// On each side of a cue's time.
const LINES_OF_A_CUE: usize = 16;
const SHAPES_BEFORE_A_FAULT: usize = 32;

/// Which lines are noted beside the usual ones.
#[derive(Clone, Copy)]
pub enum Focus<'a> {
    /// Those of each of these shapes that are nearest to its time.
    Cues(&'a [(u32, u64)]),
    /// Before each fault, the last two of each of the latest shapes.
    Faults,
}

/// With the number of its line.
type Numbered = (usize, Sign);

pub(crate) struct Focusing<'a> {
    focus: Focus<'a>,
    /// The latest lines of each shape, or those of each cue before its time.
    latest: HashMap<u32, VecDeque<Numbered>>,
    lines_after: [usize; MAX_CUES],
    noted: BTreeMap<usize, Sign>,
}

impl<'a> Focusing<'a> {
    pub fn new(focus: Focus<'a>) -> Self {
        Self { focus, latest: HashMap::new(), lines_after: [0; MAX_CUES], noted: BTreeMap::new() }
    }

    pub fn add(&mut self, number: usize, line: &Sign, is_last_before_fault: bool) {
        let Focus::Cues(cues) = self.focus else {
            self.remember(line.shape, (number, line.clone()), 2);
            if is_last_before_fault {
                let age = |lines: &&VecDeque<Numbered>| Reverse(lines.back().map(|(number, _)| *number));
                self.noted
                    .extend(self.latest.values().k_smallest_by_key(SHAPES_BEFORE_A_FAULT, age).flatten().cloned());
            }
            return;
        };
        for (nth, (_, at_ns)) in cues.iter().take(MAX_CUES).enumerate().filter(|(_, cue)| cue.0 == line.shape) {
            if line.at_ns < *at_ns {
                self.remember(nth as u32, (number, line.clone()), LINES_OF_A_CUE);
            } else if self.lines_after[nth] < LINES_OF_A_CUE {
                self.lines_after[nth] += 1;
                self.noted.insert(number, line.clone());
            }
        }
    }

    fn remember(&mut self, key: u32, line: Numbered, most: usize) {
        let lines = self.latest.entry(key).or_default();
        lines.push_back(line);
        lines.drain(..lines.len().saturating_sub(most));
    }

    /// Its lines and the usual ones, in order.
    pub fn with(mut self, usual: Vec<Numbered>) -> Vec<Sign> {
        let of_cues = self.latest.into_values().flatten().filter(|_| matches!(self.focus, Focus::Cues(_)));
        self.noted.extend(of_cues.chain(usual));
        self.noted.into_values().collect()
    }
}
