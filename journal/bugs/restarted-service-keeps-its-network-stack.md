# A restarted service kept its network stack

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** A server without `SO_REUSEADDR` met its own `TIME_WAIT`. Added addresses, System V objects, the host name and files in `/dev` stayed too.
- **Cause:** A new start renewed only the mounts in memory.
- **Fix:** It also gets new network, IPC and UTS namespaces and a new `/dev`, and its `sysctls` are set again. A caller's `exec` outlives the command here, so it moves to the new namespaces.
- **Test:** `each_start_has_new_namespaces_and_devices`. No Docker engine was run.
- **Cost:** What the last run's sockets had yet to send is lost, and so are the sockets that such an `exec` had open.
- **Mended later:** [A changed `/etc/hosts`](restarted-service-keeps-its-changed-hosts-file.md).
