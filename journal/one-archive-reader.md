# One reader for every archive

**The problem.** Four bugs had one cause: seven places read archives with the `tar` crate, which holds a header of any length, fills in holes of any size, and follows links that stay within its folder. Only images had a bounded reader, on `tar-core`.

| option | outcome |
|---|---|
| Check each name before `unpack_in`. | Not tried. It closes the hole, but the crate has read a long name whole by then. |
| `openat2` with `RESOLVE_NO_SYMLINKS` for each entry. | Not tried. Modes, seals and times all go by path, and nobody else writes in the folder. |
| Move the images' reader to a crate of its own, and add an unpacker. | Chosen. |

The unpacker never lets an entry replace a folder. So once a path is known to be folders all the way, it stays so, and an entry usually costs one `lstat`. Images keep their own tree, since a layer may write through a link, which is then resolved within the image.

The reader keeps its place when its source says `WouldBlock`. That is what lets a controller read an archive as it arrives with [no thread that waits](one-caller-against-all.md).

Counting entries was not enough: one name of 4 KiB implies 2,000 folders, whose paths the seal keeps, 4 MB in all. So implied folders count, and so do the bytes of all paths. The `tar` crate gives a file of time 0 the time 1, and guests and recordings have seen that, so uploads still do. Speed was not measured.
