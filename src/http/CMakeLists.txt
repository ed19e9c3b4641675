set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED COMPONENTS json GLOBAL)
add_module(http DEPENDS quorate_base Boost::json)
add_subdirectory(page)
