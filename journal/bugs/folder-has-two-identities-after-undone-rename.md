# A folder had two identities after a power loss undid its rename

**Found by** a model that tested what guests store and compute. Once it was renamed again, a mount inside it looked empty.

**Cause.** The cache of recent folders' entries outlasted the power-off, and the undoing changes only inodes.

**Fix.** A power-off empties the cache.

**Test.** `a_folder_whose_rename_was_undone_can_be_renamed_again_with_its_mounts`.

**Cost.** None that is known. Speed was not measured.
