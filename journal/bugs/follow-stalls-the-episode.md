# `follow` of 10,000 files, or over looping links, stalled the episode

**Found by** a model that tried the limits that the journal and manual recorded. Under a second of work used up 20 s of real time.

**Cause.** Each changed name started the whole search again, and that took every way to a folder.

**Fix.** The search remembers which part of which pattern has reached each folder, expands each such pair once, and goes on only from a name
that has changed. It starts again when the mounts change, when a folder is not where it was found, or when it has doubled in size.

**Test.** `many_logs_and_looping_links_cost_little`, and `a_folder_that_moves_is_followed_only_where_it_matches`.

**Cost.** The unfinished last line of a removed log may come later than it did. It still comes by the end.
