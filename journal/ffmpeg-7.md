# FFmpeg 7

FFmpeg 7 has removed `reordered_opaque`, and deprecates three other things that the codec used. `libav_versions.h` has both forms. That made it compile, but 34 of 204 tests then failed:

| Failure | Cause | Fix |
| --- | --- | --- |
| Every JPEG and most small clips | `scale` no longer takes names such as `bt470bg` | A table of the names that both versions take |
| A certificate for another host was accepted | conda-forge builds with OpenSSL, and that backend checks no host name | TLS is refused unless libav has GnuTLS, as Debian's does |
| A playlist named `me.jpg` exited with 0 | It is no longer detected, and decodes to nothing | An input without any picture is an error |

`scripts/test-ffmpeg-7` passes with 7.1.1. That build has neither SRT nor `zscale`, so SRT and the conversion of HDR have run only with 5.1.
