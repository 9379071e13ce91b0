//! The unsupported calls and missing files that a program is known to do without, which no report then names.

use super::Thread;
use crate::prelude::*;

/// Its value has the names as a report gives them, with `|` between them. One `*` in a name stands for any text.
const VARIABLE: &[u8] = b"LOCKSTEP_EXPECTED_GAPS=";

#[derive(Clone, Default)]
pub struct ExpectedGaps(Option<Rc<str>>);

impl ExpectedGaps {
    /// Those of a thread's next program. A helper that is started with no variables keeps its starter's, and a container does not.
    pub(super) fn after_exec(thread: &Thread, env: &[Vec<u8>]) -> Self {
        if let Some(list) = env.iter().find_map(|variable| variable.strip_prefix(VARIABLE)) {
            return Self(Some(String::from_utf8_lossy(list).into()));
        }
        let is_outside = Rc::ptr_eq(&thread.namespaces().mount, &crate::ns::initial().mount);
        thread.process.program().filter(|_| is_outside).map(|old| old.expected_gaps.clone()).unwrap_or_default()
    }

    pub fn has(&self, gap: &str) -> bool {
        self.0.iter().flat_map(|list| list.split('|')).any(|name| match name.split_once('*') {
            Some((start, end)) => gap.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
            None => name == gap,
        })
    }
}
