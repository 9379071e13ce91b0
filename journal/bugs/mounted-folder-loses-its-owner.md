# A mounted folder lost its owner

**Found by** a model that tested Compose files, images and volumes. Its owner could not write it, or read a key of mode 600.

**Cause.** An upload keeps only modes.

**Fix.** The service carries the owners: see [mounts as Docker makes them](../compose-mounts.md).

**Test.** `a_mounted_path_keeps_its_owners`.

**Cost.** One more walk of each mounted folder. Not measured.
