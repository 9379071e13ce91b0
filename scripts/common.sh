# shellcheck shell=bash
# Shared by the scripts here and in .ci.

as_root() {
    if [ "$EUID" = 0 ]; then "$@"; else sudo --preserve-env=PATH "$@"; fi
}

# Installs those of the Debian packages that are missing.
install_packages() {
    local package missing=()
    for package; do
        [ "$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2> /dev/null)" = installed ] ||
            missing+=("$package")
    done
    [ ${#missing[@]} = 0 ] && return
    echo "Installing ${missing[*]}" >&2
    local apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
    as_root "${apt[@]}" update >&2
    as_root "${apt[@]}" install --yes --no-install-recommends "${missing[@]}" >&2
}

# Prints how many cores to keep busy with tests. That is half, since each test is several processes. A VM on a crowded host
# gets fewer cores than it shows, so it is less if less is left of them after two busy seconds, down to a quarter.
cores_for_tests() {
    local shown before after left
    shown=$(nproc)
    read -r _ _ _ _ _ _ _ _ before _ < /proc/stat
    seq "$shown" | xargs --max-procs 0 --replace timeout 2 sh -c 'while :; do :; done' || true
    read -r _ _ _ _ _ _ _ _ after _ < /proc/stat
    left=$((shown - (after - before) / (2 * $(getconf CLK_TCK))))
    left=$((left > shown / 2 ? shown / 2 : left < shown / 4 ? shown / 4 : left))
    echo $((left < 2 ? 2 : left))
}

# Runs each command, one more at once for every eight cores, and fails if any did. Each one's output comes whole, at its end.
side_by_side() {
    # shellcheck disable=SC2016
    printf '%s\0' "$@" | xargs --null --max-args 1 --max-procs $(($(nproc) / 8 + 1)) bash -c '
        output=$(mktemp)
        bash -c "$0" &> "$output" < /dev/null && status=0 || status=1
        cat "$output"
        rm "$output"
        exit $status'
}
