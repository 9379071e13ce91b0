# `token revoke` gave up when the leader failed

- **Found by:** A tester, a model.
- **How it showed:** It exited with 3 at once, and the token went on working.
- **Cause:** The request was sent only once.
- **Fix:** It is repeated, and `not_found` after a lost try is success. Python's `revoke_token` repeats already, and can still raise `not_found` for a token that it has just revoked.
- **Test:** [its reproducer](../../reproducers/mended/token-revoke-gives-up-when-the-leader-fails.sh).
