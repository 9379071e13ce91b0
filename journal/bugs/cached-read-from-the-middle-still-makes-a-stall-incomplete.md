# A cached read from the middle still makes a stall `incomplete`

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A service read the same part of a read-only shared file again, as with a jar or SQLite, and a stall of its disk was owed.
- **Cause:** [What counts as cached](cached-read-of-a-shared-config-makes-a-stall-incomplete.md) is only what was read from the file's start on.
- **Fix:** No read is taken for cached any more. A mount of configuration is [declared](../compose-declarations.md) `spared`, which the message asks for.
- **Test:** `compose::declared::each_fault_needs_the_key_for_a_shared_volume_and_a_stored_episode_owes_what_it_did`.
