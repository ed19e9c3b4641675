// The irrational functions of NUMERIC, with PostgreSQL's scales. Each is rounded correctly to that scale,
// and throws SqlException outside its domain.
#pragma once

#include "dialect/types/decimal.h"

namespace quorate::sql {

Decimal compute_square_root(const Decimal& number);
Decimal compute_exponential(const Decimal& exponent);
Decimal compute_natural_logarithm(const Decimal& number);
Decimal compute_logarithm(const Decimal& base, const Decimal& number);
Decimal compute_power(const Decimal& base, const Decimal& exponent);

// The domains, which the functions on doubles share. A sign is any number of that sign.
void check_square_root_domain(double sign);
void check_logarithm_domain(double sign);
void check_power_domain(double base_sign, double exponent_sign, bool is_exponent_integral);

}  // namespace quorate::sql
