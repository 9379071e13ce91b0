# A false assertion in the fallback SDK's file passed

**Found by** a model that read fourteen public set-ups. Four of them use `ANTITHESIS_OUTPUT_DIR`, and their scripts fall back to a folder that nobody reads.

**Cause.** Only `ANTITHESIS_SDK_LOCAL_OUTPUT` was set.

**Fix.** The variable names `/run/antithesis`, where `sdk.jsonl` and `sdk.json` are links to the file of assertions. Like that file's own path, theirs work in any root and
under any mount. If the member's `env` names another folder, those two paths in it count too.

| other option | why not |
|---|---|
| Name `/run/lockstep` | The kernel makes that folder up, and programs keep other logs beside `sdk.jsonl`. |
| Take any file that is named `sdk.jsonl` or `sdk.json` | It would swallow files that have nothing to do with assertions. |
| Add the variable at each `execve`, for pods and `env -i` | Linux does not. So a container must still be given it. |

**Test.** `the_fallback_sdks_files_take_assertions`.

**Cost.** Some programs take the variable to mean that they run under Antithesis, and then draw their chance from the SDK or log more.

**Found later, by another model.** The file was known by how its path was spelled, so a false `always` still passed in three ways: after a `cd` into a folder that the member names or has mounted
over, with a folder that only a container's own environment names, and in a file that was renamed to `sdk.jsonl`. The folder is now compared once it has been found, a program's own
variable counts, and a rename onto the file gives `EXDEV`, upon which `mv` copies. `fsync` failed on the file, as on a terminal, and now succeeds. The same test has these cases.
A shell that changes the variable and then writes by itself is not seen, as its environment does not show that.
