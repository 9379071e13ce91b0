# An exec from two shared volumes failed the cluster

**Found by** the tester of the fixes to Compose and guests, a model.

**How it showed.** The run ended with "the host could not change a mapping".

**Cause.** [The guard](../shared-volume-guard.md) made a file's backing wait for the lease, and the loader asks for that where it must not block.

**Fix.** `mmap` waits for the lease by itself, and the backing never does.

**Test.** [Its script](../../reproducers/mended/exec-from-two-shared-volumes-fails-the-cluster.sh), which showed the bug before the fix.

**Cost.** The loader maps a program as it was when its headers were read, as 9b1f49ad did.
