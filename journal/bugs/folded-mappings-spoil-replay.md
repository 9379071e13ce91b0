# A loop among folded mappings did not replay

- **Found by:** A model, from a lead that another had read in the code.
- **How it showed:** A loop that read 64,000 shared mappings missed its place in 5 replays of 6. With that mended, one whose rounds differed only in a shared count went another way in 1 of 2.
- **Cause:** A fold covers the gaps between its regions, so one that was made during the search wiped the comparator. And the host lists no pages in a folded shared mapping, so the digest left the count out.
- **Fix:** No fold covers the site's page or a room that is lent. The shared pages that the host lists just before a fold count as written until they are unfolded. The second loop then replayed in 8 of 8.
- **Test:** `a_loop_among_folded_mappings_replays` shows the first cause. The second takes 25 s to show, and not on every run, so it has none: give that test's program 8 s, and have it read 40,000 mappings.
- **Cost:** A digest unfolds each writable shared mapping that has pages. Not measured.
