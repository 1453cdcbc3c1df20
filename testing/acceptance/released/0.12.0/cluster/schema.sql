CREATE TYPE mood AS ENUM ('calm', 'busy');
CREATE TABLE depots (id int PRIMARY KEY, mood mood);
CREATE TABLE trips (id int PRIMARY KEY, depot_id int REFERENCES depots) PARTITION BY RANGE (id);
CREATE TABLE early PARTITION OF trips DEFAULT;
INSERT INTO depots VALUES (1, 'calm');
