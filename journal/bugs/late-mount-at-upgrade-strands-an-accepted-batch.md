# A late mount at the first start after an upgrade hid an accepted batch

**Found by** the second tester of the operator's tools, a model.

**How it showed.** A batch was accepted onto the bare mount point, and could not go on once the mount came.

**Cause.** A store of 82a61bc has noted no mount, so any folder passed.

**Fix.** Such a store takes a folder with no `v1/mark` for one that is not mounted.

**Test.** `an_earlier_releases_store_waits_for_the_folder_that_it_has_marked`.

**Cost.** If the objects are lost for good at an upgrade, someone must make that file, as the error says. A store of format 1 has no mark, and is not guarded.
