// The Cypher that Abreast accepts.
//
// No decision looks more than a few tokens ahead. Where Cypher needs more, to tell (a)--(b) from a
// subtraction or [x IN xs | f] from a list, the Tokens class has already given the brackets and
// the bar their own token types. What is left out is named by the Refusals class, from the token
// at which parsing stops.
grammar Cypher;

options { caseInsensitive = true; }

tokens { LINKED_OPEN, LINKED_CLOSE, COMPREHENSION_OPEN, MAPS_TO, DATA_OPEN, FOREACH, VALIDATE }

query : statement ';'? EOF ;
policy : expression EOF ;
statement : branch (union branch)* ;
union : UNION (ALL | DISTINCT)? ;
// The Syntax class refuses a write where only reads may stand.
branch : action+ result? | result ;
result : RETURN projection ;

clause : match | unwind | with | call | validate ;

match : OPTIONAL? MATCH pattern where? ;
unwind : UNWIND expression AS name ;
with : WITH projection where? ;
call : OPTIONAL? CALL importList? '{' statement '}' ;
validate : CALL VALIDATE '(' expression ',' expression ',' expression ')' ;

importList : '(' (STAR | variable (',' variable)*)? ')' ;
where : WHERE expression ;

projection
    : DISTINCT? (STAR | item) (',' item)*
      (ORDER BY sortItem (',' sortItem)*)?
      (SKIP_ROWS skip=expression)?
      (LIMIT limit=expression)?
    ;
item : expression (AS name)? ;
sortItem : expression (ASC | DESC)? ;

// Writes

writingQuery : (action+ result? | result) ';'? EOF ;

action : clause | create | merge | set | remove | delete | forEach ;

create : CREATE pattern ;

merge : MERGE path mergeAction* ;

mergeAction : ON (CREATE | MATCH) set ;

set : SET assignment (',' assignment)* ;

assignment : signed (PLUS? EQ expression)? ;

remove : REMOVE signed (',' signed)* ;

delete : DETACH? DELETE expression (',' expression)* ;

forEach : FOREACH '(' variable IN expression MAPS_TO action+ ')' ;

// Patterns

pattern : path (',' path)* ;
path
    : (variable EQ)?
      ( choice? node (relationship node)*
      | function=(SHORTEST_PATH | ALL_SHORTEST_PATHS) '(' node (relationship node)* ')'
      )
    ;
choice
    : ((ANY | ALL) (SHORTEST | CHEAPEST) | (SHORTEST | CHEAPEST) count=(INTEGER | PARAMETER))
      IDENTIFIER?
    ;
node : '(' filler ')' | LINKED_OPEN filler LINKED_CLOSE ;
filler : variable? labels? (map | PARAMETER)? where? ;
relationship : LT? MINUS ('[' detail ']')? MINUS GT? repeat? | group repeat ;
group : '(' node (relationship node)+ where? cost? ')' ;
detail : variable? labels? length? (map | PARAMETER)? where? cost? ;
cost : COST expression ;
length : STAR min=INTEGER? (DOTS max=INTEGER?)? ;
repeat : STAR | PLUS | '{' min=INTEGER? (COMMA max=INTEGER?)? '}' ;
patternPredicate : (LINKED_OPEN filler LINKED_CLOSE relationship)+ '(' filler ')' ;

labels : (COLON anyLabel)+ ;
anyLabel : everyLabel (BAR COLON? everyLabel)* ;
everyLabel : label ('&' label)* ;
label : BANG? (name | '(' anyLabel ')') ;

// Expressions, from the loosest binding to the tightest

expression : xor (OR xor)* ;
xor : and (XOR and)* ;
and : not (AND not)* ;
not : NOT* comparison ;
comparison : predicate (operators+=(EQ | NE | LT | LE | GT | GE) predicate)* ;
predicate : sum test* ;
test : (operator=(STARTS | ENDS) WITH | operator=(CONTAINS | MATCHES | IN)) sum | IS NOT? NULL ;
sum : product (operators+=(PLUS | MINUS | CONCATENATE) product)* ;
product : power (operators+=(STAR | SLASH | PERCENT) power)* ;
power : signed (operators+=CARET signed)* ;
signed : (signs+=(PLUS | MINUS))* atom lookup* labels? ;
lookup : DOT name | '[' (from=expression (DOTS to=expression?)? | DOTS to=expression?) ']' ;

atom
    : literal                                                                 # literalAtom
    | DATA_OPEN datum (',' datum)* ']'                                        # dataAtom
    | PARAMETER                                                               # parameterAtom
    | '(' expression ')'                                                      # nestedAtom
    | patternPredicate                                                        # patternAtom
    | '[' (expression (',' expression)*)? ']'                                 # listAtom
    | map                                                                     # mapAtom
    | COMPREHENSION_OPEN variable IN list=expression where?
      (MAPS_TO value=expression)? ']'                                         # comprehensionAtom
    | COMPREHENSION_OPEN path where? MAPS_TO expression ']'                   # patternListAtom
    | CASE subject=expression? when+ (ELSE otherwise=expression)? END         # caseAtom
    | (ALL | ANY | NONE | SINGLE) '(' variable IN expression where ')'        # quantifierAtom
    | REDUCE '(' total=variable EQ initial=expression ','
      element=variable IN list=expression MAPS_TO step=expression ')'         # reduceAtom
    | (EXISTS | COUNT | COLLECT) '{' (statement | pattern where?) '}'         # subqueryAtom
    | (SHORTEST_PATH | ALL_SHORTEST_PATHS) '(' node (relationship node)* ')'  # shortestAtom
    | (IDENTIFIER | EXISTS | COUNT | COLLECT)
      '(' (STAR | DISTINCT? expression (',' expression)*)? ')'                # callAtom
    | variable '{' (selector (',' selector)*)? '}'                            # projectionAtom
    | variable                                                                # variableAtom
    ;

literal : INTEGER | FLOAT | STRING | TRUE | FALSE | NULL ;
datum
    : literal
    | MINUS (INTEGER | FLOAT)
    | '[' (datum (',' datum)*)? ']'
    | '{' (name COLON datum (',' name COLON datum)*)? '}'
    ;
map : '{' (entry (',' entry)*)? '}' ;
entry : name COLON expression ;
selector : DOT (STAR | name) | entry | variable ;
when : WHEN tests+=expression (',' tests+=expression)* THEN value=expression ;

// Any word may name a label, a type, a property or a column. The Keywords class makes an
// identifier of any other word that a query uses as a variable.

variable
    : IDENTIFIER | QUOTED_NAME
    | ALL | ANY | ASC | BY | CALL | COLLECT | CONTAINS | COUNT | DESC | END | ENDS | EXISTS | LIMIT
    | NONE | OPTIONAL | ORDER | REDUCE | SINGLE | SKIP_ROWS | STARTS
    | CREATE | DELETE | DETACH | MERGE | ON | REMOVE | SET
    | ALL_SHORTEST_PATHS | CHEAPEST | COST | SHORTEST | SHORTEST_PATH
    ;
name
    : variable
    | AND | AS | CASE | DISTINCT | ELSE | FALSE | IN | IS | MATCH | NOT | NULL | OR | RETURN | THEN
    | TRUE | UNION | UNWIND | WHEN | WHERE | WITH | XOR
    ;

ALL : 'ALL' ;
ALL_SHORTEST_PATHS : 'ALLSHORTESTPATHS' ;
AND : 'AND' ;
ANY : 'ANY' ;
AS : 'AS' ;
ASC : 'ASC' 'ENDING'? ;
BY : 'BY' ;
CALL : 'CALL' ;
CASE : 'CASE' ;
CHEAPEST : 'CHEAPEST' ;
COLLECT : 'COLLECT' ;
CONTAINS : 'CONTAINS' ;
COST : 'COST' ;
COUNT : 'COUNT' ;
CREATE : 'CREATE' ;
DELETE : 'DELETE' ;
DESC : 'DESC' 'ENDING'? ;
DETACH : 'DETACH' ;
DISTINCT : 'DISTINCT' ;
ELSE : 'ELSE' ;
END : 'END' ;
ENDS : 'ENDS' ;
EXISTS : 'EXISTS' ;
FALSE : 'FALSE' ;
IN : 'IN' ;
IS : 'IS' ;
LIMIT : 'LIMIT' ;
MATCH : 'MATCH' ;
MERGE : 'MERGE' ;
NONE : 'NONE' ;
NOT : 'NOT' ;
NULL : 'NULL' ;
ON : 'ON' ;
OPTIONAL : 'OPTIONAL' ;
OR : 'OR' ;
ORDER : 'ORDER' ;
REDUCE : 'REDUCE' ;
REMOVE : 'REMOVE' ;
RETURN : 'RETURN' ;
SET : 'SET' ;
SHORTEST : 'SHORTEST' ;
SHORTEST_PATH : 'SHORTESTPATH' ;
SINGLE : 'SINGLE' ;
SKIP_ROWS : 'SKIP' | 'OFFSET' ;
STARTS : 'STARTS' ;
THEN : 'THEN' ;
TRUE : 'TRUE' ;
UNION : 'UNION' ;
UNWIND : 'UNWIND' ;
WHEN : 'WHEN' ;
WHERE : 'WHERE' ;
WITH : 'WITH' ;
XOR : 'XOR' ;

OPEN : '(' ;
CLOSE : ')' ;
OPEN_BRACKET : '[' ;
CLOSE_BRACKET : ']' ;
OPEN_BRACE : '{' ;
CLOSE_BRACE : '}' ;
COMMA : ',' ;
COLON : ':' ;
SEMICOLON : ';' ;
DOTS : '..' ;
DOT : '.' ;
CONCATENATE : '||' ;
BAR : '|' ;
AMPERSAND : '&' ;
MATCHES : '=~' ;
EQ : '=' ;
NE : '<>' | '!=' ;
BANG : '!' ;
LE : '<=' ;
LT : '<' ;
GE : '>=' ;
GT : '>' ;
PLUS : '+' ;
MINUS : '-' ;
STAR : '*' ;
SLASH : '/' ;
PERCENT : '%' ;
CARET : '^' ;

INTEGER : DIGITS | '0X' [0-9A-F]+ | '0O' [0-7]+ ;
FLOAT : DIGITS? '.' DIGITS EXPONENT? | DIGITS EXPONENT ;
STRING : '\'' (~['\\] | '\\' .)* '\'' | '"' (~["\\] | '\\' .)* '"' ;
IDENTIFIER : NAME_START NAME_PART* ;
QUOTED_NAME : ('`' ~'`'* '`')+ ;
PARAMETER : '$' (NAME_PART+ | QUOTED_NAME) ;

SPACE : [\p{White_Space}\uFEFF]+ -> skip ;
COMMENT : ('//' ~[\r\n]* | '/*' .*? '*/') -> skip ;

// These exist so that the message can say what is wrong.
BAD_NUMBER : [0-9] NAME_PART+ ;
OPEN_COMMENT : '/*' ;
BAD_CHARACTER : . ;

fragment DIGITS : [0-9]+ ('_' [0-9]+)* ;
fragment EXPONENT : 'E' [+-]? [0-9]+ ;
fragment NAME_START options { caseInsensitive = false; } : [\p{ID_Start}_] ;
fragment NAME_PART options { caseInsensitive = false; } : [\p{ID_Continue}] ;
