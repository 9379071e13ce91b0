//! The files of a process or a thread that can be written.

use crate::{
    prelude::*,
    process,
    system::set_timer_slack,
    vfs::{
        generated::{Node::Entry, Table, Text},
        parse_integer,
        tree::Body,
    },
};
use linux_raw_sys::general::{CAP_AUDIT_CONTROL, CAP_SYS_ADMIN, CAP_SYS_NICE};

type Write = fn(&Thread, &str) -> Result<()>;

/// `oom_adj` goes from minus this up to two less, where `oom_score_adj` goes to a thousand.
const OLD_OOM_SCALE: i64 = 17;
const OLD_OOM_MOST: i64 = 15;

/// `attr`, as on a Linux with no security module.
pub const LABELS: Table = Table(&[
    ("current", Entry(no_label)),
    ("exec", Entry(no_label)),
    ("fscreate", Entry(no_label)),
    ("keycreate", Entry(no_label)),
    ("prev", Entry(no_label)),
    ("sockcreate", Entry(no_label)),
]);

fn no_label() -> (u32, Body) {
    let (mode, body) = Text::new(|| Err(Errno::EINVAL)).writable(|_| Err(Errno::EINVAL)).entry();
    (mode | 0o666, body)
}

fn number<T: TryFrom<i128>>(text: &str) -> Result<T> {
    parse_integer(text.trim_end_matches('\0').trim()).ok_or(Errno::EINVAL)
}

/// What a write to one of a thread's files does.
pub fn writer(name: &[u8]) -> Option<Write> {
    Some(match name {
        b"autogroup" => |thread, text| {
            let nice = Some(number(text)?).filter(|nice| (-20..20).contains(nice)).ok_or(Errno::EINVAL)?;
            if nice < 0 {
                process::current().credentials().require(CAP_SYS_NICE)?;
            }
            let session = process::all().into_iter().filter(|other| other.session() == thread.process.session());
            session.for_each(|member| member.options.group_nice.set(nice));
            Ok(())
        },
        b"clear_refs" => |thread, text| match number(text)? {
            // No page is ever found to be unused.
            1..=4 => Ok(()),
            5 => {
                thread.process.space().inspect(|space| space.peak.reset());
                Ok(())
            }
            _ => Err(Errno::EINVAL),
        },
        b"comm" => |thread, name| {
            let is_own = process::current().process.pid == thread.process.pid;
            is_own.then(|| thread.set_name(name.split('\0').next().unwrap_or_default().as_bytes())).ok_or(Errno::EINVAL)
        },
        b"coredump_filter" => {
            |thread, text| number(text).map(|bits: u32| thread.process.options.core_filter.set(Some(bits & 0x1ff)))
        }
        // The initial user namespace has its maps already.
        b"gid_map" | b"uid_map" => |_, _| Err(Errno::EPERM),
        b"loginuid" => |thread, text| {
            let (writer, login) = (process::current(), &thread.process.options.login);
            if writer.tid() != thread.tid() {
                return Err(Errno::EPERM);
            }
            let uid = Some(number(text)?).filter(|uid| *uid != u32::MAX);
            login.get().map_or(Ok(()), |_| writer.credentials().require(CAP_AUDIT_CONTROL))?;
            login.set(uid.map(|uid| [uid, crate::file::new_inode_number() as u32]));
            Ok(())
        },
        b"oom_adj" => |thread, text| {
            let value = match number(text)? {
                OLD_OOM_MOST => 1000,
                old if (-OLD_OOM_SCALE..OLD_OOM_MOST).contains(&old) => old * 1000 / OLD_OOM_SCALE,
                _ => return Err(Errno::EINVAL),
            };
            thread.process.adjust_oom_score_in_old_way(&process::current(), value)
        },
        b"oom_score_adj" => |thread, text| thread.process.adjust_oom_score(&process::current(), number(text)?),
        b"setgroups" => |_, text| match text.trim() {
            "allow" => process::current().credentials().require(CAP_SYS_ADMIN).or(Err(Errno::EACCES)),
            "deny" => Err(Errno::EPERM),
            _ => Err(Errno::EINVAL),
        },
        b"timerslack_ns" => |thread, text| {
            let (writer, ns) = (process::current(), text.trim().parse().or(Err(Errno::EINVAL))?);
            if writer.tid() != thread.tid() {
                writer.credentials().require(CAP_SYS_NICE)?;
            }
            set_timer_slack(thread, ns);
            Ok(())
        },
        _ => return None,
    })
}

pub fn old_oom_adjustment(thread: &Thread) -> i64 {
    (thread.process.oom_adjustment.get().value * OLD_OOM_SCALE / 1000).min(OLD_OOM_MOST)
}
