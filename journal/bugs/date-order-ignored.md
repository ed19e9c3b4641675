# A day-first `DateStyle` was ignored

Release 0.3.0 accepted `DateStyle = 'ISO, DMY'`, since it read only ISO dates. When PostgreSQL's other input forms were added, `01/02/2026` became 2 January in such a session too. A reader of the manual found it.

| option | consequence |
| --- | --- |
| Refuse DMY and YMD in `SET`. | It breaks programs that follow the manual of 0.3.0. |
| Refuse ambiguous dates in all sessions. | It refuses what PostgreSQL reads by default. |
| Read them in the session's order. | A conversion of text to a date could then differ between the sessions that maintain one stored expression. |
| **Refuse them under DMY and YMD.** | Those sessions get an error, as in 0.3.0. |

The order travels with the session's time zone, which already reaches every conversion, log entry and plan key.

- Test: `test_date_that_depends_on_another_field_order_is_refused`.
