# A list over several lines was refused as not YAML

**Found by** a model that tested Compose files, images and volumes. Its closing bracket stood under its key.

**Cause.** The parser insisted on YAML 1.2's indentation, and Compose's does not.

**Fix.** Another parser: see [the table of keys](../compose-keys.md).

**Test.** `yaml_is_read_as_loosely_as_compose_reads_it`, and `a_damaged_file_is_read_or_refused_without_a_panic`.

**Cost.** Each file is parsed once more, and twice again for each line that is respaced. Not measured.
