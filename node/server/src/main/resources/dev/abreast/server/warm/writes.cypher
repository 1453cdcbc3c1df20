some MATCH (u:User {id: $user})-[:OWNS]->(i:Item) WHERE i.size < $size OR u.score >= 0 RETURN i
cypher MATCH (u:User {id: $user}), (i:Item {id: $item}) SET u.score = u.score + 1, i.size = $size

some MATCH (t:Team {id: $team}) WHERE t.open AND t.zone < 2 * t.limit RETURN t
cypher MATCH (t:Team {id: $team})<-[r:FOR]-(i:Item), (b:Box {id: $box}), (next:Team {id: $other}) WHERE i.price + b.x >= b.y / 4 WITH i, r, next ORDER BY i.seen, i.id LIMIT 1 DELETE r CREATE (i)-[:FOR]->(next) SET i.seen = $now RETURN i.id AS item

none MATCH (:Item {id: $item})<-[:ABOUT]-(m:Memo) RETURN m
some MATCH (b:Box {id: $box}), (i:Item {id: $item}) WHERE i.price - b.x <= i.limit RETURN b
cypher MATCH (i:Item {id: $item})-[r:IN]->(old:Box), (b:Box {id: $box}) DELETE r CREATE (b)<-[:IN {at: $size}]-(i)<-[:ABOUT]-(:Memo {id: $now, name: i.name, state: 'open'}) SET b.x = b.x + i.price, old.x = old.x - i.price

none MATCH (n:Note {id: $item}) RETURN n
cypher MATCH (u:User {id: $user}), (b:Box {id: $box}), (t:Team {id: $team}) CREATE (t)<-[:ON]-(n:Note {id: $item})-[:BY]->(u), (n)-[:ON]->(b) SET n += $fields, t.limit = t.limit - 1 CREATE (n)-[:HAS]->(:Memo {id: $now, state: n.state, at: $now})

some MATCH (:Team {id: $team})<-[:ON]-(n:Note {state: 'open'}) RETURN n LIMIT 1
cypher MATCH (:Team {id: $team})<-[:ON]-(n:Note {state: 'open'}) WITH n ORDER BY n.name DESC LIMIT 1 MATCH (n)-[:HAS]->(m:Memo) DETACH DELETE m, n

some MATCH (:Team {id: $team})-[r:NEAR]->(:Team {id: 0}) WHERE $price < r.cost + 100 RETURN r
cypher MATCH (:Team {id: $team})-[r:NEAR]->(:Team {id: 0}) SET r.cost = $size, r.toll = $price, r.open = $flag

some MATCH (:Team {id: $team})<-[:FOR]-(i:Item)-[:IN]->(b:Box) WHERE i.size > $size AND b.name <> $name RETURN i
cypher MATCH (:Team {id: $team})<-[:AT]-(b:Box) WITH b ORDER BY b.name LIMIT 2 SET b.y = b.x * 0.5 + $price

cypher MATCH (u:User {id: $user}) MERGE (n:Note {id: $item}) ON CREATE SET n.at = timestamp() ON MATCH SET n += {size: $size, name: $name} MERGE (n)-[:BY]->(u) RETURN n

cypher MATCH (n:Note {id: $item}) DETACH DELETE n

cypher MATCH (:Team {id: $team})-[r:NEAR]->(t:Team) WHERE t.open AND r.cost * 2 > $size WITH r ORDER BY r.cost LIMIT 1 SET r.seen = $now

none MATCH (:User {id: $user})<-[:BY]-(n:Note) WITH count(n) AS notes WHERE notes > 3 RETURN notes
cypher MATCH (k:Kind {id: $size % 6}), (b:Box {id: $box})-[:AT]->(t:Team) WHERE t.open AND NOT EXISTS { (b)<-[:ABOUT]-() } CREATE (b)<-[:ABOUT]-(:Memo {name: b.name + $name, tags: $kinds}) SET k.total = coalesce(k.total, 0.5) + b.x

cypher UNWIND $kinds AS kind MATCH (k:Kind {id: kind}), (i:Item {id: $item}) OPTIONAL MATCH (i)<-[r:ABOUT]-(m:Memo) DELETE r, m SET k.total = CASE WHEN $flag THEN k.total - 2 * $size ELSE 0 END REMOVE i.state

some MATCH (i:Item {id: $item})-[:IN]->(b:Box) RETURN b
cypher MATCH (i:Item {id: $item})-[r:IN]->(b:Box) DELETE r CREATE (i)-[:IN]->(b) SET i.state = 'moved', i.seen = i.limit + $now

cypher MATCH (k:Kind {id: $size % 6})<-[:IS]-(i:Item) WITH k, i ORDER BY i.state, i.price DESC LIMIT 1 SET k.dearest = i.id
