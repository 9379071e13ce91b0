# Code written into a shared, executable mapping read the host's counter

- **Found by:** The tester of guests and replays, a model.
- **How it showed:** A sleep of 60 s took only the host's cycles by `rdtsc`, and an `rdrand` there went unnoticed.
- **Cause:** The first store to a shared page gave it the whole protection of its mapping, so a page that the books had as closed could run. It was never searched. Since d4cd8fd7 the trap on `rdtsc` is lifted by those books.
- **Fix:** [One module changes protections](../one-door-for-protections.md), and gives the right to run only by the books.
- **Test:** `telltales::no_generated_code_reads_the_hosts_counter` makes drawn calls on six kinds of mapping.
- **Cost:** A few looks at sets that are nearly always empty, at each first store and `mprotect`. Not measured.
