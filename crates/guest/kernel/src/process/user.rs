//! Who a member's commands run as, by the rules of container runtimes.

use crate::prelude::*;

#[derive(Debug, PartialEq, Eq)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
    /// Sorted.
    pub groups: Vec<u32>,
    pub home: String,
}

/// The lines of `/etc/passwd` or `/etc/group` that have an id, as that id and all their fields.
fn entries(text: &str) -> impl Iterator<Item = (u32, Vec<&str>)> {
    text.lines()
        .map(|line| line.trim().split(':').collect::<Vec<_>>())
        .filter_map(|it| Some((it.get(2)?.parse().ok()?, it)))
}

/// The id and the entry that a name or a number stands for. A number needs no entry.
fn look_up<'a>(name: &str, text: &'a str) -> Option<(u32, Vec<&'a str>)> {
    match name.parse() {
        Ok(u32::MAX) => None,
        Ok(id) => entries(text).find(|entry| entry.0 == id).or(Some((id, Vec::new()))),
        Err(_) => entries(text).find(|(_, fields)| fields[0] == name),
    }
}

fn group_id(name: &str, group: &str) -> core::result::Result<u32, String> {
    Ok(look_up(name, group).ok_or_else(|| format!("its group `{name}` is not in /etc/group"))?.0)
}

impl User {
    pub fn join(mut self, names: &[String], group: &str) -> core::result::Result<Self, String> {
        for name in names {
            self.groups.push(group_id(name, group)?);
        }
        self.groups.sort_unstable();
        self.groups.dedup();
        Ok(self)
    }

    /// Reads `USER` or `USER:GROUP`. A user who is given no group gets its own, and those that list it.
    pub fn resolve(name: &str, passwd: &str, group: &str) -> core::result::Result<Self, String> {
        let (user_name, group_name) = name.split_once(':').unwrap_or((name, ""));
        let (uid, account) = look_up(if user_name.is_empty() { "0" } else { user_name }, passwd)
            .ok_or_else(|| format!("its user `{user_name}` is not in /etc/passwd"))?;
        let (gid, mut groups) = if group_name.is_empty() {
            let lists_user = |fields: &[&str]| {
                fields.get(3).is_some_and(|all| all.split(',').any(|it| account.first() == Some(&it)))
            };
            let others = entries(group).filter(|(_, fields)| lists_user(fields)).map(|(gid, _)| gid);
            (account.get(3).and_then(|gid| gid.parse().ok()).unwrap_or(0), others.collect())
        } else {
            (group_id(group_name, group)?, Vec::new())
        };
        groups.push(gid);
        groups.sort_unstable();
        groups.dedup();
        let home = account.get(5).filter(|home| !home.is_empty()).unwrap_or(if uid == 0 { &"/root" } else { &"/" });
        Ok(Self { uid, gid, groups, home: (*home).to_owned() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_numbers_resolve_as_for_a_container() {
        let passwd = "# a comment\nroot:x:0:0::/root:/bin/sh\napp:x:1001:50::/srv:/bin/sh\n";
        let resolve = |name| {
            let user = User::resolve(name, passwd, "staff:x:50:\nvideo:x:44:other,app\nempty:x:7\n")?;
            Ok::<_, String>(format!("{} {} {:?} {}", user.uid, user.gid, user.groups, user.home))
        };
        for (name, found) in [
            ("app", "1001 50 [44, 50] /srv"),
            ("1001", "1001 50 [44, 50] /srv"),
            ("app:video", "1001 44 [44] /srv"),
            ("9", "9 0 [0] /"),
            ("9:8", "9 8 [8] /"),
            (":empty", "0 7 [7] /root"),
        ] {
            assert_eq!(resolve(name).as_deref(), Ok(found));
        }
        assert!(resolve("absent").unwrap_err().contains("/etc/passwd"));
        assert!(resolve("app:absent").unwrap_err().contains("/etc/group"));
        assert!(resolve("4294967295").is_err());
    }
}
