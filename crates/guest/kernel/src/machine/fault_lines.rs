//! Puts together the faults that programs write to `/run/lockstep/fault`.

use super::{notice, requests::request_fault};
use crate::{
    prelude::*,
    process::{self, Thread},
};
use alloc::rc::Weak;
use lockstep_device::layout::MAX_FAULT_BYTES;

/// The smallest buffer of a C library. A shorter write stands alone, so that a wrong one is refused at once.
const LEAST_PIECE_BYTES: usize = 1024;

/// The starts of lines that a C library has cut at the end of its buffer.
#[derive(Default)]
pub struct FaultLines(RefCell<Vec<(Weak<Thread>, Vec<u8>)>>);

impl FaultLines {
    /// Asks for each fault of a write in turn, and waits until it is in force.
    pub fn write(&self, from: &mut Reader) -> Result {
        let (writer, len) = (Rc::downgrade(&process::current()), from.remaining());
        let mut bytes = self.take_start(&writer);
        if bytes.len() + len > MAX_FAULT_BYTES {
            notice(&format!("a fault of over {} KiB was refused", MAX_FAULT_BYTES >> 10));
            return Err(Errno::EINVAL);
        }
        bytes.extend(from.read_vec(len)?);
        let last_line = bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |at| at + 1);
        let is_piece = (len >= LEAST_PIECE_BYTES || bytes.len() > len) && bytes.contains(&b'=');
        let start = (is_piece && is_unfinished(&bytes[last_line..])).then(|| bytes.split_off(last_line));
        let lines = str::from_utf8(&bytes).map_err(|_| Errno::EINVAL)?.lines();
        lines.filter(|line| !line.trim().is_empty()).try_for_each(request_fault)?;
        self.0.borrow_mut().extend(start.map(|start| (writer, start)));
        Ok(len)
    }

    fn take_start(&self, writer: &Weak<Thread>) -> Vec<u8> {
        let mut starts = self.0.borrow_mut();
        starts.retain(|(thread, _)| thread.strong_count() > 0);
        let own = starts.iter().position(|(thread, _)| thread.ptr_eq(writer));
        own.map(|at| starts.swap_remove(at).1).unwrap_or_default()
    }
}

/// Whether a line stops where no fault can: inside quotes or brackets, or before its last value is whole.
fn is_unfinished(line: &[u8]) -> bool {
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
    !line.trim_ascii().is_empty() && (quote.is_some() || depth > 0 || value.is_none_or(is_cut))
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
            assert!(starts.filter(|start| !is_unfinished(start.as_bytes())).eq(whole.iter().copied().chain([line])));
        }
    }
}
