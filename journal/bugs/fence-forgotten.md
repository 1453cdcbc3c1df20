# A fence that never had to move was forgotten

`MATCH (a:A) OPTIONAL MATCH (b:A) WHERE b.n >= timestamp() - a.n` lost rows once `a.n` had changed. It took a label of over 8,192 vertices.

A seek is given a fence, which is the clock's bound as it was when the row came. A bound that only rises needs no new fence, so none was said to expire, and so the step that
computed it kept nothing. When the row left, the fence was computed again at a later time. The seek then held the row twice, with weights of 1 and -1, and both went on giving rows
to a subquery that had closed. Outside a subquery they cancelled, and only leaked. The same code is in release 0.7.0.

A fence now always has an end, which may be thousands of years away. A random test found it when hops were given fences too. The earlier ones had no row that changed ahead of such a seek.
