//! What a terminal does to the bytes that pass through it: line editing, echo and signals.

use crate::prelude::*;
use linux_raw_sys::general::*;

/// The most input that waits, and the longest line, as on Linux.
const MAX_INPUT_BYTES: usize = 4095;
const MAX_OUTPUT_BYTES: usize = 16 << 10;

/// Linux's `termios2`, of which `termios` is the part before the speeds.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Settings {
    input: u32,
    output: u32,
    control: u32,
    local: u32,
    discipline: u8,
    characters: [u8; 19],
    speeds: [u32; 2],
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            input: ICRNL | IXON,
            output: OPOST | ONLCR,
            control: B38400 | CS8 | CREAD,
            local: ISIG | ICANON | ECHO | ECHOE | ECHOK | ECHOCTL | ECHOKE | IEXTEN,
            discipline: 0,
            characters: *b"\x03\x1c\x7f\x15\x04\0\x01\0\x11\x13\x1a\0\x12\x0f\x17\x16\0\0\0",
            speeds: [38_400; 2],
        }
    }
}

#[derive(Default)]
pub struct Discipline {
    settings: Settings,
    /// What programs may read.
    input: VecDeque<u8>,
    /// In canonical mode, the lengths of the lines in `input`. An empty one is an end of file.
    lines: VecDeque<usize>,
    /// The line being typed.
    draft: Vec<u8>,
    next_is_literal: bool,
    /// What the master may read.
    pub output: VecDeque<u8>,
    pub is_stopped: bool,
    /// Where the output has put the cursor.
    column: usize,
}

impl Discipline {
    pub fn settings(&self) -> Settings {
        self.settings
    }

    pub fn configure(&mut self, settings: Settings) {
        let mode_changes = (self.settings.local ^ settings.local) & ICANON != 0;
        self.settings = settings;
        if mode_changes {
            self.input.extend(self.draft.drain(..));
            self.lines.clear();
            self.lines.extend(Some(self.input.len()).filter(|&len| len > 0 && settings.local & ICANON != 0));
        }
    }

    pub fn has(&self, local_flag: u32) -> bool {
        self.settings.local & local_flag != 0
    }

    /// Whether `byte` is the special character at `index`. Zero switches one off.
    fn is(&self, byte: u8, index: u32) -> bool {
        byte != 0 && self.settings.characters[index as usize] == byte
    }

    /// Outside canonical mode: how many bytes a read waits for, and its timer in nanoseconds.
    pub fn minimum_and_timer(&self) -> Option<(usize, u64)> {
        let [minimum, tenths] = [VMIN, VTIME].map(|index| self.settings.characters[index as usize]);
        (!self.has(ICANON)).then(|| (minimum.into(), u64::from(tenths) * 100_000_000))
    }

    pub fn input_len(&self) -> usize {
        self.input.len()
    }

    pub fn has_input(&self) -> bool {
        match self.minimum_and_timer() {
            None => !self.lines.is_empty(),
            Some((minimum, 0)) => self.input.len() >= minimum.max(1),
            Some(_) => !self.input.is_empty(),
        }
    }

    pub fn accepts_input(&self) -> bool {
        self.input.len() + self.lines.len() < MAX_INPUT_BYTES
    }

    pub fn accepts_output(&self) -> bool {
        !self.is_stopped && self.output.len() < MAX_OUTPUT_BYTES
    }

    pub fn discard_input(&mut self) {
        (self.input, self.lines, self.draft) = Default::default();
    }

    /// Reads a line, or whatever there is outside canonical mode.
    pub fn read(&mut self, to: &mut Writer) -> Result {
        let available = match self.lines.front() {
            Some(&len) => len,
            None if self.input.is_empty() => return Err(Errno::EAGAIN),
            None => self.input.len(),
        };
        let len = to.write(&self.input.make_contiguous()[..available])?;
        self.input.drain(..len);
        if self.lines.pop_front().is_some() && len < available {
            self.lines.push_front(available - len);
        }
        Ok(len)
    }

    /// Takes a byte that a program wrote.
    pub fn print(&mut self, byte: u8) {
        const TAB_COLUMNS: usize = 8;
        let (flags, column) = (if self.settings.output & OPOST != 0 { self.settings.output } else { 0 }, self.column);
        let has = |flag: u32| flags & flag != 0;
        self.column = match byte {
            b'\n' if has(ONLCR | ONLRET) => 0,
            b'\r' if !has(OCRNL) || has(ONLRET) => 0,
            b'\t' => (column + 1).next_multiple_of(TAB_COLUMNS),
            b'\x08' => column.saturating_sub(1),
            _ => column + usize::from(!byte.is_ascii_control()),
        };
        match byte {
            b'\n' if has(ONLCR) => self.output.extend(b"\r\n"),
            b'\r' if has(ONOCR) && column == 0 => {}
            b'\r' if has(OCRNL) => self.output.push_back(b'\n'),
            b'\t' if flags & TABDLY == XTABS => self.output.extend((column..self.column).map(|_| b' ')),
            _ if has(OLCUC) => self.output.push_back(byte.to_ascii_uppercase()),
            _ => self.output.push_back(byte),
        }
    }

    /// Sends the character that asks the other end to stop typing, or to go on.
    pub fn ask_to_pause(&mut self, pause: bool) {
        let byte = self.settings.characters[if pause { VSTOP } else { VSTART } as usize];
        self.output.extend(Some(byte).filter(|&byte| byte != 0 && self.output.len() < MAX_OUTPUT_BYTES));
    }

    /// Takes a byte that was typed, and gives the signal that it stands for, if any.
    pub fn press(&mut self, mut byte: u8) -> Option<u32> {
        let flags = self.settings.input;
        if flags & ISTRIP != 0 {
            byte &= 0x7f;
        }
        if core::mem::take(&mut self.next_is_literal) {
            self.insert(byte);
            return None;
        }
        if flags & IXON != 0 && (self.is(byte, VSTOP) || self.is(byte, VSTART)) {
            self.is_stopped = self.is(byte, VSTOP);
            return None;
        }
        let keys = [(VINTR, SIGINT), (VQUIT, SIGQUIT), (VSUSP, SIGTSTP)];
        if let Some((_, signal)) = keys.into_iter().find(|&(key, _)| self.has(ISIG) && self.is(byte, key)) {
            if !self.has(NOFLSH) {
                self.discard_input();
            }
            self.echo(byte);
            return Some(signal);
        }
        let byte = match byte {
            b'\r' if flags & IGNCR != 0 => return None,
            b'\r' if flags & ICRNL != 0 => b'\n',
            b'\n' if flags & INLCR != 0 => b'\r',
            _ => byte,
        };
        if self.has(ICANON) {
            self.edit(byte)
        } else {
            self.insert(byte)
        }
        None
    }

    fn edit(&mut self, byte: u8) {
        if self.is(byte, VERASE) {
            let continues = |byte: &u8| self.settings.input & IUTF8 != 0 && byte & 0xc0 == 0x80;
            self.erase_to(self.draft.iter().rposition(|byte| !continues(byte)).unwrap_or(0));
        } else if self.is(byte, VKILL) {
            self.erase_to(0);
        } else if self.has(IEXTEN) && self.is(byte, VWERASE) {
            let in_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii();
            let word_end = self.draft.iter().rposition(in_word).unwrap_or(0);
            self.erase_to(self.draft[..word_end].iter().rposition(|byte| !in_word(byte)).map_or(0, |gap| gap + 1));
        } else if self.has(IEXTEN) && self.is(byte, VLNEXT) {
            self.next_is_literal = true;
        } else if self.is(byte, VEOF) {
            self.end_line();
        } else if byte == b'\n' || self.is(byte, VEOL) || self.is(byte, VEOL2) {
            self.echo(byte);
            self.draft.push(byte);
            self.end_line();
        } else {
            self.insert(byte);
        }
    }

    fn insert(&mut self, byte: u8) {
        self.echo(byte);
        if !self.has(ICANON) {
            self.input.push_back(byte);
        } else if self.draft.len() < MAX_INPUT_BYTES {
            self.draft.push(byte);
        }
    }

    fn end_line(&mut self) {
        self.lines.push_back(self.draft.len());
        self.input.extend(self.draft.drain(..));
    }

    fn erase_to(&mut self, len: usize) {
        let erased = self.draft.split_off(len);
        if self.has(ECHO) && self.has(ECHOE) && self.output.len() < MAX_OUTPUT_BYTES {
            let columns = erased.iter().filter(|&byte| byte & 0xc0 != 0x80).count();
            self.output.extend(b"\x08 \x08".repeat(columns));
        }
    }

    /// An echo that finds no room is dropped, as on Linux.
    fn echo(&mut self, byte: u8) {
        let is_wanted = self.has(ECHO) || byte == b'\n' && self.has(ICANON) && self.has(ECHONL);
        if !is_wanted || self.output.len() >= MAX_OUTPUT_BYTES {
            return;
        }
        if self.has(ECHOCTL) && byte.is_ascii_control() && !matches!(byte, b'\t' | b'\n') {
            self.output.extend([b'^', byte ^ 0x40]);
        } else {
            self.print(byte);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is left to read after these keys, and the signals that they raised.
    fn type_in(keys: &str) -> (String, Vec<u32>) {
        let mut discipline = Discipline::default();
        let signals = keys.bytes().filter_map(|key| discipline.press(key)).collect();
        (String::from_utf8(discipline.input.into()).unwrap(), signals)
    }

    #[test]
    fn a_line_is_edited_before_it_can_be_read() {
        for (keys, line) in [("ab", ""), ("ax\x7fb\r", "ab\n"), ("no\x15ab\x04", "ab"), ("a no \x17b\n", "a b\n")] {
            assert_eq!(type_in(keys), (line.into(), vec![]), "{keys:?}");
        }
    }

    #[test]
    fn an_interrupt_drops_the_input_unless_it_is_quoted() {
        assert_eq!(type_in("a\n\x03b\n"), ("b\n".into(), vec![SIGINT]));
        assert_eq!(type_in("\x16\x03\n"), ("\x03\n".into(), vec![]));
    }
}
