# A bit that flipped in a signed PUT lost a result

**Found by** a model that tested the store, restores and backups. The verdict counted, and its output could never be collected.

**Cause.** The request had no checksum, and the leader compared only sizes.

**Fix.** It has a signed `Content-MD5`. A write that S3 refuses takes the next route.

**Test.** The script of this name. SeaweedFS takes such requests in `farm_routes`.

**Cost and limits.** The sender reads the object twice, and asks the leader once more. It was not timed, nor tried on Amazon's S3.
