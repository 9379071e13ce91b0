# Loads through a mapping meet no fault of the disk

- **Found by:** The faults' author, a model.
- **Cause:** The host has all of a file's pages, so a load never reaches the kernel.
- **How far it goes:** A fault that only such loads would have met makes its episode `incomplete`, or its branch `untried`. It passes if some other request met it.
- **Considered:** To fetch the pages in `mmap` would make that call wait, which Linux's never does, and could give no `SIGBUS`. To close each uncached page on the host is right, but a load's fault must then
  end a burst and block, as must the kernel's own copies from that memory, and folds, guards, forks and snapshots must all know such pages. Neither was built.
