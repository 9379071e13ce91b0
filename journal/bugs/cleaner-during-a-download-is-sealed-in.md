# What a cleaner takes during a download is sealed as whole

**Found by** a tester of [the seals](cleaned-agent-cache-changes-verdicts.md), a model.

- **It shows** when a cleaner runs while an upload arrives over a slow link. A failing episode passed, and so did every later run on that host.
- **Cause:** Files get their old dates as they arrive, and the seal took whatever was there at the end. The first fix had guessed that window to be moments, and it is the whole download.
- **Fix:** Each unpacking, of an upload or an image, keeps the names that it should have left, and looks for them all after the seal is made.
- **Test:** `a_file_that_is_deleted_while_later_ones_are_unpacked_is_an_error`. Images have no test of their own for it.
- **Cost:** one `lstat` for each file, once for each unpacking. It was not measured.
