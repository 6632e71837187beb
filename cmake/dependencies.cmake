include(${CMAKE_CURRENT_LIST_DIR}/client_dependencies.cmake)
find_package(CLI11 REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(tomlplusplus REQUIRED)
