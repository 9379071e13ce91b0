# One hang was fifty findings

**Found by** a model that tested the fixes to findings.

**Cause.** [A hang's last line](timeouts-of-one-member-are-one-cause.md) had a random key. And `retry` took a known hang after one more line for a new failure. No release had either.

**Fix.** Words in which four like lines differ are left out, a search keeps five hangs of a member apart, and `retry` ignores the line.

**Test.** `random_keys_are_no_part_of_it` and `a_retry_knows_a_hang_after_another_line`. The cap has none.

**Cost.** Four or more steps that are announced in the same words but one are one cause again.
