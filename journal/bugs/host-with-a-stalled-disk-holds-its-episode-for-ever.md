# A host with a stalled disk held its episode for ever

- **Found by:** A tester of the farm under load, a model.
- **How it showed:** With an agent's file system frozen, its episodes outlasted `real_limit`, `cancel` and a drain's deadline, beside an idle host.
- **Cause:** The heartbeat wrote nothing to the disk, and a cluster ended only when its host said so or lost its lease.
- **Fix:** The agent [probes its disk](../sick-hosts.md#the-stalled-disk), and the leader gives up on a part without its host's consent.
- **Test:** `reproducers/mended/host-with-a-stalled-disk-holds-its-episode-for-ever.sh`, and the controller's `sick_hosts.rs`.
