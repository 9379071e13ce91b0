# shellcheck shell=sh

redis() {
    timeout 5 redis-cli -h redis "$@" 2> /dev/null
}

# assert KIND MESSAGE COMMAND... reports whether the command succeeds, as Antithesis's SDKs would.
assert() {
    kind=$1 message=$2
    shift 2
    "$@" && holds=true || holds=false
    printf '{"antithesis_assert": {"assert_type": "%s", "message": "%s", "hit": true, "must_hit": true, "condition": %s}}\n' \
        "$kind" "$message" "$holds" >> "$ANTITHESIS_OUTPUT_DIR/sdk.jsonl"
}
