-- Changes that read, add to and retract from the state of every view. They are sent many times, as $round counts up from 1.
-- Every golden store gets them, so they may use only the tables and columns that the oldest has.

INSERT INTO moves SELECT (n + $round) * 5 % 14, n % 9, (n + $round) * 41 % 103, 'cargo ' || n % 4,
        TIMESTAMPTZ '2026-01-01 05:00Z' + $round * INTERVAL '2 hours' + n * INTERVAL '7 minutes'
    FROM generate_series(1, 15) n;
INSERT INTO calls SELECT n + 5 * $round, n * 3 % 14, (n + $round) % 9, (n + $round) * 2713 % 10000 / 100.0, n * INTERVAL '40 minutes'
    FROM generate_series(22, 30) n;
INSERT INTO ships VALUES (12 - $round, 'flag ' || $round % 2, 90.5 + $round, DATE '1999-01-01', true);
INSERT INTO regions VALUES ($round % 3, 'renamed ' || $round);
INSERT INTO ports VALUES (8 - $round, $round % 3, 'moved ' || $round, 20 - 2 * $round, ARRAY['new'], '{"cranes": null}');
INSERT INTO scans SELECT 1, n * n % (397 + $round) FROM generate_series(1, 5000) n;
INSERT INTO alerts VALUES (1, $round * $round);

INSERT INTO moves VALUES (1, 1, $round, 'too late', TIMESTAMPTZ '2025-01-01Z');

DELETE FROM calls WHERE id % 7 = $round;

DELETE FROM ships WHERE id = $round;

DELETE FROM ports WHERE id = $round - 1;
