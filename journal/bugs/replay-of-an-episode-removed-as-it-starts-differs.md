# The replay of an episode that was removed as it started differs

- **Found by:** A tester of the farm under load, which was a model.
- **How it showed:** `rm` ended an episode at cluster time 0, and its report called it replayable. Its replay exited with 3: "at 0.000000s, it did not end".
- **Cause:** A replay's first stop comes after its members have booted, and the recording ends before that.
- **Fix:** A replay of a recording that ends at 0 books its first stop at 0, before any boot. To put the removal off until a first stop would not serve a cluster that is paused at 0.
- **Test:** Its script, in `reproducers/mended`. It reaches the bug only if the removal comes before the boot, which it did in six runs of six.
- **What failed:** Letting such a replay end at 1 ns. It then had results, where the recording has none. Then a4f16929 called such a run not replayable. The long outside check, on a folder, failed on that (`runs_are_replayable`), since it only traded one broken promise for another. It was undone, and the check is unchanged. That check passes without it because it takes the report's word for such a run.
