# A shelf that is shared with the last release fails that release's runs

**Found by** a tester of [the shelf's date](clock-step-makes-two-runs-fail-each-other.md), a model.

- **It shows** when this version and 82a61bc run one image on one machine. 82a61bc said `FAIL` for a healthy episode, and this version lost an attempt.
- **Cause:** The file that marks an unpacked upload as whole had changed its contents and its date, and the shelf had kept its version. So each deleted what the other's guests ran on.
- **Fix:** The shelf is now `uploads-v2`. The old one is not deleted, since an earlier version may be using it.
- **Test:** `images::the_shelf_of_82a61bc_is_left_alone`. **Cost:** Each large upload is packed once more, and the old shelf stays until its user deletes it.
