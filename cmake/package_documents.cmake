# The files that Debian policy requires of each package: copyright, changelog and, for a program, a manual page.
set(PACKAGE_MAINTAINER "privacy-relay maintainers <maintainers@privacy-relay.example>"
    CACHE STRING "The packages' Maintainer field. Whoever distributes them sets a real address.")
set(CPACK_PACKAGE_CONTACT ${PACKAGE_MAINTAINER})
set(document_directory ${CMAKE_BINARY_DIR}/package_documents)

function(write_compressed_file path content)
  file(WRITE ${path} "${content}")
  execute_process(COMMAND gzip --best --no-name --force ${path} COMMAND_ERROR_IS_FATAL ANY)
endfunction()

# Further arguments are the Debian packages whose code is compiled into this one, from headers or static libraries.
function(install_package_documents package component)
  file(READ ${PROJECT_SOURCE_DIR}/packaging/copyright copyright)
  foreach(library ${ARGN})
    file(READ /usr/share/doc/${library}/copyright notice)
    string(APPEND copyright "\n======== ${library} ========\n\n${notice}")
  endforeach()
  file(WRITE ${document_directory}/${package}/copyright "${copyright}")
  string(TIMESTAMP date "%a, %d %b %Y %H:%M:%S +0000" UTC)
  write_compressed_file(${document_directory}/${package}/changelog
                        "privacy-relay (${PROJECT_VERSION}) unstable; urgency=medium\n\n  * See CHANGELOG.md in the package privacy-relay.\n\n -- ${PACKAGE_MAINTAINER}  ${date}\n")
  install(DIRECTORY ${document_directory}/${package} DESTINATION share/doc COMPONENT ${component})
endfunction()

install_package_documents(privacy-relay runtime libcli11-dev libcpp-jwt-dev libyuv-dev nlohmann-json3-dev)
install_package_documents(privacy-relay-dev development libcpp-jwt-dev nlohmann-json3-dev)
install_package_documents(privacy-relay-video video libdlib-dev libyuv-dev)

file(READ ${PROJECT_SOURCE_DIR}/packaging/privacy-relay.1 manual_page)
write_compressed_file(${document_directory}/privacy-relay.1 "${manual_page}")
install(FILES ${document_directory}/privacy-relay.1.gz DESTINATION share/man/man1 COMPONENT runtime)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS packaging/copyright packaging/privacy-relay.1)
