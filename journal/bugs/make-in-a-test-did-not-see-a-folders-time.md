# `make` in a test did not see a folder's time

- **Found by:** The author of the fix for files' times, by reading. A tester, which was a model, showed it.
- **How it showed:** A false pass. `lockstep test -- make` kept a stale file, whose rule depended on a folder that had got a new file.
  Without Kubernetes it also kept a file whose source was edited later in the same second.
- **Cause:** An upload has no times of folders, and only whole seconds for files.
- **Fix:** The member of a `[test]` table, and each `run` step of an install, gets a list of those times. Lockstep's program sets them before it starts the user's command.
  With Kubernetes, folders take their places in [the order of times](make-kept-a-stale-file-in-a-step.md). Results are written into the project's own folder, so that one is always dated as the newest.
- **Other ways:** Folders' times in every upload would fix plain members too. But an editor's scratch file would then change the digest and cost every cached boot, and the guest kernel would have to tell
  those times from the ones that unpacking gives the folders of stored uploads. Dating all folders as the newest only moves the stale file to rules whose target is a folder.
- **Cost:** Three system calls in the guest for each file and folder. For 20,000 files in 1,000 folders, a run took 0.31 to 0.33 s in place of 0.025 s, in three runs of a debug build against a release build. A change to the order of folders' times runs a cached `run` step again, but never the boot.
- **Left:** [Plain members](make-does-not-see-a-folders-time.md) run no program of Lockstep's that could set the times.
- **Test:** `make_sees_the_times_of_folders_and_parts_of_a_second`, with `make` outside as its judge.
