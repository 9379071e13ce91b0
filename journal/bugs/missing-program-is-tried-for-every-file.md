# A missing program was tried on every host, for every file

- **Found by:** A tester of scale, which was a model.
- **How it showed:** A hundred files on 1,000 agents had no verdict after 10 s, and 6,953 of their 100,000 launches.
- **Cause:** A batch remembered refusals by file.
- **Fix:** It remembers them by what a host is asked for: each member's program, search path and image, and those of its files that could hold the program. Names, arguments and other
  files do not count. A file still gets its verdict from a last try of its own, so the work is hosts plus files, and no longer their product.
- **Left:** Files that differ in any member's program are tried apart, and so is each replay. Nothing is shared between batches, since a user who installs the program submits again.
- **A test changed:** `an_episode_waits_for_a_host_that_has_not_refused_it_and_holds_no_other_up` had a host refuse `true` for one file and run it for the next. The second now has another program.
- **Test:** `each_host_is_asked_once_for_a_program_that_many_episodes_lack`.
