# Commands' results depend on ICU's Unicode data and on RE2. Both are linked statically, so that one program
# gives the same results on every host.
find_library(ICU_COMMON_ARCHIVE libicuuc.a REQUIRED)
find_library(ICU_I18N_ARCHIVE libicui18n.a REQUIRED)
find_library(ICU_DATA_ARCHIVE libicudata.a REQUIRED)
add_library(icuuc INTERFACE)
target_link_libraries(icuuc INTERFACE ${ICU_I18N_ARCHIVE} ${ICU_COMMON_ARCHIVE} ${ICU_DATA_ARCHIVE} ${CMAKE_DL_LIBS})

find_library(RE2_ARCHIVE libre2.a REQUIRED)
add_library(re2 INTERFACE)
target_link_libraries(re2 INTERFACE ${RE2_ARCHIVE} Threads::Threads)

# RE2 reports no version, so a digest of the library stands for one.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${RE2_ARCHIVE})
file(SHA256 ${RE2_ARCHIVE} re2_digest)
string(SUBSTRING ${re2_digest} 0 8 QUORATE_RE2_DIGEST)
