// Statements whose meaning, price or refusal has changed between feature levels, or nearly did.
// One to a line. Each is logged as a change, and also as a guard if it only reads.
CREATE (t:Truck {id: 1, driver: 'Ada', relief: 'Bo', km: 0})-[:ROUTE {out: 30, back: 45}]->(:Depot {id: 1}), (:Shift {id: 1, start: 8, end: 12})-[:ON {id: 1}]->(t), (:Shift {id: 2, start: 10, end: 14})-[:ON {id: 2}]->(t), (:Shift {id: 3, start: 15, end: 16})-[:ON {id: 3}]->(t), (:Load {id: 5, status: 'open'}), (:Load {id: 6, status: 'open'})
MATCH (t:Truck {id: 1}) SET t.driver = t.relief, t.relief = t.driver RETURN t
MATCH (:Truck)-[r:ROUTE]->() SET r.out = r.back, r.back = r.out RETURN r
MATCH (l:Load {id: 5}) SET l.status = 'done', l.before = l.status RETURN l
MERGE (l:Load {id: 6}) ON MATCH SET l.status = 'done', l.before = l.status RETURN l
MATCH (l:Load) SET l.a = 1, l.b = 2, l:Seen, l.c = l.a, l += {d: l.c}, l['e'] = l.d RETURN l
MATCH (a:Shift)-[x:ON]->(:Truck {id: 1})<-[y:ON]-(b:Shift) WHERE a < b RETURN a, b
MATCH (a:Shift)-[x:ON]->(:Truck {id: 1})<-[y:ON]-(b:Shift) WHERE x < y RETURN count(*)
MATCH p = (a:Shift)-[x:ON]->(t) RETURN a >= a, [a] < [t], {a: 1} >= {a: 1}, {a: 1} < {a: 2}, p <= p, a < x
CREATE (:Truck:Cooled {id: 7, stops: ['t1', 't2']}), (:Van:Cooled {id: 7, stops: ['v1', 'v2']})
MATCH (v:Cooled {id: 7}) UNWIND v.stops AS stop RETURN stop
MATCH (v:Cooled {id: 7}) UNWIND v.stops AS stop RETURN stop LIMIT 2
MATCH (v:Cooled {id: 7}) CALL (v) { UNWIND v.stops AS stop RETURN stop ORDER BY stop DESC } RETURN collect(stop)
CREATE (a:Depot {id: 'a'}), (b:Depot {id: 'b'}), (z:Depot {id: 'z'}), (a)-[:ROAD {open: false, km: 1}]->(z), (a)-[:ROAD {open: true, km: 2}]->(b), (b)-[:ROAD {open: true, km: 2}]->(z)
MATCH p = ANY SHORTEST (:Depot {id: 'a'})-[r:ROAD]->+(z:Depot {id: 'z'} WHERE all(e IN r WHERE e.open)) RETURN [d IN nodes(p) | d.id]
MATCH p = ALL SHORTEST (:Depot {id: 'a'})-[r:ROAD]->+(z:Depot {id: 'z'} WHERE size(r) > 1) RETURN [d IN nodes(p) | d.id]
MATCH p = ANY SHORTEST (:Depot {id: 'a'})-[r:ROAD]->{1,3}(z:Depot {id: 'z'} WHERE all(e IN r WHERE e.open)) RETURN [d IN nodes(p) | d.id]
MATCH p = ANY CHEAPEST (:Depot {id: 'a'})-[r:ROAD COST r.km]->+(z:Depot {id: 'z'} WHERE all(e IN r WHERE e.open)) RETURN [d IN nodes(p) | d.id]
MATCH p = shortestPath((:Depot {id: 'a'})-[r:ROAD*..4]->(:Depot {id: 'z'})) WHERE all(e IN r WHERE e.open) RETURN length(p)
MATCH p = (:Depot {id: 'a'})-[:ROAD*1..11]->(:Depot {id: 'z'}) RETURN min(length(p))
CREATE (a:Customer {id: 'ada'}), (b:Customer {id: 'bo'}), (a)-[:PLACED]->(:Order {id: 1}), (a)-[:PLACED]->(:Order {id: 2}), (b)-[:PLACED]->(:Order {id: 3}), (a)-[:WROTE]->(:Note {id: 'of ada'}), (b)-[:WROTE]->(:Note {id: 'of bo'}), (b)-[:OWES]->(:Bill {id: 1})
MATCH (c:Customer {id: 'ada'})-[:PLACED]->(o) RETURN c.id AS id, [count(o), [(c)-[:WROTE]->(m) | m.id]] AS value
MATCH (c:Customer)-[:PLACED]->(o) RETURN c.id AS id, count(o) + COUNT { (c)-[:WROTE]->() } AS value
MATCH (c:Customer)-[:PLACED]->(o) RETURN c.id AS id, CASE WHEN EXISTS { (c)-[:OWES]->() } THEN 0 ELSE count(o) END AS value
MATCH (l:Load {id: 5}) SET l.due = $times[0], l.late = $times[1]
MATCH (l:Load {id: 5}) UNWIND [l.due, l.late] + $times AS d RETURN datetime({datetime: d, timezone: 'Asia/Tokyo'}), datetime.truncate('minute', d), d + duration('P1D'), d - duration('P1M'), d.hour, date(d), duration.between(d, d + duration('PT30H')), duration.inDays(d, l.due), toString(d)
RETURN datetime.truncate('day', datetime('2027-10-31T18:00[Atlantic/Azores]')), datetime.truncate('month', datetime('2026-11-20T12:00[America/Havana]')), datetime.truncate('hour', datetime('2027-10-31T00:30-01:00[Atlantic/Azores]'))
RETURN datetime('1818-07-21T21:40[Europe/Stockholm]'), datetime('2027-01-15T09:00[America/Vancouver]')
RETURN datetime('2027-01-15T09:00-08:00[America/Vancouver]')
RETURN toString(datetime('2027-01-01T10:00Z')), toString(localtime('10:00')), toString(point({x: 1, y: 2})), toString(-0.0)
UNWIND [duration('P1D'), duration('PT47H')] AS d RETURN avg(d), sum(d)
RETURN date('2027-01-01')[reduce(s = 'name', i IN range(1, 6) | s + s)]
MATCH (s:Shift {id: 1})-[old:ON]->(t) DELETE old CREATE (s)-[r:ON]->(t) RETURN r
MATCH (s:Shift {id: 2})-[old:ON]->(t) DELETE old MERGE (s)-[r:ON]->(t) RETURN r, old
MATCH (t:Truck {id: 1})-[r:ROUTE]->() SET r = t RETURN r
MATCH (t:Truck {id: 1})-[r:ROUTE]->() SET r += t RETURN r
MATCH (t:Truck {id: 1}) CREATE (a:Archive) SET a = t RETURN a
MATCH (t:Truck {id: 1}), (d:Depot {id: 1}) SET d = t RETURN d
MATCH (t:Truck {id: 1}), (d:Depot {id: 'b'}) SET d += t RETURN d
MATCH (n:Nothing) RETURN stDev(n.km), stDevP(n.km), avg(n.km), sum(n.km)
UNWIND [1] AS x RETURN stDev(x), stDevP(x)
UNWIND [1, 2, 4.5] AS x RETURN stDev(x), stDevP(x), percentileCont(x, 0.3), percentileDisc(x, 0.3)
MATCH (c:Customer {id: 'bo'})-[r]-() DELETE c DELETE r
MATCH (t:Truck {id: 1}) MERGE p = (t)-[:AT]->(x:Yard {id: 1}) ON CREATE SET x.n = length(p)
UNWIND [1, 5, 9] AS x RETURN abs(x - 6) AS x ORDER BY abs(x - 6)
MATCH (t:Truck) WHERE 1 / t.km > 0 AND t.driver = 'nobody' RETURN t
MATCH (t:Truck) WHERE t.driver = 'nobody' AND 1 / t.km > 0 RETURN t
MATCH (t:Truck)<-[:ON]-(s) WHERE s.start / t.km > 0 AND s.end > 99 AND t.driver <> '' RETURN t
UNWIND range(100, 199) AS i CREATE (:Truck {id: i, tags: ['cold'], fee: 0, km: i})
MATCH (t:Truck {tags: ['cold', null]}) RETURN t
MATCH (t:Truck {tags: [['cold']]}) RETURN t
MATCH (t:Truck {tags: [{a: 1}]}) RETURN t
MATCH (t:Truck) WHERE t.tags IN [['cold', null], [1, 'cold'], []] RETURN count(*)
UNWIND range(1, 50) AS i MATCH (t:Truck {fee: {fee: i}}) SET t.paid = true
UNWIND [{a: null}, {a: [null]}, {}] AS m MATCH (t:Truck {fee: m}) RETURN t
MATCH p = (s:Shift)-[r]->() UNWIND [s, r, p, [s]] AS x MATCH (t:Truck {fee: x}) RETURN t
MATCH (t:Truck) WHERE t.km > 150 AND t.fee = 0 AND t.id IN [151, 152] RETURN t.id
MATCH (t:Truck {id: 1}) SET t += $blank RETURN t
MATCH (t:Truck {id: 1}) SET t[''] = 2 RETURN t
MATCH (t:Truck {id: 1}) SET t:`` CREATE (t)-[r:``]->(e:`` {id: 1, ``: 1}) RETURN t, r, e
MATCH (e:``) SET e.seen = true RETURN e
MATCH (t:Truck {id: 1}) REMOVE t.``, t:`` RETURN t
MATCH (e:`` {id: 1}) DETACH DELETE e
UNWIND range(1, 2) AS i WITH i WHERE reduce(s = 'xxxxx', j IN range(1, 7) | s + s) =~ '.*.{500}' RETURN count(i)
UNWIND range(1, 20) AS i RETURN count(any(n IN range(1, 30) WHERE 'fine' =~ '(?i)[a-z]{0,9}|' + n))
RETURN 'a' =~ '(a{100}){100}'
RETURN 'a' =~ '('
UNWIND range(1, 3000) AS a UNWIND range(1, 3000) AS b RETURN count(*)
MERGE p = (t:Tug {id: 1})-[:TOWS]->(:Tug {id: 2}) ON CREATE SET t.n = length(p) ON MATCH SET t.n = size(nodes(p)) RETURN t.n
MATCH (t:Tug)-[r]->(o) DELETE t DELETE o
MATCH (t:Tug)-[r]->(o) DELETE t DELETE r RETURN count(*)
MATCH (t:Tug) SET t.note = reduce(s = 'x', i IN range(1, 16) | s + s) WITH t WHERE t.note IS NOT NULL RETURN count(*)
MATCH p = (:Tug {id: 1})-->(b) WHERE EXISTS { MATCH (d:Tug) WITH p, count(d) AS n WHERE n > length(p) } RETURN b.id
MATCH p = (:Tug {id: 1})-->(b) WHERE EXISTS { CALL { WITH * WITH DISTINCT * RETURN length(p) AS n } WITH n WHERE n = 1 } RETURN b.id
