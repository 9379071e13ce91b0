# A placeholder library that comes after the boot swallows assertions

This is what is left of [own-voidstar-library-swallows-assertions](own-voidstar-library-swallows-assertions.md), which has who found it, the cause and the attempts.
The test is `reproducers/open/voidstar-placeholder-installed-later-swallows-assertions.sh`.
