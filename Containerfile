# One image for every role: `podman build --tag privacy-relay .` or `docker build --file Containerfile ...`.
# It contains SFace, whose training data is undocumented and needs a legal review; see docs/guides/video.md.
FROM debian:12 AS build
RUN apt-get update && apt-get install --yes --no-install-recommends git make
COPY . /source
RUN make --directory /source package && rm /source/build/packages/privacy-relay-dev_*.deb

FROM debian:12-slim
RUN --mount=from=build,source=/source/build/packages,target=/packages \
    useradd --uid 10001 --user-group --no-create-home privacy-relay-container \
    && apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server /packages/*.deb \
    && rm --recursive /var/lib/apt/lists
RUN privacy-relay models download --directory /opt/privacy-relay/models \
    && chmod --recursive a+rX /opt/privacy-relay \
    && install --directory --owner 10001 --group 10001 --mode 700 /var/lib/privacy-relay
COPY --from=bluenviron/mediamtx:1.17.0 /mediamtx /usr/local/bin/mediamtx
USER 10001:10001
ENV PRIVACY_RELAY_CONFIG=/etc/privacy-relay/privacy-relay.toml
VOLUME /var/lib/privacy-relay
ENTRYPOINT ["privacy-relay"]
