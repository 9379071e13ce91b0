# Second readings of the tests of suites for kind

The reader was a model that wrote none of these commits. It read each change and ran the changed Rust tests. It did not run `.ci/as-a-user`, which makes two release builds.

| commit | test | ruling |
|---|---|---|
| da05e5de | the registry of `compose/registries.rs` | As strict. `HEAD` goes through the same refusals as `GET`, a refused request gets no digest, and no assertion changes. |
| 95f71ece | `a_build_succeeds_only_if_the_same_one_ran_outside` | As strict. Its first case gains an empty `--platform=`, and the third still has no platform. It should have had a commit of its own. |
| 95f71ece | `kind_suites`, `.ci/as-a-user` | Stricter. They only gain lines. |
| c916ef41 | `.ci/as-a-user` | As strict. dpkg's root is empty there, so the package's new dependency on `ca-certificates` is ignored as the two others are. |
