# Each <name>.cpp defines LLVMFuzzerTestOneInput. Seed inputs, if any, are in corpus/<name>/.
option(BUILD_FUZZERS "Link the libFuzzer targets and run each briefly as a test; needs clang" OFF)
set(FUZZ_SECONDS 5 CACHE STRING "Run time of each fuzz test")

file(GLOB fuzz_sources CONFIGURE_DEPENDS *.cpp)
foreach(source ${fuzz_sources})
  cmake_path(GET source STEM name)
  if(BUILD_FUZZERS)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    # libFuzzer adds new inputs to the first directory.
    set(corpus_directories ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
    file(MAKE_DIRECTORY ${corpus_directories})
    if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
      list(APPEND corpus_directories ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
    endif()
    add_test(NAME ${name} COMMAND ${name} -max_total_time=${FUZZ_SECONDS} -timeout=20 -len_control=0
                                  ${corpus_directories})
    set_tests_properties(${name} PROPERTIES LABELS fuzz)
  else()
    # Only for the compilation database, which clang-tidy reads.
    add_library(${name} OBJECT EXCLUDE_FROM_ALL ${source})
  endif()
  if(name MATCHES "^media_")
    target_link_libraries(${name} PRIVATE codec)
  else()
    target_link_libraries(${name} PRIVATE simulation)
  endif()
endforeach()
