# Another bare assertion of an edited program is not new

- **Found by:** A model that tested searches and findings. It is what is left of [the bug with unchanged programs](other-assert-of-an-unchanged-driver-is-not-new.md).
- **How it shows:** One `unwrap()` fails at line 3. After an edit another fails at line 90 of that file, and is not `new`.
- **Cause:** A line that has moved is promised not to be new, and an edit that moves line 3 to line 90 gives the very same output. A compiled program does not quote its source.
- **Fix:** None: it is open. No rule that reads only the output can keep both promises. These were weighed, and not built:

| option | why not |
|---|---|
| Call a failure in a runtime's stock words new at any other line | Every edit above a known `unwrap()` would make it new, which breaks the promise for the commonest panics |
| The same, beyond some distance | It gets both cases wrong some of the time |
| Compare Rust's column, or the function of Go or Java | It would tell many such pairs apart, but not two at one column or in one function |

- **Test:** `reproducers/open/other-assert-of-an-edited-driver-is-not-new.sh`, which is expected to fail.
