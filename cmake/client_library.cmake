# The component `development`: the client libraries, their public headers and the CMake package.
include(CMakePackageConfigHelpers)

set(client_modules wire base protocol security net http frame transform client api_client)
# An application can link them into a shared object.
set_target_properties(${client_modules} PROPERTIES POSITION_INDEPENDENT_CODE ON)
foreach(module ${client_modules})
  target_compile_options(${module} PRIVATE -fno-semantic-interposition)
endforeach()
target_compile_features(base PUBLIC cxx_std_20)
set_target_properties(api_client PROPERTIES EXPORT_NAME face_client)
install(TARGETS ${client_modules} EXPORT privacy-relay-targets
        ARCHIVE DESTINATION lib/privacy-relay COMPONENT development
        INCLUDES DESTINATION include/privacy-relay)

# The installed headers' names are a public interface, which does not follow the layout of src. Replaces every
# quoted path below src in `text` with its installed name.
function(convert_to_installed_names text output_variable)
  string(REGEX REPLACE "\"(foundation|content)/" "\"" text "${text}")
  string(REPLACE "\"client/stream/" "\"client/" text "${text}")
  string(REPLACE "\"client/api/" "\"api_client/" text "${text}")
  set(${output_variable} "${text}" PARENT_SCOPE)
endfunction()

set(public_header_directory ${CMAKE_BINARY_DIR}/include)

# Installs `header`, a path below src or the generated directory, and the project's headers that it includes.
function(install_header header)
  get_property(installed_headers GLOBAL PROPERTY installed_headers)
  if(header IN_LIST installed_headers)
    return()
  endif()
  set_property(GLOBAL APPEND PROPERTY installed_headers ${header})
  convert_to_installed_names("\"${header}" installed_name)
  string(SUBSTRING ${installed_name} 1 -1 installed_name)
  string(REGEX REPLACE "\\.pb\\.h$" ".proto" source src/${header})
  if(source MATCHES "\\.proto$")
    set(files ${source} ${generated_directory}/${header})
  else()
    set(files ${public_header_directory}/${installed_name})
    file(READ ${source} text)
    convert_to_installed_names("${text}" text)
    file(CONFIGURE OUTPUT ${files} CONTENT "@text@" @ONLY)
  endif()
  cmake_path(GET installed_name PARENT_PATH directory)
  install(FILES ${files} DESTINATION include/privacy-relay/${directory} COMPONENT development)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(STRINGS ${source} lines REGEX "^(#include|import) \"")
  list(TRANSFORM lines REPLACE "^[^\"]*\"([^\"]*)\".*" "\\1")
  list(TRANSFORM lines REPLACE "\\.proto$" ".pb.h")
  foreach(included_header ${lines})
    install_header(${included_header})
  endforeach()
endfunction()

foreach(header client/stream/publisher.h client/stream/subscriber.h client/stream/token_file.h
               client/api/face_client.h foundation/net/event_loop.h content/frame/frame.h
               content/frame/picture.h content/transform/plugin.h)
  install_header(${header})
endforeach()

install(EXPORT privacy-relay-targets NAMESPACE privacy-relay:: DESTINATION lib/cmake/privacy-relay
        COMPONENT development)
write_basic_package_version_file(privacy-relay-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/privacy-relay-config.cmake cmake/client_dependencies.cmake
              ${CMAKE_BINARY_DIR}/privacy-relay-config-version.cmake
        DESTINATION lib/cmake/privacy-relay COMPONENT development)
