# Hard links in images and `files` came apart

**Found by** a model that tried the limits that the journal and manual recorded. Two exclusive locks were granted on one file, and a write
never showed under its other name.

**Cause.** An upload packed each name as a file, and the kernel made an inode for each path.

**Fix.** Uploads pack links as links, and a large folder is not cut between a file's names. The agent finds such files in an image or a tree
of `files`, and tells the guest before its first boot. The kernel gives their names one inode, whose count includes those that nobody has
looked up.

**Test.** `hard_links.rs`.

**Cost.** An upload with links gets another digest, and its folder may be cut into fewer pieces. An agent lists each image once, and each
tree of `files` as it makes it. A guest gets one message for each such name. A file that two entries of a member both name is now copied on
the agent. None of this was measured.

**Left.** The host's own system folders are as before, since their links change with its packages and would spoil replays. So are names in
two entries of `files`, and under `/run` or `/dev`.
