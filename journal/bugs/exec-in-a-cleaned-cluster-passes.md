# A cluster whose files a cleaner took goes on answering

**Found by** a tester of [the seals](cleaned-agent-cache-changes-verdicts.md), a model.

- **It shows** in a started cluster: `exec` of a failing suite exited 0, and `cp` and `fork` went on without the files. A pytest session never lets its clusters end, so it was never checked.
- **Cause:** Seals were checked only at a part's end.
- **Fix:** They are also checked before a command's end is passed on, before a copy or a core is given, before a fork and at each pause.
- **Test:** `nor_does_it_answer_a_caller_from_what_is_left` in `images.rs`.
- **Cost:** one `lstat` for each folder of the members' files and images at each of those. It was not measured.
