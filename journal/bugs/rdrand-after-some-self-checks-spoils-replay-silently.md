# `rdrand` after some self-checks spoils a replay silently

**Found by** the tester of the fixes to guests, a model.

**How it showed.** A replay differed, with no word in the report, after a check that read its code backwards, after over 64 checks, and after pages were dropped.

**Cause.** The marks on such instructions were not put back.

**Fix.** All three are mended. A read of a wire's last 64 bytes is taken for a reader that goes down, and has passed the marks above. **A reader that stops on a marked page that has run is open**, since nothing shows that it is done. [The first bug's file](rdrand-after-a-self-check-spoils-replay-silently.md) has the design.

**Test.** `telltales::so_are_they_after_it_has_read_itself_backwards`, and for what is open the script in `reproducers/open`.

**Cost.** Not measured.

**What failed, or was rejected.** See that file.
A later reading found no new way: the script's reader makes no call and meets no wire between its last read and `rdrand`, so the kernel cannot tell it from one that has more to read.
