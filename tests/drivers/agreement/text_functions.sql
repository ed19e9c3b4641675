-- expect: answer
SELECT lpad(s, 7, 'éx'), rpad(s, 3), lpad(s, -1), repeat(s, id), reverse(s), initcap(s || ' ÉCOLE d''or 1st'), translate(s, 'léo', 'Lx'), ascii(s), chr(id + 232), octet_length(s), bit_length(s) FROM t ORDER BY id;
SELECT split_part('a,b,,c', ',', id), split_part('a::b', '::', -id), split_part(s, '', id), starts_with(s, 'He'), s ^@ 'w', num_nonnulls(s, i, 1), num_nulls(s, NULL) FROM t ORDER BY id;
SELECT position('l' IN s), substring(s FROM 2 FOR 2), substring(s FOR 2), substring(s FROM 'l+(.)'), overlay(s PLACING 'é' FROM 2 FOR 2), overlay(s PLACING 'xy' FROM 1) FROM t ORDER BY id;
SELECT trim(BOTH 'xy' FROM 'xyaxy'), trim(LEADING FROM ' a '), trim(TRAILING 'a' FROM 'aba'), trim(FROM ' a '), btrim(' a '), octet_length('a'::char(3));
SELECT string_to_array('a,,b', ','), string_to_array('aé', NULL), string_to_array('', ','), string_to_array('a,-', ',', '-'), string_to_table('x y', ' ');
SELECT md5(s), sha256(y), encode(y, 'hex'), encode(y, 'escape'), encode(repeat(s, 30)::bytea, 'base64'), decode('AP8=', 'base64'), convert_from(convert_to(s, 'UTF8'), 'utf8'), to_hex(i), to_hex(-id) FROM t ORDER BY id;
SELECT hashtext(repeat('aé', n)), hashtext(repeat('x', n)), hashtextextended(repeat('x', n), n - 3) FROM generate_series(0, 26) n;
SELECT get_byte('\x00ff', 1), set_bit('\x00ff'::bytea, 3, 1), btrim('\x000100'::bytea, '\x00'), position('\xff'::bytea IN '\x00ff'::bytea), quote_literal(E'a''\\'), quote_literal(1.50), quote_nullable(NULL::text);
SELECT regexp_replace(merchant, '[aeiou]', '<\&>'), regexp_replace(merchant, '(\w)(\w)', '\2\1\\', 'g'), regexp_replace(merchant, 'a', '', 'gi'), regexp_replace(merchant, 'x*', '-', 'g'), regexp_replace(merchant, '<.*?>|\d+', '#') FROM expenses ORDER BY id;
SELECT regexp_match('ab12', '([a-z]+)(x)?(\d)'), regexp_match('abc', 'a|ab|abc'), regexp_match('<a><b>', '<(.*?)>'), regexp_match('Jun 5', '(Jan|Jun) (\d+)'), regexp_split_to_array('a  b', '\s*');
SELECT regexp_matches(E'a1\nb2', '^(.)(\d)$', 'gn'), regexp_split_to_table('a,b;c', '[,;]');
SELECT regexp_count('abab', 'a', 2), regexp_instr('éabab', 'a(b)', 1, 2, 1, '', 1), regexp_substr('abab', 'A.', 1, 2, 'i'), regexp_like('a b', 'a\ b # c', 'x'), regexp_replace('aaa', 'a', 'b', 2, 0);
SELECT s SIMILAR TO '(H|w)%o_*', s NOT SIMILAR TO '[a-z]+', 'a.%' SIMILAR TO 'a.#%' ESCAPE '#' FROM t ORDER BY id;
SELECT 2 ^ 3, -2 ^ 2, 2 * n ^ 2, @ n, |/ 16, ||/ 8, id # 5, div(n, 0.7), gcd(i, 10), lcm(id, 6), gcd(n, 0.15), scale(n), min_scale(n), trim_scale(n), factorial(id) FROM t ORDER BY id;
SELECT width_bucket(amount, 0, 100, 4), width_bucket(miles, 100, 0, 3), width_bucket(cents, ARRAY[10, 1250]::bigint[]) FROM expenses ORDER BY id;

-- expect: error
SELECT repeat('ab', 1000000000);
SELECT chr(0);
SELECT get_byte('', 0);
SELECT lcm(2147483647, 2147483646);

-- expect: answer or refusal
SELECT regexp_match('January 5', '(Jan|January)(.*)');
SELECT regexp_match('abc123', '(.*?)(\d+)');
SELECT format('%I.%I %8I|%1$-3I|', 'a', 'B"c', 'select');
SELECT format('%I', NULL);
