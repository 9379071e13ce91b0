# `inotify` missed a write that kept its time

**Found by** a model that tested Compose files, images and volumes. The writer was another member, and set the time back.

**Cause.** Events were guessed from how the attributes differed.

**Fix.** The writer's own events are sent, in order with its changes of names.

**Test.** `a_watcher_hears_the_events_of_each_change`.

**Cost.** Not measured.
