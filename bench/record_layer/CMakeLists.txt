# The record layer that libssl replaced, and its comparison with libssl; build record_cost by name.
file(GLOB record_layer_sources *.cpp)
add_executable(record_cost EXCLUDE_FROM_ALL ${record_layer_sources})
target_link_libraries(record_cost PRIVATE test_support $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:IPSec_MB>)
