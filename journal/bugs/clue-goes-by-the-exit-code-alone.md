# A finished job was named as a crash, and a server that kept exiting with 0 was not

- **Found by:** The tester of evidence, a model. It was never released.
- **How it showed:** On 9bdbe8e1 the first clue was `pod default/migrate-p4c8r (proxy) exited with 137`, for the sidecar of a job that had succeeded. A deployment whose program printed its usage and exited with 0, again and again, had no clue.
- **Cause:** An exit was judged by its code alone. The kubelet stops a finished pod's sidecars, and a container that waits for its next start mostly shows as `terminated`, and not in `CrashLoopBackOff`.
- **Fix:** A pod that has succeeded is not named. Any end of a main container whose pod always restarts it is.
- **Test:** `an_exit_is_amiss_by_what_the_container_is_for`.
- **Cost:** With no API server the pod's policy is unknown, so the exit code alone still decides.
