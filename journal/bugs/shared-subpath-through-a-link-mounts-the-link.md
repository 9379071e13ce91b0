# A `subpath` of a shared volume did not lead through a link

**Found by** the tester of the fixes to Compose, a model.

**How it showed.** A job made `current` a link to `r1`. The service that waited for it mounted `current`, and found no files.

**Cause.** There were two. The way to a part followed no link. And a waiting service mounted its volumes at boot, which made `current` a folder before the job ran.

**Fix.** Links are followed within the volume. A part that is missing or behind a link is mounted at the start of the service, with the mounts in it. Other members know a part only by its path, so they could store through a mapping to a file that the link reaches. A volume therefore allows only the first to come of such a mount and a writable shared mapping, which the lease decides.

**Test.** In `compose::ledger`, `a_subpath_follows_links_within_its_shared_volume` and `no_link_leads_a_mount_to_stores_that_it_would_not_see`. No Docker engine was run. No tester has tried to break the fix.

**Cost.** The refusal holds for the whole volume. Test templates behind such a mount are not found, since they are listed at boot. A plain part that is there at boot is still mounted then, even if a dependency later replaces it.

**What failed, or was rejected.** Following links alone left the script failing, which showed the second cause.
