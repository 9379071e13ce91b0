# An old JUnit file behind a link of the host is the cause

- **Found by:** [The check of the upgrade from 0ff946fc](../upgrading-from-0ff946fc.md), by a model.
- **How it shows:** `files` puts a folder at `/run/app`, and `results` names `/var/run/app/junit.xml`. Last week's failures in that file are the cause of a driver that died before it wrote another. A link that the member creates has the same effect. The verdict is right.
- **Cause:** [The earlier fix](old-junit-file-behind-a-link-is-the-cause.md) follows only the links of the member's image, files and volumes.
- **Why it is open:** Only the guest's kernel knows every link, so it would have to say whether a collected file was ever written. Few episodes name one folder in two ways.
- **Test:** [its reproducer](../../reproducers/open/old-junit-file-behind-a-system-link-is-the-cause.sh).
