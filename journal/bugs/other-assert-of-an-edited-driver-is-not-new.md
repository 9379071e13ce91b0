# Another bare assertion of an edited program is not new

- **Found by:** A model that tested searches and findings. It is what is left of [the bug with unchanged programs](other-assert-of-an-unchanged-driver-is-not-new.md).
- **How it shows:** One `unwrap()` fails at line 3. After an edit another fails at line 90 of that file, and is not `new`.
- **Cause:** A line that has moved is promised not to be new, and an edit that moves line 3 to line 90 gives the very same output. A compiled program does not quote its source.
- **Before the fix:** No rule that reads only the output can keep both promises. These were weighed, and not built:

| option | why not |
|---|---|
| Call a failure in a runtime's stock words new at any other line | Every edit above a known `unwrap()` would make it new, which breaks the promise for the commonest panics |
| The same, beyond some distance | It gets both cases wrong some of the time |
| Compare Rust's column, or the function of Go or Java | It would tell many such pairs apart, but not two at one column or in one function |

- **Fix:** The promise about moved lines was given up. A failure at another line is new, and names the known one that it resembles. A false `new` costs a look once, and a false `no` hides a bug for good. The matching of lines and the hashes of programs are gone, which also saves a reading of each packed archive.
- **Test:** `failures::a_failure_at_another_line_is_new_once_and_names_the_one_that_it_resembles`.
