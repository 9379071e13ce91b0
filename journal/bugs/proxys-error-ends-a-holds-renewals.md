# One error from a proxy ended a hold's renewals

- **Found by:** A model, by reading the Python client.
- **How it showed:** After a 502 for a renewal, Python renewed no more, so a long block lost its hold and raised at its end. `lockstep hold` stopped its command at once.
- **Cause:** Both took every error but `unavailable` for the hold's loss, and an answer that is not the farm's has the kind `internal`.
- **Fix:** Python goes on unless the farm says `conflict` or `not_found`. The Rust client tries again after `internal`, while the lease lasts.
- **Tests:** `test_a_hold_is_renewed_after_a_proxys_error`, and `late_requests::a_hold_outlasts_a_proxys_error`.
- **Cost:** None known.
