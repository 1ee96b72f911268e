-- This runs at each site, so that each node has claimed blocks of the sequences when it is killed.
INSERT INTO trips (card, fare) VALUES (6, 60), (7, 70);
