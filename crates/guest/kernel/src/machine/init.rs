//! What programs ask of process 1, which is the kernel itself.

use super::{command, power, shutdown, unsupported};
use crate::{
    fs,
    prelude::*,
    process::Process,
    vfs::{generated::Text, tree::Body},
};
use linux_raw_sys::general::{CAP_KILL, S_IFREG, SIGTERM, SIGUSR1, SIGUSR2};

/// Who gets its signals in its place. A container's init passes them on to the command.
pub fn heir_of_init() -> Option<Rc<Process>> {
    command::process().filter(|_| power::boot().service.is_container)
}

/// A machine's init ignores signals, as systemd does those of an orphan that has taken it for its parent.
/// But BusyBox's commands have no other way to ask, so theirs are obeyed.
pub fn signal_init(sender: &Thread, signal: u32) -> Result<()> {
    let credentials = sender.credentials();
    if ![credentials.uid.real, credentials.uid.effective].contains(&0) {
        credentials.require(CAP_KILL)?;
    }
    let command: &[u8] = match signal {
        SIGTERM => b"reboot",
        SIGUSR1 => b"halt",
        SIGUSR2 => b"poweroff",
        _ => return Ok(()),
    };
    let words = fs::memory_of(sender, |program| &program.args);
    let mut names = words.split(|byte| *byte == 0).filter_map(|word| word.rsplit(|byte| *byte == b'/').next());
    if names.find(|name| !name.starts_with(b"busybox")) == Some(command) {
        shutdown::ask(signal == SIGTERM);
    }
    Ok(())
}

/// `/dev/initctl`, where System V's init takes requests. systemd's commands turn to it when they find no systemd.
pub fn init_requests() -> Option<(u32, Body)> {
    const MAGIC: u32 = 0x0309_1969;
    const CHANGE_LEVEL: u32 = 1;
    let file = Text::new(|| Ok(Vec::new())).streamed_to(|from| {
        let request = from.read_vec(PAGE)?;
        match <[u32; 3]>::read_from_prefix(&request).map(|(words, _)| (words, char::from_u32(words[2]))) {
            Ok(([MAGIC, CHANGE_LEVEL, _], Some(level @ ('0' | '6')))) => shutdown::ask(level == '6'),
            _ => return Err(unsupported("this request to init", Errno::EINVAL)),
        }
        Ok(request.len())
    });
    (!power::boot().service.is_container).then_some((S_IFREG | 0o600, Body::Text(file)))
}
