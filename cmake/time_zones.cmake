# Embeds the IANA time zone database, so that results depend on the program alone, and an update of a host's
# tzdata package cannot make its node disagree with the others.
set(QUORATE_ZONEINFO_DIRECTORY /usr/share/zoneinfo CACHE PATH "Holds tzdata.zi and the compiled time zones")

# Writes the definitions that src/dialect/types/time_zone.cc includes to `output_file`.
function(embed_time_zones output_file)
  set(source_file ${QUORATE_ZONEINFO_DIRECTORY}/tzdata.zi)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source_file})
  file(STRINGS ${source_file} version REGEX "^# version " LIMIT_COUNT 1)
  string(REPLACE "# version " "" version "${version}")
  # A zone is "Z name ...", and a link "L target name".
  file(STRINGS ${source_file} names REGEX "^[ZL] ")
  list(TRANSFORM names REPLACE "^(Z|L [^ ]+) ([^ ]+).*" "\\2")
  list(SORT names)
  set(entries "")
  foreach(name IN LISTS names)
    file(READ ${QUORATE_ZONEINFO_DIRECTORY}/${name} content HEX)
    string(APPEND entries "{\"${name}\", \"${content}\"},\n")
  endforeach()
  file(GENERATE OUTPUT ${output_file} CONTENT "constexpr std::string_view kDataVersion = \"${version}\";
constexpr auto kRegions = std::to_array<Region>({\n${entries}});\n")
endfunction()
