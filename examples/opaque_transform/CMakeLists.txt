# Two versions with different output, to demonstrate a rolling upgrade: lib/privacy-relay/libopaque_v{1,2}.so.
foreach(revision 1 2)
  add_library(opaque_v${revision} MODULE opaque_transform.c)
  target_include_directories(opaque_v${revision} PRIVATE ${PROJECT_SOURCE_DIR}/src/content/transform)
  target_compile_definitions(opaque_v${revision} PRIVATE REVISION=${revision})
  set_target_properties(opaque_v${revision} PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                       ${CMAKE_BINARY_DIR}/lib/privacy-relay)
  install(TARGETS opaque_v${revision} LIBRARY DESTINATION lib/privacy-relay COMPONENT runtime)
  add_dependencies(privacy-relay opaque_v${revision})
endforeach()
install(FILES ${PROJECT_SOURCE_DIR}/src/content/transform/plugin.h DESTINATION include/privacy-relay
        COMPONENT development)
