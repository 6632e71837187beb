# The components `runtime`, `development` and `video`, and a Debian package for each. The component `system` has
# absolute paths, so only the runtime package contains it.
install(TARGETS privacy-relay DESTINATION bin COMPONENT runtime)
install(DIRECTORY docs/ DESTINATION share/doc/privacy-relay COMPONENT runtime)
install(FILES CHANGELOG.md UPGRADING.md DESTINATION share/doc/privacy-relay COMPONENT runtime)
install(DIRECTORY packaging/grafana packaging/prometheus DESTINATION share/privacy-relay COMPONENT runtime)
install(DIRECTORY examples/mediamtx DESTINATION share/privacy-relay COMPONENT video)
install(DIRECTORY clients/python/privacy_relay DESTINATION lib/python3/dist-packages COMPONENT runtime
        PATTERN __pycache__ EXCLUDE)

install(DIRECTORY packaging/systemd/ DESTINATION /lib/systemd/system COMPONENT system EXCLUDE_FROM_ALL)
install(PROGRAMS packaging/add-worker DESTINATION /usr/sbin RENAME privacy-relay-add-worker COMPONENT system
        EXCLUDE_FROM_ALL)
install(DIRECTORY packaging/sysctl.d DESTINATION /usr/lib COMPONENT system EXCLUDE_FROM_ALL)
install(FILES packaging/privacy-relay.toml packaging/enroller-0.env packaging/gateway-0.env packaging/relay-0.env packaging/worker-0.env
        DESTINATION /etc/privacy-relay COMPONENT system EXCLUDE_FROM_ALL)

include(cmake/client_library.cmake)
include(cmake/package_documents.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL runtime system development video)
set(CPACK_COMPONENT_RUNTIME_GROUP server)
set(CPACK_COMPONENT_SYSTEM_GROUP server)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Fail-closed relay for live video through face-blurring workers")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME privacy-relay)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The relay, worker, controller and store nodes, and the command-line client.")
set(CPACK_DEBIAN_SERVER_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS "adduser, curl, iproute2, openssl, python3:any")
# Only store members need etcd, which may also be another build of 3.4 in PATH.
set(CPACK_DEBIAN_SERVER_PACKAGE_RECOMMENDS "etcd-server (<< 3.5)")
set(CPACK_DEBIAN_SERVER_PACKAGE_SUGGESTS python3-protobuf)
file(GLOB CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS packaging/debian/*)

set(CPACK_DEBIAN_VIDEO_PACKAGE_NAME privacy-relay-video)
set(CPACK_DEBIAN_VIDEO_DESCRIPTION "The video codec, the face detectors and the configurations for MediaMTX.")
set(CPACK_DEBIAN_VIDEO_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_VIDEO_PACKAGE_DEPENDS "privacy-relay (= ${PROJECT_VERSION}), ca-certificates, curl")

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME privacy-relay-dev)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The C++ client library and the transform plugin header.")
file(STRINGS scripts/packages-build.txt development_packages REGEX "-dev$|^pkg-config$")
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  list(APPEND development_packages libipsec-mb-dev)
endif()
list(FILTER development_packages EXCLUDE REGEX "gtest|gmock|rapidcheck|libav|heif|libdlib|openblas|yuv|swresample|jpeg|sqlite|libsrt|seccomp")
list(JOIN development_packages ", " CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS)
include(CPack)
