//! The lines of one process's threads.
//!
//! Threads may write lines side by side. But some runtimes do each write on another thread, and no one piece tells which
//! it is. So such text is read both ways. Each thread's own reading holds, unless it leaves text that is no JSON and the
//! joint reading makes an object of it all.

use super::line::{Line, begins_line};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

/// A longer joint line is looked over only as it doubles.
const SHORT_BYTES: usize = 4096;

#[derive(Clone, Default)]
pub struct ProcessLines {
    by_thread: BTreeMap<u32, Open>,
    joint: Option<Joint>,
}

#[derive(Clone, Default)]
struct Open {
    line: Line,
    last_piece: Stamp,
    /// Reading it together with its siblings' text has come to nothing.
    is_apart: bool,
}

/// When a piece was written, and its number.
pub type Stamp = (u64, u64);

/// A thread's line, read as if its siblings had gone on with it.
#[derive(Clone)]
struct Joint {
    line: Line,
    last_piece: Stamp,
    first_thread: u32,
    has_first_ended: bool,
    threads: BTreeSet<u32>,
    /// What these threads have finished by their own readings meanwhile, and when.
    held: Vec<(u64, Line)>,
    /// Whether they have written anything that is no JSON object by those readings.
    has_stray_text: bool,
    sound_bytes: usize,
}

impl ProcessLines {
    /// Takes a thread's next bytes, and adds the lines that they finish.
    pub fn add(&mut self, thread: u32, stamp: Stamp, piece: &[u8], lines: &mut Vec<Line>) {
        let is_joint = self.join(thread, piece);
        let mut own = self.by_thread.remove(&thread).unwrap_or_default();
        if !own.line.bytes.is_empty() && !own.line.is_object() && !is_joint && begins_line(piece) {
            lines.push(mem::take(&mut own).line);
        }
        for (nth, &byte) in piece.iter().enumerate() {
            let given_up = own.line.is_given_up_for(&piece[nth..]).then(|| mem::take(&mut own).line);
            let ends = !(own.line.bytes.is_empty() && byte.is_ascii_whitespace()) && own.line.push(byte);
            let finished = given_up.or_else(|| ends.then(|| mem::take(&mut own).line));
            let Some(joint) = self.joint.as_mut().filter(|_| is_joint) else {
                lines.extend(finished);
                continue;
            };
            joint.last_piece = stamp;
            joint.has_stray_text |= own.line.bytes.len() == 1 && !own.line.is_object();
            let joint_ends = joint.line.push(byte);
            let is_refuted = finished.is_some_and(|line| {
                let are_others_open = joint.threads.iter().any(|other| self.by_thread.contains_key(other));
                joint.hold(thread, line, are_others_open)
            });
            if joint_ends || is_refuted {
                self.keep(thread, stamp, own);
                self.decide(joint_ends, lines);
                own = self.by_thread.remove(&thread).unwrap_or_default();
            }
        }
        self.keep(thread, stamp, own);
    }

    fn keep(&mut self, thread: u32, last_piece: Stamp, open: Open) {
        if !open.line.bytes.is_empty() {
            self.by_thread.insert(thread, Open { last_piece, ..open });
        }
    }

    /// Says whether a piece is a part of the joint reading, which it may begin.
    fn join(&mut self, thread: u32, piece: &[u8]) -> bool {
        if self.by_thread.contains_key(&thread) {
            return self.joint.as_ref().is_some_and(|joint| joint.threads.contains(&thread));
        }
        if begins_line(piece) {
            return false;
        }
        if self.joint.is_none() {
            let objects = self.by_thread.iter_mut().filter(|(_, open)| open.line.is_object());
            let Some((first, open)) = objects.max_by_key(|(_, open)| open.last_piece) else { return false };
            if open.is_apart {
                open.line.is_torn |= piece.trim_ascii_start().first().is_some_and(|byte| *byte != b'{');
                return false;
            }
            self.joint = Some(Joint {
                line: open.line.clone(),
                last_piece: open.last_piece,
                first_thread: *first,
                has_first_ended: false,
                threads: [*first].into(),
                held: Vec::new(),
                has_stray_text: false,
                sound_bytes: 0,
            });
        }
        self.joint.iter_mut().for_each(|joint| _ = joint.threads.insert(thread));
        true
    }

    /// Keeps one of the two readings. The joint one can be it only if its line has ended.
    fn decide(&mut self, has_ended: bool, lines: &mut Vec<Line>) {
        let Some(Joint { line, first_thread, threads, held, has_stray_text, .. }) = self.joint.take() else {
            return;
        };
        let mut open = threads.iter().filter_map(|thread| self.by_thread.get(thread));
        let has_stray = has_stray_text || has_ended && open.any(|open| !open.line.is_sound());
        if has_ended && has_stray && line.is_sound() {
            self.by_thread.retain(|thread, _| !threads.contains(thread));
            return lines.push(line);
        }
        if let Some(first) = self.by_thread.get_mut(&first_thread) {
            (first.is_apart, first.line.is_torn) = (true, first.line.is_torn || has_stray);
        }
        for (_, mut line) in held {
            line.is_torn |= has_stray && line.is_object();
            lines.push(line);
        }
    }

    /// Takes a thread's line as it is, with all that waited for it.
    pub fn cut_short(&mut self, thread: u32, lines: &mut Vec<Line>) {
        self.decide(false, lines);
        lines.extend(self.by_thread.remove(&thread).map(|open| open.line));
    }

    pub fn is_empty(&self) -> bool {
        self.by_thread.is_empty() && self.joint.is_none()
    }

    /// Both readings of what is unfinished, each line with the time of its last piece. A sibling's piece counts only while
    /// the joint reading can be right, and never for a whole object.
    pub fn unfinished(&self) -> impl Iterator<Item = (u64, &Line)> {
        let sound = self.joint.as_ref().filter(|joint| joint.line.is_sound());
        let own = self.by_thread.iter().map(move |(thread, open)| {
            let joint = sound.filter(|joint| joint.threads.contains(thread));
            (joint.map_or(open.last_piece.0, |joint| joint.last_piece.0), &open.line)
        });
        let held = self.joint.iter().flat_map(|joint| &joint.held).map(move |(at_ns, line)| {
            (sound.filter(|_| !line.is_sound()).map_or(*at_ns, |joint| joint.last_piece.0), line)
        });
        own.chain(held).chain(self.joint.iter().map(|joint| (joint.last_piece.0, &joint.line)))
    }

    /// How many lines are open, and how much was written of them.
    pub fn size(&self) -> (usize, usize) {
        let is_own = |thread| self.joint.as_ref().is_none_or(|joint| !joint.threads.contains(thread));
        let own = self.by_thread.iter().filter(|(thread, _)| is_own(thread)).map(|(_, open)| &open.line);
        let lines = own.chain(self.joint.as_ref().map(|joint| &joint.line));
        (self.by_thread.len(), lines.map(|line| line.bytes.len()).sum())
    }
}

impl Joint {
    /// Takes a line that a thread has finished by its own reading. Says whether that shows the threads to write apart.
    fn hold(&mut self, thread: u32, line: Line, are_others_open: bool) -> bool {
        let is_sound = line.is_sound();
        let is_first = thread == self.first_thread && !mem::replace(&mut self.has_first_ended, true);
        // The first thread's line may have been closed by a brace that belongs to what a sibling has opened.
        let stands_alone =
            is_sound && (!is_first && line.has_any_known_key() || self.has_first_ended && !are_others_open);
        self.has_stray_text |= !is_sound;
        self.held.push((self.last_piece.0, line));
        let bytes = self.line.bytes.len();
        if is_first || stands_alone || bytes < SHORT_BYTES || bytes >= 2 * self.sound_bytes {
            self.sound_bytes = bytes;
            return !self.line.is_sound() || stands_alone && !self.has_stray_text;
        }
        false
    }
}
