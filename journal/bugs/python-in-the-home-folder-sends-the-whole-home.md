# A Python in the home folder sent the whole home folder

**Found by** a tester, a model.

**How it showed.** With Python installed under `~` or `~/.local`, the results held SSH keys and keyrings. A virtual
environment at a repository's top sent its ignored files.

**Cause.** Each prefix of Python was sent whole. So were `bin` and `lib` of Rust's.

**Fix.** No prefix is sent whole. A shared one gives only the parts that belong to the toolchain.
[The design](../users-machine.md) has the options and the costs.

**Test.** `of_a_prefix_that_python_shares_only_its_own_parts_are_sent`.
