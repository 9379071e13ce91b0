# A connection that its client has closed holds until its server closes too

- **Found by:** A tester of other models' fixes, which was a model. 9b1f49ad does the same.
- **Cause:** TCP shows a close and a half-close alike, and a client that has half closed may still wait for its reply. A server that only pushes events never reads, and so never closes.
- **Not tried:** On loopback, `forward` could ask whether the client's socket still has an owner. No clock is wrong meanwhile, and ending `forward` ends the hold.
- **Test:** `reproducers/open/closed-connection-holds-for-ever.sh`, which is expected to fail.
