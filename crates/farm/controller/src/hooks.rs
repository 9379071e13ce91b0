//! Lets tests do what nothing from outside could. Without the feature `test-hooks`, none of it is built.

/// With `LOCKSTEP_SEEDS=FILE`, each seed that is drawn gets a line there, and is replaced by one that depends only on the
/// file's first line and the number of its own. So equal seeds stay equal, others differ, and a test gets the same in each run.
#[cfg(feature = "test-hooks")]
pub fn seed(drawn: u64) -> u64 {
    use std::io::{Write, read_to_string};
    let replace = || {
        let mut file =
            std::fs::File::options().read(true).append(true).open(std::env::var_os("LOCKSTEP_SEEDS")?).ok()?;
        let (text, own) = (file.lock().and_then(|()| read_to_string(&file)).ok()?, drawn.to_string());
        let add = || file.write_all(format!("{own}\n").as_bytes()).ok().map(|()| text.lines().count());
        let nth = text.lines().position(|line| line == own).or_else(add)?;
        Some(lockstep_episode::derive_seed(nth as u64, text.lines().next()?))
    };
    replace().unwrap_or(drawn)
}

#[cfg(not(feature = "test-hooks"))]
pub fn seed(drawn: u64) -> u64 {
    drawn
}
