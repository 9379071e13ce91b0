# Upgrading the package left the other controllers down

**Found by** the tester of the operator's tools, a model, at 8d9fc9c, under systemd in QEMU.

**How it showed.** Once an upgraded controller led, each older one exited with 2, which its unit does not restart. The upgrade of its package then left it `failed`.

**Cause.** `postinst` ran `try-restart`, which does nothing for a failed unit.

**Fix.** It restarts a unit that is enabled and has failed. The changelog has the step for those who use no package.

**Test.** [`reproducers/mended`](../../reproducers/mended/package-upgrade-leaves-controllers-down.sh). It has no older release at hand, so a bad address gives the exit with 2. **Cost:** none.
