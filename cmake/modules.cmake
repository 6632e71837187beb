add_library(all_modules INTERFACE)

# Builds the static library `name` from the list `directories` below src. Further arguments are dependencies.
function(add_module name directories)
  list(TRANSFORM directories REPLACE "(.+)" "src/\\1/*.cpp" OUTPUT_VARIABLE patterns)
  file(GLOB sources CONFIGURE_DEPENDS ${patterns})
  if(sources)
    add_library(${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${name} ${scope} $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(${name} ${scope} ${ARGN})
  target_link_libraries(all_modules INTERFACE ${name})
endfunction()

# The `wire` library: code generated from every .proto file under src.
set(generated_directory ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src src/*.proto)
foreach(proto_file ${proto_files})
  string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_directory}/${proto_file})
  add_custom_command(
    OUTPUT ${stem}.cc ${stem}.h
    COMMAND protobuf::protoc --cpp_out=${generated_directory} ${proto_file}
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src
    DEPENDS src/${proto_file})
  list(APPEND wire_sources ${stem}.cc)
endforeach()
add_library(wire STATIC ${wire_sources})
target_include_directories(wire SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_directory}>)
target_link_libraries(wire PUBLIC protobuf::libprotobuf-lite)
