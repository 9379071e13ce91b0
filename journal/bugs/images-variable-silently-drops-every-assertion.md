# An image's variable dropped every assertion of its member

**Found by** a model that tested the clients and connectors. With `ENV ANTITHESIS_SDK_LOCAL_OUTPUT=/tmp/local.json`, a false `always` passed with no notice.

**Cause.** The image's variables were laid under the member's before anything looked for that way of turning assertions off.

**Fix.** An image's value is dropped. One in a member's `env` or a service's `environment` is the user's own choice, and now gives a notice.

**Test.** `compose::ledger::an_image_cannot_turn_assertions_off`.

**Cost.** Such an image's local file is no longer written.
