# `ports: []` in an override made a server a job

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** A service with ports exited with 0, and the run passed.

**Cause.** A later list of `ports` or `expose` replaced the earlier. Compose appends it.

**Fix.** They are appended. `!reset` and `!override` still take ports away.

**Test.** `only_a_tag_takes_ports_away`, in `crates/farm/compose/tests/files.rs`. It was not seen to fail; the script was. No tester has tried to break the fix.

**Cost.** None.

**What failed, or was rejected.** Nothing.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
