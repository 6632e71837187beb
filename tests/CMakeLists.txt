find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
find_package(ZLIB REQUIRED)

# Builds one GoogleTest executable from the .cpp files of `directory`.
function(add_test_directory name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE test_support GTest::gmock GTest::gtest_main rapidcheck ZLIB::ZLIB)
  # Optimizing test bodies costs more time than it saves.
  target_compile_options(${name} PRIVATE -O0)
  if(NOT name MATCHES "^(registry|simulation)_test$")
    add_test(NAME ${name} COMMAND ${name})
    return()
  endif()
  # With sanitizers these take many minutes on one core. COST starts them first.
  foreach(index RANGE 31)
    add_test(NAME ${name}_${index} COMMAND ${name})
    set_tests_properties(${name}_${index} PROPERTIES COST 100
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=32;GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
add_library(test_support STATIC ${support_sources})
target_include_directories(test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(test_support PUBLIC all_modules)
add_dependencies(test_support opaque_v1 opaque_v2)
target_compile_definitions(test_support PUBLIC SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                                               BUILD_DIRECTORY="${CMAKE_BINARY_DIR}")

file(GLOB unit_directories CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(directory ${unit_directories})
  add_test_directory(${directory}_test unit/${directory})
endforeach()
target_link_libraries(inference_test PRIVATE streamed_network)
add_subdirectory(simulation)

add_subdirectory(fuzz)

add_executable(shared-publisher promises/shared_publisher.cpp)
target_link_libraries(shared-publisher PRIVATE client net)
