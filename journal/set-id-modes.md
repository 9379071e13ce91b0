# Set-id bits for guests, and none on the host

A guest reads its `files` and its image from copies on the host, and took each mode from the host's `stat`. Uploads and image archives
were unpacked without set-id bits, since a set-user-id copy that belongs to a root agent is a danger to the host. So `sudo` or `passwd` in an
image, or a set-group-id data folder, behaved differently in a guest. A temporary farm had the opposite fault: it copied `files` in
place, bits and all, into a private folder. The same episode therefore saw different modes on different farms.

The true mode has to travel beside a harmless copy. These were weighed on paper, and only the last was built:

| where | against it |
|---|---|
| a list of paths in the boot message | A tree under a set-group-id folder has an entry for each folder, and the mailbox is bounded. The list must follow layers, whiteouts and hard links. |
| a reserved name in each folder | It needs the same bookkeeping, must be hidden from guests, and can collide with a user's name. |
| spare bits of the modification time | It changes the time, and a folder's is overwritten as the folder fills. |
| an extended attribute | It needs one more host call in the sandbox, and a file system that has such attributes. |

The attribute stays with its inode, so replacement, removal and hard links need no code. The sticky bit marks the copies that have
one, so an ordinary lookup makes no further host call.

It also let the agent keep every copy readable and every folder writable by its owner. That removed the code which set folders' modes
last and opened them again for removal.
