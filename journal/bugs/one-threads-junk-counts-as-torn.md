# One thread's unfinished junk counted as text that several threads had torn

- **Found by:** CI, in `assertions::bad_lines_are_harmless_and_a_failure_just_before_the_verdict_counts`, at 8801d050. That test writes 1 MiB of a guest's random bytes to the file of assertions.
- **How it showed:** A sound run was `incomplete`: "text from several threads of m was not checked". The junk's last line has to start with a brace, which about one run in 256 draws.
- **Cause:** An open object is in doubt if any thread of its process has left text that is no JSON since it began. The object itself counted as such text.
- **Fix:** Only siblings' text raises that doubt. An unfinished line that holds a check's key still makes the run `incomplete`.
- **Test:** `lines::tests::what_one_thread_writes_alone_is_never_torn`, which fails without the fix. The tests of the opposite rule, that a torn check is never misread, passed with 59 other seeds.
- **Cost:** None.
