# Provides the imported targets privacy-relay::client and privacy-relay::face_client.
include(${CMAKE_CURRENT_LIST_DIR}/client_dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/privacy-relay-targets.cmake)
