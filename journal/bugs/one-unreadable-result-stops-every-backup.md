# One unreadable result stopped every backup

**Found by** a model that tested the store, restores and backups. It was a folder that could not be listed, or an object whose body always broke off.

**Cause.** The library's listing ends at the first error, and a broken body always counted as an outage.

**Fix.** A folder is walked by our own listing, which names what it cannot read and goes on. The search for strays uses it too. A body that breaks off three times while the store works is named and left out.

**Test.** The script of this name.
