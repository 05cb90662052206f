# Shared by the scripts that start PostgreSQL on this machine.

find_postgres() {
    local bin
    for bin in $(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V); do PATH=$bin:$PATH; done
}
find_postgres

# need PROGRAM PACKAGE: installs Debian's package unless the program is here.
need() { command -v "$1" >/dev/null || apt_install "$2"; }

apt_install() {
    local sudo=; [ "$(id -u)" = 0 ] || sudo=sudo
    echo "installing $1" >&2
    { $sudo apt-get update -qq && $sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qqy "$1"; } >&2
    find_postgres
}

# PostgreSQL refuses to run as root.
owner=()
[ "$(id -u)" != 0 ] || owner=(setpriv --reuid postgres --regid postgres --init-groups)
as_owner() { ${owner[@]+"${owner[@]}"} "$@"; }

# owned_folder NAME: makes a new temporary folder that the servers can write in.
owned_folder() { as_owner mktemp -d "${KESTREL_POSTGRES_TMP:-/tmp}/$1.XXXXXX"; }

random_word() { od -An -N12 -tx1 /dev/urandom | tr -d ' \n'; }
