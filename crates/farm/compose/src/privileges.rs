//! What a service's programs may not do.

use crate::{
    Result,
    node::{Keys, Node},
};
use lockstep_episode::suggest;

/// In the order of their numbers.
const CAPABILITIES: &str = "CHOWN DAC_OVERRIDE DAC_READ_SEARCH FOWNER FSETID KILL SETGID SETUID SETPCAP LINUX_IMMUTABLE \
    NET_BIND_SERVICE NET_BROADCAST NET_ADMIN NET_RAW IPC_LOCK IPC_OWNER SYS_MODULE SYS_RAWIO SYS_CHROOT SYS_PTRACE SYS_PACCT \
    SYS_ADMIN SYS_BOOT SYS_NICE SYS_RESOURCE SYS_TIME SYS_TTY_CONFIG MKNOD LEASE AUDIT_WRITE AUDIT_CONTROL SETFCAP \
    MAC_OVERRIDE MAC_ADMIN SYSLOG WAKE_ALARM BLOCK_SUSPEND AUDIT_READ PERFMON BPF CHECKPOINT_RESTORE";
/// The fourteen that Docker gives a container.
const USUAL: u64 = 0xa804_25fb;
const ALL: u64 = u64::MAX;

/// Whether a list has `ALL`, and a bit for each of the others.
fn capabilities(list: &Node) -> Result<(bool, u64)> {
    list.items().iter().try_fold((false, 0), |(has_all, bits), item| {
        let name = item.text()?.to_uppercase();
        let name = name.trim_start_matches("CAP_");
        match CAPABILITIES.split(' ').position(|known| known == name) {
            Some(number) => Ok((has_all, bits | 1 << number)),
            None if name == "ALL" => Ok((true, bits)),
            None => {
                Err(item
                    .error(format!("`{name}` is no capability"), suggest::choose_from(name, CAPABILITIES.split(' '))))
            }
        }
    })
}

/// Those that Docker would not give it.
pub fn dropped_capabilities(keys: &mut Keys) -> Result<Vec<u8>> {
    let kept = match (keys.or_default("cap_add", capabilities)?, keys.or_default("cap_drop", capabilities)?) {
        _ if keys.or_default("privileged", Node::flag)? => ALL,
        ((true, _), (_, dropped)) => !dropped,
        ((_, added), (true, _)) => added,
        ((_, added), (_, dropped)) => USUAL & !dropped | added,
    };
    Ok((0..CAPABILITIES.split(' ').count() as u8).filter(|number| kept & 1 << number == 0).collect())
}

pub fn forbids_new_privileges(options: &Node) -> Result<bool> {
    options.items().iter().try_fold(false, |forbids, option| {
        let text = option.text()?;
        match text.split_once([':', '=']).unwrap_or((text, "true")) {
            ("no-new-privileges", value) => option.with_text(value).flag(),
            ("label", _) | (_, "unconfined") => Ok(forbids),
            _ => Err(option.unsupported(&format!("`security_opt: {text}`"), "remove it")),
        }
    })
}
