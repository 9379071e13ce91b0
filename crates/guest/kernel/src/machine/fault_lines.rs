//! Puts together the faults that programs write to `/run/lockstep/fault`.
//!
//! A line that may have been cut waits for its newline, or for `close`. No sign of a cut is sure, so a notice tells of the
//! wait, and of a line that is left unfinished. The agent counts that one as a missed fault.

use super::{notice, outbox, requests::request_fault};
use crate::{
    prelude::*,
    process::{self, Process},
    sched::clock,
};
use lockstep_device::{FromGuest, layout::MAX_FAULT_BYTES};

/// Libraries' buffers are multiples of this. A shorter write stands alone, so that a wrong one is refused at once.
const BUFFER_BYTES: usize = 1024;

#[derive(Default)]
pub struct FaultLines {
    starts: RefCell<Vec<Start>>,
    has_waited: Cell<bool>,
}

/// A line so far. Its pieces may come from any thread.
struct Start {
    writer: Weak<Process>,
    bytes: Vec<u8>,
}

/// Its writer may have died before it wrote the rest, so what there is must not be obeyed.
impl Drop for Start {
    fn drop(&mut self) {
        if !self.bytes.is_empty() {
            notice(&format!("an unfinished fault was refused: {}", String::from_utf8_lossy(&self.bytes)));
        }
    }
}

impl FaultLines {
    /// Asks for each fault of a write in turn, and waits until it is in force.
    pub fn write(&self, from: &mut Reader) -> Result {
        let len = from.remaining();
        let mut bytes = self.take_start();
        if bytes.len() + len > MAX_FAULT_BYTES {
            notice(&format!("a fault of over {} KiB was refused", MAX_FAULT_BYTES >> 10));
            return Err(Errno::EINVAL);
        }
        bytes.extend(from.read_vec(len)?);
        let last_at = bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |at| at + 1);
        let last = bytes[last_at..].trim_ascii();
        let may_be_piece = bytes.len() > len || len >= BUFFER_BYTES && bytes.contains(&b'=');
        let is_cut = may_be_piece && !last.is_empty() && (len.is_multiple_of(BUFFER_BYTES) || is_unfinished(last));
        let start = is_cut.then(|| bytes.split_off(last_at));
        request_faults(&bytes)?;
        if let Some(bytes) = start {
            if !self.has_waited.replace(true) {
                notice("a long write to /run/lockstep/fault ended in mid-line, so that fault waited for the rest");
            }
            outbox::send(&FromGuest::FaultBegun { at_ns: clock::now() });
            self.starts.borrow_mut().push(Start { writer: Rc::downgrade(&process::current().process), bytes });
        }
        Ok(len)
    }

    /// Asks for the caller's last line as it stands.
    pub fn close(&self) -> Result<()> {
        request_faults(&self.take_start())
    }

    fn take_start(&self) -> Vec<u8> {
        let (mut starts, writer) = (self.starts.borrow_mut(), Rc::downgrade(&process::current().process));
        starts.retain(|start| start.writer.strong_count() > 0);
        let own = starts.iter().position(|start| start.writer.ptr_eq(&writer));
        let Some(at) = own else { return Vec::new() };
        outbox::send(&FromGuest::FaultResumed);
        core::mem::take(&mut starts.swap_remove(at).bytes)
    }
}

fn request_faults(bytes: &[u8]) -> Result<()> {
    let lines = str::from_utf8(bytes).map_err(|_| Errno::EINVAL)?.lines();
    lines.filter(|line| !line.trim().is_empty()).try_for_each(request_fault)
}

/// Whether a line stops where no fault can: inside quotes or brackets, or before its last value is whole.
fn is_unfinished(line: &[u8]) -> bool {
    let line = line.trim_ascii();
    let line = line.strip_suffix(b",").unwrap_or(line);
    let (mut quote, mut depth, mut value) = (None, 0, None);
    let mut bytes = line.iter().enumerate();
    while let Some((at, &byte)) = bytes.next() {
        match (quote, byte) {
            (Some(b'"'), b'\\') => _ = bytes.next(),
            (Some(opening), _) => quote = quote.filter(|_| byte != opening),
            (None, b'"' | b'\'') => quote = Some(byte),
            (None, b'[' | b'{') => depth += 1,
            (None, b']' | b'}') => depth -= 1,
            (None, b'=') if depth == 0 => value = Some(&line[at + 1..]),
            (None, b',') if depth == 0 => value = None,
            _ => {}
        }
    }
    let is_cut = |value: &[u8]| [&b"tru"[..], b"fals"].iter().any(|word| word.starts_with(value.trim_ascii()));
    quote.is_some() || depth > 0 || value.is_none_or(is_cut)
}

#[cfg(test)]
mod tests {
    use super::is_unfinished;

    #[test]
    fn a_line_is_unfinished_unless_it_ends_with_a_whole_value() {
        for (line, whole) in [
            ("partition = [['a'], ['b']], one_way = true", &["partition = [['a'], ['b']]"][..]),
            (r#"kill = "a", lose_unsynced = false"#, &[r#"kill = "a""#]),
            (r#"kill = "a\"b""#, &[]),
            ("signal = { member = 'a', process = '}]\"', signal = 'KILL' }", &[]),
        ] {
            let starts = (1..=line.len()).map(|len| &line[..len]);
            let whole = whole.iter().flat_map(|whole| ["", ",", ", "].map(|end| &line[..whole.len() + end.len()]));
            assert!(starts.filter(|start| !is_unfinished(start.as_bytes())).eq(whole.chain([line])));
        }
    }
}
