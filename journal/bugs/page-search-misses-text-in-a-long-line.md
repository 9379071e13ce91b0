# The page's search missed text in a long line

**Found by** a model that tested the clients and connectors.

**How it showed.** Text across a multiple of 64 KiB was not found, and the next page of such a line left a piece out.

**Cause.** Each piece was matched alone. And a reading that began within a line cut it at other places.

**Fix.** The 8 KiB around each cut are searched too, and a reading goes back to its line's start.

**Test.** `test_a_long_line_is_searched_across_its_cuts_and_paged_without_a_gap` in `python/tests/test_page.py`.

**Cost.** A page may read up to 16 MiB more of each member. Not measured. Further into a line than that, the next page can still skip a part.
