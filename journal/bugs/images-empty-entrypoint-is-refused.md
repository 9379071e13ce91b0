# An image with `ENTRYPOINT [""]` was refused

**Found by** the tester of the clients and connectors, a model.

**How it showed.** "`app` has no command", even with a `command`.

**Cause.** Docker's `mergeAndVerifyConfig` drops an entry point of one empty word. That was done for the Compose key, but not for an image's setting.

**Fix.** It is dropped there too, for services and for plain members.

**Test.** `an_images_entry_point_of_one_empty_word_is_none`.

**Cost.** None.

**What failed, or was rejected.** Nothing.
