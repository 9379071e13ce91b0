# A seal breaks by itself on an overlay

**Found by** a tester of [the seals](cleaned-agent-cache-changes-verdicts.md), a model. It was a regression of that fix.

- **It shows** with an agent's data on an overlay across two file systems, without `xino`. Once Linux dropped unused inodes, a healthy cluster failed with "another program changed".
- **Cause:** A folder's stamp had its inode, which does not last there. The check of hosts' files already knew that.
- **Fix:** A folder's stamp is its time of change alone. A new folder has a new one anyway.
- **Test:** `reproducers/mended/seal-breaks-by-itself-on-an-overlay.sh`. **Cost:** none.
