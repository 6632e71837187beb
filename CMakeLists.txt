cmake_minimum_required(VERSION 3.25)
project(privacy-relay VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -Werror)
add_link_options(-Wl,--as-needed)

include(CTest)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

add_module(base foundation/base PkgConfig::xxhash fmt::fmt spdlog::spdlog prometheus-cpp::core
           absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::btree absl::strings
           nlohmann_json::nlohmann_json Threads::Threads)
add_module(protocol protocol base wire)
add_module(config foundation/config base tomlplusplus::tomlplusplus)
add_module(security foundation/security protocol OpenSSL::SSL
           $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:IPSec_MB>)
add_module(net foundation/net protocol security OpenSSL::SSL PkgConfig::libevent)
add_module(http foundation/http net CURL::libcurl absl::time)
add_module(frame content/frame base PkgConfig::isal)
add_module(transform content/transform frame ${CMAKE_DL_LIBS})
add_module(verify content/verify transform protocol config thumbnail)
add_module(dispatch relay/dispatch verify)
add_module(worker worker transform protocol config detect)
add_module(process foundation/process base)
add_module(conformance app/conformance verify)
add_module(store store/client http config)
add_module(store_supervisor store/supervisor store process PkgConfig::isal)
add_module(registry "controller/registry;controller/leases" store)
add_module(database foundation/database process SQLite::SQLite3)
add_module(backup controller/backup registry database detect)
add_module(audit relay/audit api_client database frame absl::time)
add_module(directory relay/registry_client protocol)
add_module(controller "controller;controller/admission;controller/frontend;controller/events;controller/shards;controller/streams;controller/membership;controller/api;controller/api/*"
           registry api_client client audit verify)
include(cmake/status_page.cmake)
add_module(relay relay/stream dispatch directory config)
add_module(client client/stream transform net)
add_module(node app/node http config CLI11::CLI11)
# Only the command line uses the part of it that needs `node`.
add_module(api_client client/api http $<BUILD_INTERFACE:node>)
add_module(cluster app/cluster http config process)
add_module(bench "app/bench;app/bench/run" client cluster api_client PkgConfig::isal)

file(GLOB cli_sources CONFIGURE_DEPENDS src/app/cli/*.cpp)
add_custom_target(version_source
  COMMAND ${CMAKE_COMMAND} -DVERSION=${PROJECT_VERSION} -DOUTPUT_PATH=${CMAKE_BINARY_DIR}/version.cpp
          -P cmake/write_version.cmake
  BYPRODUCTS version.cpp WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} VERBATIM)
add_executable(privacy-relay ${cli_sources} ${CMAKE_BINARY_DIR}/version.cpp)
target_link_libraries(privacy-relay PRIVATE all_modules CLI11::CLI11 absl::time)

include(cmake/video.cmake)
include(cmake/install.cmake)

add_subdirectory(examples/opaque_transform)
# Only for the compilation database, which clang-tidy reads.
add_library(client_example OBJECT EXCLUDE_FROM_ALL examples/client/watch_stream.cpp examples/client/face_module.cpp)
target_include_directories(client_example PRIVATE ${public_header_directory})
target_link_libraries(client_example PRIVATE client)

if(BUILD_TESTING)
  add_subdirectory(tests)
  add_subdirectory(bench/frame_path)
  add_subdirectory(bench/verification)
endif()
