# The shelf of 82a61bc went on giving archives with rewritten links

- **Found by:** The tester of the operator's tools, which was a model.
- **How it showed:** After the upgrade, an unchanged folder of 1 MiB or more still had `d/f` for a link to `d//f`.
- **Cause:** A fingerprint named the files, and not the way of packing them. FIFOs stayed lost for the same reason.
- **Fix:** Every fingerprint has the packing's version. That replaces the special case for hard links.
- **Test:** `no_archive_of_the_first_packing_is_found_by_its_fingerprint`. The tester's script needs a build of 82a61bc, and passes.
- **Cost:** Each large folder is packed once more after the upgrade.
