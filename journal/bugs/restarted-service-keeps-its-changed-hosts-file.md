# A restarted service kept its changed `/etc/hosts`

**Found by** the model that mended [its network stack](restarted-service-keeps-its-network-stack.md), as a lead.

**How it showed.** A line that one start added was there at the next. Docker writes `hosts`, `hostname` and `resolv.conf` anew (moby/moby issues 41229 and 51570).

**Cause.** They were written only at the first boot.

**Fix.** Each start and boot of a container puts them back if they differ, unless the user gave that file. It is rewritten in place, since it may be mounted over a volume.

**Test.** `compose::services::a_start_writes_the_files_for_names_anew_unless_they_were_given`. No Docker engine was run.

**Cost.** Three small reads at each start.

**What failed, or was rejected.** The first try listed `/etc` among the member's `files` without asking whether they have one, which lost the cluster.
The second [met faults of the disk](kernels-rewrite-of-hosts-meets-a-disk-fault.md).
