# The older of two archives of one name ran with no word

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** Both called their configuration `config.json`, as Jib's do.
- **Cause:** That file's name was taken for its digest. Two root folders had no such file, and so were alike too.
- **Fix:** Images are compared by the digest of their configuration, and root folders by their real path.
- **Test:** `two_images_of_one_name_are_refused_and_two_copies_of_one_are_not`.
