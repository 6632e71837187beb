#!/bin/bash
# Runs manual.sh on a host that has only the packages. test_packaging.py starts it in its own mount and PID
# namespaces, with the packages unpacked in the working directory. The functions replace systemd and sudo.
set -e
PATH=$PWD/usr/bin:$PWD/usr/sbin:$PATH
echo "privacy-relay:x:0:0::/:" | cat /etc/passwd - >etc/passwd
mount --types overlay --options "lowerdir=/etc,upperdir=$PWD/etc,workdir=$(mktemp --directory --tmpdir="$PWD")" none /etc

sudo() {
  [[ $1 != -E ]] || shift
  "$@"
}

systemctl() {
  [[ $1 == restart ]] || return 0
  sed --quiet -e "s|%i|${2#*@}|g; s|%H|host|; s|=/usr/bin/|=|" -e 's|^EnvironmentFile=|. |p; s|^ExecStart=|exec |p' \
    "lib/systemd/system/${2%@*}@.service" >unit.sh
  env -u PRIVACY_RELAY_CELL PRIVACY_RELAY_CONFIG=/etc/privacy-relay/privacy-relay.toml bash unit.sh &>unit.log &
}
export -f systemctl

# shellcheck source=/dev/null
source manual.sh
sleep infinity
