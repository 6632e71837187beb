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
add_library(codec STATIC src/codec/decoder.cpp src/codec/encoder.cpp src/codec/frame_converter.cpp)
target_link_libraries(codec PUBLIC picture PkgConfig::libav)
add_executable(privacy-relay-codec src/codec/main.cpp)
target_link_libraries(privacy-relay-codec PRIVATE codec)
if(BUILD_TESTING)
  add_executable(video_single_process bench/video/single_process.cpp)
  target_link_libraries(video_single_process PRIVATE codec detect)
endif()

# Debian's dlibConfig.cmake and dlib-1.pc name libraries that libdlib-dev does not depend on.
find_library(dlib_library dlib REQUIRED)
find_library(openblas_library openblas REQUIRED)
find_library(yuv_shared_library yuv REQUIRED)
file(GLOB dlib_detector_sources CONFIGURE_DEPENDS src/dlib_detector/*.cpp)
set(components privacy-relay-codec)
# Further arguments are compiler options. journal/video.md has the gains of -O3 and of AVX2.
macro(add_dlib_detector name)
  add_library(${name} MODULE ${dlib_detector_sources})
  target_include_directories(${name} PRIVATE src)
  target_link_libraries(${name} PRIVATE ${dlib_library} ${openblas_library} ${yuv_shared_library})
  target_compile_options(${name} PRIVATE -O3 -g0 ${ARGN})
  list(APPEND components ${name})
endmacro()
add_dlib_detector(dlib_detector)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_dlib_detector(dlib_detector_avx2 -mavx2 -mfma)
  set_target_properties(dlib_detector_avx2 PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
endif()

set(component_directory ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/privacy-relay)
set_target_properties(${components} PROPERTIES
                      PREFIX "" CXX_VISIBILITY_PRESET hidden
                      RUNTIME_OUTPUT_DIRECTORY ${component_directory} LIBRARY_OUTPUT_DIRECTORY ${component_directory})
add_dependencies(privacy-relay ${components})
install(TARGETS ${components} DESTINATION lib/privacy-relay COMPONENT video)
install(FILES src/detect/detector_plugin.h DESTINATION include/privacy-relay/detect COMPONENT development)
