# Warps passed a slow flush of a path

- **Found by:** A tester, which was a model.
- **How it showed:** The 3 s of a flush under a fault with a `path` were skipped, and no warp was declined.
- **Cause:** The request waited as a timer does.
- **Fix:** It is in flight, as one of the whole disk is. So a path's delays now take real time. See [the design](../disk-ways.md).
- **Test:** `disk_ways::no_warp_passes_a_slow_request_of_a_path_until_its_fault_ends`.
