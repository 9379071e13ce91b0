# `kubectl` could not run in a test image without glibc

**Found by** a tester, a model.

**How it showed.** In a BusyBox image it was "not found".

**Cause.** The nodes' `kubectl` is linked dynamically.

**Fix.** An image that has no loader gets the nodes' loader and the four libraries that Go programs link.
[The design](../tests-project.md) has the options and the costs.

**Test.** `a_test_image_needs_neither_root_nor_glibc`.
