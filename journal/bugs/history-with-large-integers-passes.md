# A stale read passed if its values were over 64 bits

**Found by** a model that tested clients. Two 128-bit ids that differed in their low bits were one value. The other way round, `1.0` was not
`1`.

**Cause.** Values were `serde_json::Value`, which rounds such numbers to `f64`.

**Fix.** A value is its JSON in one spelling, with all of a number's digits. A history is no longer mended for `NaN` or bad UTF-8, which
could also make two values one.

**Test.** `values_are_equal_just_if_they_mean_the_same` and `a_history_is_checked_exactly_and_as_it_was_at_one_moment`.

**Cost.** None that was measured.
