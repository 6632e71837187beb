# Runs in every build. It writes OUTPUT_PATH only if the commit has changed, so that nothing else is rebuilt.
# `git archive` replaces the placeholder; see .gitattributes.
set(commit "$Format:%h$")
if(commit MATCHES Format)
  execute_process(COMMAND git describe --always --dirty=-modified --exclude=* OUTPUT_VARIABLE commit
                  OUTPUT_STRIP_TRAILING_WHITESPACE RESULT_VARIABLE exit_code ERROR_QUIET)
  if(NOT exit_code EQUAL 0)
    set(commit unknown)
  endif()
endif()
file(CONFIGURE OUTPUT ${OUTPUT_PATH} CONTENT "#include \"app/cli/version.h\"
const char* privacy_relay::get_version_text() { return \"${VERSION} (commit ${commit})\"; }
")
