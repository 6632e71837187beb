# Serves the cluster's output to viewers. It has no source but the `subscribe` command on this host, which it starts
# for the first viewer of a creator. README.md shows how to run it.
rtmpAddress: :1936
hlsAddress: :8888
rtsp: false
srt: false
webrtc: false

# No password matches this hash. Set the password with MTX_AUTHINTERNALUSERS_0_PASS.
authInternalUsers:
  - user: bridge
    pass: sha256:unset
    ips: [127.0.0.1]
    permissions:
      - action: publish
  - user: any
    permissions:
      - action: read

paths:
  # A leading zero would start one more encoder for the same creator.
  ~^live/(0|[1-9][0-9]*)$:
    # MediaMTX expands $NAME, and leaves $''NAME to the shell, which keeps the password off the command lines.
    runOnDemand: |
      sh -c '
        export output="rtmp://127.0.0.1:1936/live/$G1?user=bridge&pass=$''MTX_AUTHINTERNALUSERS_0_PASS"
        exec privacy-relay subscribe --creator $G1 --grace 30 --no-audio --output env:output'
    runOnDemandRestart: true
