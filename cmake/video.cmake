# Pictures: the modules that nodes link, and the two components that load libav and dlib, in lib/privacy-relay.
find_library(yuv_library libyuv.a REQUIRED)
add_module(picture frame ${yuv_library})
add_module(detect picture ${CMAKE_DL_LIBS})
add_module(video picture process client)

set(portrait_samples "")
foreach(name collins hopper)
  set(path ${PROJECT_SOURCE_DIR}/src/detect/portraits/${name}.yuv)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} digits HEX)
  string(REGEX REPLACE "(..)" "0x\\1," samples ${digits})
  string(APPEND portrait_samples ${samples})
endforeach()
file(CONFIGURE OUTPUT ${generated_directory}/detect/portrait_samples.inc CONTENT "${portrait_samples}\n")
target_include_directories(detect PRIVATE ${generated_directory})

# The sanitizer builds test the nodes with a fake detector, because dlib is slow to compile and to run in them.
if(CMAKE_BUILD_TYPE STREQUAL Sanitize)
  return()
endif()

pkg_check_modules(libav REQUIRED IMPORTED_TARGET libavcodec libavformat libavutil libswscale)
file(GLOB codec_sources CONFIGURE_DEPENDS src/codec/*.cpp)
add_executable(privacy-relay-codec ${codec_sources})
target_link_libraries(privacy-relay-codec PRIVATE picture PkgConfig::libav)

# Debian's dlibConfig.cmake and dlib-1.pc name libraries that libdlib-dev does not depend on.
find_library(dlib_library dlib REQUIRED)
find_library(openblas_library openblas REQUIRED)
find_library(yuv_shared_library yuv REQUIRED)
file(GLOB dlib_detector_sources CONFIGURE_DEPENDS src/dlib_detector/*.cpp)
add_library(dlib_detector MODULE ${dlib_detector_sources})
target_include_directories(dlib_detector PRIVATE src)
target_link_libraries(dlib_detector PRIVATE ${dlib_library} ${openblas_library} ${yuv_shared_library})
# -O3 vectorizes dlib's loops: see journal/video.md.
target_compile_options(dlib_detector PRIVATE -O3 -g0)

set(component_directory ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/privacy-relay)
set_target_properties(privacy-relay-codec dlib_detector PROPERTIES
                      PREFIX "" CXX_VISIBILITY_PRESET hidden
                      RUNTIME_OUTPUT_DIRECTORY ${component_directory} LIBRARY_OUTPUT_DIRECTORY ${component_directory})
add_dependencies(privacy-relay privacy-relay-codec dlib_detector)
install(TARGETS privacy-relay-codec dlib_detector DESTINATION lib/privacy-relay COMPONENT video)
