-- The padding spreads lists and counters over pages, so that commands on different keys execute in parallel.
CREATE TABLE history_elements (
  key INTEGER, position INTEGER, element BIGINT NOT NULL, padding BLOB, PRIMARY KEY (key, position)
) WITHOUT ROWID;
CREATE TABLE history_counters (key INTEGER PRIMARY KEY, total BIGINT NOT NULL, padding BLOB);
CREATE TABLE history_summaries (key INTEGER PRIMARY KEY, length INTEGER NOT NULL);
CREATE TABLE history_job_runs (element BIGINT NOT NULL);
CREATE TABLE history_blobs (id INTEGER PRIMARY KEY, logged_bytes BLOB, generated_bytes BLOB);
CREATE TABLE history_locks (key INTEGER PRIMARY KEY, value BIGINT NOT NULL);

CREATE VIEW history_lists AS
  SELECT key, (SELECT coalesce(max(position), 0) FROM history_elements WHERE key = c.key) AS length, total
  FROM history_counters AS c;

INSERT INTO history_counters
  WITH RECURSIVE keys(key) AS (SELECT 0 UNION ALL SELECT key + 1 FROM keys LIMIT {key_count})
  SELECT key, 0, zeroblob(3000) FROM keys;
INSERT INTO history_summaries SELECT key, 0 FROM history_counters;
INSERT INTO history_locks SELECT key, 0 FROM history_counters WHERE key < {lock_key_count};

CREATE PROCEDURE history_run_job(element BIGINT) AS $$
  INSERT INTO history_job_runs VALUES (:element);
  SELECT fail('planned failure') WHERE :element % {failing_job_divisor} = 0;
$$;

CREATE PROCEDURE history_summarize(key INTEGER) AS $$
  UPDATE history_summaries SET length = (SELECT length FROM history_lists WHERE key = :key) WHERE key = :key;
$$;

CREATE PROCEDURE history_append(key INTEGER, element BIGINT) AS $$
  {append}
$$;

CREATE PROCEDURE history_append_if_even(key INTEGER, element BIGINT) AS $$
  SELECT fail(key || ' ' || length || ' ' || total) FROM history_lists WHERE key = :key AND length % 2 = 1;
  {append}
$$;

CREATE PROCEDURE history_append_with_job(key INTEGER, element BIGINT) AS $$
  SELECT enqueue('history_run_job', :element);
  {append}
$$;

CREATE PROCEDURE history_append_with_unique_job(key INTEGER, element BIGINT) AS $$
  SELECT enqueue_unique('history_summarize', :key);
  {append}
$$;
