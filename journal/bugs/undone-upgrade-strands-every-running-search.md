# Undoing an upgrade stranded every running search

- **Found by:** The tester of the operator's tools, a model.
- **How it showed:** A backup of a live etcd was restored for 82a61bc, as the manual said. All ten searches said that they could not go on.
- **Cause:** The snapshot that such a backup names is soon gone, and 82a61bc then takes the newest object in the batch's folder. The manual's restore only added files, so that was this release's.
- **Fix:** The manual's steps were wrong. The backup's folders now replace the present ones. No code changed.
- **Test:** None in the tree, since it needs 82a61bc's binary. The tester's script passed twice with `v1/batches/` moved aside, and still fails without that.
- **Not tried:** Keeping this release's snapshots in a folder that 82a61bc does not list. That would spare the step, but changes the layout, and each reader and sweep would have to know both places.
