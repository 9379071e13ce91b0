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
