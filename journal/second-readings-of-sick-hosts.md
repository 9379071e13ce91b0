# Second readings of the tests that changed with sick hosts

The reader was a model that wrote none of them. It read every line of a test that these commits removed or changed, and ran the tests.

| commit | test | ruling |
|---|---|---|
| a8c4f3d4 and 09679c39 | `no_branch_waits_for_a_callers_fork_to_end` | As strict. The new test has both old cases, the lowest branch beside a caller's fork with a lower id and callers' forks alone, and also asserts the room that is kept. The old one went in the code's commit, not in one of its own. |
| a8c4f3d4 | `callers-fork-stands-still-behind-any-branch.sh` | As strict. Only its header changed, and it must now pass. |
| e201884e | the fake agent | As strict. It answers one more request. |
| 35bcea9b | `ran` in `placing/tests/sick_hosts.rs` | As strict. It lists the same missing paths in a renamed type. |
| 79d8d938 | `agent` in `end_to_end/sick_hosts.rs` | Stricter. Agents have their own addresses, so trunks are replayed between them. |
