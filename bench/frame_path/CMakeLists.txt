# Microbenchmarks; build them by name. io_backends needs liburing-dev.
add_executable(frame_passes EXCLUDE_FROM_ALL frame_passes.cpp)
target_link_libraries(frame_passes PRIVATE transform)
add_executable(io_backends EXCLUDE_FROM_ALL io_backends.cpp)
target_link_libraries(io_backends PRIVATE net uring)
add_executable(bare_workers EXCLUDE_FROM_ALL bare_workers.cpp)
target_link_libraries(bare_workers PRIVATE test_support)
add_executable(http_peers EXCLUDE_FROM_ALL http_peers.cpp)
target_link_libraries(http_peers PRIVATE http)
