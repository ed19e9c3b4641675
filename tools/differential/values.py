"""The types of generated expressions, and their sample values."""

import re
from dataclasses import dataclass
from typing import Iterable


@dataclass(frozen=True)
class SqlType:
    sql_name: str
    common_values: list[str]  # Small and pairwise unequal. No total operation overflows on them.
    edge_values: list[str]  # Valid, and stored in the table `edges`.
    unusual_inputs: list[str]  # Rare spellings, values that a column may not hold, and invalid input.


def _define_type(sql_name: str, *value_lists: str) -> SqlType:
    return SqlType(sql_name, *(values.split("|") for values in value_lists))


def quote_text(text: str | None) -> str:
    return "NULL" if text is None else "'" + text.replace("'", "''") + "'"


def format_array(values: Iterable[str | None]) -> str:
    return "{" + ",".join("NULL" if value is None else '"' + re.sub(r'(["\\])', r"\\\1", value) + '"'
                          for value in values) + "}"


_JSON_VALUES = (
    '{"a": 1, "b": "x"}|{"a": 10, "b": true, "c": [1, 2]}|{"a": 9, "c": {"a": null}}|[1, "a", null]|{}',
    r'{"b":2,"a":1.50,"a":3}|{"caf\u00e9": 1, "a.b": 2, "": 3}|[]|null|true|"a"|"1"|1|1.0|1e2|-0.10'
    r'| [ [1] , {"a":[]} ]|{"aa":1,"b":{"z":1,"y":2}}|"a\"\n\\\/"|{"a":"\ud83d\ude00","0":false}'
    r'|12345678901234567890.5|{"a":"12"}',
    r'|{a:1}|[1,]|{"a":1}x|01|"\u0000"|"\ud83d"|NaN|+1|.5|TRUE|1E400|/**/1|0x10')
_TIMESTAMPS = ("2024-01-31 00:00:00|2024-02-29 12:30:00|2025-01-01 03:00:00|2025-03-09 06:59:59.5|"
               "2025-11-02 05:30:00|2024-12-30 23:59:59")
_EDGE_TIMESTAMPS = ("1969-12-31 23:59:59.999999|2000-01-01 00:00:00.000001|2025-03-09 02:30:00|"
                    "2025-11-02 01:30:00|1900-02-28 12:00:00|0100-06-01 00:00:00|9000-12-31 23:59:59.5|"
                    "2038-07-19 03:14:08|2025-03-30 01:00:00|1999-12-31 23:59:59.5")
_UNUSUAL_TIMESTAMPS = (
    "2025-01-01|2025-01-01T10:30Z|2025-06-01 10:30:00-04|2025-06-01 10:30+05:45|2025-01-01 24:00:00|"
    "2025-01-01 23:59:60|2025-01-01 10:00:00.1234565|2025-02-30 00:00|infinity|epoch|2025-1-2 3:4:5|"
    "2025-06-01 12:00 America/New_York|2025-06-01 12:00 UTC|0001-01-01 00:00|9999-12-31 23:59:59.999999|"
    "2025-01-01 1:00 PM|20250101T103000|2025-01-01 10|2025-01-01 10:00+16|1900000000|")

TYPES = {
    "int": _define_type(
        "integer", "0|1|2|3|-1|7|10|-15|9", "100|170|1250|32767|-32768|255|-7|64|31",
        "2147483647|-2147483648|2147483648|9223372036854775807|-9223372036854775808|9223372036854775808|"
        "9007199254740993|4294967296|32768| 12 |+5|007|12abc|1.0|1e3|0x1F|1_000|"),
    "numeric": _define_type(
        "numeric", "0.00|0.10|1.50|-2.50|19.99|0.35|10.00|9.00|100.25",
        "0.5|2.5|-0.5|1.005|2.675|0.001|9999999.99|12.7|1.0|-0.004|1234.5678|3.000",
        "1e3|1.5e-3|.5|5.|-0.0|0.1234567890123456789|12345678901234567890.12|999999999999999.9|1e-20|1e30|"
        "NaN|Infinity|0,10| 1.5 |$1|1e|"),
    "float": _define_type(
        "float8", "0|1|0.5|-2.5|1.5|100|0.25|3",
        "0.1|0.30000000000000004|1e15|1e-5|123456789.125|3.5|1e100|-1e-7",
        "1e308|5e-324|-0|Infinity|-Infinity|NaN|inf|1e400|1e-400|9007199254740993|"
        "9.223372036854775807e18| 1 |1x|"),
    "text": _define_type(
        "text", "a|B|abc|Abc|ab|é|10|9|a b|",
        r"É| a |a%|a_c|a\b|it's|😀x|ß|İ|ǆ|ΟΔΟΣ|a,b,,c|true|1.50|-7|null|aaa|" + 'a"b|a\nb|\ta',
        "2025-01-31|12:30|Hello, wORLD foo_bar|{\"a\": 1}|12abc| 12 |1e2|t|2025-01-31 10:00+02|abcdefgh   "),
    "bool": _define_type("boolean", "true|false", "true|false", "t|f|yes|no|on|off|1|0| TRUE |tr|o|2|"),
    "date": _define_type(
        "date", "2024-01-31|2024-02-29|2025-01-01|2025-03-09|2024-12-30|2025-11-02",
        "1970-01-01|1999-12-31|2000-01-01|1900-03-01|0100-01-01|9000-12-31|2021-01-03|1582-10-10",
        "2025-1-2|20250102|2025-02-29|2025-01-01 23:30|2025-01-01T23:30-08|0001-01-01|9999-12-31|0000-01-01|"
        "01/02/2025|Jan 2, 2025|infinity|10000-01-01|25-01-02|2025-01|"),
    "time": _define_type(
        "time", "00:00:00|09:30:00|12:00:00.5|23:59:59",
        "24:00:00|23:59:59.999999|00:00:00.000001|01:02:03.45",
        "9:30|0930|093015.5|09:30-04|25:00|12:60|1:00 PM|23:59:60|10:00:00.9999995|2025-01-01 10:30|10|"),
    "timestamp": _define_type("timestamp", _TIMESTAMPS, _EDGE_TIMESTAMPS, _UNUSUAL_TIMESTAMPS),
    "timestamptz": _define_type("timestamptz", _TIMESTAMPS, _EDGE_TIMESTAMPS, _UNUSUAL_TIMESTAMPS),
    "interval": _define_type(
        "interval", "1 day|1 month|90 minutes|-2 days|1 year|25 hours",
        "1.5 days|1 month -1 day|0.5 seconds|1 week|1.5 months|24 hours|1 year 2 months 3 days 04:05:06",
        "1|P1DT2H|1 day ago|10:30|1 mon|1d|-1 day +2 hours|1-2|100000 years|1 fortnight|1 day 1 day|"),
    "uuid": _define_type(
        "uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|00000000-0000-0000-0000-000000000001",
        "ffffffff-ffff-ffff-ffff-ffffffffffff|12345678-1234-1234-1234-123456789012",
        "A0EEBC999C0B4EF8BB6D6BB9BD380A11|{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}|a0eebc99|"
        "a-0eebc999c0b4ef8bb6d6bb9bd380a11|"),
    "bytea": _define_type("bytea", r"\x61|\x00ff|\x616263|\x", r"\xc3a9|\x00|\x5c27|\x3132|\x2061",
                          r"abc|a\000b|\\|\xF|\xZZ|\x 61|é|\9"),
    "json": _define_type("json", *_JSON_VALUES),
    "jsonb": _define_type("jsonb", *_JSON_VALUES),
}

NUMBER_TYPES = ("int", "numeric", "float")
DATE_TYPES = ("date", "timestamp", "timestamptz")
# Repetitions are weights.
SORTABLE_TYPES = ("int", "numeric", "text") * 3 + DATE_TYPES + (
    "float", "bool", "time", "uuid", "bytea", "jsonb")
TIME_ZONES = ("America/New_York", "Europe/Berlin", "Asia/Kathmandu", "Australia/Lord_Howe", "America/Havana")


def _quote_all(values: str) -> list[str]:
    return [quote_text(value) for value in values.split(";")]


_DATE_FIELDS = ("year;month;day;hour;minute;second;dow;doy;epoch;quarter;week;isodow;isoyear;decade;century;"
                "millennium;milliseconds;microseconds;timezone;timezone_hour;julian")

# Template slots that hold one of a list of SQL fragments, not an expression.
FRAGMENTS = {
    "comparator": "= = <> != < <= > >=".split(),
    "small": "0 1 2 3 5 (-1) (-2) 20 NULL".split(),
    "positive": "1 2 3 7".split(),
    "pattern": _quote_all(r"a%;A%;%b%;_;%;;a_c;a\_c;%\%;é;É%;_b_;%c;a\\b;[a]%;a*;?;1%;%_%_;\a%;ß;i"),
    "regex": _quote_all(r"^a;c$;a|b;[A-Z];\d+;^.$;(a)(b);a*;;\s;\w+;é;[[:alpha:]];a.b;"
                        r"\bx;\ya;(;a{2};^b;(a)\1;a|ab"),
    "field": _DATE_FIELDS.split(";"),
    "quoted_field": _quote_all(_DATE_FIELDS + ";YEAR;days;x"),
    "unit": _quote_all("year;quarter;month;week;day;hour;minute;second"),
    "zone": _quote_all(";".join(TIME_ZONES) + ";UTC;utc;EST;CET;+02;UTC+3;-03:30;Etc/GMT-2;Nowhere"),
    "key": _quote_all("a;a;b;c;café;a.b;;0;$.a;$;A") + ["0", "1", "-1", "5"],
    "path": _quote_all("{a};{c,0};{c,a};{};{1};{c,-1};{b,z};{1,a}"),
    "date_format": _quote_all(
        "YYYY-MM-DD;YYYY-MM;HH24:MI:SS;Mon DD, YYYY;IYYY-IW;FMMonth;Day;Q;HH12 AM;MS US"),
    "number_format": _quote_all(
        "999;FM999.99;9,999.00;000.0S;FM0.099;99.9PR;MI9999;S.99;9.9EEEE;999th;RN;FM90.;9V9"),
    "text_format": _quote_all("%s;%s-%s;%I;%L;%%%s;%2$s;%5s|;%-5s|;%s%s%s"),
}
