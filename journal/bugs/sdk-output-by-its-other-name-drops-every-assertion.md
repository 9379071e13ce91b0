# Another name for the file of assertions turned them all off

**Found by** the tester of the clients, a model.

**How it showed.** With `ANTITHESIS_SDK_LOCAL_OUTPUT` empty, or set to `/run/antithesis/sdk.jsonl`, a false `always` passed.

**Cause.** The agent and the kernel each compared the variable with one spelling, and took any other for opting out.

**Fix.** One function says whether a value is heard: any `sdk.jsonl`, `sdk.json` or `lockstep/assertions`. An empty value counts as unset.

**Test.** `any_name_of_the_file_of_assertions_keeps_the_sdks_with_lockstep`.

**Cost.** A member can no longer opt out with a file of one of those names.
