# Takes a phone's RTMPS push and publishes it to the cluster. It holds unprocessed video, so only the
# `publish` command on this host may read from it. README.md shows how to run it.
rtmpsAddress: :1937
rtmpEncryption: optional
rtmpServerCert: ingest.crt
rtmpServerKey: ingest.key
# These three are unencrypted, so keep them on loopback. Even with a passphrase, SRT sends the password in the clear.
rtmpAddress: 127.0.0.1:1935
srtAddress: 127.0.0.1:8890
rtspAddress: 127.0.0.1:8554
rtspTransports: [tcp]
hls: false
webrtc: false
api: true
apiAddress: unix://ingest.sock

# No password matches these hashes. Set the passwords with MTX_AUTHINTERNALUSERS_0_PASS and _1_PASS.
authInternalUsers:
  - user: bridge
    pass: sha256:unset
    ips: [127.0.0.1]
    permissions:
      - action: read
  # Each creator may push only to its own path.
  - user: creator-42
    pass: sha256:unset
    permissions:
      - action: publish
        path: in/42
  # Only the server's own system user can open the socket of apiAddress.
  - user: any
    permissions:
      - action: api

paths:
  ~^in/(0|[1-9][0-9]*)$:
    # RTSP shows each loss between this server and `publish`. The server hides a loss of its SRT input, so that is creator_only.
    # `publish` is restarted after a signal. If it fails, as when the cluster refuses the stream, the phone is disconnected.
    # MediaMTX expands $NAME, and leaves $''NAME to the shell, which keeps the password off the command lines.
    runOnReady: |
      sh -c '
        export input="rtsp://bridge:$''MTX_AUTHINTERNALUSERS_0_PASS@127.0.0.1:8554/in/$G1"
        case $MTX_SOURCE_TYPE in rtmpConn|rtmpsConn) ;; *) policy=--creator-only ;; esac
        while privacy-relay publish --creator $G1 --input env:input $''policy || [ $''? -gt 128 ]; do sleep 0.2; done
        curl --silent --unix-socket ingest.sock --request POST \
          "localhost/v3/{rtmp,rtmps,srt}conns/kick/$MTX_SOURCE_ID" >/dev/null'
