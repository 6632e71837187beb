# Embeds the status page's files in a generated header, so that the binary needs no data files.
set(page_directory ${PROJECT_SOURCE_DIR}/src/controller/api/page)
file(GLOB page_files CONFIGURE_DEPENDS RELATIVE ${page_directory}
     ${page_directory}/*.html ${page_directory}/*.css ${page_directory}/*.js)
foreach(name ${page_files})
  file(READ ${page_directory}/${name} body)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_directory}/${name})
  string(REGEX REPLACE ".*\\.js$" ".javascript" type ${name})
  string(REGEX REPLACE ".*\\." "text/" type ${type})
  string(REPLACE status.html "" path ${name})
  string(APPEND page_assets "{\"/${path}\", \"${type}; charset=utf-8\", R\"asset(${body})asset\"},\n")
endforeach()
configure_file(${page_directory}/status_page_assets.h.in ${generated_directory}/status_page_assets.h @ONLY)
