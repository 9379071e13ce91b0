# A `wipe` passed that spared a folder which its service tests for

- **Found by:** The tester of the fixes to verdicts, a model.
- **How it showed:** `[ -d /data/member ] || init` took the path of a member that was not wiped.
- **Cause:** [The narrower rule](wipe-of-a-service-that-shares-its-log-is-owed.md) overlooked every folder with entries, for the sake of `mkdir -p`.
- **Fix:** A folder that the member made counts too, unless the process first tries to make it and then looks at it, as `mkdir -p` does.
- **Test:** Two more cases of `a_wipe_is_owed_only_if_its_member_finds_again_what_it_had_shared`.
- **Cost:** Go's `MkdirAll` looks first, so its folder of logs needs `optional = true`.
- **Not covered:** A program that goes by the size of a file which it opened only to append to.
- **Replaced:** That fix and its test are in 0ff946fc. [A rule with no guess](../compose-declarations.md) has taken their place, and the test keeps its cases under a new name.
