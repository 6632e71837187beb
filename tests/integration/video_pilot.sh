#!/bin/bash
# Runs manual.sh, pushes scene.png and records viewer.flv. test_packaging.py starts it in its own network and
# PID namespaces, with the packages unpacked in ROOT. The functions replace systemd, sudo and the downloads.
set -e
shopt -s expand_aliases
PATH=$ROOT/usr/bin:$ROOT/usr/local/bin:$PATH
export STATE_DIRECTORY=$ROOT/var/lib/privacy-relay
declare -A unit_pids

sudo() {
  while [[ $1 == -* ]]; do
    [[ $1 != -u ]] || shift
    shift
  done
  if [[ $2 == models ]]; then
    cp "$YUNET_DIRECTORY"/*.onnx "${*: -1}"
  else
    "$@"
  fi
}

systemctl() {
  [[ $1 == restart || $2 == --now ]] || return 0
  for unit in "$@"; do
    [[ $unit == *@* ]] || continue
    if [[ ${unit_pids[$unit]} ]]; then
      kill "${unit_pids[$unit]}"
      wait "${unit_pids[$unit]}"
    fi
    sed --quiet -e "s|%i|${unit#*@}|g; s|%H|host|; s|\([ =]-\?\)/|\1$ROOT/|g" \
      -e 's|^EnvironmentFile=-\?|. |p; s|^ExecStart=|exec |p' "$ROOT/lib/systemd/system/${unit%@*}@.service" >"$unit"
    bash "$unit" &>>"$unit.log" &
    unit_pids[$unit]=$!
  done
}

micromamba() { ln --symbolic "$VIDEO_DIRECTORY" video; }
chown() { :; }

ip link set lo up
# A lower detection size and frame rate let two cores carry the stream.
sed --in-place 's/^detection_height = .*/detection_height = 180/' "$ROOT/etc/privacy-relay/privacy-relay.toml"
sed --in-place 's/^max_frames_per_second = 30/max_frames_per_second = 5/' "$ROOT/etc/privacy-relay/privacy-relay.toml"
# shellcheck source=/dev/null
source manual.sh

# Like a phone and a player, these reconnect until the servers listen and the stream is live.
until ffmpeg -nostdin -v error -re -loop 1 -framerate 5 -i scene.png -pix_fmt yuv420p -c:v libx264 -preset ultrafast \
  -tune zerolatency -g 5 -f flv -tls_verify 1 -ca_file "$STATE_DIRECTORY/media.crt" "$PUSH_URL"; do sleep 1; done &
# Until then a viewer gets the offline picture, or black.
until curl --silent --noproxy '*' --cacert "$ROOT/etc/privacy-relay/keys/ca.crt" https://127.0.0.1:7701/metrics |
  grep --quiet 'gateway_frames_total{outcome="verified"} [1-9][0-9]'; do sleep 0.2; done
ffmpeg -nostdin -v error -y -analyzeduration 500000 -i "$WATCH_URL" -c copy -frames:v 10 viewer.flv
