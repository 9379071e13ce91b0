//! The lines of one process's threads.
//!
//! Threads may write lines side by side. But some runtimes do each write on another thread, and no one piece tells which
//! it is. So such text is read both ways. Each thread's own reading holds, unless it leaves text that is no JSON and the
//! joint reading makes an object of it all. A check that is whole by either reading does not wait for that.

use super::{
    super::assertions::is_check,
    line::{Line, begins_line, may_close},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

/// A longer joint line is looked over only as it doubles.
const SHORT_BYTES: usize = 4096;
/// A live process that has not added to its line for this long is not in the middle of writing it.
pub const STALLED_NS: u64 = 1_000_000_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ProcessLines {
    by_thread: BTreeMap<u32, Open>,
    joint: Option<Joint>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Open {
    line: Line,
    last_piece: Stamp,
    /// Reading it together with its siblings' text has come to nothing.
    is_apart: bool,
}

/// When a piece was written, and its number.
pub type Stamp = (u64, u64);

/// A thread's line, read as if its siblings had gone on with it.
#[derive(Clone, Serialize, Deserialize)]
struct Joint {
    line: Line,
    last_piece: Stamp,
    first_thread: u32,
    has_first_ended: bool,
    threads: BTreeSet<u32>,
    /// What these threads have finished by their own readings meanwhile.
    held: Vec<Line>,
    /// Where in the line a thread began an object that is still open, and the depth outside that.
    inner: Option<(usize, usize)>,
    /// Whether they have written anything that is no JSON object by those readings.
    has_stray_text: bool,
    /// Whether one of their pieces could have ended a line by yet another reading.
    may_have_ended: bool,
    sound_bytes: usize,
}

impl ProcessLines {
    pub fn are_possible(&self) -> bool {
        self.lines().all(|line| !line.bytes.is_empty() && line.depth() <= line.bytes.len())
            && self.joint.iter().all(|joint| joint.inner.is_none_or(|(start, _)| start < joint.line.bytes.len()))
    }

    /// Takes a thread's next bytes, and adds the lines that they finish.
    pub fn add(&mut self, thread: u32, stamp: Stamp, piece: &[u8], lines: &mut Vec<Line>) {
        let is_joint = self.join(thread, piece);
        if let Some(joint) = self.joint.as_mut().filter(|_| is_joint) {
            joint.may_have_ended |= may_close(piece);
        }
        let mut own = self.by_thread.remove(&thread).unwrap_or_default();
        if !own.line.bytes.is_empty() && !own.line.is_object() && !is_joint && begins_line(piece) {
            self.release(mem::take(&mut own).line, lines);
        }
        let first = own.line.bytes.first().or(piece.trim_ascii_start().first());
        if !is_joint && first.is_some_and(|byte| *byte != b'{') {
            self.tear();
            // Siblings' stray text and this may be the parts of an object whose start another line has taken.
            let has_quote = piece.contains(&b'"');
            self.by_thread.values_mut().for_each(|open| open.line.is_torn |= has_quote);
        }
        for (nth, &byte) in piece.iter().enumerate() {
            let given_up = own.line.is_given_up_for(&piece[nth..]).then(|| mem::take(&mut own).line);
            if own.line.bytes.is_empty() {
                own.line.began_ns = stamp.0;
            }
            let ends = !(own.line.bytes.is_empty() && byte.is_ascii_whitespace()) && own.line.push(byte);
            let finished = given_up.or_else(|| ends.then(|| mem::take(&mut own).line));
            let Some(joint) = self.joint.as_mut().filter(|_| is_joint) else {
                finished.into_iter().for_each(|line| self.release(line, lines));
                continue;
            };
            joint.last_piece = stamp;
            joint.has_stray_text |= own.line.bytes.len() == 1 && !own.line.is_object();
            if own.line.bytes == b"{" && byte == b'{' {
                joint.inner.get_or_insert((joint.line.bytes.len(), joint.line.depth()));
            }
            let joint_ends = joint.line.push(byte);
            // Siblings may have passed a check from one to the other, amid the first thread's line.
            let inner = joint.inner.take_if(|(_, depth)| *depth == joint.line.depth());
            let inner = inner.filter(|_| finished.as_ref().is_none_or(|line| !line.is_sound()));
            lines.extend(inner.map(|(start, _)| joint.line.tail(start)).filter(|line| is_check(&line.bytes)));
            // A thread's own check is never given up for a joint line that is none.
            let is_own_check = joint_ends && finished.as_ref().is_some_and(|line| is_check(&line.bytes));
            let may_hold = joint_ends && (!is_own_check || is_check(&joint.line.bytes));
            let is_refuted = finished.is_some_and(|line| {
                let are_others_open = joint.threads.iter().any(|other| self.by_thread.contains_key(other));
                let is_refuted = joint.is_refuted_by(thread, &line, are_others_open);
                let cannot_wait = !joint_ends && !is_refuted && is_check(&line.bytes);
                if cannot_wait { &mut *lines } else { &mut joint.held }.push(line);
                is_refuted
            });
            if joint_ends || is_refuted {
                self.keep(thread, stamp, own);
                self.decide(may_hold, lines);
                own = self.by_thread.remove(&thread).unwrap_or_default();
            }
        }
        self.keep(thread, stamp, own);
    }

    /// Gives out a line as its thread wrote it.
    fn release(&mut self, line: Line, lines: &mut Vec<Line>) {
        if !self.by_thread.is_empty() && !line.is_sound() {
            self.tear();
        }
        lines.push(line);
    }

    /// A thread has written text that is no JSON by itself. It may be a part of any object that is open.
    fn tear(&mut self) {
        for line in self.by_thread.values_mut().map(|open| &mut open.line) {
            line.is_torn |= line.is_object();
        }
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
                return false;
            }
            self.joint = Some(Joint {
                line: open.line.clone(),
                last_piece: open.last_piece,
                first_thread: *first,
                has_first_ended: false,
                threads: [*first].into(),
                held: Vec::new(),
                inner: None,
                has_stray_text: false,
                may_have_ended: false,
                sound_bytes: 0,
            });
        }
        self.joint.iter_mut().for_each(|joint| _ = joint.threads.insert(thread));
        true
    }

    /// Keeps one of the two readings. The joint one can be it only if its line has ended.
    fn decide(&mut self, has_ended: bool, lines: &mut Vec<Line>) {
        let Some(Joint { mut line, first_thread, threads, held, has_stray_text, .. }) = self.joint.take() else {
            return;
        };
        let mut open = threads.iter().filter_map(|thread| self.by_thread.get(thread));
        let has_stray = has_stray_text || has_ended && open.any(|open| !open.line.is_sound());
        if has_ended && has_stray && line.is_sound() {
            self.by_thread.retain(|thread, _| !threads.contains(thread));
            self.tear();
            line.is_torn = true;
            return lines.push(line);
        }
        if let Some(first) = self.by_thread.get_mut(&first_thread) {
            first.is_apart = true;
        }
        if has_stray {
            self.tear();
        }
        for mut line in held {
            line.is_torn |= has_stray && line.is_object();
            self.release(line, lines);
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

    /// Both readings of what is unfinished, each line with the time from which it counts as given up.
    ///
    /// Only a line that is plainly in the middle of being written has until it stalls. One that may be whole, or can never
    /// be read, has no time. A sibling's piece renews a line only while the joint reading can be right.
    pub fn unfinished(mut self) -> Vec<(u64, Line)> {
        let (mut ended, mut unfinished) = (Vec::new(), Vec::new());
        if self.joint.as_ref().is_some_and(|joint| !joint.line.is_sound()) {
            self.decide(false, &mut ended);
        }
        let joint = self.joint.take();
        let joint_of = |thread: u32| joint.as_ref().filter(|joint| joint.threads.contains(&thread));
        let stray = || self.by_thread.iter().filter(|(_, open)| !open.line.is_sound());
        let apart = stray().filter(|(thread, _)| joint_of(**thread).is_none());
        let apart = BTreeSet::from_iter(apart.map(|(thread, open)| (open.last_piece.0, *thread)));
        let apart_ns = apart.last().map(|(at_ns, _)| *at_ns);
        let mixed = joint.as_ref().filter(|joint| joint.has_stray_text || stray().next().is_some());
        // Stray text that fits into the joint line raises no doubt of that line, until something may have ended it.
        let is_joint_torn = mixed.is_some_and(|joint| joint.may_have_ended || apart_ns >= Some(joint.line.began_ns));
        // A line's own flaws say nothing of what siblings wrote.
        let siblings_stray_ns = |own: u32| {
            let apart_ns = apart.iter().rfind(|(_, thread)| *thread != own).map(|(at_ns, _)| *at_ns);
            apart_ns.max(mixed.map(|joint| joint.last_piece.0))
        };
        let stalled_ns = |(at_ns, _): Stamp| at_ns.saturating_add(STALLED_NS);
        for (thread, Open { mut line, last_piece, .. }) in self.by_thread {
            let joint = joint_of(thread);
            let is_torn = joint.map_or(siblings_stray_ns(thread) >= Some(line.began_ns), |_| is_joint_torn);
            line.is_torn |= line.is_object() && is_torn;
            match joint {
                Some(joint) if !line.is_torn => unfinished.push((stalled_ns(joint.last_piece), line)),
                None if !line.is_torn && line.is_sound() => unfinished.push((stalled_ns(last_piece), line)),
                _ => ended.push(line),
            }
        }
        if let Some(Joint { mut line, last_piece, held, .. }) = joint {
            line.is_torn |= is_joint_torn;
            ended.extend(held);
            unfinished.push((if is_joint_torn { line.began_ns } else { stalled_ns(last_piece) }, line));
        }
        unfinished.extend(ended.into_iter().map(|line| (line.began_ns, line)));
        unfinished
    }

    /// Of both readings.
    pub fn lines(&self) -> impl Iterator<Item = &Line> {
        let joint = self.joint.iter().flat_map(|joint| joint.held.iter().chain([&joint.line]));
        self.by_thread.values().map(|open| &open.line).chain(joint)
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
    /// Sees a line that a thread has finished by its own reading. Says whether that shows the threads to write apart.
    fn is_refuted_by(&mut self, thread: u32, line: &Line, are_others_open: bool) -> bool {
        let is_sound = line.is_sound();
        let is_first = thread == self.first_thread && !mem::replace(&mut self.has_first_ended, true);
        // The first thread's line may have been closed by a brace that belongs to what a sibling has opened.
        let stands_alone =
            is_sound && (!is_first && line.has_any_known_key() || self.has_first_ended && !are_others_open);
        self.has_stray_text |= !is_sound;
        let bytes = self.line.bytes.len();
        if is_first || stands_alone || bytes < SHORT_BYTES || bytes >= 2 * self.sound_bytes {
            self.sound_bytes = bytes;
            return !self.line.is_sound() || stands_alone && !self.has_stray_text;
        }
        self.line.is_garbled
    }
}
