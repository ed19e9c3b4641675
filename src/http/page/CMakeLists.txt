# Joins the page's files into the definition of kStatusPage. Each script uses only those before it.
set(scripts elements.js metrics.js chart.js topology.js main.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.html page.css ${scripts})
foreach(script ${scripts})
  file(READ ${script} text)
  string(APPEND page_js "${text}")
endforeach()
file(READ page.css page_css)
file(READ page.html template)
string(CONFIGURE "${template}" page @ONLY)
file(CONFIGURE OUTPUT page.cc @ONLY CONTENT [[
#include "http/page.h"

const std::string_view quorate::http::kStatusPage = R"page(@page@)page";
]])
target_sources(quorate_http PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page.cc)
