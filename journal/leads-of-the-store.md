# Leads about the store that were run, or left

Each figure is from one run of 2e82ad86, on four busy cores.

| lead | what was done | outcome |
|---|---|---|
| [The probe](bugs/probe-passes-s3-that-lets-racing-writers-win.md) has only two writers for each key. | A mock of S3 looked for a key, slept, and wrote it. A controller was started 20 times for each sleep. | It was found out 20 times with 10 ms, 19 with 1 ms and 17 with 0.1 ms. Left: no probe proves a server sound, and more writers cost SeaweedFS 12 s. |
| A leader [used up 20,000 descriptors](the-farm-at-full-size.md) under mock agents. | A real agent ran 300 episodes of 200 KB, with signed URLs refused and results stalled for 80 s. | The leader went from 43 descriptors to at most 81, and all passed. So one host's share is bounded. Hundreds of hosts were not run, and at that rate about 500 would reach 20,000. |
| SeaweedFS does not flush by default. | No power was cut. | A store that drops what it has confirmed cannot be made safe. The farm [notices](bugs/store-that-loses-its-last-second-is-served.md), which a test shows with an old copy. |
| A hypervisor's hidden pause allows stale reads. | Not run. | [Left](bugs/lease-stops-in-a-suspend.md). No clock of the leader shows it, so the only cure is to ask the store before every answer. |
| An agent that first starts short of disk ends good episodes. | Shown by `reproducers/open/agent-that-starts-in-a-shortage-of-disk-gives-up.sh`. Inodes have the same rule, and were not run. | [Left](bugs/agent-that-starts-in-a-shortage-of-disk-gives-up.md). |
| A slow proxy ends good episodes. | Not run. | [Left](bugs/proxys-lasting-502-has-no-bound-on-attempts.md). It takes 30 attempts, and the other choice is a batch that never ends. |

## The main job on a farm

`checks/main_job.py` ran six episodes of `examples/kubernetes/pods.toml` on two controllers and three agents over SeaweedFS.

| after | what happened |
|---|---|
| 23 s | The leader was killed as the first trunks started. The other led 4.5 s later. |
| 203 s | An agent was killed, which cost one attempt. |
| 455 s | A host had been drained, and its cluster had moved. |
| 971 s | All six had passed: five at their first attempt, and one at its second. |
| 980 s | The backup had been restored under another prefix, and `collect` gave the same files, byte for byte. |
