CREATE TABLE depot (id int PRIMARY KEY, region int NOT NULL, cap int NOT NULL, used int NOT NULL,
                    overcap bool NOT NULL, ts float8 NOT NULL);
CREATE TABLE truck (id int PRIMARY KEY, dispatcher int NOT NULL, n int NOT NULL)
  WITH (fillfactor = 70);
CREATE TABLE load (id int PRIMARY KEY, dispatcher int NOT NULL, truck int NOT NULL,
                   depot int NOT NULL, eta int NOT NULL, due int NOT NULL, late bool NOT NULL,
                   ts float8 NOT NULL)
  WITH (fillfactor = 70);
CREATE TABLE route (id int PRIMARY KEY, src int NOT NULL, dst int NOT NULL, minutes int NOT NULL)
  WITH (fillfactor = 70);

-- Zero copies these to its replica. It sorts by primary key, so each ends in id.
CREATE INDEX ON depot (region, overcap, id);
CREATE INDEX ON truck (dispatcher, id);
CREATE INDEX ON load (dispatcher, late, id);
CREATE INDEX ON load (truck, id);
CREATE INDEX ON load (depot, id);
CREATE INDEX ON route (src, id);
CREATE INDEX ON route (dst, src, id);

-- Three rows in one transaction. The trucks are locked in order, so two of these can't deadlock.
CREATE FUNCTION reassign(moved int, target int, manager int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE source int;
BEGIN
  SELECT truck INTO source FROM load WHERE id = moved FOR UPDATE;
  IF source = target THEN RETURN; END IF;
  UPDATE truck SET n = n + CASE id WHEN target THEN 1 ELSE -1 END WHERE id = least(source, target);
  UPDATE truck SET n = n + CASE id WHEN target THEN 1 ELSE -1 END WHERE id = greatest(source, target);
  UPDATE load SET truck = target, dispatcher = manager WHERE id = moved;
END $$;
