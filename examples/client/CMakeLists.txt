# A project that uses the installed client library.
cmake_minimum_required(VERSION 3.25)
project(client-example LANGUAGES C CXX)

find_package(privacy-relay 0.2 REQUIRED)
add_executable(watch_stream watch_stream.cpp)
target_link_libraries(watch_stream PRIVATE privacy-relay::client)
add_library(face_module SHARED face_module.cpp)
target_link_libraries(face_module PRIVATE privacy-relay::face_client)
