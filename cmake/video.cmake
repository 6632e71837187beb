# Pictures: the modules that nodes link, and the two components that load libav and dlib, in lib/privacy-relay.
find_library(yuv_library libyuv.a REQUIRED)
add_module(picture content/picture frame ${yuv_library})
# At -O2, GCC 12 does not vectorize compute_mean_color(), which then takes a quarter of a relay's time.
# Nor does it vectorize AlphaMap's comparisons if they may trap.
target_compile_options(picture PRIVATE -O3 -fno-trapping-math)
find_library(turbojpeg_library turbojpeg REQUIRED)
add_module(detect content/detect picture wire ${turbojpeg_library} ${CMAKE_DL_LIBS})
add_module(thumbnail content/thumbnail detect)
add_module(video media/video picture process client)
add_module(enroller enroller detect video api_client transform)
add_module(ingest media/ingest process)
add_module(gateway gateway thumbnail video ingest api_client config)
find_library(seccomp_library seccomp REQUIRED)
add_module(sandbox media/sandbox ${seccomp_library})

set(portrait_samples "")
foreach(name collins hopper tilted profile)
  set(path ${PROJECT_SOURCE_DIR}/src/content/detect/portraits/${name}.yuv)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} digits HEX)
  string(REGEX REPLACE "(..)" "0x\\1," samples ${digits})
  string(APPEND portrait_samples ${samples})
endforeach()
file(CONFIGURE OUTPUT ${generated_directory}/content/detect/portrait_samples.inc CONTENT "${portrait_samples}\n")
target_include_directories(detect PRIVATE ${generated_directory})

pkg_check_modules(libav REQUIRED IMPORTED_TARGET libavcodec libavfilter libavformat libavutil libswresample libheif)
file(GLOB codec_sources CONFIGURE_DEPENDS src/media/codec/*.cpp)
list(FILTER codec_sources EXCLUDE REGEX "/main\\.cpp$")
add_library(codec STATIC EXCLUDE_FROM_ALL ${codec_sources})
# The same variant that libavformat links, because the two share a socket.
find_library(srt_library srt-gnutls REQUIRED)
target_link_libraries(codec PUBLIC picture sandbox PkgConfig::libav ${srt_library})

find_library(dnnl_library dnnl REQUIRED)
add_library(streamed_network STATIC src/media/inference/streamed_network.cpp)
target_link_libraries(streamed_network PUBLIC ${dnnl_library})
# Further arguments are compiler options.
macro(add_row_kernels name)
  add_library(${name} OBJECT src/media/inference/row_kernels.cpp)
  target_compile_options(${name} PRIVATE -ffp-contract=fast ${ARGN})
  target_sources(streamed_network PRIVATE $<TARGET_OBJECTS:${name}>)
  list(APPEND kernel_targets ${name})
endmacro()
add_row_kernels(portable_kernels)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_row_kernels(avx2_kernels -mavx2 -mfma)
  add_row_kernels(avx512_kernels -mavx512f -mavx512bw -mavx512vl -mavx512vnni -mfma)
  set_target_properties(portable_kernels avx2_kernels PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
endif()
foreach(target streamed_network ${kernel_targets})
  target_include_directories(${target} PUBLIC src)
  target_compile_options(${target} PRIVATE $<$<CONFIG:Release>:-O3>)
  set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden)
endforeach()

# The sanitizer builds test the nodes with a fake detector, because dlib is slow to compile and to run in them.
if(CMAKE_BUILD_TYPE STREQUAL Sanitize)
  return()
endif()

add_executable(privacy-relay-codec src/media/codec/main.cpp)
target_link_libraries(privacy-relay-codec PRIVATE codec)
file(GLOB ingest_sources CONFIGURE_DEPENDS src/media/ingest/process/*.cpp)
add_executable(privacy-relay-ingest ${ingest_sources})
target_link_libraries(privacy-relay-ingest PRIVATE ingest frame net sandbox ${srt_library})
if(BUILD_TESTING)
  add_executable(video_replay bench/video/replay.cpp)
  target_link_libraries(video_replay PRIVATE codec gateway verify worker)
  add_executable(video_recognition bench/video/recognition.cpp)
  target_link_libraries(video_recognition PRIVATE codec detect)
endif()

# Debian's dlibConfig.cmake and dlib-1.pc name libraries that libdlib-dev does not depend on.
find_library(dlib_library dlib REQUIRED)
find_library(yuv_shared_library yuv REQUIRED)
find_library(onnx_library onnx_proto REQUIRED)
add_library(inference STATIC src/media/inference/color_image.cpp src/media/inference/face_recognizer.cpp
            src/media/inference/network.cpp src/media/inference/resnet_model.cpp)
target_include_directories(inference PUBLIC src)
target_link_libraries(inference PUBLIC ${dlib_library} ${yuv_shared_library} ${dnnl_library} gomp)
target_compile_options(inference PUBLIC -O3 -g0 "SHELL:-include media/inference/dlib_without_blas.h")
set_target_properties(inference PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden)

add_library(yunet STATIC src/media/detectors/onnx_graph.cpp src/media/detectors/yunet.cpp
            src/media/detectors/yunet_model.cpp)
target_compile_definitions(yunet PUBLIC ONNX_ML ONNX_NAMESPACE=onnx)
target_link_libraries(yunet PUBLIC inference streamed_network ${onnx_library} protobuf fmt::fmt OpenSSL::Crypto)
set_target_properties(yunet PROPERTIES POSITION_INDEPENDENT_CODE ON CXX_VISIBILITY_PRESET hidden)

add_library(sface_detector MODULE src/media/detectors/sface_detector.cpp src/media/detectors/sface_model.cpp)
target_link_libraries(sface_detector PRIVATE yunet)

add_library(yunet_detector MODULE src/media/detectors/yunet_detector.cpp)
target_link_libraries(yunet_detector PRIVATE yunet)

add_library(enrollment_detector MODULE src/media/detectors/enrollment_detector.cpp)
target_link_libraries(enrollment_detector PRIVATE inference)

set(components privacy-relay-codec privacy-relay-ingest sface_detector yunet_detector enrollment_detector)
# Further arguments are compiler options. journal/video.md has the gains of -O3 and of AVX2.
macro(add_dlib_detector name)
  add_library(${name} MODULE src/media/detectors/dlib_detector.cpp)
  target_link_libraries(${name} PRIVATE inference)
  target_compile_options(${name} PRIVATE ${ARGN})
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
install(FILES src/content/detect/detector_plugin.h DESTINATION include/privacy-relay/detect COMPONENT development)
