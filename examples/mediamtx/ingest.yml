# Takes a phone's RTMP or SRT push and publishes it to the cluster. It holds unprocessed video, so only the
# `publish` command on this host may read from it. docs/video.md shows how to run it.
rtmpAddress: :1935
srtAddress: :8890
rtsp: false
hls: false
webrtc: false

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

paths:
  ~^in/([0-9]+)$:
    runOnReady: >-
      privacy-relay publish --creator $G1
      --input rtmp://127.0.0.1:1935/in/$G1?user=bridge&pass=$MTX_AUTHINTERNALUSERS_0_PASS
    runOnReadyRestart: true
