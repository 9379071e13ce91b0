# The Go SDK without cgo failed every episode at its boot

**Found by** a model that read the SDK. Built without cgo, version 0.9.0 begins with a false `always` that advises a rebuild.

**Fix.** The agent leaves out what an SDK asserts of the build. A search of the Go, C++, Java, Python and Rust SDKs showed only this one.
It goes by the message: the line has an empty location too, but so may a script's.

**Test.** `the_go_sdks_advice_to_use_cgo_fails_nothing`. By hand, the SDK's own source was built with and without cgo: a true assertion passes, and a false one fails.

**Cost.** If a later SDK rewords it, episodes fail loudly until the list has the new words. A top-level `mute` serves meanwhile.
