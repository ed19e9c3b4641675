// Included ahead of SQLite's source, so that its SQL functions call those of portable_math.h.
#pragma once

#pragma redefine_extname exp quorate_exp
#pragma redefine_extname log quorate_log
#pragma redefine_extname log2 quorate_log2
#pragma redefine_extname log10 quorate_log10
#pragma redefine_extname pow quorate_pow
#pragma redefine_extname sin quorate_sin
#pragma redefine_extname cos quorate_cos
#pragma redefine_extname tan quorate_tan
#pragma redefine_extname asin quorate_asin
#pragma redefine_extname acos quorate_acos
#pragma redefine_extname atan quorate_atan
#pragma redefine_extname atan2 quorate_atan2
#pragma redefine_extname sinh quorate_sinh
#pragma redefine_extname cosh quorate_cosh
#pragma redefine_extname tanh quorate_tanh
#pragma redefine_extname asinh quorate_asinh
#pragma redefine_extname acosh quorate_acosh
#pragma redefine_extname atanh quorate_atanh
