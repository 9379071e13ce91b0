# An unreadable assertion passed if its keys came in another order

**Found by** a model that tested limits. A false `always` of over 16 MiB, with `details` before `assert_type`, gave a notice and a pass.

**Cause.** An unreadable line counted as an assertion only if it had both keys, and the part that fitted had one.

**Fix.** Any unreadable text with `antithesis_assert` in it is an assertion that was not checked. The member remembers that, so the verdict
cannot overtake it.

**Test.** `a_history_or_an_assertion_that_cannot_be_read_is_no_pass`. `bad_lines_are_harmless_…` expected a pass for `{"antithesis_assert":
1}`, which was this bug; its bad line is now one that is no assertion.

**Cost.** Episodes that wrote such lines and passed are now `incomplete`.
