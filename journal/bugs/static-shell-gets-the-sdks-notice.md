# A script got the notice about `get_random()`

- **How it showed:** Each branch of `examples/compose` said that a static program draws the same numbers.
- **Cause:** Any static process that wrote to the file of assertions counted as an SDK's user, and BusyBox's shell is static.
- **Fix:** Only one that has written `antithesis_sdk`, as the SDKs do first, counts.
- **Test:** `a_static_program_gets_the_notice_about_random_numbers_only_if_it_has_an_sdk`.
- **A changed test:** The program of `a_branch_says_if_it_has_copied_a_static_programs_generator` stood in for an SDK by writing a plain event, which is this very bug. It now writes what an SDK does.
- **A second model agrees:** Its assertions are the same, and the new test has the other half, a static writer with no greeting. Neither runs a real SDK, and the rule needs the greeting at the start of one write. The Rust SDK writes each line whole, by its source.
