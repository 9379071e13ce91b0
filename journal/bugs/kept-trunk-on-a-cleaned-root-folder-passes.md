# A kept trunk on a cleaned root folder goes on serving

**Found by** a tester of [the seals](cleaned-agent-cache-changes-verdicts.md), a model.

- **It shows** if a member's `image` is a folder. After a cleaner, a failing episode passed run after run.
- **Cause:** Such a member runs on the upload itself. The new run checked the copy that it had just fetched, while the trunk's guest still used the old one.
- **Fix:** Each guest holds the seal of whatever it runs on, and its copies inherit that.
- **Test:** the root folder in `nor_does_it_answer_a_caller_from_what_is_left`, whose `fork` is what a kept trunk does. The tester's script passes too. **Cost:** none more.
