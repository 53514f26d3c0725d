# Writes OUTPUT, a header that names the commit of the tree in SOURCE. It is left alone if it does.
set(commit "$Format:%h$")  # git fills this in when it makes an archive
if(commit MATCHES "Format")
  execute_process(COMMAND git describe --always --abbrev=7 --dirty=.dirty --exclude=*
                  WORKING_DIRECTORY ${SOURCE} OUTPUT_VARIABLE commit
                  OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
endif()
if(NOT commit)
  set(commit unknown)
endif()
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT "#define ATSFS_COMMIT \"${commit}\"\n")
