find_package(Boost 1.81 REQUIRED COMPONENTS json)
add_module(dialect DEPENDS quorate_base absl::time Boost::json icuuc re2)
